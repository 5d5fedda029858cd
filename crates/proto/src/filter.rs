//! The filter of a `Follow` call, which the server applies and the SDK verifies.

use std::collections::BTreeSet;

use bytes::Bytes;
use kiravale_types::encoding::decode;
use kiravale_types::{DecodeError, EntryKind, PublicKey};

use crate::v1;

/// The most keys of one filter.
pub const MAX_FILTER_CLIENT_COUNT: usize = 16_384;

/// The records whose payloads a follower needs. Of the others it gets only the signed envelopes,
/// which prove that they do not match. The default matches every record.
#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct PayloadFilter {
    /// The kinds that match, or none for all.
    pub kinds: Vec<EntryKind>,
    /// The signers that match, or `None` for all.
    pub clients: Option<BTreeSet<PublicKey>>,
}

impl PayloadFilter {
    /// Returns whether an entry of `kind` that `client` signed matches.
    pub fn matches(&self, kind: EntryKind, client: &PublicKey) -> bool {
        (self.kinds.is_empty() || self.kinds.contains(&kind))
            && self.clients.as_ref().is_none_or(|clients| clients.contains(client))
    }

    /// Returns whether the entry is sent whole. System entries always are, because they register keys.
    pub fn needs_payload(&self, kind: EntryKind, client: &PublicKey) -> bool {
        kind.is_system() || self.matches(kind, client)
    }
}

impl From<&PayloadFilter> for v1::PayloadFilter {
    fn from(filter: &PayloadFilter) -> Self {
        let encode_keys =
            |keys: &BTreeSet<PublicKey>| Bytes::from_iter(keys.iter().flat_map(|key| key.0));
        Self {
            kinds: filter.kinds.iter().map(|&kind| kind as u8).collect(),
            clients: filter.clients.as_ref().map(encode_keys),
        }
    }
}

impl TryFrom<&v1::PayloadFilter> for PayloadFilter {
    type Error = DecodeError;

    fn try_from(message: &v1::PayloadFilter) -> Result<Self, DecodeError> {
        let decode_keys = |bytes: &Bytes| match bytes.as_chunks() {
            (keys, []) if keys.len() <= MAX_FILTER_CLIENT_COUNT => {
                Ok(keys.iter().copied().map(PublicKey).collect())
            }
            _ => Err(DecodeError(format!(
                "`clients` has {} bytes, expected at most {MAX_FILTER_CLIENT_COUNT} keys of 32",
                bytes.len()
            ))),
        };
        let kinds = BTreeSet::from_iter(&message.kinds).into_iter().map(|&kind| decode(&[kind]));
        Ok(Self {
            kinds: kinds.collect::<Result<_, _>>()?,
            clients: message.clients.as_ref().map(decode_keys).transpose()?,
        })
    }
}
