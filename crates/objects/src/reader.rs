//! Parallel downloads of packs, which are verified before anything uses them.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use kiravale_ledger::{BlockBoundary, Ledger, VerifiedRange};
use kiravale_types::{Committee, Digest};

use crate::layout::{Listing, MAX_PACK_BYTES, PackName};
use crate::{Bucket, Snapshot};

/// The last complete backup below a prefix.
pub struct StoredBackup<'a> {
    bucket: &'a Bucket,
    listing: Listing,
    /// The ledger that the prefix is bound to.
    pub ledger_id: Digest,
    /// `None` until the first run completes.
    pub snapshot: Option<Snapshot>,
}

/// Why [`read_packs`] has stopped before its end offset.
#[derive(Debug)]
pub enum Defect {
    /// No pack holds this offset.
    Missing(u64),
    Damaged(PackName, String),
}

impl<'a> StoredBackup<'a> {
    /// Lists the prefix, and reads its last snapshot.
    pub fn open(bucket: &'a Bucket) -> Result<Self> {
        let listing = Listing::fetch(bucket)?;
        let ledger_id = (bucket.read_ledger_id()?)
            .with_context(|| format!("{} is not a backup", bucket.get_location()))?;
        let snapshot = listing.snapshot_number.map(|it| bucket.read_snapshot(it)).transpose()?;
        Ok(Self { bucket, listing, ledger_id, snapshot })
    }

    /// Returns whether a run has stored blocks after the snapshot, and has not completed.
    pub fn has_later_packs(&self) -> bool {
        self.listing.iter_chain(self.get_end_offset()).next().is_some()
    }

    /// Appends the blocks of the snapshot that `ledger` lacks. That must know their validator sets. It
    /// does not sync. `handle_progress` gets the offsets that remain.
    pub fn restore_blocks(
        &self,
        ledger: &mut Ledger,
        mut handle_progress: impl FnMut(Range<u64>),
    ) -> Result<()> {
        let (committee, end_offset) = (ledger.get_committee().clone(), self.get_end_offset());
        let mut boundary = ledger.find_end_boundary()?;
        let start_offset = boundary.get_offset();
        ensure!(
            start_offset <= end_offset,
            "the ledger has {start_offset} bytes, and the backup only {end_offset}"
        );
        handle_progress(start_offset..end_offset);
        let import_range = |range: VerifiedRange| {
            handle_progress(range.get_offsets().end.min(end_offset)..end_offset);
            Ok(ledger.import_and_reopen(range)?)
        };
        let (bucket, listing) = (self.bucket, &self.listing);
        match read_packs(bucket, listing, &committee, &mut boundary, end_offset, import_range)? {
            None => Ok(()),
            Some(defect) => bail!(
                "{}; `kiravale backup` from any validator with those blocks repairs it",
                defect.describe(bucket)
            ),
        }
    }

    fn get_end_offset(&self) -> u64 {
        self.snapshot.as_ref().map_or(0, |snapshot| snapshot.end_offset)
    }
}

impl Defect {
    pub fn describe(&self, bucket: &Bucket) -> String {
        match self {
            Self::Missing(offset) => {
                format!("{} has no pack with offset {offset}", bucket.get_location())
            }
            Self::Damaged(name, reason) => {
                format!("{} is damaged: {reason}", bucket.client.format_url(&name.to_string()))
            }
        }
    }
}

/// Passes the blocks after `certified` to `handle_range`, and advances it to each pack's end that has a
/// certificate, until it reaches `end_offset`. The blocks after it may be false. A failed request is an
/// error, and no [`Defect`].
pub fn read_packs(
    bucket: &Bucket,
    listing: &Listing,
    committee: &Arc<Committee>,
    certified: &mut BlockBoundary,
    end_offset: u64,
    mut handle_range: impl FnMut(VerifiedRange) -> Result<()>,
) -> Result<Option<Defect>> {
    let (mut boundary, mut downloads) = (certified.clone(), bucket.create_transfers());
    let mut chain = listing.iter_chain(boundary.get_offset());
    while certified.get_offset() < end_offset {
        while !downloads.is_full()
            && let Some((name, length)) = chain.next()
        {
            downloads.start_transfer(length, download_pack(bucket, committee, name));
        }
        let Some((name, result)) = downloads.finish_transfer()? else {
            return Ok(Some(Defect::Missing(boundary.get_offset())));
        };
        let reason = || "it does not continue the earlier blocks".to_owned();
        let range = match result.and_then(|range| range.resume_at(&boundary).ok_or_else(reason)) {
            Ok(range) => range,
            Err(reason) => return Ok(Some(Defect::Damaged(name, reason))),
        };
        boundary = range.get_end();
        if range.is_certified() {
            *certified = boundary.clone();
        }
        handle_range(range)?;
    }
    Ok(None)
}

/// The inner error says why the object is not the pack that `name` states.
pub fn download_pack(
    bucket: &Bucket,
    committee: &Arc<Committee>,
    name: PackName,
) -> impl Future<Output = Result<(PackName, Result<VerifiedRange, String>)>> + use<> {
    let (client, committee) = (bucket.client.clone(), committee.clone());
    async move {
        let bytes = client.read_object(&name.to_string(), MAX_PACK_BYTES).await?;
        let verify = move || {
            let bytes = bytes.ok_or("it is missing or too long")?;
            let range =
                VerifiedRange::decode_pack(bytes, &committee).map_err(|it| it.to_string())?;
            match range.get_offsets() == (name.start..name.end) {
                true => Ok(range),
                false => Err(format!("it holds the offsets {:?}", range.get_offsets())),
            }
        };
        Ok((name, tokio::task::spawn_blocking(verify).await?))
    }
}
