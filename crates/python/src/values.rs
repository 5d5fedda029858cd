//! The forms in which records, results and errors pass between the languages. `_values.py` is the
//! other side.

use bytes::Bytes;
use kiravale_client::{Error, Record, RejectionReason};
use kiravale_types::encoding::{decode, encode, parse_json};
use kiravale_types::{
    CommitCertificate, Entry, EntryKind, Height, Position, Request, RequestError, RequestId,
    Timestamp,
};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyBytes;

/// The position, height, timestamp and request.
pub type EncodedEntry = (u64, u64, u64, Bytes);
/// The entry, the concatenated Merkle path, and the head.
pub type EncodedCertificate = (EncodedEntry, Vec<u8>, Vec<u8>);
/// The name of a class in `kiravale.errors`, the message, and any certificate.
type EncodedError = (&'static str, String, Option<EncodedCertificate>);

/// A record that is extracted from a tuple of its request id, kind, trade id, payload, `after`,
/// stream updates as JSON, recipients, `version_observed` and `is_plain`.
pub struct RecordArgument(pub Record);

impl<'py> FromPyObject<'_, 'py> for RecordArgument {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, 'py, PyAny>) -> PyResult<Self> {
        let (
            request_id,
            kind,
            trade_id,
            payload,
            after,
            streams,
            recipients,
            version_observed,
            is_plain,
        ): (_, _, _, Bound<'py, PyBytes>, Option<_>, Option<String>, _, _, _) = object.extract()?;
        // Without the copy, the client's thread would hold a Python object.
        let payload = Bytes::copy_from_slice(payload.as_bytes());
        let (request_id, kind) = (RequestId(request_id), decode_kind(kind)?);
        let streams = streams.as_deref().map(parse_json).transpose().map_err(build_value_error)?;
        let (after, streams) = (after.map(RequestId), streams.unwrap_or_default());
        Ok(Self(Record {
            request_id,
            kind,
            trade_id,
            payload,
            after,
            streams,
            version_observed,
            recipients,
            is_plain,
        }))
    }
}

pub fn decode_kind(number: u8) -> PyResult<EntryKind> {
    decode(&[number]).map_err(build_value_error)
}

pub fn build_value_error(cause: impl ToString) -> PyErr {
    PyValueError::new_err(cause.to_string())
}

pub fn encode_entry(entry: &Entry) -> EncodedEntry {
    (entry.position.0, entry.height.0, entry.timestamp.0, entry.request.as_bytes().clone())
}

pub fn decode_entry(
    (position, height, timestamp, request): (u64, u64, u64, &[u8]),
) -> PyResult<Entry> {
    let request = Request::parse(Bytes::copy_from_slice(request)).map_err(build_value_error)?;
    Ok(Entry {
        position: Position(position),
        height: Height(height),
        timestamp: Timestamp(timestamp),
        request,
    })
}

pub fn encode_certificate(certificate: CommitCertificate) -> EncodedCertificate {
    let merkle_path = certificate.merkle_path.iter().flat_map(|digest| digest.0).collect();
    (encode_entry(&certificate.entry), merkle_path, encode(&certificate.head))
}

pub fn encode_error(error: Error) -> EncodedError {
    let mut message = error.to_string();
    let class_name = match error {
        Error::Conflict(certificate) => {
            return ("ConflictError", message, Some(encode_certificate(*certificate)));
        }
        Error::StreamRejected(certificate) => {
            return ("StreamRejectedError", message, Some(encode_certificate(*certificate)));
        }
        Error::Closed => {
            message = "the client was closed".to_owned();
            "ClosedError"
        }
        Error::Signer(cause) => {
            message = cause;
            "SignerError"
        }
        Error::Invalid(RequestError::Signature) => "SignerError",
        Error::NotAuthor(_)
        | Error::Unauthenticated { .. }
        | Error::Rejected { reason: RejectionReason::Unauthorized, .. } => "UnauthorizedError",
        Error::Invalid(_)
        | Error::After(_)
        | Error::VersionSource(_)
        | Error::Stream(_)
        | Error::SystemKind(_)
        | Error::Filter(_)
        | Error::Rejected { .. } => "FormatError",
        Error::Expired | Error::ClockBehind(_) => "ExpiredError",
        Error::Encryption(_) => "EncryptionError",
        Error::Decryption(_) => "DecryptionError",
        Error::PredecessorFailed => "PredecessorFailedError",
        Error::EvidenceRejected { .. } => "VerificationError",
        Error::Refused { .. }
        | Error::Unavailable { .. }
        | Error::InvalidResponse { .. }
        | Error::FalseResponse { .. } => "UnavailableError",
        _ => "KiravaleError",
    };
    (class_name, message, None)
}
