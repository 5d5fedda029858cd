//! The state that consensus derives from the ledger. It is a pure function of the blocks, so it
//! survives restarts and is the same after catch-up.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::committee::compute_quorum;
use crate::encoding::decode;
use crate::evidence::Evidence;
use crate::governance::{EntryLocation, PROTOCOL_VERSION, RuleVersion, SetChange};
use crate::quota::StorageUsage;
use crate::{
    AbortCause, Block, Committee, ComplaintCause, ConductRecord, Conviction, Cut, Digest,
    EntryKind, Epoch, Handover, Header, Height, Position, PublicKey, Registry, ReplicaConviction,
    Request, RequestId, Role, Seal, Timestamp, ValidatorIndex, ValidatorSet,
};

/// The time without a fault after which a [`Backoff`] halves (S4).
const BACKOFF_HALF_LIFE: Duration = Duration::from_secs(600);
/// Bounds the time that a [`Backoff`] needs to decay.
const MAX_BACKOFF_LEVEL: u8 = 7;
/// C8: a failed leader is skipped for at least this long, doubled once per recent failure.
const BASE_SKIP_DURATION: Duration = Duration::from_secs(15);
/// The limit of that doubling.
const MAX_SKIP_DURATION: Duration = Duration::from_secs(1800);
const GOVERNANCE_ABORT: AbortCause = AbortCause::Complaints(ComplaintCause::Governance);

/// The state after one block.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainState {
    /// The block's header.
    pub header: Header,
    /// The hash of `header`.
    pub head: Digest,
    /// The last ordered batch of each lane.
    pub cut: Cut,
    /// The epoch of the next block, unless that is a handover. After a seal it is the header's
    /// epoch plus one.
    pub epoch: Epoch,
    /// The mode of `epoch`.
    pub mode: Mode,
    /// The height of the seal or handover that opened `epoch`.
    pub epoch_start_height: Height,
    /// The header hash of that block.
    pub epoch_start_head: Digest,
    /// The timestamp of that block.
    pub epoch_started_at: Timestamp,
    /// The seed of the leaders' order (C8).
    pub seed: Digest,
    /// The cause of the last abort.
    pub last_abort: Option<AbortCause>,
    /// Raised by every abort. It scales the minimum duration of a BFT epoch (S4).
    pub abort_backoff: Backoff,
    /// One record per validator.
    pub validators: Vec<ValidatorRecord>,
    /// Every evidence entry against a validator, in ledger order (T2).
    pub convictions: Arc<Vec<Conviction>>,
    /// The same for replicas.
    pub replica_convictions: Arc<Vec<ReplicaConviction>>,
    /// The members and their keys.
    pub registry: Arc<Registry>,
    /// Whether the block is a seal that changes the validator set. Indexes are still those of the
    /// outgoing set, and no block follows before [`ChainState::enter_next_set`].
    pub is_set_retired: bool,
    /// What the members have stored (R7). The block builder updates it, and not [`ChainState::apply_block`].
    pub storage_usage: StorageUsage,
}

/// The protocol of an epoch.
#[derive(
    Debug,
    Default,
    Clone,
    Copy,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    /// Simplex with rotating leaders.
    #[default]
    Bft,
    /// One fixed sequencer.
    Optimistic {
        /// The validator that proposes every block.
        sequencer: ValidatorIndex,
    },
}

/// What the ledger records about one validator.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct ValidatorRecord {
    /// Its last Rejoin entry (D4).
    pub rejoin: Option<RejoinRecord>,
    /// Raised by each abort that it causes. It scales its observation window (S4).
    pub abort_backoff: Backoff,
    /// Raised by each view that it fails to lead, when it causes an abort, and when a
    /// handover lacks its abort history (C8).
    pub leader_backoff: Backoff,
    /// The convictions of its key (T2).
    pub conduct: ConductRecord,
    /// Whether it was suspended at the last seal into optimistic mode. That epoch ignores it (S6).
    pub is_exempt: bool,
    /// Whether that seal's round trips put it far from a quorum, so that it leads no term (C8). At
    /// least f + 1 validators are not.
    pub is_distant: bool,
    /// C8: whether it has failed as a leader or was absent from a handover, and has shown no activity since
    /// the end of its `leader_backoff`. Only blocks of protocol 6 set it.
    pub is_skipped: bool,
}

/// A committed Rejoin entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RejoinRecord {
    /// Its position.
    pub position: Position,
    /// The height of its block.
    pub height: Height,
    /// Its request id.
    pub nonce: RequestId,
}

/// An exponent that each fault raises by one and that decays with ledger time.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Backoff {
    level: u8,
    raised_at: Timestamp,
}

impl ChainState {
    /// Returns the state at height 0.
    pub fn new_genesis(committee: &Committee) -> Self {
        let committee = committee.get_set_at_height(Height(0));
        let header = Header::new_genesis(committee);
        Self {
            header,
            head: header.compute_hash(),
            cut: Cut::new(committee.get_size()),
            epoch: Epoch(0),
            mode: Mode::Bft,
            epoch_start_height: Height(0),
            epoch_start_head: header.compute_hash(),
            epoch_started_at: Timestamp(0),
            seed: *committee.get_ledger_id(),
            last_abort: None,
            abort_backoff: Backoff::default(),
            validators: vec![ValidatorRecord::default(); committee.get_size()],
            convictions: Arc::default(),
            replica_convictions: Arc::default(),
            registry: committee.get_genesis_registry().clone(),
            is_set_retired: false,
            storage_usage: StorageUsage::default(),
        }
    }

    /// Reads the state in a checkpoint of ledger format 3. Each field that it lacks gets the value
    /// that replaying its blocks gives.
    pub fn deserialize_format_3(reader: &mut impl io::Read) -> io::Result<Self> {
        let mut state = Self {
            header: BorshDeserialize::deserialize_reader(reader)?,
            head: BorshDeserialize::deserialize_reader(reader)?,
            cut: BorshDeserialize::deserialize_reader(reader)?,
            epoch: BorshDeserialize::deserialize_reader(reader)?,
            mode: BorshDeserialize::deserialize_reader(reader)?,
            epoch_start_height: BorshDeserialize::deserialize_reader(reader)?,
            epoch_start_head: BorshDeserialize::deserialize_reader(reader)?,
            epoch_started_at: BorshDeserialize::deserialize_reader(reader)?,
            seed: BorshDeserialize::deserialize_reader(reader)?,
            last_abort: BorshDeserialize::deserialize_reader(reader)?,
            abort_backoff: BorshDeserialize::deserialize_reader(reader)?,
            validators: BorshDeserialize::deserialize_reader(reader)?,
            convictions: BorshDeserialize::deserialize_reader(reader)?,
            replica_convictions: Arc::default(),
            registry: Arc::new(Registry::deserialize_format_3(reader)?),
            is_set_retired: BorshDeserialize::deserialize_reader(reader)?,
            storage_usage: StorageUsage::default(),
        };
        if state.is_set_retired {
            state.clear_distant_marks();
        }
        Ok(state)
    }

    /// Returns the state after `block`, a child of this state's block whose entries are `entries`.
    /// It returns `None` if a system entry does not decode or a validator index is out of range.
    /// Whether a handover or seal is justified is for the voters to check.
    pub fn apply_block<'a>(
        &self,
        committee: &Committee,
        block: &Block,
        entries: impl IntoIterator<Item = &'a Request>,
    ) -> Option<Self> {
        if self.is_set_retired || self.find_later_protocol().is_some() {
            return None;
        }
        let header = block.header;
        let committee = committee.get_set_at_height(header.height);
        let mut state = Self { header, head: header.compute_hash(), ..self.clone() };
        if self.header.height == Height(0)
            && let Some(protocol) = block.inputs.find_protocol(&header)
        {
            Arc::make_mut(&mut state.registry).set_founding_protocol(protocol);
        }
        for &tip in &block.inputs.tips {
            state.cut.set_tip(tip)?;
            state.validators.get_mut(tip.owner.as_usize())?.record_activity(header.timestamp);
        }
        if let Some(leader) = block.inputs.failed_leader {
            state.fail_leader(leader, header.timestamp)?;
        }
        for (position, entry) in (self.header.entry_count..).map(Position).zip(entries) {
            match entry.get_kind() {
                EntryKind::Handover => state.apply_handover(&decode(entry.get_payload()).ok()?)?,
                EntryKind::Seal => state.apply_seal(&decode(entry.get_payload()).ok()?)?,
                EntryKind::Rejoin => {
                    let validator = committee.find_validator(&entry.get_client())?;
                    let (height, nonce) = (header.height, entry.get_key().request_id);
                    state.validators[validator.as_usize()].rejoin =
                        Some(RejoinRecord { position, height, nonce });
                }
                EntryKind::Evidence => {
                    state.apply_evidence(committee, &decode(entry.get_payload()).ok()?, position)?
                }
                EntryKind::Governance => {
                    let (height, timestamp) = (header.height, header.timestamp);
                    let ledger_id = *committee.get_ledger_id();
                    let location = EntryLocation { ledger_id, position, height, timestamp };
                    Arc::make_mut(&mut state.registry).apply_entry(entry, &location).ok()?;
                }
                EntryKind::SetChange => {
                    state.apply_set_change(&decode(entry.get_payload()).ok()?, block)?
                }
                _ => {}
            }
        }
        Some(state)
    }

    /// Returns the state with which the next set starts. `is_set_retired` must be true. A validator
    /// keeps its record and its lane's tip under its new index, unless its key is new.
    pub fn enter_next_set(&self) -> Self {
        let mut registry = Registry::clone(&self.registry);
        let previous_indexes = registry.start_next_set();
        let records = (0..).map(ValidatorIndex).zip(&previous_indexes).map(|(index, previous)| {
            let previous = previous.map(|previous| self.validators[previous.as_usize()]);
            let mut record = previous.unwrap_or_default();
            record.conduct.flag.iter_mut().for_each(|flag| flag.validator = index);
            record
        });
        let mut state = Self {
            cut: self.cut.reorder_lanes(&previous_indexes),
            validators: records.collect(),
            // Other causes name a validator of the outgoing set.
            last_abort: self.is_epoch_planned().then_some(GOVERNANCE_ABORT),
            registry: Arc::new(registry),
            is_set_retired: false,
            ..self.clone()
        };
        let distant_count = state.validators.iter().filter(|record| record.is_distant).count();
        if distant_count >= compute_quorum(state.validators.len()) {
            state.clear_distant_marks();
        }
        state
    }

    /// Returns the protocol whose rules choose the entries of a new child of this block (G8).
    pub fn get_child_protocol(&self) -> u16 {
        let protocol = self.registry.get_protocol_state();
        match self.header.height {
            Height(0) => PROTOCOL_VERSION,
            _ if self.is_set_retired => protocol.get_next_protocol(),
            _ => protocol.active,
        }
    }

    /// Returns the rules of [`ChainState::get_child_protocol`].
    pub fn get_child_rules(&self) -> RuleVersion {
        RuleVersion::from_protocol(self.get_child_protocol())
    }

    /// Returns the protocol of the current set, if this binary is too old to apply its blocks (G7).
    pub fn find_later_protocol(&self) -> Option<u16> {
        Some(self.registry.get_protocol_state().active).filter(|&active| active > PROTOCOL_VERSION)
    }

    /// Returns the role of `key` after this block. A seal revokes keys before the next set starts.
    pub fn get_role(&self, key: &PublicKey) -> Option<Role> {
        let is_revoked = self.is_set_retired && self.registry.is_revoked_in_next_set(key);
        self.registry.get_role(key).filter(|_| !is_revoked)
    }

    /// Returns whether only a planned stop (A4) or governance has ended the last optimistic epoch, and
    /// no set change since has followed a flag or a Rejoin.
    pub fn is_epoch_planned(&self) -> bool {
        matches!(
            self.last_abort,
            Some(GOVERNANCE_ABORT | AbortCause::Complaints(ComplaintCause::PlannedStop(_)))
        )
    }

    /// Returns the sequencer that the last abort blames, for a validator in `epoch`, whose handover
    /// may not have committed. It returns `None` if this state does not show that sequencer.
    pub fn find_aborted_sequencer(&self, epoch: Epoch) -> Option<ValidatorIndex> {
        if let Mode::Optimistic { sequencer } = self.mode
            && epoch == self.epoch.next()
        {
            return Some(sequencer);
        }
        // The handover raised the culprit's backoff at the same time as the ledger's.
        let records = (0..).map(ValidatorIndex).zip(&self.validators);
        let mut culprits =
            records.filter(|(_, it)| it.abort_backoff.raised_at == self.abort_backoff.raised_at);
        let (culprit, _) = culprits.next()?;
        let is_known = epoch == self.epoch && culprits.next().is_none();
        (is_known && self.last_abort?.is_caused_by_sequencer()).then_some(culprit)
    }

    /// Returns whether a validator is flagged, or has rejoined in this epoch.
    pub fn has_flag_or_rejoin(&self) -> bool {
        self.validators.iter().any(|record| {
            record.conduct.flag.is_some()
                || record.rejoin.is_some_and(|rejoin| rejoin.height >= self.epoch_start_height)
        })
    }

    /// Returns the validators that the current optimistic epoch ignores (S6).
    pub fn get_exempt(&self) -> ValidatorSet {
        let records = (0..).map(ValidatorIndex).zip(&self.validators);
        records.filter(|(_, record)| record.is_exempt).map(|(validator, _)| validator).collect()
    }

    /// Returns the validators whose flag is not cleared (T2).
    pub fn get_flagged(&self) -> ValidatorSet {
        self.iter_flags().map(|flag| flag.validator).collect()
    }

    /// Iterates over the convictions whose flag is not cleared.
    pub fn iter_flags(&self) -> impl Iterator<Item = &Conviction> {
        self.validators.iter().filter_map(|record| record.conduct.flag.as_ref())
    }

    fn apply_handover(&mut self, handover: &Handover) -> Option<()> {
        let Mode::Optimistic { sequencer } = self.mode else { return None };
        let cause = handover.abort.get_cause();
        self.last_abort = Some(cause);
        if let AbortCause::Complaints(ComplaintCause::PlannedStop(validator)) = cause {
            self.fail_leader(validator, self.header.timestamp)?;
        }
        if self.is_epoch_planned() {
            // No validator is at fault, so no observation window grows.
            self.start_epoch(Mode::Bft);
            return Some(());
        }
        let culprit = match cause {
            AbortCause::FaultReport(validator)
            | AbortCause::Complaints(
                ComplaintCause::ValidatorStalled(validator)
                | ComplaintCause::ValidatorFlagged(validator),
            ) => validator,
            AbortCause::Complaints(_) => sequencer,
        };
        let record = self.validators.get_mut(culprit.as_usize())?;
        record.abort_backoff.raise(self.header.timestamp);
        self.fail_leader(culprit, self.header.timestamp)?;
        // Validators that crashed with the culprit would otherwise each cost a term (C8). Their skip
        // ends just before the culprit's, so that a proven failure takes precedence.
        let suspected_at = Timestamp(self.header.timestamp.0.saturating_sub(1));
        let has_skips = self.has_skips();
        for (validator, record) in (0..).map(ValidatorIndex).zip(&mut self.validators) {
            let is_absent = handover.histories.iter().all(|&(signer, _)| signer != validator);
            if is_absent && record.leader_backoff.get_level(suspected_at) == 0 {
                record.leader_backoff.raise(suspected_at);
            }
            record.is_skipped |= is_absent && has_skips;
        }
        self.abort_backoff.raise(self.header.timestamp);
        self.start_epoch(Mode::Bft);
        Some(())
    }

    fn apply_seal(&mut self, seal: &Seal) -> Option<()> {
        self.validators.get(seal.sequencer.as_usize())?;
        for statement in &seal.matches {
            let record = self.validators.get_mut(statement.signer.as_usize())?;
            record.conduct.clear_flag(&self.header);
            record.record_activity(self.header.timestamp);
        }
        let suspended = self.registry.get_suspended();
        let distant = seal.find_distant_validators(self.validators.len());
        for (validator, record) in (0..).map(ValidatorIndex).zip(&mut self.validators) {
            record.is_exempt = suspended.contains(validator);
            record.is_distant = distant.contains(validator);
        }
        self.seed = seal.seed_proof.get_output();
        self.start_epoch(Mode::Optimistic { sequencer: seal.sequencer });
        Some(())
    }

    /// B8: the set is exactly the result of the governance entries.
    fn apply_set_change(&mut self, change: &SetChange, block: &Block) -> Option<()> {
        let is_expected = self.registry.is_set_change_due()
            && change.number == self.registry.get_set_number() + 1
            && change.validators == self.registry.compute_next_set();
        is_expected.then(|| {
            // A replay of an earlier release's seal must reach the state in that release's checkpoint.
            if !block.has_quotas() {
                self.clear_distant_marks();
            } else if self.has_flag_or_rejoin() {
                // S1: the next set's state may show neither fault.
                self.last_abort = None;
            }
            self.seed = change.seed_proof.get_output();
            self.is_set_retired = true;
            // BFT epochs are even.
            self.epoch = self.epoch.next();
            self.start_epoch(Mode::Bft);
        })
    }

    /// Block building has verified `evidence`, and that it is new.
    fn apply_evidence(
        &mut self,
        committee: &Committee,
        evidence: &Evidence,
        position: Position,
    ) -> Option<()> {
        let Some(validator) = committee.find_validator(&evidence.accused) else {
            let (timestamp, accused) = (self.header.timestamp, evidence.accused);
            let conviction = ReplicaConviction { position, timestamp, accused };
            Arc::make_mut(&mut self.replica_convictions).push(conviction);
            return Some(());
        };
        let conviction = Conviction {
            validator,
            accused: evidence.accused,
            offense: evidence.get_kind(),
            position,
            height: self.header.height,
            timestamp: self.header.timestamp,
            disputed: evidence.get_disputed_range(),
        };
        let conduct = &mut self.validators[conviction.validator.as_usize()].conduct;
        conduct.flag = Some(conviction);
        conduct.conviction_count += 1;
        Arc::make_mut(&mut self.convictions).push(conviction);
        Some(())
    }

    fn fail_leader(&mut self, leader: ValidatorIndex, now: Timestamp) -> Option<()> {
        let has_skips = self.has_skips();
        let record = self.validators.get_mut(leader.as_usize())?;
        record.leader_backoff.raise(now);
        record.is_skipped = has_skips;
        Some(())
    }

    /// A replay of an earlier protocol's block must reach the state in that release's checkpoint.
    fn has_skips(&self) -> bool {
        RuleVersion::from_protocol(self.registry.get_protocol_state().active)
            >= RuleVersion::Current
    }

    fn clear_distant_marks(&mut self) {
        self.validators.iter_mut().for_each(|record| record.is_distant = false);
    }

    fn start_epoch(&mut self, mode: Mode) {
        self.epoch = self.epoch.next();
        self.mode = mode;
        self.epoch_start_height = self.header.height;
        self.epoch_start_head = self.head;
        self.epoch_started_at = self.header.timestamp;
    }
}

impl ValidatorRecord {
    /// C8: a batch or a Match shows that the validator runs. One that stays down is never tried again.
    fn record_activity(&mut self, now: Timestamp) {
        let duration =
            self.leader_backoff.scale_duration(BASE_SKIP_DURATION, MAX_SKIP_DURATION, now);
        self.is_skipped &= now < self.leader_backoff.raised_at.saturating_add(duration);
    }
}

/// The last byte has `is_distant` in bit 0 and `is_skipped` in bit 1, so earlier checkpoints decode.
impl BorshSerialize for ValidatorRecord {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            rejoin,
            abort_backoff,
            leader_backoff,
            conduct,
            is_exempt,
            is_distant,
            is_skipped,
        } = self;
        let marks = u8::from(*is_distant) | u8::from(*is_skipped) << 1;
        BorshSerialize::serialize(
            &(rejoin, abort_backoff, leader_backoff, conduct, is_exempt, marks),
            writer,
        )
    }
}

impl BorshDeserialize for ValidatorRecord {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (rejoin, abort_backoff, leader_backoff, conduct, is_exempt, marks): (
            _,
            _,
            _,
            _,
            _,
            u8,
        ) = BorshDeserialize::deserialize_reader(reader)?;
        if marks > 3 {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "unknown marks of a validator record",
            ));
        }
        let (is_distant, is_skipped) = (marks & 1 != 0, marks & 2 != 0);
        Ok(Self {
            rejoin,
            abort_backoff,
            leader_backoff,
            conduct,
            is_exempt,
            is_distant,
            is_skipped,
        })
    }
}

impl Backoff {
    /// Returns the exponent at time `now`.
    pub fn get_level(&self, now: Timestamp) -> u8 {
        let decay = now.duration_since(self.raised_at).as_secs() / BACKOFF_HALF_LIFE.as_secs();
        self.level.saturating_sub(decay.try_into().unwrap_or(u8::MAX))
    }

    /// Returns the time of the last fault, or 0.
    pub fn get_raised_at(&self) -> Timestamp {
        self.raised_at
    }

    /// Returns `base` doubled once per level at time `now`, and at most `maximum`.
    pub fn scale_duration(&self, base: Duration, maximum: Duration, now: Timestamp) -> Duration {
        (base * (1 << self.get_level(now).min(MAX_BACKOFF_LEVEL))).min(maximum)
    }

    fn raise(&mut self, now: Timestamp) {
        *self = Self { level: (self.get_level(now) + 1).min(MAX_BACKOFF_LEVEL), raised_at: now };
    }
}

#[cfg(test)]
mod tests;
