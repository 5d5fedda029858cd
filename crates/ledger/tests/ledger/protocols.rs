//! The protocol of a block, and the rules that differ between protocols (G8).

use std::sync::Arc;

use kiravale_ledger::{BlockBuilder, LedgerBlock, MemoryIndex, SkipReason};
use kiravale_types::encoding::{decode, encode};
use kiravale_types::encrypted_payload::{HEADER_BYTES, PREFIX, SLOT_BYTES, TAG_BYTES};
use kiravale_types::evidence::Offense;
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::governance::{
    EncryptionPublicKey, GovernanceAction, GovernanceEntry, INITIAL_PROTOCOL, KEY_GRACE_PERIOD,
    KeyHolder, PROTOCOL_VERSION, Proposal, ProvenKey, RegistryView, ValidatorKeys,
};
use kiravale_types::quota::Quota;
use kiravale_types::stream::{
    StreamCondition, StreamGrant, StreamKey, StreamUpdate, WriterSet, Writers,
};
use kiravale_types::{
    Addresses, BlockDraft, Digest, EntryKind, Epoch, MemberId, Position, Registry, Request,
    RequestContent, SecretKey, StreamVersion, Timestamp, ValidatorIndex, Vote, VoteKind,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::{CLIENT_COUNT, CONSORTIUM, build_draft, force_protocol, sign_record};

const PROTOCOLS: [u16; 3] = [INITIAL_PROTOCOL, 5, PROTOCOL_VERSION];

/// One validator builds each block, and another imports it.
struct Chain {
    builder: BlockBuilder,
    importer: BlockBuilder,
    index: MemoryIndex,
}

impl Chain {
    /// Returns a chain whose first block is empty, and has `protocol`.
    fn new(protocol: u16) -> Self {
        let [builder, importer] = [(); 2].map(|()| BlockBuilder::new(CONSORTIUM.committee.clone()));
        let mut chain = Self { builder, importer, index: MemoryIndex::default() };
        let draft = build_draft(chain.builder.get_chain_state(), &[]);
        let header = chain.builder.build(&draft, &chain.index).unwrap().unwrap().header;
        assert_eq!(header.inputs_digest, draft.inputs.compute_protocol_digest(PROTOCOL_VERSION));
        chain.commit_draft(&force_protocol(draft, header, protocol));
        chain
    }

    fn commit_requests(&mut self, requests: &[Request]) -> Arc<LedgerBlock> {
        self.commit_draft(&build_draft(self.builder.get_chain_state(), requests))
    }

    fn commit_draft(&mut self, draft: &BlockDraft) -> Arc<LedgerBlock> {
        let state = self.builder.build(draft, &self.index).unwrap().unwrap();
        let block = self.builder.commit(&state.header).unwrap().remove(0);
        self.index.insert_block(&block);
        self.importer.import_block(block.clone()).unwrap();
        assert_eq!(*self.importer.get_chain_state(), state);
        block
    }

    fn get_height(&self) -> u128 {
        self.builder.get_chain_state().header.height.0.into()
    }

    fn sign_entry(&self, member: usize, entry: &GovernanceEntry) -> Request {
        let key = &CONSORTIUM.governance_keys[member];
        CONSORTIUM.sign_governance_entry(key, self.get_height(), entry)
    }

    /// Returns the id of a proposal of `action` that lacks one approval, unless it is refused.
    fn open_proposal(&mut self, action: GovernanceAction) -> Option<Digest> {
        let position = Position(self.builder.get_chain_state().header.entry_count);
        let id = Proposal::compute_id(position, &action);
        let proposal = self.sign_entry(0, &GovernanceEntry::Propose(action));
        let approval = self.sign_entry(1, &GovernanceEntry::Approve(id));
        self.commit_requests(&[proposal, approval]).skipped.is_empty().then_some(id)
    }

    /// Returns whether the last approval is recorded.
    fn complete_proposal(&mut self, id: Digest) -> bool {
        let approval = self.sign_entry(2, &GovernanceEntry::Approve(id));
        self.commit_requests(&[approval]).skipped.is_empty()
    }

    fn pass_action(&mut self, action: GovernanceAction) -> bool {
        self.open_proposal(action).is_some_and(|id| self.complete_proposal(id))
    }

    /// Signs an update of the stream `title` that makes `member` its only writer.
    fn sign_claim(&self, member: usize) -> Request {
        let writers = Writers::from_names([format!("member-{member}")]);
        let content = TestConsortium::build_content(self.get_height(), b"claimed");
        let may_create = self.builder.get_chain_state().get_child_protocol() >= 6;
        let update = StreamUpdate { may_create, ..StreamUpdate::new("title") };
        CONSORTIUM.sign_updates(member, &content, &[update.with_writers(writers)])
    }

    /// Returns whether [`Chain::sign_claim`] becomes a record.
    fn claim_title(&mut self, member: usize) -> bool {
        self.commit_requests(&[self.sign_claim(member)]).entries[0].get_rejection().is_none()
    }
}

fn build_reassignment(member: usize, expected_version: Option<u64>) -> GovernanceAction {
    let stream_id = StreamKey::resolve_name("title", &CONSORTIUM.committee).unwrap().get_id();
    let writers = WriterSet::new_single(MemberId(member as u16));
    let grant = StreamGrant { expected_version: expected_version.map(StreamVersion), writers };
    GovernanceAction::ReassignStream { stream_id, grant }
}

fn build_addition(name: &str, seed: u8) -> GovernanceAction {
    let [governance_key, validator_key] = [seed, !seed].map(|it| SecretKey::from_seed([it; 32]));
    let addresses = Addresses { peer_address: "a:1".into(), api_address: "a:2".into() };
    let keys = ValidatorKeys::derive(&validator_key);
    GovernanceAction::new_addition(name.into(), &governance_key, keys, addresses)
}

#[test]
fn a_ledger_keeps_the_protocol_of_its_first_block() {
    for protocol in PROTOCOLS {
        let mut chain = Chain::new(protocol);
        let block = chain.commit_requests(&[sign_record(0, 1)]);
        let expected_digest = block.block.inputs.compute_protocol_digest(protocol);
        assert_eq!(block.get_header().inputs_digest, expected_digest);
        let state = chain.importer.get_chain_state();
        assert_eq!(state.registry.get_protocol_state().active, protocol);
        assert_eq!(state.get_child_protocol(), protocol);
        assert_eq!(state.get_child_rules().get_protocol(), protocol);
        assert_eq!(block.block.inputs.find_protocol(block.get_header()), Some(protocol));
    }
}

#[test]
fn from_protocol_6_only_version_0_or_may_create_creates_a_stream() {
    for (protocol, name) in PROTOCOLS.into_iter().flat_map(|it| [(it, "a"), (it, "@member-0/a")]) {
        let (mut chain, append) = (Chain::new(protocol), StreamUpdate::new(name));
        let [creation, optional_creation] =
            ["b", "c"].map(|it| StreamUpdate::new(name.to_owned() + it));
        let updates = [
            vec![append.clone()],
            vec![creation.clone().with_expected_version(0)],
            vec![creation.clone()],
            vec![creation, StreamUpdate::new("mistyped")],
            vec![optional_creation.clone().with_may_create()],
            vec![optional_creation.with_may_create()],
        ];
        let requests = (1..).zip(&updates).map(|(number, updates)| {
            CONSORTIUM.sign_updates(0, &TestConsortium::build_content(number, b""), updates)
        });
        let block = chain.commit_requests(&Vec::from_iter(requests));
        let outcomes = block.entries.iter().map(|it| Some((it.get_rejection()?).reason));
        let skip_reasons = Vec::from_iter(block.skipped.iter().map(|it| it.reason));
        if protocol >= 6 {
            let rejected = Some(StreamCondition::Version);
            assert_eq!(Vec::from_iter(outcomes), [rejected, None, None, rejected, None, None]);
            assert_eq!(skip_reasons, []);
        } else {
            assert_eq!(Vec::from_iter(outcomes), [None; 4]);
            assert_eq!(skip_reasons, [SkipReason::EarlyMayCreate; 2]);
        }
    }
}

#[test]
fn from_protocol_5_a_stale_approval_is_refused_and_keeps_the_valid_reassignment() {
    for protocol in PROTOCOLS {
        let (mut chain, is_earlier) = (Chain::new(protocol), protocol == INITIAL_PROTOCOL);
        assert!(chain.claim_title(0));
        let stale_id = chain.open_proposal(build_reassignment(1, Some(1))).unwrap();
        assert!(chain.claim_title(0));
        assert!(chain.pass_action(build_reassignment(1, Some(2))));
        assert_eq!(chain.complete_proposal(stale_id), is_earlier);
        assert_eq!([0, 1].map(|member| chain.claim_title(member)), [is_earlier, !is_earlier]);
    }
}

#[test]
fn from_protocol_5_the_reassignment_of_an_absent_stream_is_refused() {
    for protocol in PROTOCOLS {
        for expected_version in [None, Some(0)] {
            let is_recorded =
                Chain::new(protocol).pass_action(build_reassignment(1, expected_version));
            assert_eq!(is_recorded, protocol == INITIAL_PROTOCOL);
        }
    }
}

#[test]
fn the_last_approval_sees_the_earlier_updates_of_its_own_block() {
    let mut chain = Chain::new(PROTOCOL_VERSION);
    for (expected_version, is_recorded) in [(1, true), (1, false)] {
        let id = chain.open_proposal(build_reassignment(0, Some(expected_version))).unwrap();
        let requests = [chain.sign_claim(0), chain.sign_entry(2, &GovernanceEntry::Approve(id))];
        assert_eq!(chain.commit_requests(&requests).skipped.is_empty(), is_recorded);
    }
}

#[test]
fn each_recorded_reassignment_decides_the_next_writer() {
    let mut outcome_counts = [0; 2];
    for seed in 0..8 {
        let (mut chain, mut random) = (Chain::new(PROTOCOL_VERSION), StdRng::seed_from_u64(seed));
        let (mut version, mut writer, mut proposals) = (0, None, Vec::new());
        for _ in 0..30 {
            let member = random.random_range(0..CLIENT_COUNT);
            match random.random_range(0..3) {
                0 => {
                    let expected_version =
                        [None, Some(version), Some(version + 1)][random.random_range(0..3)];
                    let id = chain.open_proposal(build_reassignment(member, expected_version));
                    proposals.extend(id.map(|id| (id, member, expected_version)));
                }
                1 if !proposals.is_empty() => {
                    let (id, member, expected_version) =
                        proposals.remove(random.random_range(0..proposals.len()));
                    let is_valid = version > 0 && expected_version.is_none_or(|it| it == version);
                    assert_eq!(chain.complete_proposal(id), is_valid, "seed {seed}");
                    writer = is_valid.then_some(member).or(writer);
                    outcome_counts[usize::from(is_valid)] += 1;
                }
                _ => {
                    let is_valid = writer.is_none_or(|writer| writer == member);
                    assert_eq!(chain.claim_title(member), is_valid, "seed {seed}");
                    writer = writer.or(Some(member));
                    version += u64::from(is_valid);
                }
            }
        }
    }
    assert!(outcome_counts.iter().all(|&count| count >= 10), "{outcome_counts:?}");
}

#[test]
fn from_protocol_5_a_member_keeps_a_quota_that_equals_the_default() {
    for protocol in PROTOCOLS {
        let mut chain = Chain::new(protocol);
        let own_quota = chain.builder.get_chain_state().registry.get_quotas().default;
        let zero_quota = Quota { capacity_bytes: 0, refill_bytes_per_day: 0 };
        for (member, quota) in [(Some("member-0".into()), own_quota), (None, zero_quota)] {
            assert!(chain.pass_action(GovernanceAction::SetQuota { member, quota }));
        }
        let block = chain.commit_requests(&[sign_record(0, 1), sign_record(1, 2)]);
        assert_eq!(block.entries.len(), usize::from(protocol != INITIAL_PROTOCOL));
    }
}

#[test]
fn from_protocol_5_a_block_skips_an_invalid_trade_id() {
    let trade_ids = ["LC-1", "Z\u{fc}rich", "", "LC-1 ", "LC\0", "LC\u{200b}1", "Zu\u{308}rich"];
    let sign_trade = |(number, trade_id): (u128, &str)| {
        let content = TestConsortium::build_content(number, b"");
        CONSORTIUM.sign_request(0, &RequestContent { trade_id: trade_id.into(), ..content })
    };
    let requests = Vec::from_iter((0..).zip(trade_ids).map(sign_trade));
    for (protocol, entry_count) in PROTOCOLS.into_iter().zip([trade_ids.len(), 2]) {
        let block = Chain::new(protocol).commit_requests(&requests);
        assert_eq!(block.entries, requests[..entry_count]);
    }
}

#[test]
fn from_protocol_5_an_ambiguous_member_name_is_refused() {
    let ambiguous_names = ["member-0/UK", "Bank", "Anyone", "member-1 ", "member-1, member-2"];
    for protocol in PROTOCOLS {
        let mut chain = Chain::new(protocol);
        let earlier_id = chain.open_proposal(build_addition("Bank/Oslo/Port", 1)).unwrap();
        for (seed, name) in (2..).zip(["Bank/Oslo", "member-00/UK", "member-1, N.A."]) {
            assert!(chain.pass_action(build_addition(name, seed)), "{name}");
        }
        assert_eq!(chain.complete_proposal(earlier_id), protocol == INITIAL_PROTOCOL);
        for (seed, name) in (9..).zip(ambiguous_names) {
            let is_recorded = chain.open_proposal(build_addition(name, seed)).is_some();
            assert_eq!(is_recorded, protocol == INITIAL_PROTOCOL, "{name}");
        }
    }
}

/// Returns a payload with one slot, for the key with `seed`.
fn build_encrypted_payload(seed: u8) -> Vec<u8> {
    let mut payload = PREFIX.to_vec();
    payload.resize(HEADER_BYTES - 1, 0);
    payload.push(1);
    payload.extend(EncryptionPublicKey([seed; 32]).compute_id());
    payload.resize(HEADER_BYTES + SLOT_BYTES + TAG_BYTES, 0);
    payload
}

/// Members 1 and 2 register the same few keys, and replace their governance keys.
#[test]
fn from_protocol_5_no_record_is_encrypted_for_a_key_that_was_retired_before_the_grace_period() {
    let (ledger_id, grace_ms) =
        (CONSORTIUM.committee.get_ledger_id(), KEY_GRACE_PERIOD.as_millis());
    let mut skipped_count = 0;
    for (seed, protocol) in (0..20).zip(PROTOCOLS.into_iter().cycle()) {
        let (mut chain, mut rng) = (Chain::new(protocol), StdRng::seed_from_u64(seed));
        let mut governance_keys = CONSORTIUM.governance_keys.clone();
        // The current key by member, and by key the last time at which it was current.
        let (mut current_keys, mut ended_at) = ([None; 3], [None; 4]);
        for _ in 0..18 {
            let (member, key) = (rng.random_range(1..3), rng.random_range(1..4));
            let (name, signer) = (format!("member-{member}"), governance_keys[member].clone());
            let (action, next_key) = if rng.random_ratio(2, 3) {
                let (holder, encryption_key) =
                    (KeyHolder::Member(name), EncryptionPublicKey([key; 32]));
                (GovernanceAction::RegisterEncryptionKey { holder, encryption_key }, Some(key))
            } else {
                governance_keys[member] = SecretKey::from_seed(rng.random());
                let key = ProvenKey::prove_governance_possession(
                    &governance_keys[member],
                    ledger_id,
                    &name,
                );
                let next_key = current_keys[member].filter(|_| protocol == INITIAL_PROTOCOL);
                (GovernanceAction::ReplaceGovernanceKey { member: name, key }, next_key)
            };
            let entry = GovernanceEntry::Propose(action);
            let mut requests =
                vec![CONSORTIUM.sign_governance_entry(&signer, chain.get_height(), &entry)];
            requests.extend((1..4).map(|key| {
                let number = 10 * chain.get_height() + u128::from(key);
                CONSORTIUM.sign_request(
                    0,
                    &TestConsortium::build_content(number, &build_encrypted_payload(key)),
                )
            }));
            let state = chain.builder.get_chain_state();
            let delay_ms = [1, grace_ms as u64][rng.random_range(0..2)];
            let now = Timestamp(state.header.timestamp.0 + delay_ms);
            let block =
                chain.commit_draft(&BlockDraft { timestamp: now, ..build_draft(state, &requests) });

            if let Some(previous_key) = std::mem::replace(&mut current_keys[member], next_key) {
                ended_at[usize::from(previous_key)] = Some(now);
            }
            let is_retired = |&key: &u8| {
                protocol > INITIAL_PROTOCOL
                    && !current_keys.contains(&Some(key))
                    && ended_at[usize::from(key)]
                        .is_some_and(|it| now.duration_since(it) > KEY_GRACE_PERIOD)
            };
            let skipped = Vec::from_iter(block.skipped.iter().map(|it| it.request.get_payload()));
            let expected = Vec::from_iter((1..4).filter(is_retired).map(build_encrypted_payload));
            assert_eq!(skipped, expected, "seed {seed}");
            skipped_count += skipped.len();

            let state = chain.importer.get_chain_state();
            let listed_keys = RegistryView::new(state, now, None).encryption_keys;
            let listed_seeds = listed_keys.iter().map(|it| it.encryption_key.0[0]);
            assert!(listed_seeds.eq(current_keys.into_iter().flatten()), "seed {seed}");
            assert_eq!(decode::<Registry>(&encode(&*state.registry)).unwrap(), *state.registry);
        }
    }
    assert!(skipped_count > 50);
}

/// C1: a verifier of release 0.5.0 cannot decode a header vote.
#[test]
fn evidence_with_a_header_vote_is_recorded_only_under_protocol_6() {
    for protocol in PROTOCOLS {
        for (kind, is_recorded) in [(VoteKind::Notarize, true), (VoteKind::Header, protocol >= 6)] {
            let accused = ValidatorIndex(1);
            let votes = [(VoteKind::Notarize, 1), (kind, 2)].map(|(kind, byte)| {
                let vote = Vote { kind, epoch: Epoch(0), round: 1, digest: Digest([byte; 32]) };
                CONSORTIUM.sign(vote, accused).into()
            });
            let evidence = CONSORTIUM.build_evidence(accused, Offense::ConflictingVotes(votes));
            let content = TestConsortium::build_content(1, &encode(&evidence));
            let content = RequestContent { kind: EntryKind::Evidence, ..content };
            let entry = Request::sign(evidence.ledger_id, &CONSORTIUM.validator_keys[0], &content);
            let block = Chain::new(protocol).commit_requests(&[entry.unwrap()]);
            assert_eq!(block.skipped.is_empty(), is_recorded, "{kind:?} in protocol {protocol}");
        }
    }
}
