//! The updates and the outcome of a request whose envelope has [`STREAM_VERSION`].

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::{
    EntryKind, Envelope, Request, RequestContent, RequestError, RequestKey, SIGNATURE_BYTES,
    STREAM_VERSION,
};
use crate::stream::{
    EnvelopeUpdate, StreamError, StreamId, StreamOutcome, StreamRejection, StreamState,
    StreamUpdate, read_updates,
};
use crate::{Committee, Digest, Entry, MemberId, Position, PublicKey, SecretKey};

impl Envelope {
    /// Like [`Envelope::new`], with `updates`, which may be empty.
    pub fn with_updates(
        committee: &Committee,
        client: PublicKey,
        content: &RequestContent,
        updates: &[StreamUpdate],
    ) -> Result<Self, StreamError> {
        let envelope = Self::new(*committee.get_ledger_id(), client, content)?;
        let request_key = RequestKey { client, request_id: content.request_id };
        Ok(Self {
            streams: StreamUpdate::resolve_all(updates, committee, &request_key)?,
            ..envelope
        })
    }
}

impl Request {
    /// Like [`Request::sign`], with `updates`, which may be empty.
    pub fn sign_updates(
        committee: &Committee,
        key: &SecretKey,
        content: &RequestContent,
        updates: &[StreamUpdate],
    ) -> Result<Self, StreamError> {
        let envelope = Envelope::with_updates(committee, key.get_public_key(), content, updates)?;
        Ok(Self::assemble(&envelope, &key.sign(&envelope.get_signing_message()), &content.payload)?)
    }

    /// Returns whether the envelope has stream updates.
    pub fn has_updates(&self) -> bool {
        usize::from(self.payload_offset - self.envelope_length) > SIGNATURE_BYTES
    }

    /// Iterates over [`super::Envelope::streams`].
    pub fn iter_updates(&self) -> impl Iterator<Item = EnvelopeUpdate> {
        let mut bytes = match self.has_updates() {
            true => &self.get_envelope_bytes()[self.locate_trade_id().end + 1..],
            false => &[][..],
        };
        std::iter::from_fn(move || {
            (!bytes.is_empty())
                .then(|| EnvelopeUpdate::deserialize(&mut bytes).expect("it is parsed"))
        })
    }

    /// Returns the outcome, or `None` without updates.
    pub fn get_stream_outcome(&self) -> Option<StreamOutcome> {
        self.has_updates().then(|| {
            let start = usize::from(self.envelope_length) + SIGNATURE_BYTES;
            StreamOutcome::try_from_slice(&self.get_signed_envelope()[start..])
                .expect("it is parsed")
        })
    }

    /// Returns the rejection, if the kind is [`EntryKind::Rejection`].
    pub fn get_rejection(&self) -> Option<StreamRejection> {
        match self.get_stream_outcome()? {
            StreamOutcome::Rejected(rejection) => Some(rejection),
            _ => None,
        }
    }

    /// Returns whether this entry has the envelope and the signature of `submission`.
    pub fn is_entry_of(&self, submission: &Self) -> bool {
        self.get_envelope_bytes() == submission.get_envelope_bytes()
            && self.get_signature() == submission.get_signature()
    }

    /// Returns the entry that `outcome` makes of this request, which has updates and is no rejection.
    pub fn with_outcome(&self, outcome: &StreamOutcome) -> Self {
        debug_assert_eq!(self.get_entry_bytes()[0], STREAM_VERSION);
        let (kind, payload) = match outcome {
            StreamOutcome::Rejected(_) => (EntryKind::Rejection, &[][..]),
            _ => (self.kind, self.get_payload()),
        };
        let outcome_offset = usize::from(self.envelope_length) + SIGNATURE_BYTES;
        let payload_offset =
            outcome_offset + borsh::object_length(outcome).expect("counting cannot fail");
        let mut bytes = Vec::with_capacity(payload_offset + payload.len());
        bytes.extend_from_slice(&self.get_entry_bytes()[..outcome_offset]);
        outcome.serialize(&mut bytes).expect("writing to a Vec cannot fail");
        bytes.extend_from_slice(payload);
        let (bytes, payload_offset) = (Bytes::from(bytes), payload_offset as u16);
        Self { bytes, hint_length: 0, envelope_length: self.envelope_length, payload_offset, kind }
    }

    /// Iterates over the streams that this entry, at `position`, changes, with their new states.
    pub fn iter_stream_states(
        &self,
        position: Position,
    ) -> impl Iterator<Item = (StreamId, StreamState)> {
        let (writer, effects) = match self.get_stream_outcome() {
            Some(StreamOutcome::Applied(applied)) => (applied.writer, applied.updates),
            _ => Default::default(),
        };
        effects.into_iter().zip(self.iter_updates()).map(move |(effect, update)| {
            let state = effect.build_state(&update, writer, position);
            (update.compute_stream_id(&self.get_ledger_id()), state)
        })
    }

    /// Returns whether this entry changes a stream that `member` may write before it or after it.
    pub fn has_stream_writer(&self, member: MemberId) -> bool {
        let updates = Vec::from_iter(self.iter_updates());
        self.get_stream_outcome().is_some_and(|outcome| outcome.has_writer(&updates, member))
    }
}

impl StreamOutcome {
    /// Like [`Request::has_stream_writer`], for the outcome of `updates`.
    pub fn has_writer(&self, updates: &[EnvelopeUpdate], member: MemberId) -> bool {
        let Self::Applied(applied) = self else { return false };
        let previous_sets = applied.updates.iter().map(|effect| effect.previous_writers);
        let next_sets = updates.iter().filter_map(|update| update.next_writers);
        previous_sets.chain(next_sets).any(|writers| writers.contains(member))
    }
}

impl Entry {
    /// Returns the state in which this entry leaves the stream `id`, if it changes that.
    pub fn find_stream_state(&self, id: &StreamId) -> Option<StreamState> {
        let mut states = self.request.iter_stream_states(self.position);
        states.find_map(|(other_id, state)| (other_id == *id).then_some(state))
    }

    /// Returns the position of the record that precedes this one in the stream `id`.
    pub fn find_previous_position(&self, id: &StreamId) -> Option<Position> {
        let StreamOutcome::Applied(applied) = self.request.get_stream_outcome()? else {
            return None;
        };
        let index = self.request.iter_stream_states(self.position).position(|it| it.0 == *id)?;
        applied.updates[index].previous_position
    }
}

/// Checks the updates, the signature's length and the outcome at the start of `input`. Returns the
/// lengths of the updates and of the outcome, and whether that is a rejection.
pub(super) fn parse_stream_fields(
    input: &[u8],
    ledger_id: &Digest,
) -> Result<(usize, usize, bool), RequestError> {
    let convert_error = |error: io::Error| match error.downcast::<StreamError>() {
        Ok(StreamError::NameProof) => RequestError::Field("name_proof"),
        _ => RequestError::Field("streams"),
    };
    let (mut remainder, mut update_count) = (input, 0);
    read_updates(&mut remainder, ledger_id, |_| update_count += 1).map_err(convert_error)?;
    let update_bytes = input.len() - remainder.len();
    let outcome_input = remainder.get(SIGNATURE_BYTES..).ok_or(RequestError::Truncated)?;
    remainder = outcome_input;
    let outcome = (StreamOutcome::deserialize(&mut remainder).ok())
        .filter(|outcome| outcome.matches_update_count(update_count))
        .ok_or(RequestError::Field("outcome"))?;
    let is_rejection = matches!(outcome, StreamOutcome::Rejected(_));
    Ok((update_bytes, outcome_input.len() - remainder.len(), is_rejection))
}
