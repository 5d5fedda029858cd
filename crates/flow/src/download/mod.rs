//! The decisions of a catch-up download (D5), which the validator and the load simulator both drive.

mod sources;

use std::time::Duration;

use kiravale_types::status::Status;
use kiravale_types::{Height, ValidatorIndex};

pub use self::sources::{MAX_TIMEOUT, MAX_WINDOW, SourceSelector};

/// The largest nominal length of a range. A server extends it to block and certificate boundaries. Headers
/// are fetched in sequence, so a range must take longer than a round trip on a saturated link.
pub const RANGE_BYTES: u64 = 32 << 20;
/// The largest nominal length of a chunk: the unit of transfer and of retries.
pub const CHUNK_BYTES: u64 = 512 << 10;
/// The most ranges behind the one that is imported next. Near the sources' heads ranges are short, and
/// this many keep the link busy while one waits for a late chunk.
pub const MAX_QUEUED_RANGE_COUNT: usize = 7;
/// The limit of the ranges in flight, with each counted as at most [`RANGE_BYTES`]. Three such ranges cover
/// the chunks in flight, and more would only use memory while the import is the slower step.
pub const MAX_NOMINAL_BYTES: u64 = 3 * RANGE_BYTES;
/// The header of at most this many blocks is cheap, so a request for it is repeated sooner, and at f
/// sources at once.
pub const MAX_SHORT_GAP_BLOCK_COUNT: u64 = 32;
/// The factor of [`SourceSelector::get_hedge_delay`] for a range header, which can be as long as four chunks.
pub const HEADER_HEDGE_FACTOR: u32 = 8;
/// The same for a chunk.
pub const CHUNK_HEDGE_FACTOR: u32 = 4;
/// How often a client tests whether a request is overdue.
pub const HEDGE_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A server reads its rate limit again at least this often while a chunk waits.
pub const LIMIT_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A current peer commits fewer blocks between two of its heartbeats.
const MAX_UNREPORTED_BLOCK_COUNT: u64 = 64;

/// The last [`kiravale_consensus::Action::CatchUp`].
#[derive(Debug, Default, Clone)]
pub struct CatchUpGoal {
    /// The height to reach.
    pub target_height: Height,
    /// Whether the download ends at the target even if the sources have more.
    pub is_target_final: bool,
    /// Nearest first.
    pub sources: Vec<ValidatorIndex>,
}

impl CatchUpGoal {
    /// Returns the live validators that are far behind, if this one is.
    pub fn list_downloaders(&self, status: &Status) -> Vec<ValidatorIndex> {
        let max_height = self.target_height.0.saturating_sub(MAX_UNREPORTED_BLOCK_COUNT);
        let peers = (0..).map(ValidatorIndex).zip(&status.peers);
        let downloaders = peers
            .filter(|(_, peer)| peer.is_alive && peer.height.max(status.height).0 < max_height);
        downloaders.map(|(index, _)| index).collect()
    }

    /// Returns the sources that probably have the block at `height`. A peer that is itself far behind
    /// serves what it has imported.
    pub fn list_holders(&self, status: &Status, height: Height) -> Vec<ValidatorIndex> {
        let min_height =
            height.0.min(self.target_height.0.saturating_sub(MAX_UNREPORTED_BLOCK_COUNT));
        let is_holder = |source: &ValidatorIndex| {
            status.peers.get(source.as_usize()).is_none_or(|peer| peer.height.0 >= min_height)
        };
        self.sources.iter().copied().filter(is_holder).collect()
    }
}
