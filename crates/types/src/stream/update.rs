//! The updates in an envelope.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{AppliedUpdate, StreamCondition, StreamError, StreamState, WriterSet};
use crate::encoding::{define_byte_array, encode};
use crate::limits::MAX_STREAM_UPDATE_COUNT;
use crate::{Digest, MemberId, PublicKey, RequestKey, Signature, StreamVersion};

pub const NAME_PROOF_DOMAIN: &str = "kiravale/stream-creation/v1";
/// The tag that replaces that of an absent `expected_version` if `may_create` is set.
const MAY_CREATE_TAG: u8 = 2;

define_byte_array!(
    /// The id of a stream: a hash of the ledger id, the owner and the name's key.
    StreamId,
    32
);

/// The update of one stream, as a client signs it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EnvelopeUpdate {
    /// The only member that can create the stream, or `None` for all that know its name.
    pub owner: Option<MemberId>,
    /// The public key that the name gives.
    pub name_key: PublicKey,
    /// The version that the stream must have. A stream that does not exist has version 0.
    pub expected_version: Option<StreamVersion>,
    /// The writers after the update. Without it they stay, and a new stream's writer is its creator.
    pub next_writers: Option<WriterSet>,
    /// The signature by `name_key` of the request's key. It keeps a member that sees the request in a
    /// lane from creating the stream first.
    pub name_proof: Option<Signature>,
    /// Lets an update without `expected_version` create the stream. It needs protocol 6 (G8).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_create: bool,
}

impl StreamId {
    pub(super) fn compute(ledger_id: &Digest, owner: Option<MemberId>, key: &PublicKey) -> Self {
        let [low, high] = owner.unwrap_or_default().0.to_le_bytes();
        let owner: &[u8] = if owner.is_some() { &[1, low, high] } else { &[0] };
        Self(Digest::hash_parts(&[b"kiravale/stream-id/v1\0", &ledger_id.0, owner, &key.0]).0)
    }
}

impl EnvelopeUpdate {
    /// Computes the id of the stream on the ledger `ledger_id`.
    pub fn compute_stream_id(&self, ledger_id: &Digest) -> StreamId {
        StreamId::compute(ledger_id, self.owner, &self.name_key)
    }

    /// Returns whether the update can create a stream without an owner, under any protocol.
    pub fn needs_name_proof(&self) -> bool {
        self.owner.is_none() && self.expected_version.is_none_or(|version| version.0 == 0)
    }

    /// Returns the part that a retry must repeat (R2). The proof differs between the keys of one member, and
    /// `may_create` between protocols.
    pub fn to_content(self) -> Self {
        Self { name_proof: None, may_create: false, ..self }
    }

    /// Returns the effect of this update by `writer` on a stream in `state`, which is `None` for a
    /// new one, or the first condition that fails (R6).
    pub fn check_conditions(
        &self,
        writer: MemberId,
        state: Option<&StreamState>,
    ) -> Result<AppliedUpdate, StreamCondition> {
        let version = state.map_or(StreamVersion(0), |state| state.version);
        let writers = state.map_or_else(|| WriterSet::new_single(writer), |state| state.writers);
        let is_allowed_without_version = state.is_some() || self.may_create;
        if !self.expected_version.map_or(is_allowed_without_version, |it| it == version) {
            Err(StreamCondition::Version)
        } else if !writers.allows_update(writer, self.next_writers.as_ref()) {
            Err(StreamCondition::Writer)
        } else if state.is_none() && self.owner.is_some_and(|owner| owner != writer) {
            Err(StreamCondition::Owner)
        } else {
            Ok(AppliedUpdate {
                version: version.next(),
                previous_position: state.map(|state| state.last_position),
                previous_writers: writers,
            })
        }
    }
}

impl BorshSerialize for EnvelopeUpdate {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        // With both fields the tag is 3, which no reader accepts.
        let tag =
            u8::from(self.expected_version.is_some()) + u8::from(self.may_create) * MAY_CREATE_TAG;
        BorshSerialize::serialize(&(self.owner, self.name_key, tag), writer)?;
        if let Some(version) = &self.expected_version {
            BorshSerialize::serialize(version, writer)?;
        }
        BorshSerialize::serialize(&(&self.next_writers, &self.name_proof), writer)
    }
}

impl BorshDeserialize for EnvelopeUpdate {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (owner, name_key, tag) = BorshDeserialize::deserialize_reader(reader)?;
        let expected_version = match tag {
            0 | MAY_CREATE_TAG => None,
            1 => Some(StreamVersion::deserialize_reader(reader)?),
            _ => return Err(io::Error::other("the tag of expected_version is above 2")),
        };
        let (next_writers, name_proof) = BorshDeserialize::deserialize_reader(reader)?;
        let may_create = tag == MAY_CREATE_TAG;
        Ok(Self { owner, name_key, expected_version, may_create, next_writers, name_proof })
    }
}

/// Returns what follows the tag in the bytes that a name proof signs.
pub fn encode_name_statement(ledger_id: &Digest, request: &RequestKey) -> Vec<u8> {
    encode(&(ledger_id, request))
}

/// Reads and checks the count and the updates of an envelope, and passes each update to `visit`.
pub fn read_updates(
    reader: &mut impl io::Read,
    ledger_id: &Digest,
    mut visit: impl FnMut(EnvelopeUpdate),
) -> io::Result<()> {
    let count = usize::from(u8::deserialize_reader(reader)?);
    if !(1..=MAX_STREAM_UPDATE_COUNT).contains(&count) {
        return Err(io::Error::other(StreamError::UpdateCount(count)));
    }
    let mut previous_id = None;
    for _ in 0..count {
        let update = EnvelopeUpdate::deserialize_reader(reader)?;
        if update.needs_name_proof() != update.name_proof.is_some() {
            return Err(io::Error::other(StreamError::NameProof));
        }
        if count > 1 {
            let id = update.compute_stream_id(ledger_id);
            if previous_id.replace(id) >= Some(id) {
                return Err(io::Error::other(StreamError::UpdateOrder));
            }
        }
        visit(update);
    }
    Ok(())
}
