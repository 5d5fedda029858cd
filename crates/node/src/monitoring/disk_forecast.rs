//! The days until the ledger fills a file system.

use std::os::unix::fs::MetadataExt;

use kiravale_ledger::{DailyGrowth, INDEX_DIRECTORY, SEGMENT_DIRECTORY};

use crate::DataDirectory;
use crate::storage::volumes::DiskSpace;

const INDEX_BYTES_PER_ENTRY: f64 = 113.0;
const TRADE_INDEX_BYTES_PER_ENTRY: f64 = 16.0;

/// Returns when the first of `spaces` is full at `growth`, which is infinite without any.
pub(super) fn compute_days_until_full(spaces: &[DiskSpace], growth: DailyGrowth) -> f64 {
    let daily_bytes = [
        (SEGMENT_DIRECTORY, growth.block_bytes),
        (INDEX_DIRECTORY, growth.entry_count * INDEX_BYTES_PER_ENTRY),
        (DataDirectory::TRADE_INDEX_DIRECTORY, growth.entry_count * TRADE_INDEX_BYTES_PER_ENTRY),
    ];
    let directories = Vec::from_iter(daily_bytes.into_iter().filter_map(|(name, daily_bytes)| {
        let space = spaces.iter().rfind(|space| space.path.ends_with(name))?;
        Some((space.path.metadata().ok()?.dev(), space.available_bytes, daily_bytes))
    }));
    let day_counts = directories.iter().map(|&(device, available_bytes, _)| {
        let sharing_directories = directories.iter().filter(|it| it.0 == device);
        available_bytes as f64 / sharing_directories.map(|it| it.2).sum::<f64>()
    });
    day_counts.fold(f64::INFINITY, f64::min)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directories_on_one_file_system_fill_it_together() {
        let directory = tempfile::tempdir().unwrap();
        let spaces = ["segments", "index", "trade-index"].map(|name| {
            let path = directory.path().join(name);
            std::fs::create_dir(&path).unwrap();
            DiskSpace { path, size_bytes: 1 << 20, available_bytes: 30_000 }
        });
        let growth = DailyGrowth { block_bytes: 8710.0, entry_count: 10.0 };
        assert_eq!(compute_days_until_full(&spaces, growth), 3.0);
        assert_eq!(compute_days_until_full(&spaces, DailyGrowth::default()), f64::INFINITY);
    }
}
