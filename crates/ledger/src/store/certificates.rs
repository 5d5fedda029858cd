//! The stored certificates: sparse ones in an append-only file. The manifest has the newest.
//! Validators hold different votes for one block, so
//! certificates cannot be part of the segments.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kiravale_types::{CertifiedHead, Committee, Height};
use parking_lot::{Mutex, RwLock};

use super::certificate_file::CertificateFile;
use super::layout::{CERTIFICATE_FILE, has_outdated_indexes, ignore_damage};
use super::manifest::Manifest;
use crate::file_system::{BLOCK_BYTES, check_file_readable};
use crate::{Disk, LedgerOptions, MAC_BYTES, StorageKey};

/// The last record may be torn, so [`read_newest_heads`] also reads the one before it.
const NEWEST_RECORD_COUNT: usize = 2;
/// Bounds the records that an append reads to find the last certificate in the file.
const SEARCHED_RECORD_COUNT: u64 = 16;
/// A rebuild accepts the erased records of another key between certificates that are at most this
/// many intervals apart.
const MAX_ERASED_INTERVALS: u64 = 16;

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct StoredHead {
    /// The length of the block stream after the certified block.
    pub end_offset: u64,
    pub head: Arc<CertifiedHead>,
}

#[derive(Debug)]
pub struct Certificates {
    pub sparse_file: SparseFile,
    interval_bytes: u64,
    /// It is locked after `writer`.
    erasure_key: RwLock<ErasureKey>,
    /// The number of sparse records that were durable at the checkpoint that recovery loaded.
    checkpoint_count: u64,
    /// `None` until recovery ends.
    writer: Mutex<Option<Writer>>,
}

/// Authenticates erased records and placeholders, so that an editor cannot remove a certificate unnoticed.
#[derive(Debug)]
struct ErasureKey(StorageKey);

/// Heights increase. Power loss and repairs can leave erased records, which readers skip.
#[derive(Debug, Clone)]
pub struct SparseFile(Arc<CertificateFile>);

/// The result of [`find_last_head`].
#[derive(Debug, Clone)]
pub struct LastHead {
    pub head: Option<StoredHead>,
    /// Whether a later record has a valid checksum and invalid votes, which no crash causes.
    pub has_forged_successor: bool,
}

/// Sparse records of which at least one is malformed or out of order.
pub struct InvalidRecords {
    pub indexes: Range<u64>,
    /// The `end_offset` of a certificate before them, or 0.
    pub offset: u64,
    /// Whether it is the placeholder of a certificate that this ledger has never had.
    pub is_placeholder: bool,
}

#[derive(Debug)]
struct Writer {
    last_sparse_head: Option<StoredHead>,
    sparse_count: u64,
    sparse_end_offset: u64,
    /// The head, unless it is the last sparse certificate.
    unpinned_head: Option<StoredHead>,
}

/// Returns the highest certificate in `directory` and `manifest` that is below `height_limit` and verifies.
pub fn find_last_head(
    directory: &Path,
    manifest: &Manifest,
    committee: &Committee,
    height_limit: Height,
) -> io::Result<LastHead> {
    let mut forged_height = Height(0);
    let mut is_candidate = |stored: &StoredHead| {
        let height = stored.head.header.height;
        if height < height_limit && !stored.is_valid(committee) {
            forged_height = forged_height.max(height);
            return false;
        }
        height < height_limit
    };
    let mut candidates = manifest.list_heads();
    candidates.retain(&mut is_candidate);
    if let Some(file) = ignore_damage(SparseFile::open_read_only(directory, committee))? {
        // The last records may be out of order, so the search ends only at a lower predecessor.
        let mut highest: Option<StoredHead> = None;
        for record in file.iter_valid(0..file.count_records()?).rev() {
            let (_, stored) = record?;
            let (height, highest_height) =
                (stored.head.header.height, highest.as_ref().map(|it| it.head.header.height));
            if Some(height) < highest_height {
                break;
            }
            if Some(height) > highest_height && is_candidate(&stored) {
                highest = Some(stored);
            }
        }
        candidates.extend(highest);
    }
    // Of equal heights, this selects the sparse record.
    let head = candidates.into_iter().max_by_key(|stored| stored.head.header.height);
    let height = head.as_ref().map_or(Height(0), |stored| stored.head.header.height);
    Ok(LastHead { head, has_forged_successor: forged_height > height })
}

/// Replaces each sparse certificate with the result of `edit`, or erases it.
#[cfg(feature = "fault-injection")]
pub fn edit_heads(
    directory: &Path,
    committee: &Committee,
    edit: impl Fn(StoredHead) -> Option<StoredHead>,
) -> io::Result<()> {
    let path = directory.join(CERTIFICATE_FILE);
    let file = CertificateFile::open(&Default::default(), &path, committee)?;
    for index in 0..file.records.count_records()? {
        match file.read_head(index)?.and_then(&edit) {
            Some(stored) => file.write_head(index, &stored)?,
            None => file.write_record(index, &vec![0; file.records.get_record_bytes()])?,
        }
    }
    Ok(())
}

/// Durably authenticates the erased records and placeholders of the closed ledger in `directory` with
/// `next_key` instead of `key`. It changes no other record, so it can be repeated after a crash.
pub fn replace_erasure_key(
    directory: &Path,
    committee: &Committee,
    key: &StorageKey,
    next_key: &StorageKey,
) -> io::Result<()> {
    if !has_outdated_indexes(directory, next_key)? {
        return Ok(());
    }
    let (key, next_key) = (ErasureKey::new(key), ErasureKey::new(next_key));
    let path = directory.join(CERTIFICATE_FILE);
    let reader = CertificateFile::open_read_only(&path, committee)?;
    let writer = CertificateFile::open(&Disk::default(), &path, committee)?;
    key.convert_records(&next_key, &reader, &writer, list_headless_indexes(&reader, || Ok(()))?)
}

/// Returns the indexes of the records that hold no certificate. An error of `handle_step` ends it.
fn list_headless_indexes(
    file: &CertificateFile,
    handle_step: impl Fn() -> io::Result<()>,
) -> io::Result<Vec<u64>> {
    let mut indexes = Vec::new();
    for index in file.records.skip_holes(0..file.records.count_records()?) {
        handle_step()?;
        indexes.extend(file.read_head(index)?.is_none().then_some(index));
    }
    Ok(indexes)
}

impl ErasureKey {
    fn new(key: &StorageKey) -> Self {
        Self(key.derive_key("kiravale/erased-certificate/v2", &()))
    }

    /// Durably authenticates with `next_key` the records at `indexes` that this key authenticates.
    fn convert_records(
        &self,
        next_key: &Self,
        reader: &CertificateFile,
        writer: &CertificateFile,
        indexes: Vec<u64>,
    ) -> io::Result<()> {
        for index in indexes {
            let record = reader.records.read_from_device(index..index + 1)?;
            for build_record in [Self::build_erased_record, Self::build_placeholder] {
                if record == build_record(self, reader, index) {
                    writer.write_record(index, &build_record(next_key, reader, index))?;
                }
            }
        }
        writer.sync_data()
    }

    /// No [`StoredHead`] decodes from it.
    fn build_erased_record(&self, file: &CertificateFile, index: u64) -> Vec<u8> {
        let mut record = self.0.compute_mac(index, &[]).to_vec();
        record.resize(file.records.get_record_bytes(), u8::MAX);
        record
    }

    /// Readers without the key see a missing record.
    fn build_placeholder(&self, file: &CertificateFile, index: u64) -> Vec<u8> {
        let mut record = self.0.compute_mac(index, &[b"placeholder"]).to_vec();
        record.resize(file.records.get_record_bytes(), 0);
        record
    }
}

impl StoredHead {
    pub fn is_valid(&self, committee: &Committee) -> bool {
        self.head.verify(committee).is_ok()
    }
}

impl LastHead {
    pub fn get_end_offset(&self) -> u64 {
        self.head.as_ref().map_or(0, |stored| stored.end_offset)
    }

    /// Returns why the ledger once reached beyond this head, unless a power loss explains it.
    pub fn explain_loss(&self, durable_bytes: u64) -> Option<String> {
        let end_offset = self.get_end_offset();
        if self.has_forged_successor {
            return Some("the later certificates have invalid votes".to_owned());
        }
        (end_offset < durable_bytes).then(|| {
            format!(
                "the certified blocks end at byte {end_offset} of {durable_bytes} durable bytes"
            )
        })
    }
}

/// Returns, unverified, the certificates of `manifest` and the last sparse ones in `directory`.
pub fn read_newest_heads(
    directory: &Path,
    manifest: &Manifest,
    committee: &Committee,
) -> io::Result<Vec<StoredHead>> {
    let mut heads = manifest.list_heads();
    if let Some(SparseFile(file)) = ignore_damage(SparseFile::open_read_only(directory, committee))?
    {
        for index in file
            .records
            .skip_holes(0..file.records.count_records()?)
            .rev()
            .take(NEWEST_RECORD_COUNT)
        {
            heads.extend(file.read_head(index)?);
        }
    }
    Ok(heads)
}

impl Certificates {
    pub fn open(
        directory: &Path,
        committee: &Committee,
        options: &LedgerOptions,
        checkpoint_count: u64,
    ) -> io::Result<Self> {
        let path = directory.join(CERTIFICATE_FILE);
        Ok(Self {
            sparse_file: SparseFile(CertificateFile::open(&options.disk, &path, committee)?.into()),
            interval_bytes: options.certificate_interval_bytes,
            erasure_key: ErasureKey::new(&options.key).into(),
            checkpoint_count,
            writer: Mutex::new(None),
        })
    }

    /// Like [`replace_erasure_key`], for an open ledger. The caller holds `repair_lock`.
    pub fn replace_key(
        &self,
        next_key: &StorageKey,
        handle_step: impl Fn() -> io::Result<()>,
    ) -> io::Result<()> {
        let (file, next_key) = (self.get_file(), ErasureKey::new(next_key));
        let indexes = list_headless_indexes(file, &handle_step)?;
        handle_step()?;
        let mut key = self.erasure_key.write();
        key.convert_records(&next_key, file, file, indexes)?;
        *key = next_key;
        Ok(())
    }

    pub fn get_file(&self) -> &CertificateFile {
        &self.sparse_file.0
    }

    /// Ends recovery: durably makes `head` the last certificate. Those up to `synced_offset` of the
    /// stream have been durable.
    pub fn reset_head(
        &self,
        head: Option<&StoredHead>,
        synced_offset: u64,
        committee: &Committee,
    ) -> io::Result<()> {
        let sparse_end_offset = head.map_or(0, |head| head.end_offset);
        let first_index =
            head.map_or(Ok(0), |head| self.find_head_index(head.end_offset, synced_offset))?;
        let is_head_moved =
            self.sparse_file.0.records.read_from_device(first_index..first_index + 1)?
                == self.build_erased_record(first_index);
        self.erase_torn_records((first_index, sparse_end_offset), synced_offset)?;
        let sparse_count = first_index + u64::from(head.is_some());
        if let Some(head) = head {
            // An equal certificate that is already there is left alone: overwriting could tear it.
            let existing = self.sparse_file.0.read_head(first_index)?;
            let is_stored = existing.is_some_and(|existing| {
                existing.head.header == head.head.header && existing.is_valid(committee)
            });
            if !is_stored {
                self.sparse_file.0.write_head(first_index, head)?;
            }
        }
        // A repair may have stored the head in an earlier record, which would now be out of order.
        // Any other copy has replaced a certificate, which the checks then report and fetch.
        if let index = self.sparse_file.find_index(sparse_end_offset)?
            && index < first_index
        {
            let file = &self.sparse_file.0;
            file.sync_data()?;
            match is_head_moved {
                true => self.erase_record(index)?,
                false => file.write_record(index, &vec![0; file.records.get_record_bytes()])?,
            }
        }
        self.sparse_file.0.change_records(|records| records.truncate_records(sparse_count))?;
        self.sparse_file.0.sync_data()?;
        *self.writer.lock() = Some(Writer {
            last_sparse_head: head.cloned(),
            sparse_count,
            sparse_end_offset,
            unpinned_head: None,
        });
        Ok(())
    }

    /// Takes the new head, whose blocks are already in the segments. It returns whether a sparse
    /// record was due, which it has then written without fsync.
    pub fn advance_head(&self, head: &StoredHead) -> io::Result<bool> {
        let mut writer = self.writer.lock();
        let writer = writer.as_mut().expect("recovery precedes every commit");
        if head.end_offset - writer.sparse_end_offset >= self.interval_bytes {
            return self.append_sparse(writer, head).map(|()| true);
        }
        writer.unpinned_head = Some(head.clone());
        Ok(false)
    }

    /// Durably stores `head` after a placeholder for each interval since the last sparse record. The
    /// checks fetch those, and report no damage.
    pub fn store_head_after_gap(&self, head: &StoredHead) -> io::Result<()> {
        let mut writer = self.writer.lock();
        let writer = writer.as_mut().expect("recovery precedes every commit");
        let gap_count = (head.end_offset - writer.sparse_end_offset) / self.interval_bytes;
        self.append_placeholders(writer, writer.sparse_count + gap_count)?;
        self.append_sparse(writer, head).and_then(|()| self.sync_data())
    }

    /// Copies the head to the sparse file, where later commits do not overwrite it, and returns it
    /// and the number of sparse records. It returns `None` during recovery.
    pub fn pin_head(&self) -> io::Result<Option<(Option<StoredHead>, u64)>> {
        let Some(writer) = &mut *self.writer.lock() else { return Ok(None) };
        if let Some(head) = writer.unpinned_head.clone() {
            self.append_sparse(writer, &head)?;
        }
        Ok(Some((writer.last_sparse_head.clone(), writer.sparse_count)))
    }

    /// Makes the next sync store `head` again, unless a later head will be stored anyway. An edit
    /// or a repair may have erased its record.
    pub fn unpin_head(&self, head: StoredHead) {
        if let Some(writer) = &mut *self.writer.lock()
            && writer.sparse_end_offset <= head.end_offset
        {
            writer.unpinned_head.get_or_insert(head);
        }
    }

    pub fn sync_data(&self) -> io::Result<()> {
        self.sparse_file.0.sync_data()
    }

    /// Returns the number of sparse records before `offset`, which is the end of the stream.
    pub fn count_before(&self, offset: u64) -> io::Result<u64> {
        match &*self.writer.lock() {
            Some(writer) => Ok(writer.sparse_count - u64::from(writer.sparse_end_offset == offset)),
            None => Ok(self.sparse_file.find_index(offset)?.max(self.checkpoint_count)),
        }
    }

    /// Returns the indexes of the sparse records from the first whose `end_offset` is at least
    /// `offset`, or of all if that is 0.
    pub fn find_indexes(&self, offset: u64) -> io::Result<Range<u64>> {
        let first_index = if offset == 0 { 0 } else { self.sparse_file.find_index(offset)? };
        Ok(first_index..self.get_sparse_end().0)
    }

    /// Returns the first of `indexes` that, on the device, is neither erased nor a certificate in
    /// order. A check of the blocks then meets each certificate, and verifies its votes and offset.
    pub fn find_invalid_records(&self, indexes: Range<u64>) -> io::Result<Option<InvalidRecords>> {
        let (file, (_, max_offset)) = (&self.sparse_file.0, self.get_sparse_end());
        let previous = self.sparse_file.iter_valid(0..indexes.start).next_back().transpose()?;
        let mut previous = previous.map(|(index, stored)| (index, stored.end_offset));
        // The records and their key change together.
        let key = self.erasure_key.read();
        let bytes = file.records.read_from_device(indexes.clone())?;
        let mut records = bytes.chunks(file.records.get_record_bytes());
        for index in indexes {
            let record = records.next().unwrap_or_default();
            let (previous_index, offset) = previous.unwrap_or((index, 0));
            let stored = match file.read_head(index)? {
                None if record == key.build_erased_record(file, index) => continue,
                Some(stored) if file.is_head_on_device(index, record, &stored)? => Some(stored),
                _ => None,
            };
            match stored.map(|stored| stored.end_offset).filter(|&end| end <= max_offset) {
                Some(end_offset) if end_offset > offset => previous = Some((index, end_offset)),
                Some(offset) => {
                    return Ok(Some(InvalidRecords {
                        indexes: previous_index..index + 1,
                        offset,
                        is_placeholder: false,
                    }));
                }
                None => {
                    let is_placeholder = record == key.build_placeholder(file, index);
                    return Ok(Some(InvalidRecords {
                        indexes: index..index + 1,
                        offset,
                        is_placeholder,
                    }));
                }
            }
        }
        Ok(None)
    }

    /// Returns the highest `end_offset` of the newest certificates in `directory` that are above
    /// `height`, verify, and were not stored by this writer.
    pub fn find_foreign_end(
        &self,
        directory: &Path,
        committee: &Committee,
        height: Height,
    ) -> io::Result<Option<u64>> {
        let manifest = Manifest::read_head_slots(directory)?;
        let mut records = read_newest_heads(directory, &manifest, committee)?;
        // It is read after the files, so it covers the commits that have overlapped that read.
        let own_end = self.writer.lock().as_ref().map_or(u64::MAX, |writer| {
            writer.unpinned_head.as_ref().map_or(writer.sparse_end_offset, |it| it.end_offset)
        });
        records.retain(|it| it.end_offset > own_end && it.head.header.height > height);
        Ok(records.iter().filter(|it| it.is_valid(committee)).map(|it| it.end_offset).max())
    }

    /// Removes what follows the last sparse record, and returns the file's path if anything did.
    pub fn remove_excess(&self) -> io::Result<Option<PathBuf>> {
        let Some(writer) = &*self.writer.lock() else { return Ok(None) };
        self.sparse_file.0.change_records(|records| records.remove_excess(writer.sparse_count))
    }

    /// Returns the file's path if its last record is an earlier certificate than the writer has stored
    /// there. The next sync then stores that again.
    pub fn unpin_displaced_head(&self) -> io::Result<Option<PathBuf>> {
        let Some(writer) = &mut *self.writer.lock() else { return Ok(None) };
        let Some(head) = &writer.last_sparse_head else { return Ok(None) };
        let stored = self.sparse_file.0.read_head(writer.sparse_count - 1)?;
        if stored.is_none_or(|stored| stored.end_offset >= head.end_offset) {
            return Ok(None);
        }
        writer.unpinned_head.get_or_insert_with(|| head.clone());
        Ok(Some(self.sparse_file.0.records.get_path().to_owned()))
    }

    /// Durably replaces the sparse certificates of the blocks at `offsets` with as many of `heads`
    /// as fit. It first erases the records at `suspect_indexes`.
    pub fn replace_heads(
        &self,
        offsets: Range<u64>,
        heads: &[StoredHead],
        mut suspect_indexes: Range<u64>,
    ) -> io::Result<()> {
        let (sparse_file, file) = (&self.sparse_file, &self.sparse_file.0);
        // During an outage of the file, every record would count as missing and be erased.
        check_file_readable(file.records.get_path())?;
        // Commits append later records meanwhile.
        let (count, last_offset) = self.get_sparse_end();
        suspect_indexes.try_for_each(|index| self.erase_record(index))?;
        let end_index = sparse_file.find_index(offsets.end + 1)?;
        let end_index =
            if end_index < file.records.count_records()? { end_index.min(count) } else { count };
        let mut earlier =
            sparse_file.iter_valid(0..end_index.min(file.records.count_records()?)).rev();
        let is_later = |result: &io::Result<(u64, StoredHead)>| {
            result.as_ref().is_ok_and(|(_, stored)| stored.end_offset > offsets.start)
        };
        let previous = earlier.find(|result| !is_later(result)).transpose()?;
        let indexes = previous.map_or(0, |(index, _)| index + 1)..end_index;
        // A later one would be out of order with the next appended record.
        let heads = &heads[..heads.partition_point(|stored| stored.end_offset <= last_offset)];
        // The missing records that the blocks after `offsets` need are left to their own repair.
        let next = sparse_file.iter_valid(end_index..count).next().transpose()?;
        let next_offset = next.map_or(last_offset, |(_, stored)| stored.end_offset);
        let reserved_count = next_offset.saturating_sub(offsets.end) / self.interval_bytes;
        // A source with more certificates per byte must not take those records either.
        let index_count = indexes.clone().count() as u64;
        let [range_bytes, total_bytes] =
            [offsets.end, next_offset].map(|end| end.saturating_sub(offsets.start).max(1));
        let share_count =
            index_count.saturating_mul(range_bytes).div_ceil(total_bytes.max(range_bytes));
        let slot_count = index_count.saturating_sub(reserved_count).max(share_count);
        let kept_count = heads.len().min(slot_count as usize);
        let mut heads = (1..=kept_count).map(|rank| &heads[rank * heads.len() / kept_count - 1]);
        for index in indexes {
            match heads.next() {
                Some(stored) => file.write_head(index, stored)?,
                None if end_index - index <= reserved_count
                    && !sparse_file.has_record(index)? => {}
                None => self.erase_record(index)?,
            }
        }
        file.sync_data()
    }

    /// Returns the number of sparse records and the `end_offset` of the last.
    fn get_sparse_end(&self) -> (u64, u64) {
        self.writer.lock().as_ref().map_or((0, 0), |it| (it.sparse_count, it.sparse_end_offset))
    }

    /// Returns the index of the sparse record for the recovered head, which ends at `end_offset`.
    ///
    /// Each sync stores a record, so a file that ends before `synced_offset` has been truncated. The
    /// index then leaves a missing record for each interval, which the checks report and fetch.
    fn find_head_index(&self, end_offset: u64, synced_offset: u64) -> io::Result<u64> {
        let (file, index) = (&self.sparse_file, self.count_before(end_offset)?);
        let record_count = file.0.records.count_records()?;
        if index < record_count {
            // Of several copies, the last is the head's own record.
            let mut last_index = index;
            for record in file.iter_valid(index..record_count) {
                match record? {
                    (index, stored) if stored.end_offset == end_offset => last_index = index,
                    (_, stored) if stored.end_offset > end_offset => break,
                    _ => {}
                }
            }
            return Ok(last_index);
        }
        let last = file.iter_valid(0..record_count).next_back().transpose()?;
        let (next_index, offset) = last.map_or((0, 0), |(index, it)| (index + 1, it.end_offset));
        let uncovered_bytes = synced_offset.min(end_offset).saturating_sub(offset);
        Ok(index.max(next_index + uncovered_bytes / self.interval_bytes))
    }

    /// Marks as erased the invalid records, from the checkpoint to the index and offset `end`, that a
    /// power loss or a change of key explains. The checks report and fetch the others.
    fn erase_torn_records(&self, end: (u64, u64), synced_offset: u64) -> io::Result<()> {
        let (file, mut next_index) = (&self.sparse_file, self.checkpoint_count);
        let previous = file.iter_valid(0..next_index).next_back().transpose()?;
        let mut previous_offset = previous.map_or(0, |(_, stored)| stored.end_offset);
        let records = file.iter_valid(next_index..end.0);
        let records = records.map(|it| it.map(|(index, stored)| (index, stored.end_offset)));
        for record in records.chain([Ok(end)]) {
            let (valid_index, offset) = record?;
            let is_near = offset.saturating_sub(previous_offset) / MAX_ERASED_INTERVALS
                <= self.interval_bytes;
            for index in next_index..valid_index {
                let record = file.0.records.read_from_device(index..index + 1)?;
                let has_other_key = file.has_only_erased_records(index..index + 1)?;
                if record != self.build_erased_record(index)
                    && (previous_offset >= synced_offset || has_other_key && is_near)
                {
                    self.erase_record(index)?;
                }
            }
            (next_index, previous_offset) = (valid_index + 1, offset);
        }
        Ok(())
    }

    /// Overwrites the sparse record at `index`, without fsync.
    pub fn write_record(&self, index: u64, head: &StoredHead) -> io::Result<()> {
        self.sparse_file.0.write_head(index, head)
    }

    pub fn erase_record(&self, index: u64) -> io::Result<()> {
        self.sparse_file.0.write_record(index, &self.build_erased_record(index))
    }

    fn build_erased_record(&self, index: u64) -> Vec<u8> {
        self.erasure_key.read().build_erased_record(&self.sparse_file.0, index)
    }

    fn build_placeholder(&self, index: u64) -> Vec<u8> {
        self.erasure_key.read().build_placeholder(&self.sparse_file.0, index)
    }

    /// Extends the file to `record_count` records, unless it has as many.
    fn append_placeholders(&self, writer: &mut Writer, record_count: u64) -> io::Result<()> {
        for index in writer.sparse_count..record_count {
            self.sparse_file.0.write_record(index, &self.build_placeholder(index))?;
            writer.sparse_count += 1;
        }
        Ok(())
    }

    fn append_sparse(&self, writer: &mut Writer, head: &StoredHead) -> io::Result<()> {
        // Another program may have put a file with more records per byte in place of this one. The
        // checks can fetch the displaced certificates only if there is a record for each.
        let indexes =
            writer.sparse_count.saturating_sub(SEARCHED_RECORD_COUNT)..writer.sparse_count;
        if let Some(Ok((index, stored))) = self.sparse_file.iter_valid(indexes).next_back() {
            let uncovered_bytes = writer.sparse_end_offset.saturating_sub(stored.end_offset);
            self.append_placeholders(writer, index + 1 + uncovered_bytes / self.interval_bytes)?;
        }
        self.sparse_file.0.write_head(writer.sparse_count, head)?;
        writer.sparse_count += 1;
        writer.sparse_end_offset = head.end_offset;
        (writer.last_sparse_head, writer.unpinned_head) = (Some(head.clone()), None);
        Ok(())
    }
}

impl SparseFile {
    pub fn open_read_only(directory: &Path, committee: &Committee) -> io::Result<Self> {
        let path = directory.join(CERTIFICATE_FILE);
        Ok(Self(CertificateFile::open_read_only(&path, committee)?.into()))
    }

    /// Iterates over the certificates whose `end_offset` is at least `offset`, with their indexes.
    pub fn iter_from(
        &self,
        offset: u64,
    ) -> io::Result<impl Iterator<Item = io::Result<(u64, StoredHead)>> + use<>> {
        Ok(self.iter_valid(self.find_index(offset)?..self.0.records.count_records()?))
    }

    pub fn count_records(&self) -> io::Result<u64> {
        self.0.records.count_records()
    }

    /// Returns the most records that overlap one sector.
    pub fn count_records_per_sector(&self) -> u64 {
        BLOCK_BYTES.div_ceil(self.0.records.get_record_bytes()) as u64 + 1
    }

    /// Returns whether each of `indexes` has the form of an erased record, under any key.
    pub fn has_only_erased_records(&self, indexes: Range<u64>) -> io::Result<bool> {
        for index in indexes {
            let record = self.0.records.read_from_device(index..index + 1)?;
            let fill_bytes = record.iter().skip(MAC_BYTES).filter(|&&byte| byte == u8::MAX).count();
            if MAC_BYTES + fill_bytes != self.0.records.get_record_bytes()
                || record[..MAC_BYTES] == [u8::MAX; MAC_BYTES]
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Counts the certificates that end strictly within `offsets`. It returns `None` if one may be lost.
    pub fn count_complete_heads(
        &self,
        offsets: Range<u64>,
        interval_bytes: u64,
    ) -> io::Result<Option<usize>> {
        let previous =
            self.iter_valid(0..self.find_index(offsets.start + 1)?).next_back().transpose()?;
        let (mut next_index, mut offset) =
            previous.map_or((0, 0), |(index, it)| (index + 1, it.end_offset));
        let mut head_count = 0;
        let mut records = self.iter_from(offsets.start + 1)?;
        while let Some(record) = records.next() {
            let (index, stored) = record?;
            if !self.has_only_erased_records(next_index..index)? {
                return Ok(None);
            }
            if stored.end_offset >= offsets.end {
                // A copy of a later certificate may have replaced one within `offsets`.
                let next = records.next().transpose()?;
                let is_in_order = next.is_none_or(|(_, it)| it.end_offset > stored.end_offset);
                return Ok(is_in_order.then_some(head_count));
            }
            (next_index, offset, head_count) = (index + 1, stored.end_offset, head_count + 1);
        }
        Ok((offsets.end.saturating_sub(offset) < interval_bytes).then_some(head_count))
    }

    /// Returns the index of the first valid record whose `end_offset` is at least `offset`, or the
    /// number of records.
    fn find_index(&self, offset: u64) -> io::Result<u64> {
        let (mut low, mut high) = (0, self.0.records.count_records()?);
        let mut found = high;
        while low < high {
            let middle = low.midpoint(high);
            match self.iter_valid(middle..high).next().transpose()? {
                Some((index, stored)) if stored.end_offset < offset => low = index + 1,
                Some((index, _)) => (found, high) = (index, middle),
                None => high = middle,
            }
        }
        Ok(found)
    }

    fn has_record(&self, index: u64) -> io::Result<bool> {
        Ok(self.0.read_head(index)?.is_some())
    }

    fn iter_valid(
        &self,
        indexes: Range<u64>,
    ) -> impl DoubleEndedIterator<Item = io::Result<(u64, StoredHead)>> + use<> {
        CertificateFile::iter_heads(self.0.clone(), indexes)
    }
}
