//! The Base64 text form of byte strings, for `#[serde(with)]`.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::{Deserialize, Deserializer, Serializer, de};

pub fn serialize<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&BASE64_STANDARD.encode(bytes))
}

pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
    BASE64_STANDARD.decode(String::deserialize(deserializer)?).map_err(de::Error::custom)
}

/// A list of requests, each as the Base64 text of its canonical encoding.
pub mod requests {
    use kiravale_types::Request;

    use super::*;

    pub fn serialize<S: Serializer>(
        requests: &[Request],
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer
            .collect_seq(requests.iter().map(|request| BASE64_STANDARD.encode(request.as_bytes())))
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Vec<Request>, D::Error> {
        let parse_request = |text: String| {
            let bytes = BASE64_STANDARD.decode(text).map_err(de::Error::custom)?;
            Request::parse(bytes.into()).map_err(de::Error::custom)
        };
        Vec::deserialize(deserializer)?.into_iter().map(parse_request).collect()
    }
}
