//! Streams and writers as users name them. The ledger holds no stream name.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::fmt;
use std::str::FromStr;

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

use super::{
    EnvelopeUpdate, MemberList, NAME_PROOF_DOMAIN, StreamError, StreamId, WriterSet,
    encode_name_statement,
};
use crate::limits::MAX_STREAM_UPDATE_COUNT;
use crate::signed::frame_message;
use crate::{Committee, Digest, MemberId, RequestKey, SecretKey, StreamVersion, check_trade_id};

/// The update of one stream by a record.
#[derive(Debug, Clone, PartialEq, Eq, Hash, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StreamUpdate {
    /// `NAME`, which any member that knows it can create, or `@MEMBER/NAME`, which only that member can.
    pub name: String,
    /// The version that the stream must have. 0 requires a new stream.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expected_version: Option<u64>,
    /// Lets an update without `expected_version` create the stream. Otherwise only version 0 does, so a mistyped
    /// name is rejected. It is no part of a row's derived id, or of the content that a retry must repeat.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_create: bool,
    /// The writers after the update. Without it they stay, and a new stream's writer is its creator.
    #[serde(default, alias = "next_writers", skip_serializing_if = "Option::is_none")]
    pub writers: Option<Writers>,
}

/// A [`WriterSet`] with names. In JSON it is `"nobody"`, `"anyone"` or an array, and in text the names
/// are separated by commas.
#[derive(Debug, Clone, PartialEq, Eq, Hash, BorshSerialize, Serialize, Deserialize)]
#[serde(
    rename_all = "snake_case",
    expecting = "expected \"anyone\", \"nobody\" or an array of names"
)]
#[allow(missing_docs)]
pub enum Writers {
    Nobody,
    Anyone,
    #[serde(untagged)]
    Members(Vec<String>),
}

/// What the name of a stream gives on one ledger.
#[derive(Debug, Clone)]
pub struct StreamKey {
    ledger_id: Digest,
    owner: Option<MemberId>,
    name_key: SecretKey,
    id: StreamId,
}

impl StreamUpdate {
    /// Returns an update whose only conditions are that the stream exists, and that its member may write it.
    pub fn new(name: impl Into<String>) -> Self {
        Self { name: name.into(), expected_version: None, may_create: false, writers: None }
    }

    /// Sets [`StreamUpdate::expected_version`].
    pub fn with_expected_version(self, version: u64) -> Self {
        Self { expected_version: Some(version), ..self }
    }

    /// Sets [`StreamUpdate::may_create`].
    pub fn with_may_create(self) -> Self {
        Self { may_create: true, ..self }
    }

    /// Sets [`StreamUpdate::writers`].
    pub fn with_writers(self, writers: Writers) -> Self {
        Self { writers: Some(writers), ..self }
    }

    /// Returns whether the update applies to a stream that does not exist.
    pub fn allows_creation(&self) -> bool {
        self.expected_version.map_or(self.may_create, |version| version == 0)
    }

    /// Fails exactly if [`StreamUpdate::resolve_all`] does, and derives no key.
    pub fn check_all(updates: &[Self], committee: &Committee) -> Result<(), StreamError> {
        if updates.len() > MAX_STREAM_UPDATE_COUNT {
            return Err(StreamError::UpdateCount(updates.len()));
        }
        for (index, Self { name, writers, .. }) in updates.iter().enumerate() {
            split_name(name, committee)?;
            writers.as_ref().map(|writers| writers.resolve_names(committee)).transpose()?;
            if updates[..index].iter().any(|earlier| earlier.name == *name) {
                return Err(StreamError::RepeatedName(name[..].into()));
            }
        }
        Ok(())
    }

    /// Returns [`crate::Envelope::streams`] for the `updates` of the request with the key `request`.
    pub fn resolve_all(
        updates: &[Self],
        committee: &Committee,
        request: &RequestKey,
    ) -> Result<Vec<EnvelopeUpdate>, StreamError> {
        Self::check_all(updates, committee)?;
        let resolve_update = |update: &Self| {
            let key = StreamKey::resolve_name(&update.name, committee)?;
            let writers = update.writers.as_ref().map(|it| it.resolve_names(committee));
            let version = update.expected_version.map(StreamVersion);
            let may_create = update.may_create && version.is_none();
            let resolved = key.build_update(request, version, writers.transpose()?);
            Ok((key.id, EnvelopeUpdate { may_create, ..resolved }))
        };
        let mut resolved =
            updates.iter().map(resolve_update).collect::<Result<Vec<_>, StreamError>>()?;
        resolved.sort_unstable_by_key(|&(id, _)| id);
        Ok(resolved.into_iter().map(|(_, update)| update).collect())
    }
}

impl Writers {
    /// Returns the members with `names`.
    pub fn from_names(names: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self::Members(names.into_iter().map(Into::into).collect())
    }

    /// Names the members of `set`; see [`Committee::format_member`].
    pub fn describe_set(set: &WriterSet, committee: &Committee) -> Self {
        match set {
            WriterSet::Nobody => Self::Nobody,
            WriterSet::Anyone => Self::Anyone,
            WriterSet::Members(list) => {
                Self::from_names(list.as_slice().iter().map(|&id| committee.format_member(id)))
            }
        }
    }

    /// Replaces the names by ids.
    pub fn resolve_names(&self, committee: &Committee) -> Result<WriterSet, StreamError> {
        let find_id = |name: &String| {
            committee
                .find_member_id(name)
                .ok_or_else(|| StreamError::UnknownWriter(name[..].into()))
        };
        Ok(match self {
            Self::Nobody => WriterSet::Nobody,
            Self::Anyone => WriterSet::Anyone,
            Self::Members(names) => {
                let ids = names.iter().map(find_id).collect::<Result<Vec<_>, _>>()?;
                WriterSet::Members(MemberList::new(&ids)?)
            }
        })
    }
}

impl FromStr for Writers {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Self, Infallible> {
        Ok(match text.trim() {
            text if text.eq_ignore_ascii_case("nobody") => Self::Nobody,
            text if text.eq_ignore_ascii_case("anyone") => Self::Anyone,
            // Only a JSON array can hold a name with a comma.
            text => match serde_json::from_str(text) {
                Ok(names) => Self::Members(names),
                Err(_) => Self::from_names(text.split(',').map(str::trim)),
            },
        })
    }
}

impl fmt::Display for Writers {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Nobody => formatter.write_str("nobody"),
            Self::Anyone => formatter.write_str("anyone"),
            Self::Members(names) => formatter.write_str(&names.join(", ")),
        }
    }
}

impl StreamKey {
    /// Derives the key of `name`, which excludes the owner's prefix.
    pub fn derive(ledger_id: &Digest, owner: Option<MemberId>, name: &str) -> Self {
        let seed = Digest::hash_value("kiravale/stream-name/v1", &(ledger_id, name));
        let name_key = SecretKey::from_seed(seed.0);
        let id = StreamId::compute(ledger_id, owner, &name_key.get_public_key());
        Self { ledger_id: *ledger_id, owner, name_key, id }
    }

    /// Derives the key of `NAME` or `@MEMBER/NAME`. `NAME` follows the rule for trade ids, so that two
    /// spellings that look alike are not two streams.
    pub fn resolve_name(text: &str, committee: &Committee) -> Result<Self, StreamError> {
        let (owner, name) = split_name(text, committee)?;
        Ok(Self::derive(committee.get_ledger_id(), owner, name))
    }

    /// Returns the id of the stream.
    pub fn get_id(&self) -> StreamId {
        self.id
    }

    /// Returns an update for the request with the key `request`, with a name proof if it needs one.
    pub fn build_update(
        &self,
        request: &RequestKey,
        expected_version: Option<StreamVersion>,
        next_writers: Option<WriterSet>,
    ) -> EnvelopeUpdate {
        let (owner, name_key) = (self.owner, self.name_key.get_public_key());
        let update = EnvelopeUpdate {
            owner,
            name_key,
            expected_version,
            may_create: false,
            next_writers,
            name_proof: None,
        };
        let name_proof = update.needs_name_proof().then(|| {
            let statement = encode_name_statement(&self.ledger_id, request);
            self.name_key.sign(&frame_message(NAME_PROOF_DOMAIN, &statement))
        });
        EnvelopeUpdate { name_proof, ..update }
    }
}

fn split_name<'a>(
    text: &'a str,
    committee: &Committee,
) -> Result<(Option<MemberId>, &'a str), StreamError> {
    let (owner, name) = match text.strip_prefix('@') {
        None => (None, text),
        Some(path) => match Vec::from_iter(list_owners(path, committee))[..] {
            [] => split_quoted_owner(path, committee)
                .ok_or_else(|| StreamError::Owner(text.into()))?,
            [(id, _, name)] => (Some(id), name),
            [(_, owner, name), ..] => {
                return Err(StreamError::AmbiguousOwner(format!("@\"{owner}\"/{name}").into()));
            }
        },
    };
    check_trade_id(name).map_err(StreamError::Name)?;
    Ok((owner, name))
}

/// Returns each way to read `path` as `MEMBER/NAME`. On a ledger of an earlier release there can be several.
fn list_owners<'a, 'b>(
    path: &'a str,
    committee: &'b Committee,
) -> BTreeSet<(MemberId, &'b str, &'a str)> {
    (committee.iter_sets().flat_map(Committee::get_validators))
        .filter_map(|it| Some((it.id, &*it.name, path.strip_prefix(&it.name)?.strip_prefix('/')?)))
        .collect()
}

/// Reads `path` as `"MEMBER"/NAME`. Only an ambiguous name has that form, so no stream has two names.
fn split_quoted_owner<'a>(
    path: &'a str,
    committee: &Committee,
) -> Option<(Option<MemberId>, &'a str)> {
    committee.iter_sets().flat_map(Committee::get_validators).find_map(|member| {
        let name = path.strip_prefix('"')?.strip_prefix(&member.name)?.strip_prefix("\"/")?;
        let owner_count = list_owners(&format!("{}/{name}", member.name), committee).len();
        (owner_count > 1).then_some((Some(member.id), name))
    })
}
