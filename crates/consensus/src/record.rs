//! The records of the vote log. Replaying one twice has no further effect.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kiravale_types::encoding::{decode, encode};
use kiravale_types::evidence::Evidence;
use kiravale_types::{
    Batch, Block, Committee, Cut, DecodeError, Epoch, Height, Signed, View, Vote,
};

use crate::{LogIdentity, Message};

const BATCH_TAG: &[u8] = &[0];
const STATE_TAG: &[u8] = &[1];
/// No ledger reaches this height or view, and the core's arithmetic cannot overflow below it.
const MAX_ROUND: u64 = 1 << 62;

/// One record of the vote log.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Record {
    /// A batch that this validator holds.
    Batch(Batch),
    /// Anything else.
    State(StateRecord),
}

/// A record other than a batch.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StateRecord {
    /// The start counter of a process that passed D3 (L1), or 0 if a reconstruction has lost it (D6).
    Started(u64),
    /// The validator has lost state (D4).
    StateLost,
    /// The validator has rejoined, and votes only after this view (D4).
    Rejoined(Epoch, View),
    /// A block that it has built.
    Block(Arc<Block>),
    /// A verified certificate or abort certificate, or a message that carries its own vote.
    Message(Message),
    /// The log was derived from other validators' logs (D6).
    Reconstructed {
        /// The highest epoch and round in those logs. Only an abort vote may be at or below it.
        slot: (Epoch, u64),
        /// Their highest accept vote, which this validator's abort history reports as its own.
        accepted: Option<Vote>,
    },
    /// The records from here on belong to the validator set with this number (B8). Before the first
    /// such record they belong to set 0.
    ValidatorSet(u64),
    /// The validator has rejoined at the block of this optimistic epoch and height (D4).
    RejoinedAtBlock(Epoch, Height),
    /// The identity of this log (D3).
    LogIdentity(Signed<LogIdentity>),
    /// What this validator shows their signers at a start (D3). The signatures are unverified.
    Witnessed {
        /// The highest votes. Its own are those that no longer show a state loss.
        votes: Vec<Signed<Vote>>,
        /// The first log identities.
        log_identities: Vec<Signed<LogIdentity>>,
    },
    /// Verified evidence that had not committed (T2).
    Evidence(Arc<Evidence>),
    /// C6: the certified vote of the ledger's head, whose `Block` record a rotation or a download omits.
    /// A logged finalization alone does not show that this validator holds its block.
    StoredHead(Vote),
}

/// Why a vote log cannot be replayed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum LogError {
    /// The state is lost (D4).
    #[error("a record does not decode: {0}")]
    Damaged(#[from] DecodeError),
    /// The log is intact, and the ledger must first reach the set with this number.
    #[error("the vote log belongs to validator set {0}, which the ledger has not reached")]
    LaterSet(u64),
}

/// Decodes the records of a log that apply under `committee`. Of earlier sets it keeps what a
/// running validator keeps (G4).
pub fn decode_log(payloads: Vec<Bytes>, committee: &Committee) -> Result<Vec<Record>, LogError> {
    let (mut set_number, mut records) = (0, Vec::new());
    for payload in payloads {
        let record = Record::parse(payload)?;
        if let Record::State(StateRecord::ValidatorSet(number)) = record {
            set_number = number;
        }
        if set_number > committee.get_number() {
            return Err(LogError::LaterSet(set_number));
        }
        if set_number == committee.get_number() {
            records.push(record.check_range(committee)?);
        } else {
            records.extend(record.carry_to_set(set_number, committee));
        }
    }
    Ok(records)
}

/// Returns a filter for the records of one log file, in order. It refuses the batches that a start
/// would discard: those of keys that `committee` lacks, and those up to `committed_cut`.
pub fn create_replay_filter(
    committee: &Committee,
    committed_cut: &Cut,
) -> impl FnMut(&Bytes) -> bool {
    // Any file can become the oldest, so each states its set before its first batch.
    let mut set_number = 0;
    move |payload| match Record::parse(payload.clone()) {
        Ok(Record::State(StateRecord::ValidatorSet(number))) => {
            set_number = number;
            true
        }
        Ok(Record::Batch(batch)) if set_number == committee.get_number() => {
            batch.bind_to_set(committee).is_none_or(|it| committed_cut.is_below(it.get_id()))
        }
        Ok(record @ Record::Batch(_)) => {
            let carried = record.carry_to_set(set_number, committee);
            matches!(carried, Some(Record::Batch(batch)) if committed_cut.is_below(batch.get_id()))
        }
        _ => true,
    }
}

impl From<Message> for Record {
    fn from(message: Message) -> Self {
        Self::State(StateRecord::Message(message))
    }
}

impl Record {
    /// Returns the encoding as two parts to concatenate, so that a batch is not copied.
    pub fn encode(&self) -> [Bytes; 2] {
        match self {
            Self::Batch(batch) => [Bytes::from_static(BATCH_TAG), batch.get_packed_bytes().clone()],
            Self::State(record) => [Bytes::from_static(STATE_TAG), encode(record).into()],
        }
    }

    /// Decodes the concatenated parts of one record of the set `committee`.
    pub fn decode(bytes: Bytes, committee: &Committee) -> Result<Self, DecodeError> {
        Self::parse(bytes)?.check_range(committee)
    }

    /// Returns the record that precedes those of `committee` in each log file. Set 0 needs none.
    pub(crate) fn build_set_marker(committee: &Committee) -> Option<Self> {
        let number = committee.get_number();
        (number > 0).then_some(Self::State(StateRecord::ValidatorSet(number)))
    }

    /// G4: returns what `committee` keeps of this record of the earlier set `set_number`.
    fn carry_to_set(self, set_number: u64, committee: &Committee) -> Option<Self> {
        use StateRecord::{
            Evidence, LogIdentity, Rejoined, RejoinedAtBlock, Started, StateLost, Witnessed,
        };
        let previous = committee.get_set_by_number(set_number)?;
        match self {
            Self::Batch(batch) => {
                batch.bind_to_set(previous)?.carry_to_set(previous, committee).map(Self::Batch)
            }
            Self::State(Witnessed { log_identities, .. }) if !log_identities.is_empty() => {
                let identities = log_identities.into_iter().filter_map(|identity| {
                    let signer =
                        committee.find_validator(previous.get_public_key(identity.signer)?)?;
                    Some(Signed { signer, ..identity })
                });
                Some(Self::State(Witnessed {
                    votes: Vec::new(),
                    log_identities: identities.collect(),
                }))
            }
            Self::State(
                Started(_) | StateLost | Rejoined(..) | RejoinedAtBlock(..) | LogIdentity(_)
                | Evidence(_),
            ) => Some(self),
            Self::State(_) => None,
        }
    }

    fn parse(bytes: Bytes) -> Result<Self, DecodeError> {
        match bytes.split_at_checked(1) {
            Some((BATCH_TAG, _)) => Batch::parse(bytes.slice(1..)).map(Self::Batch),
            Some((STATE_TAG, body)) => decode(body).map(Self::State),
            _ => Err(DecodeError("vote log record has an unknown tag".to_owned())),
        }
    }

    /// The core replays records without verifying their signatures, so this refuses the values that
    /// only a signature check keeps from it otherwise.
    fn check_range(self, committee: &Committee) -> Result<Self, DecodeError> {
        let record = match self {
            Self::Batch(batch) => batch.bind_to_set(committee).map(Self::Batch),
            record => Some(record),
        };
        let message = "vote log record has a validator index or round that is out of range";
        record
            .filter(|record| record.is_in_range(committee))
            .ok_or_else(|| DecodeError(message.to_owned()))
    }

    fn is_in_range(&self, committee: &Committee) -> bool {
        match self {
            Self::Batch(batch) => committee.contains(batch.get_id().owner),
            Self::State(StateRecord::Block(block)) => block.is_well_formed(committee),
            Self::State(StateRecord::Message(Message::Certificate(certificate))) => {
                certificate.body.round <= MAX_ROUND
                    && certificate.iter_signers().all(|signer| committee.contains(signer))
            }
            Self::State(StateRecord::Message(Message::Notarization(notarization))) => {
                notarization.attestations.body.view.0 <= MAX_ROUND
                    && notarization.is_well_formed(committee)
            }
            Self::State(StateRecord::Message(Message::Attestation(attestation))) => {
                committee.contains(attestation.signer)
            }
            Self::State(StateRecord::Message(message)) => message
                .get_vote()
                .is_none_or(|vote| vote.body.round <= MAX_ROUND && committee.contains(vote.signer)),
            Self::State(StateRecord::Witnessed { votes, log_identities }) => {
                votes.iter().all(|vote| committee.contains(vote.signer))
                    && log_identities.iter().all(|identity| committee.contains(identity.signer))
            }
            Self::State(_) => true,
        }
    }
}
