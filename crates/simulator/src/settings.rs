//! The constants of one simulated cluster.

use std::time::Duration;

use kiravale_consensus::Parameters;

/// A seed with this bit has [`Settings::has_streams`].
pub const STREAM_SEED_BIT: u64 = 1 << 31;

/// The arguments of [`crate::Cluster::new`]. Each latency is drawn from zero to its maximum.
#[derive(Debug, Clone)]
pub struct Settings {
    /// Determines every random choice.
    pub seed: u64,
    /// n, at least 4.
    pub validator_count: usize,
    /// The timing parameters of every validator.
    pub parameters: Parameters,
    /// The per-lane quota (L5).
    pub lane_quota_bytes: usize,
    /// The payload length of every request.
    pub payload_bytes: usize,
    /// Whether the requests of the unordered clients compete for streams.
    pub has_streams: bool,
    /// The one-way delay of a link, drawn once per pair of nodes.
    pub max_link_delay: Duration,
    /// From an event to the poll that handles it. Events in between share the poll.
    pub max_poll_latency: Duration,
    /// Of one sync of the vote log.
    pub max_sync_latency: Duration,
    /// Of one block build, commit or batch verification.
    pub max_compute_latency: Duration,
    /// From a commit to the sync of the ledger.
    pub max_ledger_sync_latency: Duration,
    /// Whether a validator enters the next set as soon as it has stored the seal, and not after a random delay.
    pub enters_sets_at_once: bool,
    /// The number of records in a vote log file at which the driver requests a rotation.
    pub rotation_record_count: usize,
    /// Per validator of the committee: the items that a core and its builder may hold. The protocol's
    /// own limits are higher, but no simulated load approaches them.
    pub max_item_count_per_validator: usize,
    /// How many of the latest trace lines to keep. Tracing changes nothing else in a run.
    pub trace_line_count: usize,
}

impl Settings {
    /// Returns a cluster with short links and the default timeouts, whose observation window is
    /// short enough to cross an epoch per simulated second.
    pub fn new(validator_count: usize, seed: u64) -> Self {
        Self {
            seed,
            validator_count,
            parameters: Parameters {
                observation_window: Duration::from_millis(400),
                ..Parameters::default()
            },
            lane_quota_bytes: kiravale_types::limits::DEFAULT_LANE_QUOTA_BYTES as usize,
            payload_bytes: 8,
            has_streams: seed & STREAM_SEED_BIT != 0,
            max_link_delay: Duration::from_millis(10),
            max_poll_latency: Duration::from_millis(1),
            max_sync_latency: Duration::from_millis(3),
            max_compute_latency: Duration::from_millis(1),
            max_ledger_sync_latency: Duration::from_millis(500),
            enters_sets_at_once: false,
            rotation_record_count: 200,
            max_item_count_per_validator: 1024,
            trace_line_count: 400,
        }
    }
}
