//! Replacement of a damaged range by the peers' copy (T3).

use std::io;

use super::block_codec::encode_block;
use super::certificates::StoredHead;
use super::index::TableRecords;
use super::shared::Shared;
use crate::{Damage, VerifiedRange};

impl Shared {
    /// Durably makes the segments, the tables and the certificates agree with the part of `range`
    /// that is not beyond the head. Segment bytes that differ are kept in `discarded/`.
    pub fn replace_range(&self, range: &VerifiedRange, damage: &Damage) -> io::Result<()> {
        self.reopen_replaced_files()?;
        let _guard = self.repair_lock.lock();
        self.check_usable()?;
        let state = self.state.read();
        let Some(head) = state.head.clone() else { return Ok(()) };
        let height = head.head.header.height;
        let table_height = state.get_table_header().height;
        drop(state);

        let (mut bytes, mut heads) = (Vec::new(), Vec::new());
        let mut records = TableRecords::new(&range.start, 0);
        for (blocks, head) in &range.commits {
            for block in blocks.iter().filter(|block| block.get_header().height <= height) {
                encode_block(block, &mut bytes);
                if block.get_header().height <= table_height {
                    records.append_block(block);
                }
            }
            if head.header.height <= height {
                let end_offset = range.start.offset + bytes.len() as u64;
                heads.push(StoredHead { end_offset, head: head.clone() });
            }
        }
        let offsets = range.start.offset..range.start.offset + bytes.len() as u64;
        self.segments.without_cache().overwrite_bytes(
            &self.options.disk,
            offsets.start,
            &bytes,
            true,
        )?;
        if !self.tables.contains_records(&records)? {
            self.tables.write_records(&records)?;
        }
        self.certificates.replace_heads(offsets, &heads, damage.certificate_indexes.clone())?;
        if self.certificates.sparse_file.iter_from(head.end_offset)?.next().is_none() {
            self.certificates.unpin_head(head);
        }
        self.sync_head()
    }
}
