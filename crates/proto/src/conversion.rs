//! Conversions between ledger types and message fields.

use bytes::Bytes;
use kiravale_types::{DecodeError, Digest, ValidatorIndex};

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
