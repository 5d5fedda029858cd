//! Parses a file that other verifiers read too, in exactly the JSON forms of `docs/formats.md`.

use serde::Serialize;
use serde::de::{DeserializeOwned, Error};
use serde_json::Value;

use super::parse_json;

/// The length of `u64::MAX` in decimal.
const MAX_INTEGER_DIGIT_COUNT: usize = 20;

/// Like [`parse_json`], but refuses the further forms that serde and its libraries accept, such as
/// an array for a structure, or a UUID without hyphens.
pub fn parse_strict_json<T: DeserializeOwned + Serialize>(text: &str) -> serde_json::Result<T> {
    let value: T = parse_json(text)?;
    match find_nonstandard_path(&parse_json(text)?, &serde_json::to_value(&value)?) {
        Some(path) => Err(Error::custom(format!("${path} does not have its specified JSON form"))),
        None => Ok(value),
    }
}

/// Returns the path of the first part of `input` whose form differs from that in `canonical`, the
/// same value as this crate writes it.
fn find_nonstandard_path(input: &Value, canonical: &Value) -> Option<String> {
    let is_standard = match (input, canonical) {
        (Value::Object(fields), Value::Object(canonical)) => {
            return fields.iter().find_map(|(name, field)| {
                Some(format!(".{name}{}", find_nonstandard_path(field, canonical.get(name)?)?))
            });
        }
        (Value::Array(items), Value::Array(canonical)) => {
            return items.iter().zip(canonical).enumerate().find_map(
                |(index, (item, canonical))| {
                    Some(format!("[{index}]{}", find_nonstandard_path(item, canonical)?))
                },
            );
        }
        (Value::String(text), Value::String(canonical)) if text.eq_ignore_ascii_case(canonical) => {
            true
        }
        (Value::String(digits), Value::String(_) | Value::Number(_)) => {
            digits.len() <= MAX_INTEGER_DIGIT_COUNT && digits.parse::<u64>().is_ok()
        }
        (Value::Null | Value::Bool(_) | Value::Number(_), _) => true,
        _ => false,
    };
    (!is_standard).then(String::new)
}
