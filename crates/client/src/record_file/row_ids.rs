//! Derives the id of a row that has no `request_id` (`docs/bulk.md`).

use std::borrow::Cow;
use std::collections::HashMap;

use kiravale_types::{EntryKind, RequestId};
use sha2::{Digest, Sha256};

use super::finish_request_id;

/// The ids of a row with several lines in releases that hashed line ends: with its line ends as they
/// are, as CRLF, and as CR.
pub type LegacyIds = [RequestId; LEGACY_ID_COUNT];

/// The length of [`LegacyIds`].
pub const LEGACY_ID_COUNT: usize = 3;

#[derive(Default)]
pub(super) struct IdDeriver {
    /// For content that has repeated: its first id, and its number of repetitions.
    repetition_counts: HashMap<RequestId, u64>,
    /// For content with several lines: its first id with unchanged line ends, and its number of rows.
    exact_counts: HashMap<RequestId, u64>,
}

impl IdDeriver {
    /// `is_used` returns whether an earlier row has an id.
    pub fn derive_ids(
        &mut self,
        kind: EntryKind,
        trade_id: &str,
        payload: &[u8],
        is_used: impl Fn(&RequestId) -> bool,
    ) -> (RequestId, Option<LegacyIds>) {
        let hash_content = |payload: &[u8]| {
            Sha256::new_with_prefix(b"kiravale/row-id/v1\0")
                .chain_update([kind as u8, trade_id.len() as u8])
                .chain_update(trade_id)
                .chain_update(payload)
        };
        let normalized = normalize_line_ends(payload);
        let content = hash_content(&normalized);
        let (mut request_id, mut repetition_count) = (build_id(&content, 0), 0);
        if is_used(&request_id) {
            let count = self.repetition_counts.entry(request_id).or_default();
            *count += 1;
            (request_id, repetition_count) = (build_id(&content, *count), *count);
        }
        let text = normalized.contains(&b'\n').then(|| str::from_utf8(&normalized).ok()).flatten();
        let legacy_ids = text.map(|text| {
            let exact_content = hash_content(payload);
            let exact_count = self.exact_counts.entry(build_id(&exact_content, 0)).or_default();
            *exact_count += 1;
            let [crlf_id, cr_id] = ["\r\n", "\r"].map(|line_end| {
                build_id(&hash_content(text.replace('\n', line_end).as_bytes()), repetition_count)
            });
            [build_id(&exact_content, *exact_count - 1), crlf_id, cr_id]
        });
        (request_id, legacy_ids)
    }
}

/// Converts the line ends of a UTF-8 `payload` to LF, also the CR CR LF of a repeated conversion.
pub fn normalize_line_ends(payload: &[u8]) -> Cow<'_, [u8]> {
    let Some(Ok(text)) = payload.contains(&b'\r').then(|| str::from_utf8(payload)) else {
        return payload.into();
    };
    text.replace("\r\r\n", "\n").replace("\r\n", "\n").replace('\r', "\n").into_bytes().into()
}

fn build_id(content: &Sha256, repetition_count: u64) -> RequestId {
    finish_request_id(content.clone().chain_update(repetition_count.to_le_bytes()))
}
