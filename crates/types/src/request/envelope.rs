//! The signed part of a request, as fields.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    DOMAIN, EntryKind, RequestError, STREAM_DOMAIN, STREAM_VERSION, VERSION, check_lengths,
};
use crate::signed::frame_message;
use crate::stream::{EnvelopeUpdate, read_updates};
use crate::{Digest, PublicKey, RequestId, Timestamp};

/// The fields that a client signs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Envelope {
    /// The ledger that the request is for.
    pub ledger_id: Digest,
    /// The signer.
    pub client: PublicKey,
    /// Unique among the client's requests (R2).
    pub request_id: RequestId,
    /// No block with a later timestamp records the request.
    pub expires_at: Timestamp,
    /// An earlier request of this client that must precede this one in the ledger, or a
    /// [label](RequestId::new_label).
    pub after: Option<RequestId>,
    /// The kind of record.
    pub kind: EntryKind,
    /// The trade that the record belongs to.
    pub trade_id: String,
    /// The length of the payload in bytes.
    pub payload_length: u32,
    /// The SHA-256 digest of the payload.
    pub payload_digest: Digest,
    /// The updates of streams, in increasing order of stream id. All apply, or none does (R6).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub streams: Vec<EnvelopeUpdate>,
}

/// The parts of a request that its author chooses.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct RequestContent {
    pub request_id: RequestId,
    pub expires_at: Timestamp,
    pub after: Option<RequestId>,
    pub kind: EntryKind,
    pub trade_id: String,
    pub payload: Bytes,
}

impl Envelope {
    /// Returns the envelope of `content` for the signer `client`.
    pub fn new(
        ledger_id: Digest,
        client: PublicKey,
        content: &RequestContent,
    ) -> Result<Self, RequestError> {
        check_lengths(content.trade_id.len(), content.payload.len())?;
        Ok(Self {
            ledger_id,
            client,
            request_id: content.request_id,
            expires_at: content.expires_at,
            after: content.after,
            kind: content.kind,
            trade_id: content.trade_id.clone(),
            payload_length: content.payload.len() as u32,
            payload_digest: Digest::hash_bytes(&content.payload),
            streams: Vec::new(),
        })
    }

    /// Returns the bytes that the client signs.
    pub fn get_signing_message(&self) -> Vec<u8> {
        let domain = if self.streams.is_empty() { DOMAIN } else { STREAM_DOMAIN };
        let mut message = frame_message(domain, &[]);
        self.write_to(&mut message);
        message
    }

    /// Returns the canonical encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.write_to(&mut bytes);
        bytes
    }

    pub(super) fn write_to(&self, output: &mut Vec<u8>) {
        let version = if self.streams.is_empty() { VERSION } else { STREAM_VERSION };
        let fields = (
            (version, self.ledger_id, self.client, self.request_id, self.expires_at),
            (self.kind as u8, self.payload_length, self.payload_digest, self.after),
            self.trade_id.len() as u8,
        );
        BorshSerialize::serialize(&fields, output).expect("writing to a Vec cannot fail");
        output.extend_from_slice(self.trade_id.as_bytes());
        if version == STREAM_VERSION {
            output.push(self.streams.len() as u8);
            for update in &self.streams {
                BorshSerialize::serialize(update, output).expect("writing to a Vec cannot fail");
            }
        }
    }
}

impl BorshSerialize for Envelope {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.to_bytes())
    }
}

impl BorshDeserialize for Envelope {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (version, ledger_id, client, request_id, expires_at): (u8, _, _, _, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (kind, payload_length, payload_digest, after, trade_id_length): (
            EntryKind,
            _,
            _,
            _,
            u8,
        ) = BorshDeserialize::deserialize_reader(reader)?;
        if !matches!(version, VERSION | STREAM_VERSION) {
            return Err(io::Error::other(RequestError::Version(version)));
        }
        if !kind.is_valid_in_envelope(version == STREAM_VERSION) {
            return Err(io::Error::other(RequestError::Field("kind")));
        }
        let mut trade_id = vec![0; trade_id_length.into()];
        reader.read_exact(&mut trade_id)?;
        let trade_id = String::from_utf8(trade_id).map_err(io::Error::other)?;
        let mut streams = Vec::new();
        if version == STREAM_VERSION {
            read_updates(reader, &ledger_id, |update| streams.push(update))?;
        }
        Ok(Self {
            ledger_id,
            client,
            request_id,
            expires_at,
            after,
            kind,
            trade_id,
            payload_length,
            payload_digest,
            streams,
        })
    }
}
