//! The filter of a `Follow` call, which the server applies and the SDK verifies.

use std::collections::BTreeSet;

use bytes::Bytes;
use kiravale_types::encoding::decode;
use kiravale_types::stream::StreamOutcome;
use kiravale_types::{DecodeError, EntryKind, Envelope, MemberId, PublicKey, Request};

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
    /// Only records of a stream that this member may write before or after them.
    pub stream_writer: Option<MemberId>,
}

impl PayloadFilter {
    /// Returns whether `entry` matches.
    pub fn matches(&self, entry: &Request) -> bool {
        self.matches_author(entry.get_kind(), &entry.get_client())
            && self.stream_writer.is_none_or(|member| entry.has_stream_writer(member))
    }

    /// Returns whether `entry` is sent whole. System entries always are, because they register keys.
    pub fn needs_payload(&self, entry: &Request) -> bool {
        entry.get_kind().is_system() || self.matches(entry)
    }

    /// Like [`PayloadFilter::needs_payload`], for an entry that arrived without its payload.
    pub fn needs_omitted_payload(
        &self,
        envelope: &Envelope,
        outcome: Option<&StreamOutcome>,
    ) -> bool {
        let has_writer =
            |member| outcome.is_some_and(|it| it.has_writer(&envelope.streams, member));
        envelope.kind.is_system()
            || matches!(outcome, Some(StreamOutcome::Rejected(_)))
            || (self.matches_author(envelope.kind, &envelope.client)
                && self.stream_writer.is_none_or(has_writer))
    }

    fn matches_author(&self, kind: EntryKind, client: &PublicKey) -> bool {
        (self.kinds.is_empty() || self.kinds.contains(&kind))
            && self.clients.as_ref().is_none_or(|clients| clients.contains(client))
    }
}

impl From<&PayloadFilter> for v1::PayloadFilter {
    fn from(filter: &PayloadFilter) -> Self {
        let encode_keys =
            |keys: &BTreeSet<PublicKey>| Bytes::from_iter(keys.iter().flat_map(|key| key.0));
        Self {
            kinds: filter.kinds.iter().map(|&kind| kind as u8).collect(),
            clients: filter.clients.as_ref().map(encode_keys),
            stream_writer: filter.stream_writer.map(|member| member.0.into()),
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
            stream_writer: (message
                .stream_writer
                .map(|id| id.try_into().map(MemberId))
                .transpose())
            .map_err(|_| DecodeError("`stream_writer` is no member id".into()))?,
        })
    }
}
