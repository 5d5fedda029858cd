//! Escapes text for a terminal. The tables are fixed, because the Python verifier must print the same
//! text, and the standard libraries of the two languages follow different versions of Unicode.

/// The first and last code points of the backslash and of the control, format, filler, private-use
/// and separator characters other than the space.
#[rustfmt::skip]
const ESCAPED_RANGES: &[(u32, u32)] = &[
    (0x0, 0x1F), (0x5C, 0x5C), (0x7F, 0xA0), (0xAD, 0xAD),
    (0x34F, 0x34F), (0x600, 0x605), (0x61C, 0x61C), (0x6DD, 0x6DD),
    (0x70F, 0x70F), (0x890, 0x891), (0x8E2, 0x8E2), (0x115F, 0x1160),
    (0x1680, 0x1680), (0x180E, 0x180E), (0x2000, 0x200F), (0x2028, 0x202F),
    (0x205F, 0x206F), (0x3000, 0x3000), (0x3164, 0x3164), (0xE000, 0xF8FF),
    (0xFDD0, 0xFDEF), (0xFEFF, 0xFEFF), (0xFFA0, 0xFFA0), (0xFFF0, 0xFFFB),
    (0xFFFE, 0xFFFF), (0x110BD, 0x110BD), (0x110CD, 0x110CD), (0x13430, 0x1343F),
    (0x1BCA0, 0x1BCA3), (0x1D173, 0x1D17A), (0xE0000, 0xE00FF), (0xE01F0, 0x10FFFF),
];
/// The generic combining marks and variation selectors, which would alter the preceding output.
#[rustfmt::skip]
const LEADING_MARK_RANGES: &[(u32, u32)] = &[
    (0x300, 0x36F), (0x1AB0, 0x1AFF), (0x1DC0, 0x1DFF), (0x20D0, 0x20FF),
    (0xFE00, 0xFE0F), (0xFE20, 0xFE2F), (0xE0100, 0xE01EF),
];

/// Escapes backslashes, line ends, control and invisible characters, and a leading combining mark.
pub fn escape_text(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for (offset, character) in text.char_indices() {
        let is_within = |ranges: &[(u32, u32)]| {
            ranges.iter().any(|&(first, last)| (first..=last).contains(&character.into()))
        };
        match character {
            '\\' | '\0' | '\t' | '\r' | '\n' => escaped.extend(character.escape_debug()),
            _ if is_within(ESCAPED_RANGES) || (offset == 0 && is_within(LEADING_MARK_RANGES)) => {
                escaped.extend(character.escape_unicode())
            }
            _ => escaped.push(character),
        }
    }
    escaped
}
