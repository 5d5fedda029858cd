//! Derives the id of a row that has no `request_id` (`docs/bulk.md`).

use std::borrow::Cow;
use std::collections::HashMap;

use kiravale_types::{EntryKind, RequestId};
use sha2::{Digest, Sha256};

use super::finish_request_id;

/// The ids that a row with a line end has in other forms of its file.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct FormIds {
    /// With the line ends of all text payloads as LF, as CRLF, as CR, as CR CR LF, and unchanged.
    pub request_ids: [RequestId; FORM_COUNT],
    /// Equal for rows that differ only in line ends. It is `None` for `payload_base64`.
    pub text_id: Option<RequestId>,
}

/// The line ends of the first forms in [`FormIds::request_ids`].
pub const LINE_ENDS: [&str; 4] = ["\n", "\r\n", "\r", "\r\r\n"];
/// The length of [`FormIds::request_ids`].
pub const FORM_COUNT: usize = LINE_ENDS.len() + 1;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PayloadEncoding {
    Base64,
    Csv,
    Json,
}

#[derive(Default)]
pub(super) struct IdDeriver {
    /// For content without a line end that has repeated: its first id, and its number of repetitions.
    repetition_counts: HashMap<RequestId, u64>,
    /// For content with a line end: its first id, and its number of rows in each form. The last
    /// count is that of the default ids.
    form_counts: HashMap<RequestId, [u32; FORM_COUNT + 1]>,
}

impl IdDeriver {
    /// `is_used` returns whether an earlier row has an id.
    pub fn derive_ids(
        &mut self,
        kind: EntryKind,
        trade_id: &str,
        payload: &[u8],
        encoding: PayloadEncoding,
        is_used: impl Fn(&RequestId) -> bool,
    ) -> (RequestId, Option<FormIds>) {
        let hash_content = |payload: &[u8]| {
            Sha256::new_with_prefix(b"kiravale/row-id/v1\0")
                .chain_update([kind as u8, trade_id.len() as u8])
                .chain_update(trade_id)
                .chain_update(payload)
        };
        let normalized = normalize_line_ends(payload);
        let Some(Ok(text)) = normalized.contains(&b'\n').then(|| str::from_utf8(&normalized))
        else {
            let content = hash_content(payload);
            let mut request_id = build_id(&content, 0);
            if is_used(&request_id) {
                let count = self.repetition_counts.entry(request_id).or_default();
                *count += 1;
                request_id = build_id(&content, *count);
            }
            return (request_id, None);
        };
        let converted = LINE_ENDS.map(|line_end| text.replace('\n', line_end).into_bytes());
        let is_text = encoding != PayloadEncoding::Base64;
        let mut derive_id = |form_index: usize, payload: &[u8]| {
            let content = hash_content(payload);
            let count = &mut self.form_counts.entry(build_id(&content, 0)).or_default()[form_index];
            *count += 1;
            build_id(&content, u64::from(*count - 1))
        };
        // Base64 is never converted, but a converted row may precede it with the same bytes.
        let request_ids = std::array::from_fn(|index| {
            derive_id(
                index,
                converted.get(index).filter(|_| is_text).map_or(payload, Vec::as_slice),
            )
        });
        // A converted file could not derive the id of a cell with mixed line ends.
        let is_mixed = encoding == PayloadEncoding::Csv && converted.iter().all(|it| it != payload);
        let request_id = derive_id(FORM_COUNT, if is_mixed { &normalized } else { payload });
        let text_id = is_text.then(|| build_id(&hash_content(&normalized), 0));
        (request_id, Some(FormIds { request_ids, text_id }))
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
