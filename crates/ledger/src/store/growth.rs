//! The rate at which the ledger grows. It follows from the blocks' timestamps, so it outlasts restarts.

use std::io;
use std::time::Duration;

use kiravale_types::{Height, Timestamp};

use super::reader::LedgerReader;
use super::shared::read_header;

const DAY: Duration = Duration::from_secs(24 * 3600);
/// One peak holds months of calm traffic, so a shorter window would extrapolate it.
const WINDOW: Duration = DAY.saturating_mul(30);

/// The daily mean of the last 30 days, or of a younger ledger's lifetime, but of at least one day.
#[derive(Debug, Default, Clone, Copy, PartialEq)]
pub struct DailyGrowth {
    /// The length of the new blocks.
    pub block_bytes: f64,
    /// The number of their entries.
    pub entry_count: f64,
}

impl LedgerReader {
    /// Returns the growth until `now`. It reads unverified headers, so it is only an estimate.
    pub fn measure_growth(&self, now: Timestamp) -> io::Result<DailyGrowth> {
        let Some(head) = self.0.state.read().head.clone() else {
            return Ok(DailyGrowth::default());
        };
        let read_block = |height| {
            let offset = self.0.get_block_offset(Height(height))?;
            read_header(&self.0.segments, offset).map(|header| (offset, header))
        };
        // The blocks before `heights` precede the window, and those after them lie in it.
        let mut heights = 1..head.head.header.height.0 + 1;
        let (mut start_offset, mut old_entry_count, mut age) = (head.end_offset, 0, DAY);
        while !heights.is_empty() {
            let height = heights.start.midpoint(heights.end);
            let (offset, header) = read_block(height)?;
            match now.duration_since(header.timestamp) {
                elapsed if elapsed < WINDOW => {
                    (heights.end, start_offset, age) = (height, offset, elapsed)
                }
                _ => (heights.start, old_entry_count) = (height + 1, header.entry_count),
            }
        }
        let day_count =
            if heights.start == 1 { age.max(DAY) } else { WINDOW }.div_duration_f64(DAY);
        let entry_count = head.head.header.entry_count.saturating_sub(old_entry_count);
        Ok(DailyGrowth {
            block_bytes: head.end_offset.saturating_sub(start_offset) as f64 / day_count,
            entry_count: entry_count as f64 / day_count,
        })
    }
}
