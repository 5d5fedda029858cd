//! The other side of D3 and D4: what a validator does for a peer that is recovering.

use std::collections::BTreeMap;
use std::time::Duration;

use kiravale_types::{Committee, EntryKind, Request, Signed, ValidatorIndex, Vote, VoteKind};

use crate::Message;
use crate::environment::Environment;
use crate::policy::MIN_REJOIN_INTERVAL;

pub(crate) struct Witness(Vec<PeerRecord>);

#[derive(Default, Clone)]
struct PeerRecord {
    /// Unverified: only the signer reads them, and it verifies them.
    last_votes: BTreeMap<VoteKind, Signed<Vote>>,
    next_rejoin_at: Duration,
}

impl Witness {
    pub fn new(committee: &Committee) -> Self {
        Self(vec![PeerRecord::default(); committee.get_size()])
    }

    /// Keeps `vote`, which is verified or came from its signer, if it is its highest of that kind.
    pub fn record_vote(&mut self, vote: &Signed<Vote>) {
        let last_vote =
            self.0[vote.signer.as_usize()].last_votes.entry(vote.body.kind).or_insert(*vote);
        if last_vote.body.get_slot() < vote.body.get_slot() {
            *last_vote = *vote;
        }
    }

    /// Keeps the vote of `signer` in the verified `message`. A vote that this validator holds can
    /// become evidence against a signer that has forgotten it, so the signer must be shown it.
    pub fn record_held_vote(&mut self, signer: ValidatorIndex, message: &Message) {
        let vote = match message {
            Message::Certificate(certificate) => certificate.get_signed(signer),
            _ => message.get_vote().copied().filter(|vote| vote.signer == signer),
        };
        vote.inspect(|vote| self.record_vote(vote));
    }

    pub fn get_last_votes(&self, peer: ValidatorIndex) -> Vec<Signed<Vote>> {
        self.0[peer.as_usize()].last_votes.values().copied().collect()
    }

    /// Returns whether to put `entry`, which `from` sent, on this validator's lane.
    pub fn admit_rejoin(
        &mut self,
        env: &mut Environment,
        from: ValidatorIndex,
        entry: &Request,
    ) -> bool {
        let next_rejoin_at = &mut self.0[from.as_usize()].next_rejoin_at;
        if env.get_time() < *next_rejoin_at {
            return false;
        }
        *next_rejoin_at = env.get_time() + MIN_REJOIN_INTERVAL;
        let committee = env.get_committee();
        let is_valid = entry.get_kind() == EntryKind::Rejoin
            && entry.get_payload().is_empty()
            && committee.get_public_key(from) == Some(&entry.get_client())
            && entry.verify(committee.get_ledger_id()).is_ok();
        env.require_valid(from, is_valid)
    }
}
