//! The MACs of a vote log's records. Each covers the tag of the previous record, so that nobody
//! without the key can add, alter, remove or move a record, other than by cutting off a suffix.

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::Bytes;

use super::continues_chain;
use super::format::FileHeader;
use crate::StorageKey;

pub type Tag = [u8; TAG_BYTES];

const TAG_BYTES: usize = 16;
/// A payload is the nonce and the tag, and then what that covers: the previous tag, the record's
/// offset, the [`RecordKind`] and the content.
const AUTHENTICATED_OFFSET: usize = NONCE_LEN + TAG_BYTES;
pub const TAG_OFFSET: usize = NONCE_LEN;
const KIND_OFFSET: usize = AUTHENTICATED_OFFSET + TAG_BYTES + size_of::<u64>();
pub const CONTENT_OFFSET: usize = KIND_OFFSET + 1;

#[derive(Clone, Copy)]
pub enum RecordKind {
    Data = 0,
    /// Fills the last sector of a synced group.
    Padding = 1,
}

/// The AES-GMAC key of one file. Every batch passes through the log, and GMAC is several times as
/// fast as [`StorageKey::compute_mac`] (`journal/vote-log-format.md`).
pub struct FileKey(LessSafeKey);

/// Verifies the payloads of one file in order, and keeps only the tags at both ends.
pub struct TagChain {
    pub header: FileHeader,
    key: FileKey,
    /// The previous tag of the first payload, and the tag of the last.
    pub end_tags: Option<(Tag, Tag)>,
    /// The offset of the first record that is not authentic.
    pub invalid_offset: Option<u64>,
}

impl FileKey {
    /// The key depends on all of `header`, so each record also authenticates that.
    pub fn new(key: &StorageKey, header: &FileHeader) -> Self {
        let key = key.derive_key("kiravale/vote-log/v2", header);
        let key = UnboundKey::new(&AES_128_GCM, &key.get_secret()[..AES_128_GCM.key_len()]);
        Self(LessSafeKey::new(key.expect("the key has the algorithm's length")))
    }

    /// Appends the payload of the record at `offset` to `buffer`, and returns its tag.
    pub fn append_payload(
        &self,
        buffer: &mut Vec<u8>,
        offset: u64,
        previous_tag: &Tag,
        kind: RecordKind,
        parts: &[Bytes],
    ) -> Tag {
        // A nonce must never repeat, and an offset does after a truncation.
        let nonce: [u8; NONCE_LEN] = rand::random();
        buffer.extend(nonce);
        let tag_offset = buffer.len();
        buffer.extend([Tag::default(), *previous_tag].as_flattened());
        buffer.extend(offset.to_le_bytes());
        buffer.push(kind as u8);
        parts.iter().for_each(|part| buffer.extend_from_slice(part));
        let (tag, authenticated) =
            buffer[tag_offset..].split_first_chunk_mut().expect("the tag's bytes were appended");
        let (nonce, authenticated) = (Nonce::from(&nonce), Aad::from(authenticated));
        let result = self.0.seal_in_place_separate_tag(nonce, authenticated, &mut []);
        tag.copy_from_slice(result.expect("a record is within the limits of GCM").as_ref());
        *tag
    }

    /// Returns the previous tag and the tag of `payload`, or `None` unless it is an authentic one
    /// of the record at `offset`.
    pub fn verify_payload(&self, offset: u64, payload: &[u8]) -> Option<(Tag, Tag)> {
        let (nonce, rest) = payload.split_first_chunk::<NONCE_LEN>()?;
        let (tag, authenticated) = rest.split_first_chunk()?;
        self.0.open_in_place(Nonce::from(nonce), Aad::from(authenticated), &mut { *tag }).ok()?;
        let (previous_tag, rest) = authenticated.split_first_chunk()?;
        rest.starts_with(&offset.to_le_bytes()).then_some((*previous_tag, *tag))
    }
}

impl TagChain {
    pub fn new(key: &StorageKey, header: &FileHeader) -> Self {
        Self {
            header: *header,
            key: FileKey::new(key, header),
            end_tags: None,
            invalid_offset: None,
        }
    }
}

impl Extend<(u64, Bytes)> for TagChain {
    fn extend<I: IntoIterator<Item = (u64, Bytes)>>(&mut self, payloads: I) {
        for (offset, payload) in payloads {
            let (first_tag, last_tag) = self.end_tags.unzip();
            match self.key.verify_payload(offset, &payload) {
                Some((previous_tag, tag)) if continues_chain(last_tag, previous_tag) => {
                    self.end_tags = Some((first_tag.unwrap_or(previous_tag), tag));
                }
                _ => _ = self.invalid_offset.get_or_insert(offset),
            }
        }
    }
}

/// Returns the content of `payload` if it is a data record. It verifies nothing.
pub fn extract_data(payload: &Bytes) -> Option<Bytes> {
    (*payload.get(KIND_OFFSET)? == RecordKind::Data as u8).then(|| payload.slice(CONTENT_OFFSET..))
}
