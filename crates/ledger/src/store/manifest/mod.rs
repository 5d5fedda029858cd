//! The file that states where the ledger ends, and whether it was closed (`journal/storage-manifest.md`).
//!
//! Each sync replaces the file, so an invalid [`Statement`] is always damage. Between syncs, commits
//! overwrite its two head slots in turn, with no fsync.

mod earlier_formats;
mod tails;
mod writer;

use std::io;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
pub use earlier_formats::{EARLIER_FILES, has_earlier_format};
use kiravale_types::encoding::{decode, encode};
use kiravale_types::{Committee, Digest};
use tails::Tail;
pub use writer::ManifestWriter;

use super::certificates::StoredHead;
use super::layout::{MANIFEST_FILE, ignore_damage};
use crate::checksum::{CHECKSUM_BYTES, append_checksum, verify_checksum};
use crate::file_system::{BLOCK_BYTES, read_from_device};
use crate::{Disk, DiskFile, LedgerOptions, MAC_BYTES, StorageKey};

const KEY_DOMAIN: &str = "kiravale/ledger-manifest/v4";
const SLOT_COUNT: usize = 2;
/// Whole sectors, which hold the votes of the largest validator set.
const SLOT_BYTES: usize = 5 * BLOCK_BYTES;
const STATEMENT_OFFSET: u64 = (SLOT_COUNT * SLOT_BYTES) as u64;
const MAX_FILE_BYTES: u64 = 1 << 20;

/// The intact parts of a manifest file.
#[derive(Debug, Default, Clone)]
pub struct Manifest {
    pub statement: Option<Statement>,
    /// Whether the reader's key authenticates `statement`.
    pub is_authentic: bool,
    /// The content of each head slot whose checksum is valid.
    pub slots: Vec<Bytes>,
    /// Whether another slot has content that neither a kill nor a failed write explains.
    pub has_corrupt_slot: bool,
}

/// What the last sync has made durable.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Statement {
    pub state: LedgerState,
    /// A length of the block stream that has been durable, so that no power loss explains a shorter
    /// one. `None` only until the end of a recovery that found no authentic length.
    pub durable_bytes: Option<u64>,
    ledger_id: Digest,
    segment_bytes: u64,
    /// The last synced certificate. Only retained bytes follow it within `durable_bytes`.
    pub head: Option<StoredHead>,
    tails: Vec<Tail>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LedgerState {
    /// The ledger may lack commits of an earlier writer.
    Unconfirmed,
    /// Its writer may have commits that are not durable.
    Open,
    /// It ends exactly at the stated head.
    Closed,
    /// It is a closed copy, whose original may have had more blocks.
    ClosedPrefix,
}

impl Manifest {
    /// Reads the manifest of the ledger in `directory`, or its equivalent in an earlier format.
    pub fn read_file(
        directory: &Path,
        committee: &Committee,
        key: Option<&StorageKey>,
    ) -> io::Result<Self> {
        if has_earlier_format(directory)? {
            return earlier_formats::read_manifest(directory, committee, key);
        }
        // A sync moves a head from its slot to the statement, so the slots are read first.
        let (slots, has_corrupt_slot) = read_slots(directory)?;
        let path = directory.join(MANIFEST_FILE);
        let bytes = read_from_device(&path, STATEMENT_OFFSET..MAX_FILE_BYTES)?;
        let record = verify_checksum(&bytes, 0).unwrap_or_default();
        let statement = decode::<(Statement, [u8; MAC_BYTES])>(record).ok().map(|it| it.0);
        let statement = statement.filter(|it| it.ledger_id == *committee.get_ledger_id());
        let is_authentic = statement.is_some()
            && key
                .is_some_and(|key| key.derive_key(KEY_DOMAIN, &()).verify_mac(record, 0).is_some());
        Ok(Self { statement, is_authentic, slots, has_corrupt_slot })
    }

    /// Reads only the head slots, through the page cache.
    pub fn read_head_slots(directory: &Path) -> io::Result<Self> {
        Ok(Self { slots: read_slots(directory)?.0, ..Self::default() })
    }

    /// Durably replaces the file of a ledger that has no writer.
    pub fn write_file(&self, directory: &Path, options: &LedgerOptions) -> io::Result<()> {
        let statement = self.statement.as_ref().expect("recovery has set the statement");
        options.disk.replace_file_with(&directory.join(MANIFEST_FILE), |file| {
            for (index, content) in self.slots.iter().enumerate() {
                write_slot(file, index, &encode_slot(index, content))?;
            }
            file.write_at(&statement.encode_record(&options.key), STATEMENT_OFFSET)
        })
    }

    /// Reduces a statement that is not authentic to its certificate, which needs no MAC.
    pub fn remove_claims(&mut self, committee: &Committee, segment_bytes: u64) {
        let head = self.statement.take().and_then(|statement| statement.head);
        self.statement = Some(Statement { head, ..Statement::new(committee, segment_bytes) });
    }

    /// States that no writer has committed a block after the stored ones, which end at `certified_bytes`.
    pub fn confirm_end(&mut self, certified_bytes: u64) {
        if let Some(statement) = &mut self.statement {
            statement.state = LedgerState::Open;
            statement.durable_bytes.get_or_insert(certified_bytes);
        }
    }

    /// Nothing follows the end of a closed ledger. If the stream has more, at `stored_bytes`, the
    /// statement may be an older copy, so any of those bytes may have been synced.
    pub fn remove_exceeded_end(&mut self, stored_bytes: u64) {
        if let Some(Statement {
            state: state @ (LedgerState::Closed | LedgerState::ClosedPrefix),
            durable_bytes,
            ..
        }) = &mut self.statement
            && *durable_bytes < Some(stored_bytes)
        {
            (*state, *durable_bytes) = (LedgerState::Unconfirmed, None);
        }
    }

    /// Returns the certificates of the slots and the statement, unverified.
    pub fn list_heads(&self) -> Vec<StoredHead> {
        let heads = self.slots.iter().filter_map(|it| StoredHead::deserialize(&mut &it[..]).ok());
        heads.chain(self.get_synced_head().cloned()).collect()
    }

    pub fn get_synced_head(&self) -> Option<&StoredHead> {
        self.statement.as_ref()?.head.as_ref()
    }

    pub fn get_durable_bytes(&self) -> Option<u64> {
        self.statement.as_ref()?.durable_bytes
    }

    pub fn get_state(&self) -> Option<LedgerState> {
        self.statement.as_ref().map(|statement| statement.state)
    }
}

impl Statement {
    /// Returns a statement that claims nothing.
    fn new(committee: &Committee, segment_bytes: u64) -> Self {
        Self {
            state: LedgerState::Unconfirmed,
            durable_bytes: None,
            ledger_id: *committee.get_ledger_id(),
            segment_bytes,
            head: None,
            tails: Vec::new(),
        }
    }

    /// The checksum serves readers without the key.
    fn encode_record(&self, key: &StorageKey) -> Vec<u8> {
        let mut record = encode(self);
        key.derive_key(KEY_DOMAIN, &()).append_mac(&mut record, 0, 0);
        append_checksum(&mut record, 0, 0);
        record
    }
}

/// Authenticates the manifest of the closed ledger in `directory` with `next_key`, if `key` does. Without its
/// durable length, the next start could not tell a power loss from damage, and would forget a loss.
pub fn replace_manifest_key(
    directory: &Path,
    committee: &Committee,
    key: &StorageKey,
    next_key: &StorageKey,
) -> io::Result<()> {
    if has_earlier_format(directory)? {
        return Ok(());
    }
    let disk = Disk::default().pin_directories(&[directory]);
    let Some(disk) = ignore_damage(disk)? else { return Ok(()) };
    let manifest = Manifest::read_file(directory, committee, Some(key))?;
    let options = LedgerOptions { key: next_key.clone(), disk, ..LedgerOptions::default() };
    if manifest.is_authentic { manifest.write_file(directory, &options) } else { Ok(()) }
}

fn encode_slot(index: usize, content: &[u8]) -> Vec<u8> {
    let mut record = encode(&content);
    append_checksum(&mut record, 0, index as u64);
    record
}

fn write_slot(file: &DiskFile, index: usize, record: &[u8]) -> io::Result<()> {
    assert!(record.len() <= SLOT_BYTES, "a certificate has at most one vote per validator");
    file.write_at(record, (index * SLOT_BYTES) as u64)
}

/// Returns [`Manifest::slots`] and [`Manifest::has_corrupt_slot`].
fn read_slots(directory: &Path) -> io::Result<(Vec<Bytes>, bool)> {
    let file = ignore_damage(Disk::default().open_read_only(&directory.join(MANIFEST_FILE)))?;
    let Some(file) = file else { return Ok(Default::default()) };
    let (mut slots, mut has_corrupt_slot) = (Vec::new(), false);
    for index in 0..SLOT_COUNT {
        let mut bytes = vec![0; SLOT_BYTES];
        ignore_damage(file.read_at(&mut bytes, (index * SLOT_BYTES) as u64))?;
        let slot = decode_slot(index, &bytes);
        has_corrupt_slot |= slot.is_none() && !may_be_partial_write(&bytes);
        slots.extend(slot);
    }
    Ok((slots, has_corrupt_slot))
}

/// A process writes each page of the cache whole or not at all, so only a longer record can be partial.
fn may_be_partial_write(slot: &[u8]) -> bool {
    let length = slot.first_chunk().map_or(0, |bytes| u32::from_le_bytes(*bytes)) as usize;
    let record_bytes = size_of::<u32>() + length + CHECKSUM_BYTES;
    slot[..BLOCK_BYTES].iter().all(|&byte| byte == 0)
        || (BLOCK_BYTES + 1..=SLOT_BYTES).contains(&record_bytes)
}

fn decode_slot(index: usize, bytes: &[u8]) -> Option<Bytes> {
    let length = u32::from_le_bytes(*bytes.first_chunk()?) as usize;
    let record = bytes.get(..size_of::<u32>() + length + CHECKSUM_BYTES)?;
    Some(Bytes::copy_from_slice(&verify_checksum(record, index as u64)?[size_of::<u32>()..]))
}

/// Replaces each certificate with the result of `edit`, or removes it, as an editor without the key would.
#[cfg(feature = "fault-injection")]
pub fn edit_heads(
    directory: &Path,
    committee: &Committee,
    edit: impl Fn(StoredHead) -> Option<StoredHead>,
) -> io::Result<()> {
    let Manifest { statement, slots, .. } = Manifest::read_file(directory, committee, None)?;
    let file = Disk::default().open_random_access(&directory.join(MANIFEST_FILE))?;
    for index in 0..SLOT_COUNT {
        let head = slots.get(index).and_then(|content| decode(content).ok()).and_then(&edit);
        let mut record = head.map_or(Vec::new(), |head| encode_slot(index, &encode(&head)));
        record.resize(SLOT_BYTES, 0);
        write_slot(&file, index, &record)?;
    }
    let Some(statement) = statement else { return Ok(()) };
    let head = statement.head.clone().and_then(edit);
    // An editor who keeps the stated length has no reason to break the MAC.
    if head.is_some() && encode(&head) != encode(&statement.head) {
        let record = Statement { head, ..statement }.encode_record(&StorageKey::PUBLIC);
        file.write_at(&record, STATEMENT_OFFSET)?;
        file.set_length(STATEMENT_OFFSET + record.len() as u64)?;
    }
    Ok(())
}
