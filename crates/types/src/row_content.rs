//! The form of a row's payload from which a file derives its id (`docs/bulk.md`).

use std::borrow::Cow;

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

/// Returns the other forms that a conversion of all line ends can give a UTF-8 `payload`: with LF,
/// CRLF, CR and CR CR LF. A payload of one line has none.
pub fn list_line_end_forms(payload: &[u8]) -> Vec<Vec<u8>> {
    let normalized = normalize_line_ends(payload);
    let Some(Ok(text)) = normalized.contains(&b'\n').then(|| str::from_utf8(&normalized)) else {
        return Vec::new();
    };
    let forms = ["\n", "\r\n", "\r", "\r\r\n"].map(|it| text.replace('\n', it).into_bytes());
    forms.into_iter().filter(|form| form != payload).collect()
}
