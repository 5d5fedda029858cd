//! D6: the offline replacement of a lost vote log, for when too many are lost for a Rejoin to commit.
//!
//! Every quorum contains one of any f + 1 validators. So the logs of f + 1 donors hold the
//! certificates behind every block that can have committed. A validator that adopts them, and votes
//! only above them, cannot contradict a commit. Only a majority stores a block (C3), so the donors
//! may lack the data, and nothing could then commit again (C6).
//!
//! That holds within one validator set. If a seal has committed, a donor has built it and holds a certificate
//! of it. The set that it names has then committed nothing only if f + 1 of its own members are donors
//! that never entered it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kiravale_kernel::Verified;
use kiravale_types::encoding::decode;
use kiravale_types::governance::SetChange;
use kiravale_types::{
    AbortCertificate, Committee, Digest, EntryKind, Epoch, FaultReport, Header, SecretKey, Signed,
    ValidatorIndex, ValidatorSet, View, Vote, VoteKind,
};

use super::{UNKNOWN_START_COUNTER, Witness};
use crate::{LogIdentity, Message, Record, StateRecord};

/// Why donors' logs cannot replace a lost one. A donor is named by its index in the argument.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ReconstructionError {
    #[error("donor log {0} records a state loss of its own")]
    DonorLostState(usize),
    #[error("donor log {0} has completed no start since `init`, so it may replace a lost log")]
    DonorNeverStarted(usize),
    #[error("donor log {0} is out of date: another donor log holds a later vote of its validator")]
    OutdatedDonor(usize),
    #[error("donor log {0} has a vote or certificate that does not verify on this ledger")]
    InvalidSignature(usize),
    #[error("donor log {0} is this validator's own, and may be out of date")]
    OwnLog(usize),
    #[error(
        "the donor logs hold the identities or votes of {found} distinct validators, expected at least {expected}"
    )]
    TooFewDonors { found: usize, expected: usize },
    #[error(
        "the donor logs hold a notarized seal, so validator set {set_number} may have certified records; {found} of its keys belong to donors, expected at least {expected}"
    )]
    TooFewDonorsInNextSet { set_number: u64, found: usize, expected: usize },
    #[error(
        "the donor logs hold a notarization of view {view} in epoch {epoch}, but no donor stores its block"
    )]
    MissingBlock { epoch: Epoch, view: View },
}

/// Returns whether `records` hold a state loss that no Rejoin has ended (D4).
pub fn is_state_lost(records: &[Record]) -> bool {
    let last_change = records.iter().rev().find_map(|record| match record {
        Record::State(StateRecord::StateLost) => Some(true),
        Record::State(StateRecord::Rejoined(..) | StateRecord::RejoinedAtBlock(..)) => Some(false),
        _ => None,
    });
    last_change.unwrap_or(false)
}

/// Returns whether `records` show that their validator has passed D3, and so checked for a state loss.
pub fn has_completed_start(records: &[Record]) -> bool {
    records.iter().any(|record| match record {
        Record::State(StateRecord::Started(_)) => true,
        Record::State(StateRecord::Message(message)) => message.get_vote().is_some(),
        _ => false,
    })
}

/// Returns the records of a new log for `own_index`, from the logs of all validators that kept
/// theirs. It is safe only under the assumptions of D6.
pub fn reconstruct_log(
    committee: &Committee,
    (own_index, key): (ValidatorIndex, &SecretKey),
    donor_logs: &[Vec<Record>],
) -> Result<Vec<Record>, ReconstructionError> {
    let mut merged = MergedLog::default();
    for (log_index, records) in donor_logs.iter().enumerate() {
        if is_state_lost(records) {
            return Err(ReconstructionError::DonorLostState(log_index));
        }
        if !records.iter().all(|record| merged.insert_record(committee, record)) {
            return Err(ReconstructionError::InvalidSignature(log_index));
        }
        merged.donors = merged.donors.union(iter_donors(committee, records).collect());
        if merged.donors.contains(own_index) {
            return Err(ReconstructionError::OwnLog(log_index));
        }
        if !has_completed_start(records) {
            return Err(ReconstructionError::DonorNeverStarted(log_index));
        }
    }
    if let Some(log_index) = find_outdated_log(committee, own_index, donor_logs) {
        return Err(ReconstructionError::OutdatedDonor(log_index));
    }
    let (found, expected) = (merged.donors.len(), committee.get_weak_quorum());
    if found < expected {
        return Err(ReconstructionError::TooFewDonors { found, expected });
    }
    check_data(committee, &merged)?;
    merged.records.iter().try_for_each(|it| check_next_set(committee, &merged, it))?;

    let MergedLog { records, certificates, skip_certificates, accepted, .. } = merged;
    let mut records: Vec<_> =
        Record::build_set_marker(committee).into_iter().chain(records).collect();
    let slots = certificates.keys().chain(&accepted).map(Vote::get_slot);
    let slot = slots.max().unwrap_or_default();
    records.push(Record::State(StateRecord::Reconstructed { slot, accepted }));
    records.push(Record::State(StateRecord::Started(UNKNOWN_START_COUNTER)));
    // D6 disregards the single votes above `slot`, which the donors will show at the start (D3).
    let mut witness = Witness::new(committee, own_index);
    donor_logs.iter().flatten().for_each(|record| witness.restore_record(record));
    let mut votes = witness.get_last_votes(own_index);
    votes.retain(|vote| committee.verify(vote));
    records.push(Record::State(StateRecord::Witnessed { votes, log_identities: Vec::new() }));
    records.extend(certificates.into_values().chain(skip_certificates));
    // The sequencer's proposals may be lost, so an optimistic epoch with votes cannot continue.
    if let Some(Vote { epoch, .. }) = accepted {
        let report = Signed::sign(FaultReport { epoch }, committee.get_ledger_id(), own_index, key);
        records.push(Message::Abort(Arc::new(AbortCertificate::FaultReport(report))).into());
    }
    Ok(records)
}

/// Returns whether `message` is a certificate or carries a vote, with valid signatures.
pub fn verify_logged_message(message: &Message, committee: &Committee) -> bool {
    match message {
        Message::Certificate(certificate) => {
            committee.verify_threshold(certificate, committee.get_quorum())
        }
        Message::Notarization(notarization) => {
            Verified::verify_notarization(committee, notarization.clone()).is_some()
        }
        Message::Abort(abort) => abort.verify(committee),
        Message::SkipCertificate(skip) => Verified::verify_skip(committee, skip.clone()).is_some(),
        _ => message.get_vote().is_some_and(|vote| committee.verify(vote)),
    }
}

/// C6: fails if no donor stores the highest notarized head. One that has built a block also stores its
/// ancestors, and every commit is among those.
fn check_data(committee: &Committee, merged: &MergedLog) -> Result<(), ReconstructionError> {
    let certified = merged.certificates.keys().filter(|vote| vote.kind != VoteKind::Nullify);
    let Some(highest) = certified.max_by_key(|vote| vote.get_slot()) else { return Ok(()) };
    // A donor is among the voters. It has built the head, unless it cast a header vote.
    if merged.header_vote_slot < Some(highest.get_slot()) {
        return Ok(());
    }
    let seal = committee.get_opening_seal().map(|seal| seal.head.header);
    let first_head = seal.unwrap_or_else(|| Header::new_genesis(committee)).compute_hash();
    let is_covered_by =
        |head: &Vote| head.digest == highest.digest || head.get_slot() >= highest.get_slot();
    let is_stored = matches!(highest.kind, VoteKind::Accept | VoteKind::Commit)
        || highest.digest == first_head
        || merged.digests.contains(&highest.digest)
        || merged.stored_heads.iter().any(is_covered_by);
    let error =
        ReconstructionError::MissingBlock { epoch: highest.epoch, view: View(highest.round) };
    is_stored.then_some(()).ok_or(error)
}

/// Fails if `record` is a seal that can have committed, and a quorum of the set that it names can have
/// voted without the donors.
fn check_next_set(
    committee: &Committee,
    MergedLog { donors, certificates, .. }: &MergedLog,
    record: &Record,
) -> Result<(), ReconstructionError> {
    let Record::State(StateRecord::Block(block)) = record else { return Ok(()) };
    let seal =
        block.inputs.system_entry.as_ref().filter(|it| it.get_kind() == EntryKind::SetChange);
    let change = seal.and_then(|seal| decode::<SetChange>(seal.get_payload()).ok());
    let Some(change) = change.filter(|it| it.number > committee.get_number()) else {
        return Ok(());
    };
    // A donor logs the notarization before its finalize vote. Its log keeps the highest one or the
    // finalization (B2), and after a committed seal those name that seal (B8).
    let hash = block.header.compute_hash();
    if !certificates.keys().any(|vote| vote.digest == hash) {
        return Ok(());
    }
    // A member's new key may have voted on another machine, so its name does not suffice.
    let keys = donors.iter().filter_map(|donor| committee.get_public_key(donor));
    let is_in_next_set = |key| change.validators.iter().any(|it| it.keys.public_key == key);
    let found = keys.filter(|&&key| is_in_next_set(key)).count();
    let expected = change.get_weak_quorum();
    if found < expected {
        let set_number = change.number;
        return Err(ReconstructionError::TooFewDonorsInNextSet { set_number, found, expected });
    }
    Ok(())
}

/// D3, offline: returns the index of a log that ends before a vote of its validator in another log.
fn find_outdated_log(
    committee: &Committee,
    own_index: ValidatorIndex,
    donor_logs: &[Vec<Record>],
) -> Option<usize> {
    let witnesses = Vec::from_iter(donor_logs.iter().map(|records| {
        let mut witness = Witness::new(committee, own_index);
        records.iter().for_each(|record| witness.restore_record(record));
        witness
    }));
    donor_logs.iter().zip(&witnesses).position(|(records, donor_witness)| {
        let Some(donor) = iter_donors(committee, records).next() else {
            return false;
        };
        let last_slot =
            donor_witness.get_last_votes(donor).iter().map(|it| it.body.get_slot()).max();
        // An earlier Rejoin or reconstruction accounts for lost votes of its epoch and the next.
        let loss_epochs = records.iter().filter_map(|record| match record {
            Record::State(
                StateRecord::Rejoined(epoch, _)
                | StateRecord::RejoinedAtBlock(epoch, _)
                | StateRecord::Reconstructed { slot: (epoch, _), .. },
            ) => Some(epoch.0.saturating_add(1)),
            _ => None,
        });
        let last_lost_epoch = loss_epochs.max();
        witnesses.iter().flat_map(|witness| witness.get_last_votes(donor)).any(|vote| {
            vote.body.epoch >= committee.get_first_epoch()
                && Some(vote.body.epoch.0) > last_lost_epoch
                && Some(vote.body.get_slot()) > last_slot
                && committee.verify(&vote)
        })
    })
}

/// Yields the validator whose log holds `records`, once for each record that shows it.
fn iter_donors(committee: &Committee, records: &[Record]) -> impl Iterator<Item = ValidatorIndex> {
    let has_entered = Record::build_set_marker(committee).is_none_or(|it| records.contains(&it));
    records.iter().filter_map(move |record| match record {
        Record::State(StateRecord::LogIdentity(it)) => find_owner(committee, it, has_entered),
        Record::State(StateRecord::Message(message)) => Some(message.get_vote()?.signer),
        _ => None,
    })
}

/// Returns the validator of `committee` whose member signed `identity`, in this set or an earlier one.
///
/// A member's new key may have voted with another log, on a rebuilt machine or after a removal. So the
/// identity of a retired key counts only if its log `has_entered` this set.
fn find_owner(
    committee: &Committee,
    identity: &Signed<LogIdentity>,
    has_entered: bool,
) -> Option<ValidatorIndex> {
    let set =
        committee.get_set_by_number(identity.body.set_number).filter(|it| it.verify(identity))?;
    let signer = &set.get_validators()[identity.signer.as_usize()];
    match has_entered {
        true => committee.find_member_index(signer.id),
        false => committee.find_validator(&signer.validator.public_key),
    }
}

#[derive(Default)]
struct MergedLog {
    donors: ValidatorSet,
    /// Batches, blocks, evidence and abort certificates.
    records: Vec<Record>,
    /// Of the batches and blocks in `records`.
    digests: BTreeSet<Digest>,
    certificates: BTreeMap<Vote, Record>,
    /// They are replayed after the notarizations that they lead from.
    skip_certificates: Vec<Record>,
    /// The highest accept vote. Its chain holds every block of its epoch with n accept votes (O3).
    accepted: Option<Vote>,
    /// The highest slot with a header vote, a donor's own or in a notarization.
    header_vote_slot: Option<(Epoch, u64)>,
    stored_heads: Vec<Vote>,
}

impl MergedLog {
    /// Returns whether the signatures in `record` are valid. The core verifies batches itself.
    fn insert_record(&mut self, committee: &Committee, record: &Record) -> bool {
        let digest = match record {
            Record::Batch(batch) => batch.get_id().digest,
            Record::State(StateRecord::Block(block)) => block.header.compute_hash(),
            Record::State(StateRecord::Message(message)) => {
                self.insert_message(message);
                return verify_logged_message(message, committee);
            }
            Record::State(StateRecord::Reconstructed { accepted, .. }) => {
                self.accepted = self.accepted.max(*accepted);
                return true;
            }
            Record::State(StateRecord::StoredHead(vote)) => {
                self.stored_heads.push(*vote);
                return true;
            }
            Record::State(StateRecord::Evidence(_)) => {
                self.records.push(record.clone());
                return true;
            }
            Record::State(_) => return true,
        };
        if self.digests.insert(digest) {
            self.records.push(record.clone());
        }
        true
    }

    fn insert_message(&mut self, message: &Message) {
        let header_vote = match message {
            Message::Notarization(_) => message.get_certified_vote(),
            _ => message.get_vote().map(|vote| vote.body).filter(|it| it.kind == VoteKind::Header),
        };
        self.header_vote_slot = self.header_vote_slot.max(header_vote.map(|vote| vote.get_slot()));
        if let Some(vote) = message.get_certified_vote() {
            self.certificates.insert(vote, message.clone().into());
            return;
        }
        match (message, message.get_vote()) {
            (Message::SkipCertificate(_), _) => self.skip_certificates.push(message.clone().into()),
            (_, Some(vote)) => {
                if vote.body.kind == VoteKind::Accept {
                    self.accepted = self.accepted.max(Some(vote.body));
                }
            }
            (abort, None) => self.records.push(abort.clone().into()),
        }
    }
}
