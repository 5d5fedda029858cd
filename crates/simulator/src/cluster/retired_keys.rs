//! G4: every retired key is stolen, and keeps talking to the validators that have retired it. It is
//! not among the f faults, so any effect of its input breaks an invariant.

use kiravale_consensus::{Announcement, Event, LinkEvent, Message, Route};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{
    Batch, BatchHeader, Committee, Digest, Incarnation, MemberId, SecretKey, Signed,
    ValidatorIndex, Vote, VoteKind,
};
use rand::RngExt;

use super::Cluster;
use crate::NodeId;

/// The probability per membership step of a node that it hears from one retired key.
const SEND_PROBABILITY: f64 = 0.1;

impl Cluster {
    pub(super) fn send_as_retired_keys(&mut self, node: NodeId) {
        let Some(committee) = self.nodes[node].get_membership().map(|it| it.set.committee.clone())
        else {
            return;
        };
        let retired_keys = self.world.validator_keys.iter().flatten().filter_map(|key| {
            let member = committee.find_member(&key.get_public_key())?.id;
            committee.find_validator(&key.get_public_key()).is_none().then(|| (member, key.clone()))
        });
        for (member, key) in Vec::from_iter(retired_keys) {
            if self.world.scheduler.rng.random_bool(SEND_PROBABILITY) {
                for input in self.forge_input(node, &committee, (member, &key)) {
                    self.push_event(node, Event::Link(key.get_public_key(), input));
                }
            }
        }
    }

    /// Returns a batch that would close the member's lane and record a request that no client submitted,
    /// and messages that would get the member penalized.
    fn forge_input(
        &self,
        node: NodeId,
        committee: &Committee,
        (owner, key): (MemberId, &SecretKey),
    ) -> Vec<LinkEvent> {
        let ledger_id = committee.get_ledger_id();
        let incarnation = Incarnation { rejoin_position: None, start_counter: u64::MAX };
        let header = BatchHeader {
            owner,
            incarnation,
            sequence: 0,
            parent: Digest::ZERO,
            clearance_head: Digest::ZERO,
        };
        let request = self
            .world
            .consortium
            .sign_request(0, &TestConsortium::build_content(u128::MAX, b"forged"));
        let batch = Batch::sign(header, &[request], ledger_id, key);
        let status = self.get_status(node).expect("`node` is running");
        let vote = Vote {
            kind: VoteKind::Abort,
            epoch: status.epoch,
            round: status.view.0,
            digest: Digest::ZERO,
        };
        let signer = committee.find_member_index(owner).unwrap_or(ValidatorIndex(0));
        let messages = [
            Message::Announcements(vec![Announcement { id: *batch.get_id(), is_verified: true }]),
            Message::Vote(Signed::sign(vote, ledger_id, signer, key)),
            Message::RoundTrips(Vec::new()),
        ];
        let numbers = [committee.get_number() - 1, committee.get_number()];
        let inputs = numbers
            .into_iter()
            .flat_map(|number| messages.clone().map(|it| LinkEvent::Message(number, it)));
        inputs.chain([LinkEvent::Batch(batch, Route::Direct), LinkEvent::Disconnected]).collect()
    }
}
