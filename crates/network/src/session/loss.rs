//! The loss of a path, as a Gilbert model: how often a burst starts, and how often it continues.

use borsh::{BorshDeserialize, BorshSerialize};

/// The estimate covers between half this many datagrams and this many.
const MAX_SAMPLE_COUNT: u64 = 8192;
/// The estimate starts as if this many datagrams had arrived, so that one loss changes it little.
const INITIAL_SAMPLE_COUNT: u64 = 256;
/// A longer gap is an outage, against which parity is useless. It counts as this many lost datagrams.
const MAX_COUNTED_GAP: u64 = 40;
/// A link that has shown no loss still gets the parity for this much.
const MIN_BURST_PROBABILITY: f64 = 2e-4;
/// Parity is chosen for bursts of at most four datagrams on average, so one outage adds little.
const MAX_CONTINUATION_PROBABILITY: f64 = 0.75;

/// What a receiver has observed recently.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LossReport {
    /// The fraction of datagrams that were lost, in units of 2^-16.
    lost_fraction: u16,
    /// The fraction of those that followed another lost one, in units of 2^-8.
    continued_fraction: u8,
}

pub(super) struct LossEstimator {
    sample_count: u64,
    lost_count: u64,
    continued_count: u64,
}

impl LossReport {
    pub(super) fn get_loss_probability(self) -> f64 {
        f64::from(self.lost_fraction) / 65536.0
    }

    /// Returns the fewest parity symbols, up to `max_count`, that restore `source_count` source
    /// symbols except with `max_failure_probability`.
    pub(super) fn choose_parity_count(
        self,
        source_count: usize,
        max_failure_probability: f64,
        max_count: usize,
    ) -> usize {
        let continuation = f64::from(self.continued_fraction) / 256.0;
        let start = (self.get_loss_probability() * (1.0 - continuation)).max(MIN_BURST_PROBABILITY);
        // For independent losses, the union bound C(source_count + count, count + 1) * start^(count + 1).
        let mut failure_probability = source_count as f64 * start;
        let mut count = 0;
        while failure_probability > max_failure_probability && count < max_count {
            count += 1;
            failure_probability *= continuation.min(MAX_CONTINUATION_PROBABILITY)
                + (source_count + count) as f64 / (count + 1) as f64 * start;
        }
        count
    }
}

impl Default for LossEstimator {
    fn default() -> Self {
        Self { sample_count: INITIAL_SAMPLE_COUNT, lost_count: 0, continued_count: 0 }
    }
}

impl LossEstimator {
    /// Records a datagram that arrived after `gap` lost ones.
    pub fn record_datagram(&mut self, gap: u64) {
        let gap = gap.min(MAX_COUNTED_GAP);
        self.sample_count += gap + 1;
        self.lost_count += gap;
        self.continued_count += gap.saturating_sub(1);
        if self.sample_count > MAX_SAMPLE_COUNT {
            self.sample_count /= 2;
            self.lost_count /= 2;
            self.continued_count /= 2;
        }
    }

    pub fn build_report(&self) -> LossReport {
        LossReport {
            lost_fraction: (self.lost_count * u64::from(u16::MAX) / self.sample_count) as u16,
            continued_fraction: (self.continued_count * 256 / (self.lost_count + 1)) as u8,
        }
    }
}
