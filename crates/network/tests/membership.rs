//! Links across changes of the validator set.

mod common;

use std::num::NonZeroU32;
use std::sync::Arc;

use bytes::Bytes;
use common::*;
use kiravale_network::{Channel, FrameHandler, Membership, Peer, PendingValidator, Transport};
use kiravale_types::encoding::encode;
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::governance::{SetChange, SetMember, ValidatorKeys};
use kiravale_types::{
    EntryKind, Epoch, Height, MemberId, PublicKey, Request, SecretKey, View, VrfInput,
};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;

#[derive(Debug, Clone, PartialEq)]
enum Event {
    Connected(Peer, Channel),
    Disconnected(Peer, Channel),
    Frame(Peer, Channel, Bytes),
}

#[derive(Clone, Default)]
struct EventLog(Arc<Mutex<Vec<Event>>>);

struct Validator {
    transport: Transport,
    log: EventLog,
}

impl FrameHandler for EventLog {
    async fn handle_frames(&self, peer: Peer, channel: Channel, frames: Vec<Bytes>) {
        self.0.lock().extend(frames.into_iter().map(|frame| Event::Frame(peer, channel, frame)));
    }

    fn handle_connected(&self, peer: Peer, channel: Channel) {
        self.0.lock().push(Event::Connected(peer, channel));
    }

    fn handle_disconnected(&self, peer: Peer, channel: Channel) {
        self.0.lock().push(Event::Disconnected(peer, channel));
    }
}

impl Validator {
    fn start(membership: Membership, listener: TcpListener) -> Self {
        let (transport, log) = (Transport::new(membership, NonZeroU32::MAX), EventLog::default());
        transport.set_listener(Some(listener));
        tokio::spawn(transport.clone().run(log.clone()));
        Self { transport, log }
    }

    fn has_event(&self, event: &Event) -> bool {
        self.log.0.lock().contains(event)
    }

    async fn wait_for_event(&self, event: Event) {
        wait_until(|| self.has_event(&event)).await;
    }

    async fn wait_for_peers(&self, peer_count: usize) {
        let is_complete = |channel| count_connected_peers(&self.transport, channel) == peer_count;
        wait_until(|| Channel::ALL.into_iter().all(is_complete)).await;
    }

    fn list_frames(&self, key: PublicKey) -> Vec<Bytes> {
        let select_frame = |event: &Event| match event {
            Event::Frame(peer, _, frame) if peer.key == key => Some(frame.clone()),
            _ => None,
        };
        self.log.0.lock().iter().filter_map(select_frame).collect()
    }
}

fn build_membership(set: &TestConsortium, index: usize) -> Membership {
    let key = set.validator_keys[index].clone();
    Membership { committee: set.committee.clone(), key, is_voter: true }
}

fn describe_peer(set: &TestConsortium, index: usize) -> Peer {
    let member = &set.committee.get_validators()[index];
    Peer { key: member.validator.public_key, member: Some(member.id) }
}

/// Returns the set after `set` in which the validators with `indexes` have new keys, and those keys.
fn rotate_keys(set: &TestConsortium, indexes: &[usize]) -> (TestConsortium, Vec<PendingValidator>) {
    let mut validator_keys = set.validator_keys.clone();
    indexes.iter().for_each(|&index| validator_keys[index] = SecretKey::generate());
    let members = set.committee.get_validators().iter().zip(&validator_keys);
    let validators = members.map(|(member, key)| SetMember {
        name: member.name.clone(),
        keys: ValidatorKeys::derive(key),
        addresses: None,
    });
    let (proposer_key, ledger_id) = (&set.validator_keys[0], *set.committee.get_ledger_id());
    let number = set.committee.get_number() + 1;
    let seed_proof = proposer_key
        .prove_vrf(&ledger_id, &VrfInput { epoch: Epoch(0), view: View(0), seed: ledger_id });
    let change = SetChange { number, validators: validators.collect(), seed_proof };
    let mut content = TestConsortium::build_content(0, &encode(&change));
    (content.kind, content.trade_id) = (EntryKind::SetChange, String::new());
    let seal = Request::sign(ledger_id, proposer_key, &content).unwrap();
    let committee = set.committee.apply_change(&set.certify_single_entry(Height(number), seal));
    let next_set = TestConsortium { committee: committee.unwrap(), validator_keys, ..set.clone() };
    let describe_key = |&index: &usize| {
        let member = &next_set.committee.get_validators()[index];
        PendingValidator {
            name: member.name.clone(),
            key: member.validator.public_key,
            address: None,
            is_approved: true,
        }
    };
    let pending = indexes.iter().map(describe_key).collect();
    (next_set, pending)
}

async fn start_validators(cluster: &Cluster) -> Vec<Validator> {
    let members = cluster.consortium.committee.get_validators().iter();
    let start_validator = |id: MemberId| {
        Validator::start(
            build_membership(&cluster.consortium, id.as_usize()),
            cluster.get_listener(id),
        )
    };
    let validators: Vec<_> = members.map(|member| start_validator(member.id)).collect();
    let connection_count = (validators.len() - 1) * Channel::ALL.len();
    for validator in &validators {
        wait_until(|| validator.log.0.lock().len() == connection_count).await;
        validator.log.0.lock().clear();
    }
    validators
}

#[tokio::test]
async fn removal_shifts_indexes_and_keeps_the_other_links_with_their_queued_frames() {
    let cluster = Cluster::new(5);
    let (set, validators) = (&cluster.consortium, start_validators(&cluster).await);
    let (next_set, _) = set.change_validator_set(Height(1), &[1, 2, 3, 4]);
    let mut outbox = validators[1].transport.create_outbox();
    outbox.send(THIRD, Channel::Control, "queued".into());
    validators[1].transport.update_membership(build_membership(&next_set, 0));
    drop(outbox);
    validators[1].transport.broadcast(Channel::Control, "across sets".into());
    let sender = describe_peer(set, 1);
    wait_until(|| validators[2].list_frames(sender.key).len() == 2).await;
    validators[2].transport.update_membership(build_membership(&next_set, 1));
    validators[1].transport.send(THIRD, Channel::Control, "same set".into());
    wait_until(|| validators[2].list_frames(sender.key).len() == 3).await;
    let expected = ["queued", "across sets", "same set"]
        .map(|frame| Event::Frame(sender, Channel::Control, frame.into()));
    validators[0].wait_for_peers(2).await;
    assert_eq!(*validators[2].log.0.lock(), expected);
    assert!(validators[0].list_frames(sender.key).is_empty());
}

#[tokio::test]
async fn received_frames_of_a_retired_key_are_discarded_and_it_cannot_reconnect() {
    let cluster = Cluster::new(4);
    let mut second = cluster.start_node(SECOND);
    let mut stream = cluster.open_control_channel().await;
    // The recorder takes the first chunk and blocks in the second, so the session holds the others.
    for sequence in 0..10 {
        let bytes = encode_frame(b"frame").into();
        let record = kiravale_network::session::Record::Chunk { sequence, bytes };
        stream.write_all(&encode_frame(&record.encode())).await.unwrap();
    }
    wait_until(|| second.has_frames()).await;
    let (next_set, _) = rotate_keys(&cluster.consortium, &[0]);
    second.transport.update_membership(build_membership(&next_set, 1));
    read_until_closed(stream).await;
    second.receive_frames(FIRST, Channel::Control).await;
    assert!(!second.has_frames());

    // An outdated list of pending keys does not restore it.
    let (name, key) = (next_set.committee.get_validators()[0].name.clone(), cluster.get_key(FIRST));
    let pending =
        PendingValidator { name, key: key.get_public_key(), address: None, is_approved: true };
    second.transport.update_pending_validators(vec![pending], None);
    let hello = encode_hello(VERSIONS, cluster.get_ledger_id(), 0);
    assert!(cluster.dial_second(key, &hello).await.is_err());
}

#[tokio::test]
async fn frames_queued_for_a_key_arrive_after_its_retirement() {
    let cluster = Cluster::new(4);
    let (mut first, second) = (cluster.start_node(FIRST), cluster.start_node(SECOND));
    wait_until(|| second.transport.is_connected(FIRST, Channel::Control)).await;
    let (next_set, _) = rotate_keys(&cluster.consortium, &[0]);
    let frame = bytes::Bytes::from(vec![7; Channel::Control.get_max_frame_bytes() / 2]);
    second.transport.send(FIRST, Channel::Control, frame.clone());
    second.transport.update_membership(build_membership(&next_set, 1));
    assert_eq!(first.receive_frames(SECOND, Channel::Control).await, [frame]);
}

/// Each validator changes its set at another time, and broadcasts at once.
#[tokio::test]
async fn rotations_of_any_keys_lose_no_frame_of_the_next_set() {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let cluster = Cluster::new(4);
    let (mut set, validators) = (cluster.consortium.clone(), start_validators(&cluster).await);
    for _ in 0..8 {
        let rotated: Vec<_> = (0..4).filter(|_| random.random()).collect();
        let (next_set, pending) = rotate_keys(&set, &rotated);
        for (validator, key) in validators.iter().zip(&next_set.validator_keys) {
            validator.transport.update_pending_validators(pending.clone(), Some(key.clone()));
            validator.log.0.lock().clear();
        }
        wait_until(|| validators.iter().all(|it| it.transport.count_missing_connections() == 0))
            .await;
        let (first_index, mut has_changed) = (random.random_range(0..4), [false; 4]);
        for index in (0..4).map(|offset| (first_index + offset) % 4) {
            has_changed[index] = true;
            validators[index].transport.update_membership(build_membership(&next_set, index));
            for channel in Channel::ALL {
                validators[index].transport.broadcast(channel, "first".into());
                for receiver in (0..4).filter(|&receiver| receiver != index) {
                    let mut sender = describe_peer(&next_set, index);
                    sender.member.take_if(|_| rotated.contains(&index) && !has_changed[receiver]);
                    validators[receiver]
                        .wait_for_event(Event::Frame(sender, channel, "first".into()))
                        .await;
                }
            }
            for &peer in rotated.iter().filter(|&&peer| peer != index) {
                let connection = Event::Connected(describe_peer(&next_set, peer), Channel::Lane);
                validators[index].wait_for_event(connection).await;
            }
        }
        set = next_set;
    }
}

#[tokio::test]
async fn every_validator_dials_a_candidate_which_speaks_for_no_member() {
    let cluster = Cluster::new(4);
    let validators = start_validators(&cluster).await;
    let (key, listener) = (SecretKey::generate(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (public_key, address) = (key.get_public_key(), listener.local_addr().unwrap().to_string());
    let pending = vec![PendingValidator {
        name: "new".into(),
        key: public_key,
        address: Some(address),
        is_approved: true,
    }];
    let candidate =
        Validator::start(Membership { key, ..build_membership(&cluster.consortium, 0) }, listener);
    for validator in validators.iter().chain([&candidate]) {
        validator.transport.update_pending_validators(pending.clone(), None);
    }
    candidate.wait_for_peers(4).await;
    let sender = Peer { key: public_key, member: None };
    let build_event = |frame: &'static str| Event::Frame(sender, Channel::Control, frame.into());
    for frame in ["first", "second"] {
        validators[0].transport.broadcast(Channel::Control, "broadcast".into());
        validators[0].transport.send(MemberId(4), Channel::Control, "direct".into());
        candidate.transport.send(FIRST, Channel::Control, frame.into());
        validators[0].wait_for_event(build_event(frame)).await;
    }
    validators[0].transport.update_pending_validators(Vec::new(), None);
    candidate.wait_for_peers(3).await;
    assert_eq!(*validators[0].log.0.lock(), ["first", "second"].map(build_event));
    assert!(candidate.list_frames(describe_peer(&cluster.consortium, 0).key).is_empty());
}

#[tokio::test]
async fn handshake_passes_missed_set_changes_in_either_direction() {
    for (ahead, behind) in [(FIRST, SECOND), (SECOND, FIRST)] {
        let cluster = Cluster::new(4);
        let (third_set, _) = rotate_keys(&rotate_keys(&cluster.consortium, &[2]).0, &[3]);
        let [_ahead, behind] =
            [(&third_set, ahead), (&cluster.consortium, behind)].map(|(set, id)| {
                Validator::start(build_membership(set, id.as_usize()), cluster.get_listener(id))
            });
        behind.wait_for_peers(1).await;
        run_with_timeout(behind.transport.get_set_exchange().wait_for_set_after(0)).await;
        assert_eq!(behind.transport.get_set_exchange().get_committee().get_number(), 2);
    }
}

#[tokio::test]
async fn connection_of_a_key_from_a_missed_set_is_read_once_that_set_is_entered() {
    let cluster = Cluster::new(4);
    let (next_set, _) = rotate_keys(&cluster.consortium, &[0]);
    let mut second = cluster.start_node(SECOND);
    let mut hello = encode_hello(VERSIONS, cluster.get_ledger_id(), 0);
    hello[HELLO_BYTES - size_of::<u64>()] = 1;
    let mut streams = Vec::new();
    for (key, frame) in
        [(&next_set.validator_keys[0], b"rotated"), (&SecretKey::generate(), b"unknown")]
    {
        let input = [hello.clone(), encode_chunks(&[frame])].concat();
        streams.push(cluster.dial_second(key, &input).await.unwrap());
    }
    assert!(!second.has_frames() && !second.transport.is_connected(FIRST, Channel::Control));
    second.transport.update_membership(build_membership(&next_set, 1));
    assert_eq!(second.receive_frames(FIRST, Channel::Control).await, ["rotated"]);
    assert_eq!(read_until_closed(streams.pop().unwrap()).await, b"");
    assert!(!second.has_frames());
}

#[tokio::test]
async fn bulk_channel_has_its_own_frozen_version() {
    let cluster = Cluster::new(2);
    let mut second = cluster.start_node(SECOND);
    let hello = encode_hello([4, 4], cluster.get_ledger_id(), 2);
    let input = [hello, encode_frame(b"request")].concat();
    let _stream = cluster.dial_second(cluster.get_key(FIRST), &input).await.unwrap();
    assert_eq!(second.receive_frames(FIRST, Channel::Bulk).await, ["request"]);
}

#[tokio::test]
async fn validator_in_standby_receives_only_bulk_frames_and_its_peers_learn_of_the_gap() {
    let cluster = Cluster::new(2);
    let (set, validators) = (&cluster.consortium, start_validators(&cluster).await);
    let ([voter, follower], membership) =
        ([0, 1].map(|it| describe_peer(set, it)), build_membership(set, 1));
    validators[1].transport.update_membership(Membership { is_voter: false, ..membership.clone() });
    for channel in [Channel::Control, Channel::Lane] {
        validators[0].wait_for_event(Event::Disconnected(follower, channel)).await;
    }
    validators[0].transport.broadcast(Channel::Lane, "dropped".into());
    validators[0].transport.broadcast(Channel::Bulk, "range".into());
    validators[1].wait_for_event(Event::Frame(voter, Channel::Bulk, "range".into())).await;
    let lane_counters = validators[0].transport.get_counters(Channel::Lane);
    assert_eq!(lane_counters.get_count(kiravale_network::session::LinkEvent::SentChunk), 0);

    validators[1].transport.update_membership(membership);
    for channel in [Channel::Control, Channel::Lane] {
        validators[0].wait_for_event(Event::Connected(follower, channel)).await;
        validators[1].wait_for_event(Event::Connected(voter, channel)).await;
    }
    validators[0].transport.broadcast(Channel::Lane, "batch".into());
    validators[1].wait_for_event(Event::Frame(voter, Channel::Lane, "batch".into())).await;
    assert_eq!(validators[1].list_frames(voter.key), ["range", "batch"]);
}

#[tokio::test]
async fn proposed_key_connects_and_its_frames_wait_for_its_approval() {
    let cluster = Cluster::new(4);
    let validators = start_validators(&cluster).await;
    let (next_set, approved) = rotate_keys(&cluster.consortium, &[0]);
    let proposed = vec![PendingValidator { is_approved: false, ..approved[0].clone() }];
    let (rotating, peer) = (&validators[0].transport, &validators[1]);
    validators.iter().for_each(|it| it.transport.update_pending_validators(proposed.clone(), None));
    rotating.update_pending_validators(proposed, Some(next_set.validator_keys[0].clone()));
    wait_until(|| validators.iter().all(|it| it.transport.count_missing_connections() == 0)).await;
    rotating.update_membership(build_membership(&next_set, 0));
    rotating.send(SECOND, Channel::Lane, "batch".into());
    tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    assert!(peer.list_frames(approved[0].key).is_empty());
    peer.transport.update_pending_validators(approved.clone(), None);
    wait_until(|| peer.list_frames(approved[0].key) == ["batch"]).await;
}
