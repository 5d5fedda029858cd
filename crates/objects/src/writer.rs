//! The extension and the repair of a backup.
//!
//! A run alternates between verifying the stored packs up to the first defect, and uploading from the last
//! verified certificate past that defect. The end of the backup is just the last defect. So a first run, a
//! resumed one and a repair are one procedure, and each upload is read back before a snapshot covers it.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use kiravale_ledger::{BlockBoundary, LedgerSource, TornWrites};
use kiravale_types::{Committee, Header};

use crate::layout::{Listing, MAX_PACK_BYTES, MalformedObject};
use crate::reader::{Defect, download_pack, read_packs};
use crate::{Bucket, Completeness, Snapshot, SnapshotFiles};

/// One run of a backup.
pub struct BackupWriter<'a> {
    bucket: &'a Bucket,
    listing: Listing,
    /// The last snapshot, unless that is damaged.
    pub previous: Option<Snapshot>,
    /// A pack ends at the first certificate after this length. Only tests need another than the default.
    pub target_pack_bytes: u64,
    /// Describes each damaged or missing object that this run replaces.
    pub repairs: Vec<String>,
    /// The store holds the blocks up to here.
    verified: BlockBoundary,
}

impl<'a> BackupWriter<'a> {
    /// Binds an empty prefix to the ledger of `committee`, and refuses one with anything else.
    pub fn open(bucket: &'a Bucket, committee: &Committee) -> Result<Self> {
        let (location, expected) = (bucket.get_location(), *committee.get_ledger_id());
        let listing = Listing::fetch(bucket)?;
        match bucket.read_ledger_id()? {
            Some(found) => {
                ensure!(found == expected, "{location} holds ledger {found}, expected {expected}")
            }
            None if listing.is_empty => bucket.create_marker(expected)?,
            None => bail!("{location} is neither empty nor a backup"),
        }
        let mut repairs = Vec::new();
        let previous = match listing.snapshot_number.map(|it| bucket.read_snapshot(it)).transpose()
        {
            Err(error) if error.is::<MalformedObject>() => {
                repairs.push(format!("{error:#}; a new snapshot replaces it"));
                None
            }
            result => result?,
        };
        let verified = BlockBoundary::new_genesis(committee);
        Ok(Self { bucket, listing, previous, target_pack_bytes: 16 << 20, repairs, verified })
    }

    /// Trusts the packs of the last snapshot, if the listing has all and the last one verifies.
    pub fn skip_verified_packs(&mut self, committee: &Arc<Committee>) -> Result<()> {
        let end_offset = self.previous.as_ref().map_or(0, |snapshot| snapshot.end_offset);
        let mut chain =
            self.listing.iter_chain(0).take_while(|(it, length)| *length > it.end - it.start);
        if let Some((name, _)) = chain.find(|(name, _)| name.end == end_offset)
            && let (_, Ok(range)) =
                self.bucket.block_on(download_pack(self.bucket, committee, name))?
            && range.is_certified()
        {
            self.verified = range.get_end();
        }
        Ok(())
    }

    /// Makes the store hold every block of `source`, and returns the damage that its scan has passed.
    /// `committee` must know the sets of both. Each verification and upload has a progress handler, which
    /// gets the offsets that remain.
    pub fn copy_blocks<Handler: FnMut(Range<u64>)>(
        &mut self,
        source: &LedgerSource,
        committee: &Arc<Committee>,
        create_progress_handler: impl Fn() -> Handler,
    ) -> Result<TornWrites> {
        let stated_end = self.previous.as_ref().map_or(0, |snapshot| snapshot.end_offset);
        let (mut uploaded_end, mut source_end) = (0, None);
        loop {
            let defect = self.verify_packs(committee, create_progress_handler())?;
            let (offset, description) = (self.verified.get_offset(), defect.describe(self.bucket));
            ensure!(
                offset >= uploaded_end,
                "the store does not return what was written: {description}"
            );
            if source_end.is_none() {
                let end_offset = match &defect {
                    Defect::Missing(offset) => self.listing.find_next_start(*offset),
                    Defect::Damaged(name, _) => Some(name.end),
                };
                (uploaded_end, source_end) = self.upload_packs(
                    source,
                    end_offset.unwrap_or(u64::MAX),
                    create_progress_handler(),
                )?;
            }
            if uploaded_end > offset {
                if offset < stated_end || matches!(defect, Defect::Damaged(..)) {
                    self.repairs.push(format!("{description}; its blocks are now stored again"));
                }
            } else if let Some(torn_writes) = source_end {
                ensure!(
                    offset >= stated_end,
                    "{description}, and the source lacks those blocks; repeat the backup from a validator that has them"
                );
                return Ok(torn_writes);
            }
        }
    }

    /// Returns the header of the last verified block.
    pub fn get_header(&self) -> Header {
        *self.verified.get_header()
    }

    /// Completes the run with a snapshot of the verified blocks, unless the last one is equal.
    pub fn write_snapshot(self, completeness: Completeness, files: SnapshotFiles) -> Result<()> {
        let snapshot = Snapshot { end_offset: self.verified.get_offset(), completeness, files };
        if self.previous.as_ref() == Some(&snapshot) {
            return Ok(());
        }
        let number = self.listing.snapshot_number.map_or(0, |number| number.saturating_add(1));
        self.bucket.create_snapshot(number, &snapshot)
    }

    fn verify_packs(
        &mut self,
        committee: &Arc<Committee>,
        mut handle_progress: impl FnMut(Range<u64>),
    ) -> Result<Defect> {
        let Self { bucket, listing, verified, .. } = self;
        let (start, chain) = (verified.get_offset(), listing.iter_chain(verified.get_offset()));
        let end = chain.last().map_or(start, |(name, _)| name.end);
        if start < end {
            handle_progress(start..end);
        }
        let defect = read_packs(bucket, listing, committee, verified, u64::MAX, |range| {
            handle_progress(range.get_offsets().end..end);
            Ok(())
        })?;
        defect.context("a pack ends at the highest offset")
    }

    /// Uploads from the verified boundary to the first certificate from `end_offset`, or else to the end of
    /// `source`. It returns the offset at which it has ended and, in the latter case, the damage that it has passed.
    fn upload_packs(
        &mut self,
        source: &LedgerSource,
        end_offset: u64,
        mut handle_progress: impl FnMut(Range<u64>),
    ) -> Result<(u64, Option<TornWrites>)> {
        let mut scanner = source.scan_packs(&self.verified, self.target_pack_bytes)?;
        let (mut uploads, mut name_pack) =
            (self.bucket.create_transfers(), self.listing.create_namer());
        let (mut uploaded, mut certified_end) = (Vec::new(), self.verified.get_offset());
        while certified_end < end_offset
            && let Some(pack) = scanner.read_pack(&mut handle_progress)?
        {
            let (name, length) = (name_pack(pack.offsets), pack.bytes.len() as u64);
            ensure!(
                length <= MAX_PACK_BYTES,
                "{name} has {length} bytes, expected at most {MAX_PACK_BYTES}"
            );
            while uploads.is_full() {
                uploads.finish_transfer()?;
            }
            let client = self.bucket.client.clone();
            let upload = async move { client.create_object(&name.to_string(), pack.bytes).await };
            uploads.start_transfer(length, upload);
            uploaded.push((name, length));
            if pack.is_certified {
                certified_end = name.end;
            }
        }
        while uploads.finish_transfer()?.is_some() {}
        drop(name_pack);
        self.listing.add_packs(uploaded);
        Ok((certified_end, (certified_end < end_offset).then(|| scanner.get_torn_writes().clone())))
    }
}
