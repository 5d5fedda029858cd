//! Reduces the delay and loss of all paths in one direction to those of the link that they share.

use std::collections::BTreeMap;
use std::time::Duration;

use kiravale_types::MemberId;

/// A path with no sample for this many intervals is forgotten.
const MAX_SAMPLE_AGE: u32 = 5;
/// Added to the datagrams of each interval, so that one loss on an idle path is a small fraction.
const PRIOR_DATAGRAM_COUNT: f64 = 10.0;

/// One direction of a validator's link.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    /// From this validator to a peer.
    Outbound,
    /// From a peer to this validator.
    Inbound,
}

/// What the receiver of one session has observed since its previous sample.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PathSample {
    /// The other end of the session.
    pub peer: MemberId,
    /// The direction of the datagrams.
    pub direction: Direction,
    /// Their lowest one-way delay, less that of the unloaded path.
    pub queueing_delay: Duration,
    /// The datagrams that arrived.
    pub received_count: u32,
    /// The datagrams that the path lost.
    pub lost_count: u32,
    /// The length of those that arrived, with headers. Only [`Direction::Inbound`] needs it.
    pub received_bytes: u64,
}

/// The state of a link in one interval.
#[derive(Debug, Default, Clone, Copy, PartialEq)]
pub(super) struct LinkSignal {
    pub queueing_delay: Duration,
    pub loss_fraction: f64,
}

#[derive(Default)]
pub(super) struct PathSamples(BTreeMap<MemberId, Path>);

#[derive(Default)]
struct Path {
    queueing_delay: Duration,
    received_count: f64,
    lost_count: f64,
    /// The intervals that have ended since its last sample.
    age: u32,
}

impl PathSamples {
    pub fn add_sample(&mut self, sample: &PathSample) {
        let path = self.0.entry(sample.peer).or_insert(Path { age: 1, ..Path::default() });
        if std::mem::take(&mut path.age) > 0 || sample.queueing_delay < path.queueing_delay {
            path.queueing_delay = sample.queueing_delay;
        }
        path.received_count += f64::from(sample.received_count);
        path.lost_count += f64::from(sample.lost_count);
    }

    /// Ends an interval. Returns the values that most paths, and more than `fault_limit`, have reached,
    /// so that neither the peers' own links nor false reports raise them.
    pub fn take_signal(&mut self, fault_limit: usize) -> Option<LinkSignal> {
        self.0.retain(|_, path| path.age < MAX_SAMPLE_AGE);
        let (mut delays, mut loss_fractions) = (Vec::new(), Vec::new());
        for path in self.0.values_mut() {
            let datagram_count = path.received_count + path.lost_count + PRIOR_DATAGRAM_COUNT;
            delays.push(path.queueing_delay);
            loss_fractions.push(path.lost_count / datagram_count);
            (path.received_count, path.lost_count, path.age) = (0.0, 0.0, path.age + 1);
        }
        let index = delays.len().checked_sub(fault_limit.max(delays.len() / 2) + 1)?;
        Some(LinkSignal {
            queueing_delay: *delays.select_nth_unstable(index).1,
            loss_fraction: *loss_fractions.select_nth_unstable_by(index, f64::total_cmp).1,
        })
    }
}
