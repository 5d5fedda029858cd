//! Finds edits of the certificate records that recovery is about to overwrite or remove (T3).
//!
//! A power loss leaves a record with a wrong checksum, or a true one whose blocks are missing. A false
//! record with a valid checksum is therefore an edit.

use std::cmp::Ordering;
use std::io;

use borsh::BorshDeserialize;
use kiravale_types::Height;

use super::block_codec::count_block_bytes;
use super::certificates::StoredHead;
use super::layout::{MANIFEST_FILE, ignore_damage};
use super::manifest::Manifest;
use super::scan::BlockScan;
use super::shared::Shared;
use super::workers::Workers;
use crate::ScanError;

impl Shared {
    /// Records a finding for each certificate file with such an edit. `head` is the recovered head.
    pub fn report_edited_certificates(
        &self,
        manifest: &Manifest,
        head: Option<&StoredHead>,
    ) -> io::Result<()> {
        let file = self.certificates.get_file();
        let kept_count = head.map_or(Ok(0), |it| self.certificates.count_before(it.end_offset))?;
        let record_count = file.records.count_records()?;
        for index in file.records.skip_holes(kept_count.min(record_count)..record_count) {
            if let Some(content) = file.read_content(index)?
                && !self.is_true_record(&content, head)?
            {
                self.record_restored_file(file.records.get_path());
                break;
            }
        }
        for content in &manifest.slots {
            if !self.is_true_record(content, head)? {
                self.record_restored_file(&self.directory.join(MANIFEST_FILE));
            }
        }
        Ok(())
    }

    fn is_true_record(&self, mut content: &[u8], head: Option<&StoredHead>) -> io::Result<bool> {
        let Ok(stored) = StoredHead::deserialize(&mut content) else { return Ok(false) };
        if content.iter().any(|&byte| byte != 0) || !stored.is_valid(&self.get_committee()) {
            return Ok(false);
        }
        let end_offset = self.find_block_end(stored.head.header.height, head)?;
        Ok(end_offset.is_none_or(|offset| offset == stored.end_offset))
    }

    /// Returns the offset after the block at `height`, unless that or an earlier block is missing.
    fn find_block_end(&self, height: Height, head: Option<&StoredHead>) -> io::Result<Option<u64>> {
        match height.cmp(&head.map_or(Height(0), |it| it.head.header.height)) {
            Ordering::Less => return ignore_damage(self.get_block_offset(Height(height.0 + 1))),
            Ordering::Equal => return Ok(head.map(|it| it.end_offset)),
            Ordering::Greater => {}
        }
        let Some(start) = ignore_damage(self.load_scan_start(head))? else { return Ok(None) };
        let (mut offset, stored_end) = (start.offset, self.segments.find_stored_end()?);
        let segments = self.segments.clone();
        for block in
            BlockScan::new(segments, &self.get_committee(), start, stored_end, Workers::default())
        {
            let block = match block {
                Ok(block) => block,
                Err(ScanError::Corrupt(_)) => break,
                Err(ScanError::Io(error)) => return Err(error),
            };
            offset += count_block_bytes(&block);
            if block.get_header().height == height {
                return Ok(Some(offset));
            }
        }
        Ok(None)
    }
}
