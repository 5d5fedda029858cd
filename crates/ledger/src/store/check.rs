//! Re-reading the stored ledger before a Match or Ready (S1).

use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use kiravale_types::{Digest, Header, Height};

use super::certificates::StoredHead;
use super::layout::{FINGERPRINT_FILE, ignore_damage, new_damage_error};
use super::record_file::RecordFile;
use super::scan::BlockScan;
use crate::{LedgerReader, ScanError};

/// The kernel takes file times from a coarse clock, so a second change this soon after the first
/// may leave the ctime as it is.
const CTIME_RESOLUTION: Duration = Duration::from_millis(50);
const FINGERPRINT_BYTES: usize = 32;

/// The result of a successful [`LedgerReader::check_ledger`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CheckReport {
    /// The height of the head when the check began.
    pub height: Height,
    /// The hash of that head.
    pub head: Digest,
    /// The total length of the segments that were re-read.
    pub read_bytes: u64,
}

/// The metadata of a full segment when it was last verified. The default matches no segment.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Fingerprint {
    length: u64,
    inode: u64,
    ctime_ns: i128,
}

impl LedgerReader {
    /// Re-reads segments and verifies them against certificates: all of them if `is_full`, and
    /// otherwise those whose size, inode or ctime changed since they last passed. It is slow, and
    /// does not block the writer.
    pub fn check_ledger(&self, is_full: bool) -> Result<CheckReport, ScanError> {
        let shared = &self.0;
        shared.check_usable()?;
        let head = shared.state.read().head.clone();
        let Some(head) = head else {
            let head = Header::new_genesis(&shared.committee).compute_hash();
            return Ok(CheckReport { height: Height(0), head, read_bytes: 0 });
        };
        let path = shared.directory.join(FINGERPRINT_FILE);
        let fingerprints = RecordFile::open(&shared.options.disk, &path, FINGERPRINT_BYTES)?;
        let segment_bytes = shared.segments.get_segment_bytes();
        let mut read_bytes = 0;
        for index in 0..head.end_offset.div_ceil(segment_bytes) {
            shared.check_usable()?;
            let start = index * segment_bytes;
            let length = segment_bytes.min(head.end_offset - start);
            let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            let current = self.read_fingerprint(index)?;
            let previous = ignore_damage(fingerprints.read_value::<Fingerprint>(index))?;
            if !is_full && length == segment_bytes && previous == Some(current) {
                continue;
            }
            if let Err(error) = self.verify_bytes(start, start + length, &head) {
                fingerprints.write_values(index, &[Fingerprint::default()])?;
                fingerprints.sync_data()?;
                return Err(error);
            }
            read_bytes += length;
            let is_settled =
                current.ctime_ns < now.saturating_sub(CTIME_RESOLUTION).as_nanos() as i128;
            if length == segment_bytes && is_settled {
                fingerprints.write_values(index, &[current])?;
            }
        }
        let header = head.head.header;
        Ok(CheckReport { height: header.height, head: header.compute_hash(), read_bytes })
    }

    fn read_fingerprint(&self, index: u64) -> io::Result<Fingerprint> {
        let path = self.0.segments.get_path(index);
        let report_damage = |reason| new_damage_error(format!("{} {reason}", path.display()));
        let metadata =
            ignore_damage(path.metadata())?.ok_or_else(|| report_damage("is missing"))?;
        if metadata.len() > self.0.segments.get_segment_bytes() {
            return Err(report_damage("is longer than a segment"));
        }
        let ctime_ns =
            i128::from(metadata.ctime()) * 1_000_000_000 + i128::from(metadata.ctime_nsec());
        Ok(Fingerprint { length: metadata.len(), inode: metadata.ino(), ctime_ns })
    }

    /// Verifies the blocks that overlap `start..end`, and those up to the next certificate.
    fn verify_bytes(&self, start: u64, end: u64, head: &StoredHead) -> Result<(), ScanError> {
        let shared = &self.0;
        let mut heads = shared.certificates.iter_from(end)?;
        let is_usable = |stored: &StoredHead| stored.head.verify(&shared.committee).is_ok();
        let target = heads.find(|stored| stored.as_ref().map_or(true, is_usable)).transpose()?;
        let target = target.unwrap_or_else(|| head.clone());
        let scan_start = shared.locate_block(start, head)?;
        // A scan that starts at or above its target would verify nothing.
        if scan_start.parent.height >= target.head.header.height || scan_start.offset > start {
            let message = format!("the block before offset {start} has an invalid height");
            return Err(new_damage_error(message).into());
        }
        let mut scan =
            BlockScan::new(shared.segments.clone(), &shared.committee, scan_start, target);
        scan.try_for_each(|block| block.map(drop))
    }
}
