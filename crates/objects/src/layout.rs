//! The names and the contents of the objects below a prefix.

use std::fmt;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use kiravale_types::Digest;
use kiravale_types::encoding::{format_json, parse_strict_json};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Bucket;

const VERSION: u32 = 1;
const MARKER_NAME: &str = "kiravale-store.json";
const MAX_JSON_BYTES: u64 = 256 << 20;
/// The limit of S3 for an upload in one request.
pub const MAX_PACK_BYTES: u64 = 5 << 30;

/// The record of one complete backup run.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Snapshot {
    /// The length of the block stream that the packs had been verified to hold.
    pub end_offset: u64,
    /// What the source knew about its end.
    pub completeness: Completeness,
    /// The small files of the data directory.
    pub files: SnapshotFiles,
}

/// Whether a snapshot has every entry that its validator had committed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Completeness {
    /// It has.
    Complete,
    /// Its source gave a warning.
    Prefix,
    /// Every source so far needed `--accept-prefix`.
    Unconfirmed,
}

/// The text of each file.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SnapshotFiles {
    /// `genesis.json`.
    pub genesis: String,
    /// `validator-sets.json`.
    pub validator_sets: String,
    /// `config.toml`.
    pub config: String,
    /// `owner-public-key`.
    pub owner: Option<String>,
    /// `key-succession`, in hexadecimal.
    pub key_succession: Option<String>,
}

/// The name of a pack. Of those that hold one offset, that with the highest revision counts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct PackName {
    pub start: u64,
    pub end: u64,
    pub revision: u32,
}

/// The objects below a prefix at one time.
#[derive(Debug, Default)]
pub struct Listing {
    /// Sorted, each with its length.
    packs: Vec<(PackName, u64)>,
    /// The highest number of a snapshot.
    pub snapshot_number: Option<u64>,
    pub is_empty: bool,
}

/// The first object of a prefix, which binds it to one ledger.
#[derive(PartialEq, Serialize, Deserialize)]
struct Marker {
    version: u32,
    ledger_id: Digest,
}

impl PackName {
    fn parse_name(name: &str) -> Option<Self> {
        let mut numbers = name.strip_prefix("packs/")?.split('-').map(|it| it.parse::<u64>().ok());
        let (start, end) = (numbers.next()??, numbers.next()??);
        let parsed = Self { start, end, revision: numbers.next()??.try_into().ok()? };
        (start < end && parsed.to_string() == name).then_some(parsed)
    }
}

impl fmt::Display for PackName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "packs/{:020}-{:020}-{}", self.start, self.end, self.revision)
    }
}

impl Listing {
    /// It ignores objects with other names.
    pub fn fetch(bucket: &Bucket) -> Result<Self> {
        let objects = bucket.block_on(bucket.client.list_objects())?;
        let parse_snapshot = |(name, _): &(String, u64)| {
            let number = name.strip_prefix("snapshots/")?.strip_suffix(".json")?.parse().ok()?;
            (format_snapshot_name(number) == *name).then_some(number)
        };
        let mut listing = Self {
            packs: Vec::new(),
            snapshot_number: objects.iter().filter_map(parse_snapshot).max(),
            // Consoles create an object with the name of the prefix.
            is_empty: objects.iter().all(|(name, _)| name.is_empty()),
        };
        listing.add_packs(
            objects
                .iter()
                .filter_map(|(name, length)| Some((PackName::parse_name(name)?, *length))),
        );
        Ok(listing)
    }

    pub fn add_packs(&mut self, packs: impl IntoIterator<Item = (PackName, u64)>) {
        self.packs.extend(packs);
        self.packs.sort();
    }

    /// Iterates over the packs that hold the stream from `offset` up to the first byte that none has.
    pub fn iter_chain(&self, mut offset: u64) -> impl Iterator<Item = (PackName, u64)> {
        let (mut unvisited, mut candidates) = (self.packs.iter().copied().peekable(), Vec::new());
        std::iter::from_fn(move || {
            candidates
                .extend(std::iter::from_fn(|| unvisited.next_if(|(it, _)| it.start <= offset)));
            candidates.retain(|(name, _)| name.end > offset);
            let pack = *candidates.iter().max_by_key(|(name, _)| (name.revision, name.end))?;
            offset = pack.0.end;
            Some(pack)
        })
    }

    /// Returns the start of the first pack after `offset`.
    pub fn find_next_start(&self, offset: u64) -> Option<u64> {
        Some(self.packs.get(self.packs.partition_point(|(it, _)| it.start <= offset))?.0.start)
    }

    /// Returns a function that names a new pack so that it supersedes each listed one that it overlaps.
    /// The offsets of its calls must ascend.
    pub fn create_namer(&self) -> impl FnMut(Range<u64>) -> PackName {
        let (mut unvisited, mut overlapping) =
            (self.packs.iter().map(|it| it.0).peekable(), Vec::new());
        move |Range { start, end }| {
            overlapping.extend(std::iter::from_fn(|| unvisited.next_if(|it| it.start < end)));
            overlapping.retain(|name| name.end > start);
            let revision = overlapping.iter().map(|name| name.revision.saturating_add(1)).max();
            PackName { start, end, revision: revision.unwrap_or(0) }
        }
    }
}

impl Bucket {
    /// Returns the ledger that the prefix holds, or `None` if it has no marker.
    pub(crate) fn read_ledger_id(&self) -> Result<Option<Digest>> {
        let Some(Marker { version, ledger_id }) = self.read_json(MARKER_NAME)? else {
            return Ok(None);
        };
        ensure!(
            version == VERSION,
            "{} has layout version {version}, expected {VERSION}; use a later release",
            self.get_location()
        );
        Ok(Some(ledger_id))
    }

    pub(crate) fn create_marker(&self, ledger_id: Digest) -> Result<()> {
        self.create_json(MARKER_NAME, &Marker { version: VERSION, ledger_id })
    }

    pub(crate) fn read_snapshot(&self, number: u64) -> Result<Snapshot> {
        let name = format_snapshot_name(number);
        self.read_json(&name)?
            .with_context(|| format!("{} is missing", self.client.format_url(&name)))
    }

    pub(crate) fn create_snapshot(&self, number: u64, snapshot: &Snapshot) -> Result<()> {
        self.create_json(&format_snapshot_name(number), snapshot)
    }

    /// A malformed object is a [`MalformedObject`].
    fn read_json<T: Serialize + DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let bytes = self.block_on(self.client.read_object(name, MAX_JSON_BYTES))?;
        let parse = |bytes: &[u8]| anyhow::Ok(parse_strict_json(str::from_utf8(bytes)?)?);
        (bytes.as_deref().map(parse).transpose())
            .with_context(|| MalformedObject(self.client.format_url(name)))
    }

    fn create_json<T: Serialize + DeserializeOwned + PartialEq>(
        &self,
        name: &str,
        value: &T,
    ) -> Result<()> {
        self.block_on(self.client.create_object(name, format_json(value).into()))?;
        ensure!(
            self.read_json(name)?.as_ref() == Some(value),
            "{} differs from what was written; is another backup running?",
            self.client.format_url(name)
        );
        Ok(())
    }
}

/// The context of an error in the content of the object with this URL.
#[derive(Debug, thiserror::Error)]
#[error("{0} is damaged")]
pub struct MalformedObject(String);

fn format_snapshot_name(number: u64) -> String {
    format!("snapshots/{number:020}.json")
}
