//! The identity of a file, by which the ledger shows which file recorded a row (`docs/bulk.md`).

use kiravale_types::row_content::finish_derived_id;
use kiravale_types::{RequestId, Timestamp};
use sha2::{Digest, Sha256};

/// A row's `expires_at` modulo this is the tag of its file, which delays the expiry by less than 18
/// minutes. Another tag proves another file. The same tag proves nothing.
const TAG_MODULUS_MS: u64 = 1 << 20;

/// A hash of the set of a file's request ids. It does not depend on the file's name, format or
/// order of rows, or on the key that submits it.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct FileId {
    sum: u128,
    /// It replaces the label that follows from `sum`.
    label: Option<RequestId>,
}

impl FileId {
    /// Adds the row that [`super::RecordReader`] has given `request_id`.
    pub fn add_row(&mut self, request_id: RequestId) {
        let digest = Sha256::digest(request_id.0);
        let summand = u128::from_le_bytes(digest[..16].try_into().expect("a digest has 32 bytes"));
        self.sum = self.sum.wrapping_add(summand);
    }

    /// Returns the `after` of this file's rows that have no predecessor.
    pub fn get_label(self) -> RequestId {
        // The label's marker replaces the bytes that hold the tag.
        let mut label = RequestId::new_label(self.sum.rotate_left(32).to_le_bytes());
        // A link would require a predecessor.
        label.0[9] ^= u8::from(label.is_link());
        self.label.unwrap_or(label)
    }

    /// Replaces the label by the text label of `source`, and keeps the tag and the scoped ids.
    pub fn with_text_label(self, source: Self) -> Self {
        Self { label: Some(mark_text_label(source.get_label())), ..self }
    }

    /// Reverts [`FileId::add_row`].
    pub fn remove_row(&mut self, request_id: RequestId) {
        let mut row = Self::default();
        row.add_row(request_id);
        self.sum = self.sum.wrapping_sub(row.sum);
    }

    pub(super) fn get_tag(self) -> u64 {
        self.sum as u64 % TAG_MODULUS_MS
    }

    /// Returns the first time from `min_expiry` that has this file's tag.
    pub fn tag_expiry(self, min_expiry: Timestamp) -> Timestamp {
        let delay_ms = (self.sum as u64).wrapping_sub(min_expiry.0) % TAG_MODULUS_MS;
        Timestamp(min_expiry.0.saturating_add(delay_ms))
    }

    /// Returns whether `expires_at` has this file's tag.
    pub fn has_tagged(self, expires_at: Timestamp) -> bool {
        get_tag(expires_at) == self.get_tag()
    }

    /// Returns the id under which this file records a row whose `derived_id` another file has used.
    pub fn derive_scoped_id(self, derived_id: RequestId) -> RequestId {
        let hasher = Sha256::new_with_prefix(b"kiravale/scoped-row-id/v1\0");
        finish_derived_id(hasher.chain_update(self.sum.to_le_bytes()).chain_update(derived_id.0))
    }
}

/// Returns the tag of the file that has signed a row with `expires_at`.
pub fn get_tag(expires_at: Timestamp) -> u64 {
    expires_at.0 % TAG_MODULUS_MS
}

/// Returns whether `after` is a *text label*: one that every converted copy of its file can derive.
/// Release 0.2.0 wrote none.
pub fn is_text_label(after: RequestId) -> bool {
    after.is_label() && after == mark_text_label(after)
}

fn mark_text_label(mut label: RequestId) -> RequestId {
    label.0[9..12].copy_from_slice(b"txt");
    label
}
