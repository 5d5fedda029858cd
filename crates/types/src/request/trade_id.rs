//! The rule for the `trade_id` of a new record (`docs/formats.md`).
//!
//! Ids are compared byte for byte, so two spellings that look alike would split a trade's timeline.
//! Signers, admission and the blocks from protocol 5 on apply the rule. Batch validity does not, so
//! stored ids stay valid.

use crate::limits::MAX_TRADE_ID_BYTES;

const _: () = assert!(
    matches!(unicode_normalization::UNICODE_VERSION, (18, 0, 0)),
    "normalization is a block rule, so another UNICODE_VERSION needs another PROTOCOL_VERSION"
);

/// Why a text cannot be the `trade_id` of a new record.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum TradeIdError {
    #[error("trade_id has {0} bytes, expected 1 to {MAX_TRADE_ID_BYTES}")]
    Length(usize),
    #[error("trade_id starts or ends with a space")]
    SurroundingSpace,
    #[error("trade_id has the control, blank or invisible character U+{:04X}", u32::from(*.0))]
    Character(char),
    #[error("trade_id is not in Unicode normalization form C")]
    NotNormalized,
}

/// Checks that a new record may have `trade_id`.
pub fn check_trade_id(trade_id: &str) -> Result<(), TradeIdError> {
    if !(1..=MAX_TRADE_ID_BYTES).contains(&trade_id.len()) {
        Err(TradeIdError::Length(trade_id.len()))
    } else if trade_id.starts_with(' ') || trade_id.ends_with(' ') {
        Err(TradeIdError::SurroundingSpace)
    } else if let Some(character) = trade_id.chars().find(|&character| is_forbidden(character)) {
        Err(TradeIdError::Character(character))
    } else if !unicode_normalization::is_nfc(trade_id) {
        Err(TradeIdError::NotNormalized)
    } else {
        Ok(())
    }
}

/// Controls, `White_Space` other than U+0020, `Default_Ignorable_Code_Point`, the blank Braille
/// pattern and the Specials block. The list is fixed, so that it depends on no Unicode version.
fn is_forbidden(character: char) -> bool {
    matches!(
        u32::from(character),
        0..=0x1F | 0x7F..=0xA0 | 0xAD | 0x34F | 0x61C | 0x115F..=0x1160 | 0x1680
            | 0x17B4..=0x17B5 | 0x180B..=0x180F | 0x2000..=0x200F | 0x2028..=0x202F
            | 0x205F..=0x206F | 0x2800 | 0x3000 | 0x3164 | 0xFE00..=0xFE0F | 0xFEFF | 0xFFA0
            | 0xFFF0..=0xFFFF | 0x1BCA0..=0x1BCA3 | 0x1D173..=0x1D17A | 0xE0000..=0xE0FFF
    )
}
