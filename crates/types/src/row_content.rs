//! The ids that follow from the content of a file's row (`docs/bulk.md`).

use std::borrow::Cow;

use sha2::{Digest, Sha256};

use crate::{EntryKind, RequestId};

/// The hashed kind, trade id and payload of a row.
#[derive(Clone)]
pub struct RowContent(Sha256);

/// Digests of a row's kind, trade id and payload.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct ContentIds {
    /// The derived id of the first row with these bytes.
    pub exact_id: RequestId,
    /// The same after [`normalize_line_ends`].
    pub text_id: RequestId,
}

impl RowContent {
    /// `trade_id` has at most [`crate::limits::MAX_TRADE_ID_BYTES`].
    pub fn new(kind: EntryKind, trade_id: &str, payload: &[u8]) -> Self {
        let hasher = Sha256::new_with_prefix(b"kiravale/row-id/v1\0")
            .chain_update([kind as u8, trade_id.len() as u8]);
        Self(hasher.chain_update(trade_id).chain_update(payload))
    }

    /// Returns the id of the row that `repetition_count` rows with this content precede.
    pub fn derive_id(&self, repetition_count: u64) -> RequestId {
        finish_derived_id(self.0.clone().chain_update(repetition_count.to_le_bytes()))
    }
}

impl ContentIds {
    /// The arguments are those of [`RowContent::new`].
    pub fn new(kind: EntryKind, trade_id: &str, payload: &[u8]) -> Self {
        let derive_id = |payload: &[u8]| RowContent::new(kind, trade_id, payload).derive_id(0);
        let exact_id = derive_id(payload);
        let text = normalize_line_ends(payload);
        Self { exact_id, text_id: if text == payload { exact_id } else { derive_id(&text) } }
    }
}

/// Returns the first bytes of the digest, marked as a version 8 UUID.
pub fn finish_derived_id(hasher: Sha256) -> RequestId {
    let bytes = hasher.finalize()[..16].try_into().expect("a digest has 32 bytes");
    uuid::Builder::from_custom_bytes(bytes).into_uuid().into()
}

/// Returns whether `request_id` has the version of a result of [`finish_derived_id`].
pub fn may_be_derived(request_id: RequestId) -> bool {
    uuid::Uuid::from(request_id).get_version_num() == 8
}

/// Converts the line ends of a UTF-8 `payload` to LF. A line end is an LF with any number of CRs
/// before it, which repeated conversions leave, or else a CR.
pub fn normalize_line_ends(payload: &[u8]) -> Cow<'_, [u8]> {
    let Some(Ok(text)) = payload.contains(&b'\r').then(|| str::from_utf8(payload)) else {
        return payload.into();
    };
    let mut normalized = Vec::with_capacity(text.len());
    for line in text.split_inclusive('\n') {
        let content = line.strip_suffix('\n').map(|it| it.trim_end_matches('\r'));
        let bytes = content.unwrap_or(line).bytes();
        normalized.extend(bytes.map(|byte| if byte == b'\r' { b'\n' } else { byte }));
        normalized.extend(content.and(Some(b'\n')));
    }
    normalized.into()
}
