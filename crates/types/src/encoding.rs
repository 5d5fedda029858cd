//! The canonical binary encoding (Borsh), and the JSON and hexadecimal text forms.

mod strict_json;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::strict_json::parse_strict_json;

/// Bytes that are not a canonical encoding of the expected type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("malformed encoding: {0}")]
pub struct DecodeError(pub String);

/// Returns the canonical encoding of `value`.
pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to a Vec cannot fail")
}

/// Decodes `bytes`, which must hold exactly one value.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    Ok(borsh::from_slice(bytes)?)
}

/// Parses the text of a JSON file, which may start with a byte-order mark.
pub fn parse_json<T: serde::de::DeserializeOwned>(text: &str) -> serde_json::Result<T> {
    serde_json::from_str(text.trim_start_matches('\u{feff}'))
}

/// Returns the text of a JSON file that holds `value`.
pub fn format_json<T: serde::Serialize>(value: &T) -> String {
    serde_json::to_string_pretty(value).expect("map keys are strings") + "\n"
}

/// The JSON form of a `u64`, for `#[serde(with)]`: a number up to 2^53 - 1, and above that a decimal
/// string, because readers with doubles round such numbers (RFC 7493). Both forms are always read.
///
/// `u64::MAX`, the `expires_at` of every system entry, stays a number, because verifiers that read
/// only numbers share `validator-sets.json`. Its rounded form is read as `u64::MAX`.
pub(crate) mod json_integer {
    use serde::de::{Error, Unexpected, Visitor};
    use serde::{Deserializer, Serializer};

    const MAX_SAFE_INTEGER: u64 = (1 << 53) - 1;

    struct IntegerVisitor;

    pub fn serialize<S: Serializer>(value: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        match *value {
            ..=MAX_SAFE_INTEGER | u64::MAX => serializer.serialize_u64(*value),
            _ => serializer.collect_str(value),
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        deserializer.deserialize_any(IntegerVisitor)
    }

    impl Visitor<'_> for IntegerVisitor {
        type Value = u64;

        fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            formatter.write_str("an unsigned 64-bit integer, as a number or a decimal string")
        }

        fn visit_u64<E: Error>(self, value: u64) -> Result<u64, E> {
            Ok(value)
        }

        fn visit_i64<E: Error>(self, value: i64) -> Result<u64, E> {
            value.try_into().map_err(|_| E::invalid_value(Unexpected::Signed(value), &self))
        }

        fn visit_f64<E: Error>(self, value: f64) -> Result<u64, E> {
            let integer = (value == u64::MAX as f64).then_some(u64::MAX);
            integer.ok_or_else(|| E::invalid_type(Unexpected::Float(value), &self))
        }

        fn visit_str<E: Error>(self, text: &str) -> Result<u64, E> {
            let value = text.parse().ok().filter(|_| !text.starts_with('+'));
            value.ok_or_else(|| E::invalid_value(Unexpected::Str(text), &self))
        }
    }
}

impl From<std::io::Error> for DecodeError {
    fn from(error: std::io::Error) -> Self {
        Self(error.to_string())
    }
}

impl From<DecodeError> for std::io::Error {
    fn from(error: DecodeError) -> Self {
        Self::new(std::io::ErrorKind::InvalidData, error)
    }
}

/// Unlike `hex::serialize`, which appends to a string digit by digit, it needs no allocation.
pub(crate) fn serialize_hex<S: serde::Serializer, const LENGTH: usize>(
    bytes: &[u8; LENGTH],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let mut digits = [[0; 2]; LENGTH];
    hex::encode_to_slice(bytes, digits.as_flattened_mut()).expect("it has two digits per byte");
    serializer.serialize_str(str::from_utf8(digits.as_flattened()).expect("digits are ASCII"))
}

/// Defines a fixed-size byte array that is hexadecimal in text and raw in the binary encoding.
macro_rules! define_byte_array {
    ($(#[$attribute:meta])* $name:ident, $length:expr) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        #[derive(serde::Serialize, serde::Deserialize)]
        #[serde(transparent)]
        pub struct $name(
            #[serde(serialize_with = "crate::encoding::serialize_hex")]
            #[serde(deserialize_with = "hex::deserialize")]
            pub [u8; $length],
        );

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.write_str(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(formatter, "{}..", hex::encode(&self.0[..4]))
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::DecodeError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self).map_err(|error| {
                    $crate::DecodeError(format!("expected {} hexadecimal digits: {error}", 2 * $length))
                })
            }
        }

        impl TryFrom<&[u8]> for $name {
            type Error = $crate::DecodeError;

            fn try_from(bytes: &[u8]) -> Result<Self, Self::Error> {
                bytes.try_into().map(Self).map_err(|_| {
                    $crate::DecodeError(format!("expected {} bytes, got {}", $length, bytes.len()))
                })
            }
        }
    };
}
pub(crate) use define_byte_array;
