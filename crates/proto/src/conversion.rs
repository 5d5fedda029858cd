//! Conversions between ledger types and message fields.

use bytes::Bytes;
use kiravale_types::{AbortCause, ComplaintCause, DecodeError, Digest, ValidatorIndex};

use crate::v1;

/// Concatenates the hashes of a proof.
pub fn encode_digests(digests: &[Digest]) -> Bytes {
    digests.iter().map(|digest| digest.0).collect::<Vec<_>>().into_flattened().into()
}

/// Splits `bytes` into the hashes of a proof.
pub fn decode_digests(bytes: &[u8]) -> Result<Vec<Digest>, DecodeError> {
    match bytes.as_chunks() {
        (chunks, []) => Ok(chunks.iter().copied().map(Digest).collect()),
        _ => {
            Err(DecodeError(format!("proof has {} bytes, expected a multiple of 32", bytes.len())))
        }
    }
}

/// Converts a validator index field. The result may exceed the number of validators.
pub fn decode_validator_index(index: u32) -> Result<ValidatorIndex, DecodeError> {
    let error = |_| DecodeError(format!("validator index {index} is out of range"));
    index.try_into().map(ValidatorIndex).map_err(error)
}

impl From<AbortCause> for v1::Abort {
    fn from(cause: AbortCause) -> Self {
        let (cause, validator) = match cause {
            AbortCause::FaultReport(validator) => (v1::AbortCause::FaultReport, validator.0),
            AbortCause::Complaints(cause) => match cause {
                ComplaintCause::SequencerSilent => (v1::AbortCause::SequencerSilent, 0),
                ComplaintCause::NoProgress => (v1::AbortCause::NoProgress, 0),
                ComplaintCause::Governance => (v1::AbortCause::Governance, 0),
                ComplaintCause::BatchDelayed => (v1::AbortCause::BatchDelayed, 0),
                ComplaintCause::ValidatorFlagged(validator) => {
                    (v1::AbortCause::ValidatorFlagged, validator.0)
                }
                ComplaintCause::ValidatorStalled(validator) => {
                    (v1::AbortCause::ValidatorStalled, validator.0)
                }
            },
        };
        Self { cause: cause.into(), validator: validator.into() }
    }
}

impl TryFrom<v1::Abort> for AbortCause {
    type Error = DecodeError;

    fn try_from(abort: v1::Abort) -> Result<Self, DecodeError> {
        let validator = decode_validator_index(abort.validator)?;
        let complaint = match abort.cause() {
            v1::AbortCause::FaultReport => return Ok(Self::FaultReport(validator)),
            v1::AbortCause::SequencerSilent => ComplaintCause::SequencerSilent,
            v1::AbortCause::NoProgress => ComplaintCause::NoProgress,
            v1::AbortCause::Governance => ComplaintCause::Governance,
            v1::AbortCause::BatchDelayed => ComplaintCause::BatchDelayed,
            v1::AbortCause::ValidatorStalled => ComplaintCause::ValidatorStalled(validator),
            v1::AbortCause::ValidatorFlagged => ComplaintCause::ValidatorFlagged(validator),
            v1::AbortCause::Unspecified => {
                return Err(DecodeError(format!("unknown abort cause {}", abort.cause)));
            }
        };
        Ok(Self::Complaints(complaint))
    }
}
