//! The payload that commits to a document which stays off the ledger (`docs/formats.md`).

use std::io::{self, BufRead, BufReader, Read};

use aws_lc_rs::digest::{Context, SHA256};
use kiravale_types::Digest;

/// It ends with the version.
const PREFIX: &[u8; 8] = b"KVATTCH\x01";
const BUFFER_BYTES: usize = 1 << 20;

/// Without it, the recorded digest confirms no guess of the document.
pub type Salt = [u8; 32];

/// Returns a random salt. Store it before the submission: nothing can be checked without it.
pub fn generate_salt() -> Salt {
    crate::encryption::generate_secret()
}

/// Returns the payload of a record of `content`, which it reads in constant memory.
pub fn build_payload(salt: &Salt, content: impl Read) -> io::Result<Vec<u8>> {
    let mut hasher = Context::new(&SHA256);
    hasher.update(b"kiravale/attachment/v1\0");
    hasher.update(salt);
    let mut reader = BufReader::with_capacity(BUFFER_BYTES, content);
    while let chunk @ [_, ..] = reader.fill_buf()? {
        hasher.update(chunk);
        let byte_count = chunk.len();
        reader.consume(byte_count);
    }
    Ok([PREFIX, hasher.finish().as_ref()].concat())
}

/// Returns the salted digest, or `None` if `payload` is not that of an attachment.
pub fn parse_payload(payload: &[u8]) -> Option<Digest> {
    payload.strip_prefix(PREFIX)?.try_into().ok()
}
