//! T2: finds evidence, spreads it, and gets it committed.
//!
//! - New evidence is found here or submitted: send it to every peer, and put it on the own lane.
//! - A peer sends new evidence: hold it, and do the same if it has not committed in time.
//! - Evidence is held, or the ledger flags a validator: complain in optimistic mode (A1), and sign
//!   no Ready in BFT mode (S2).
//! - The validator restarts: take the evidence from the vote log.
//! - Evidence holds only if no later validator set exists, which a validator that lags cannot know:
//!   let proven evidence replace it, and verify it again in each set.
//! - The validator is flagged, or the evidence is no longer new: drop it.

mod vote_history;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kiravale_types::encoding::encode;
use kiravale_types::evidence::{Evidence, InvalidBatch, Offense, Standing};
use kiravale_types::{
    Batch, ChainState, Committee, Digest, EntryKind, Epoch, PublicKey, Request, RequestId,
    ValidatorIndex, ValidatorSet,
};

pub(crate) use self::vote_history::VoteHistory;
use crate::dissemination::Environment;
use crate::dissemination::lane::{Lanes, OwnLane};
use crate::policy::{INVALID_EVIDENCE_PENALTY, MAX_PUBLISH_DELAY, PUBLISH_DELAY};
use crate::reindexing::IndexMap;
use crate::{Config, Message, Recipient, Record, StateRecord, SyncTicket};

/// The batches that one arriving batch is compared with. More than one exists only if some are
/// not correctly signed.
const MAX_COMPARED_BATCH_COUNT: usize = 4;

/// The verified new evidence that has not committed, at most one piece per validator.
pub(crate) struct EvidencePool {
    pending: BTreeMap<ValidatorIndex, PendingEvidence>,
    /// From the vote log. Whether it is new can be judged only once the ledger has caught up (D3).
    restored: Vec<Arc<Evidence>>,
    /// Submitted evidence against replicas, until the next poll puts it on the own lane. Its
    /// submitter waits for the commit, so it is neither logged nor sent to peers.
    replica_evidence: BTreeMap<PublicKey, Arc<Evidence>>,
    /// Per peer, the end of [`INVALID_EVIDENCE_PENALTY`].
    ignored_until: Vec<Duration>,
    /// The epoch of the current instance.
    epoch: Epoch,
}

/// Where evidence comes from.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum EvidenceSource {
    /// This validator's observation, or its API, which has confirmed the validator set (T6).
    Local,
    /// A challenge (T4) that has met a head of an unknown set.
    Challenge,
    Peer(ValidatorIndex),
    VoteLog,
}

struct PendingEvidence {
    evidence: Arc<Evidence>,
    /// False if a validator set that this validator has missed could refute it.
    is_proven: bool,
    /// Covers its record in the vote log.
    ticket: SyncTicket,
    publish_at: Duration,
    publish_delay: Duration,
}

impl EvidencePool {
    pub fn new(committee: &Committee) -> Self {
        Self {
            pending: BTreeMap::new(),
            restored: Vec::new(),
            replica_evidence: BTreeMap::new(),
            ignored_until: vec![Duration::ZERO; committee.get_size()],
            epoch: Epoch(0),
        }
    }

    /// Returns the validators that pending evidence accuses.
    pub fn get_accused(&self) -> ValidatorSet {
        self.pending.keys().copied().collect()
    }

    /// Returns the validators that proven evidence in the synced vote log accuses.
    pub fn get_durably_accused(&self, env: &Environment) -> ValidatorSet {
        let durable =
            self.pending.iter().filter(|(_, it)| it.is_proven && env.is_synced(it.ticket));
        durable.map(|(&accused, _)| accused).collect()
    }

    /// Keeps logged `evidence` until [`EvidencePool::insert_restored`].
    pub fn restore_evidence(&mut self, evidence: Arc<Evidence>) {
        if !self.restored.contains(&evidence) {
            self.restored.push(evidence);
        }
    }

    pub fn insert_restored(&mut self, env: &mut Environment, committed: &ChainState) {
        for evidence in std::mem::take(&mut self.restored) {
            self.insert(env, committed, evidence, EvidenceSource::VoteLog);
        }
    }

    pub fn append_records(&self, records: &mut Vec<Record>) {
        let held = self.pending.values().map(|pending| &pending.evidence).chain(&self.restored);
        records.extend(held.cloned().map(StateRecord::Evidence).map(Record::State));
    }

    /// Keeps `evidence` if it is new and valid.
    pub fn insert(
        &mut self,
        env: &mut Environment,
        committed: &ChainState,
        evidence: Arc<Evidence>,
        source: EvidenceSource,
    ) {
        let from = if let EvidenceSource::Peer(peer) = source { Some(peer) } else { None };
        let now = env.get_time();
        let Some(accused) = env.get_committee().find_validator(&evidence.accused) else {
            if from.is_none() && is_new(&evidence, committed, self.epoch) {
                self.replica_evidence.insert(evidence.accused, evidence);
            }
            return;
        };
        if from.is_some_and(|peer| now < self.ignored_until[peer.as_usize()])
            || self.has_proven_evidence(accused)
        {
            return;
        }
        if !is_new(&evidence, committed, self.epoch) {
            return env.count_branch("evidence_not_new");
        }
        let result = evidence.verify(env.get_committee()).map(drop);
        let is_proven = result.is_ok() || source == EvidenceSource::Local;
        if result.is_err_and(|error| {
            !error.is_undecided() || evidence.verify_in_ledger(env.get_committee()).is_err()
        }) {
            env.count_branch("evidence_invalid");
            if let Some(peer) = from {
                self.ignored_until[peer.as_usize()] = now + INVALID_EVIDENCE_PENALTY;
            }
            return;
        }
        if !is_proven && self.pending.contains_key(&accused) {
            return;
        }
        env.count_branch("evidence_accepted");
        let publish_at = if from.is_some() { now + PUBLISH_DELAY } else { now };
        env.log(Record::State(StateRecord::Evidence(evidence.clone())));
        let ticket = env.request_sync();
        let pending = PendingEvidence {
            evidence,
            is_proven,
            ticket,
            publish_at,
            publish_delay: PUBLISH_DELAY,
        };
        self.pending.insert(accused, pending);
    }

    /// Keeps `offense`, which this validator has observed, if it is new and valid.
    pub fn insert_offense(
        &mut self,
        env: &mut Environment,
        committed: &ChainState,
        accused: ValidatorIndex,
        offense: Offense,
    ) {
        if let Some(evidence) = Evidence::new(env.get_committee(), accused, offense) {
            self.insert(env, committed, Arc::new(evidence), EvidenceSource::Local);
        }
    }

    /// Compares `batch`, which has just arrived, with the held batches of its sequence number.
    pub fn inspect_batch(
        &mut self,
        env: &mut Environment,
        committed: &ChainState,
        lanes: &Lanes,
        batch: &Batch,
    ) {
        let id = batch.get_id();
        for other in lanes.iter_conflicting_batches(id).take(MAX_COMPARED_BATCH_COUNT) {
            let offense = Offense::ConflictingBatches([other.to_statement(), batch.to_statement()]);
            self.insert_offense(env, committed, id.owner, offense);
        }
    }

    /// Handles a batch that failed its verification (L4). Finding the invalid request is slow, so it
    /// is done only if that yields new evidence.
    pub fn inspect_invalid_batch(
        &mut self,
        env: &mut Environment,
        committed: &ChainState,
        batch: &Batch,
    ) {
        let (owner, statement) = (batch.get_id().owner, batch.to_statement());
        let conduct = &committed.validators[owner.as_usize()].conduct;
        let committee = env.get_committee();
        if !self.has_proven_evidence(owner)
            && conduct.flag.is_none()
            && conduct.is_batch_current(&statement.body.header)
            && committee
                .find_invalid_signers(&statement.body, &[(owner, statement.signature)])
                .is_empty()
            && let Some(invalid) = InvalidBatch::find(batch, committee.get_ledger_id())
        {
            self.insert_offense(env, committed, owner, Offense::InvalidBatch(invalid));
        }
    }

    /// Drops the evidence that is no longer new, and publishes the evidence that is due.
    pub fn poll(
        &mut self,
        env: &mut Environment,
        committed: &ChainState,
        epoch: Epoch,
        own_lane: &mut OwnLane,
    ) {
        self.epoch = epoch;
        self.pending.retain(|_, pending| is_new(&pending.evidence, committed, self.epoch));
        while let Some((_, evidence)) = self.replica_evidence.pop_first() {
            own_lane.admit_system_entry(sign_evidence_entry(&env.config, &evidence));
        }
        for pending in self.pending.values_mut() {
            if env.peers.has_quorum()
                && env.is_interval_due(&mut pending.publish_at, pending.publish_delay)
            {
                pending.publish_delay = MAX_PUBLISH_DELAY.min(2 * pending.publish_delay);
                env.send(Recipient::All, Message::Evidence(pending.evidence.clone()));
                own_lane.admit_system_entry(sign_evidence_entry(&env.config, &pending.evidence));
            }
        }
    }

    pub fn enter_next_set(&mut self, committee: &Committee, indexes: &IndexMap) {
        self.pending.retain(|_, it| it.evidence.verify_in_ledger(committee).is_ok());
        let pending = std::mem::take(&mut self.pending).into_iter();
        self.pending =
            pending.filter_map(|(accused, it)| Some((indexes.map_index(accused)?, it))).collect();
        indexes.move_values(&mut self.ignored_until, Duration::default);
    }

    fn has_proven_evidence(&self, accused: ValidatorIndex) -> bool {
        self.pending.get(&accused).is_some_and(|pending| pending.is_proven)
    }
}

pub(crate) fn sign_evidence_entry(config: &Config, evidence: &Evidence) -> Request {
    let payload = encode(evidence);
    let id = RequestId::from_digest(&Digest::hash_bytes(&payload));
    config.sign_system_entry(EntryKind::Evidence, id, payload.into())
}

fn is_new(evidence: &Evidence, state: &ChainState, epoch: Epoch) -> bool {
    evidence.find_standing(state, epoch) == Some(Standing::New)
}
