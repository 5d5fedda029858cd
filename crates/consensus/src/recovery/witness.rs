//! The other side of D3 and D4: what a validator does for a peer that is recovering.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kiravale_types::{Committee, EntryKind, Request, Signed, ValidatorIndex, Vote, VoteKind};

use crate::dissemination::Environment;
use crate::policy::{MIN_REJOIN_INTERVAL, WITNESS_SYNC_DELAY};
use crate::reindexing::IndexMap;
use crate::{LogIdentity, Message, Record, StateRecord, SyncTicket};

pub(crate) struct Witness {
    own_index: ValidatorIndex,
    peers: Vec<PeerRecord>,
    /// The signers and kinds of the last votes that are not in the log yet.
    unlogged: BTreeSet<(ValidatorIndex, VoteKind)>,
    /// Since when those have waited while no sync ran.
    idle_since: Option<Duration>,
}

/// The signatures are unverified: only the signer reads them, and it verifies them.
#[derive(Default, Clone)]
struct PeerRecord {
    last_votes: BTreeMap<VoteKind, Signed<Vote>>,
    /// The first one under its key.
    log_identity: Option<Signed<LogIdentity>>,
    /// Covers the record of `log_identity`, unless that was restored.
    identity_ticket: Option<SyncTicket>,
    /// The nonce of its unanswered query.
    query_nonce: Option<[u8; 16]>,
    next_rejoin_at: Duration,
}

impl Witness {
    pub fn new(committee: &Committee, own_index: ValidatorIndex) -> Self {
        let peers = vec![PeerRecord::default(); committee.get_size()];
        Self { own_index, peers, unlogged: BTreeSet::new(), idle_since: None }
    }

    /// Takes the votes and log identities of a logged `record`.
    pub fn restore_record(&mut self, record: &Record) {
        match record {
            Record::State(StateRecord::Message(message)) => {
                // An own vote in a peer's certificate may be one that this log has lost.
                for signer in (0..self.peers.len() as u16).map(ValidatorIndex) {
                    if signer != self.own_index {
                        self.record_held_vote(signer, message);
                    }
                }
            }
            Record::State(StateRecord::Witnessed { votes, log_identities }) => {
                votes.iter().for_each(|vote| self.record_vote(vote));
                for identity in log_identities {
                    self.peers[identity.signer.as_usize()].log_identity.get_or_insert(*identity);
                }
            }
            _ => {}
        }
        self.unlogged.clear();
    }

    pub fn append_records(&self, records: &mut Vec<Record>) {
        let votes = self.peers.iter().flat_map(|peer| peer.last_votes.values()).copied().collect();
        let log_identities = self.peers.iter().filter_map(|peer| peer.log_identity).collect();
        records.push(Record::State(StateRecord::Witnessed { votes, log_identities }));
    }

    /// Logs the new votes with this poll's sync. A sync of their own would delay this validator's
    /// next vote, so they get one only while the log is idle.
    pub fn log_votes(&mut self, env: &mut Environment) {
        let idle_since = self.idle_since.take().unwrap_or(env.get_time());
        if self.unlogged.is_empty() {
            return;
        }
        let is_due = env.backlog.is_optional_sync_permitted(env.get_time())
            && env.is_due(idle_since + WITNESS_SYNC_DELAY);
        if env.is_sync_requested() || is_due {
            let votes = (std::mem::take(&mut self.unlogged).into_iter())
                .map(|(signer, kind)| self.peers[signer.as_usize()].last_votes[&kind])
                .collect();
            env.log(Record::State(StateRecord::Witnessed { votes, log_identities: Vec::new() }));
            env.request_sync();
        } else if !env.is_sync_running() {
            self.idle_since = Some(idle_since);
        }
    }

    /// Takes the query of the signer of `log_identity`.
    pub fn handle_query(
        &mut self,
        env: &mut Environment,
        nonce: [u8; 16],
        log_identity: Signed<LogIdentity>,
    ) {
        let peer = &mut self.peers[log_identity.signer.as_usize()];
        peer.query_nonce = Some(nonce);
        if peer.log_identity.is_none() {
            let (votes, log_identities) = (Vec::new(), vec![log_identity]);
            env.log(Record::State(StateRecord::Witnessed { votes, log_identities }));
            peer.log_identity = Some(log_identity);
            peer.identity_ticket = Some(env.request_sync());
        }
    }

    /// Returns the sender and nonce of a query to answer. The answer lets the sender vote, so its log
    /// identity must be durable first.
    pub fn take_query(&mut self, env: &Environment) -> Option<(ValidatorIndex, [u8; 16])> {
        (0..).map(ValidatorIndex).zip(&mut self.peers).find_map(|(index, peer)| {
            let is_durable = peer.identity_ticket.is_none_or(|ticket| env.is_synced(ticket));
            Some((index, peer.query_nonce.take_if(|_| is_durable)?))
        })
    }

    pub fn get_log_identity(&self, peer: ValidatorIndex) -> Option<Signed<LogIdentity>> {
        self.peers[peer.as_usize()].log_identity
    }

    /// Returns whether `vote` is above the last kept vote of its signer and kind.
    pub fn is_new_vote(&self, vote: &Signed<Vote>) -> bool {
        let last_vote =
            self.peers[vote.signer.as_usize()].last_votes.get(&vote.body.kind.get_mark_kind());
        last_vote.is_none_or(|last| last.body.get_slot() < vote.body.get_slot())
    }

    /// Keeps `vote`, which is verified or came from its signer, if it is its highest of that kind.
    pub fn record_vote(&mut self, vote: &Signed<Vote>) {
        if self.is_new_vote(vote) {
            let kind = vote.body.kind.get_mark_kind();
            self.peers[vote.signer.as_usize()].last_votes.insert(kind, *vote);
            self.unlogged.insert((vote.signer, kind));
        }
    }

    /// Keeps the vote of `signer` in the verified `message`. A vote that this validator holds can
    /// become evidence against a signer that has forgotten it, so the signer must be shown it.
    pub fn record_held_vote(&mut self, signer: ValidatorIndex, message: &Message) {
        message.find_signed_vote(signer).inspect(|vote| self.record_vote(vote));
    }

    pub fn get_last_votes(&self, peer: ValidatorIndex) -> Vec<Signed<Vote>> {
        self.peers[peer.as_usize()].last_votes.values().copied().collect()
    }

    /// Returns whether to put `entry`, which `from` sent, on this validator's lane.
    pub fn admit_rejoin(
        &mut self,
        env: &mut Environment,
        from: ValidatorIndex,
        entry: &Request,
    ) -> bool {
        let next_rejoin_at = &mut self.peers[from.as_usize()].next_rejoin_at;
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

    /// G4: keeps only the log identities of continuing keys.
    pub fn enter_next_set(&mut self, own_index: ValidatorIndex, by_key: &IndexMap) {
        by_key.move_values(&mut self.peers, PeerRecord::default);
        for (signer, peer) in (0..).map(ValidatorIndex).zip(&mut self.peers) {
            peer.log_identity.iter_mut().for_each(|identity| identity.signer = signer);
            (peer.last_votes, peer.query_nonce) = Default::default();
        }
        self.own_index = own_index;
        self.unlogged.clear();
    }
}
