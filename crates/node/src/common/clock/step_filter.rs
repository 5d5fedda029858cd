//! Decides how much of a step of the system clock applies. It reads no clock.
//!
//! An *origin* is a wall-clock time minus the boot clock's, in milliseconds. That of the system clock
//! changes only when the clock is stepped: the boot clock shares NTP's slewing, and counts suspends.

use serde::{Deserialize, Serialize};

/// The clock error that the protocol tolerates (R5). A smaller step applies at once.
pub(crate) const MAX_STEP_MS: i64 = 5_000;
/// A larger forward step applies at one part in this many of the time that passes.
const SLEW_DIVISOR: i64 = 100;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct StepFilter {
    /// The origin of the filtered clock.
    pub origin_ms: i64,
    /// Its highest value so far. A step up to it only undoes a backward step.
    max_origin_ms: i64,
    /// The boot clock's time up to which the slew is included in `origin_ms`.
    slewed_until_ms: i64,
    /// Whether the origin is that of a boot, which the validators have neither confirmed nor refuted.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_provisional: bool,
}

impl StepFilter {
    /// Returns a filter that trusts the system clock's present origin.
    pub fn new(origin_ms: i64, boot_ms: i64) -> Self {
        Self {
            origin_ms,
            max_origin_ms: origin_ms,
            slewed_until_ms: boot_ms,
            is_provisional: false,
        }
    }

    /// Moves `origin_ms` toward `system_origin_ms`, which was read at `boot_ms`.
    pub fn update_origin(&mut self, system_origin_ms: i64, boot_ms: i64) {
        if system_origin_ms <= self.max_origin_ms.saturating_add(MAX_STEP_MS) {
            (self.origin_ms, self.slewed_until_ms) = (system_origin_ms, boot_ms);
        } else {
            let slew_ms = (boot_ms - self.slewed_until_ms) / SLEW_DIVISOR;
            self.origin_ms = self.origin_ms.saturating_add(slew_ms).min(system_origin_ms);
            self.slewed_until_ms += slew_ms * SLEW_DIVISOR;
        }
        self.max_origin_ms = self.max_origin_ms.max(self.origin_ms);
    }

    /// Advances to `confirmed_origin_ms`, which an honest validator has, or to `system_origin_ms` if
    /// that is at most a small step beyond it. Returns whether the whole step is applied.
    pub fn confirm_origin(&mut self, confirmed_origin_ms: i64, system_origin_ms: i64) -> bool {
        let is_confirmed = system_origin_ms <= confirmed_origin_ms.saturating_add(MAX_STEP_MS);
        let origin_ms = if is_confirmed { system_origin_ms } else { confirmed_origin_ms };
        self.origin_ms = self.origin_ms.max(origin_ms);
        self.max_origin_ms = self.max_origin_ms.max(self.origin_ms);
        is_confirmed
    }

    /// Decides on a provisional origin, given the ascending `origins_ms` of the validators that have answered.
    /// It holds back a lead over a `quorum`, which has an honest validator. f + 1 that have the origin confirm it.
    pub fn judge_boot_origin(
        &mut self,
        origins_ms: &[i64],
        (quorum, weak_quorum): (usize, usize),
        boot_ms: i64,
    ) {
        let earlier_count =
            origins_ms.partition_point(|&it| it.saturating_add(MAX_STEP_MS) < self.origin_ms);
        if self.is_provisional && earlier_count >= quorum {
            *self = Self::new(origins_ms[quorum - 1], boot_ms);
        }
        self.is_provisional &= origins_ms.len() - earlier_count < weak_quorum;
    }

    /// Continues in a new process. Nobody saw the clock meanwhile, so that time earns no slew.
    pub fn resume_at(self, boot_ms: i64) -> Self {
        Self { slewed_until_ms: boot_ms, ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: i64 = 3_600_000;

    /// Holds each system origin for its duration, and returns the filtered origin at each end.
    fn filter_origins<const COUNT: usize>(phases: [(i64, i64); COUNT]) -> [i64; COUNT] {
        let (mut filter, mut boot_ms) = (StepFilter::new(0, 0), 0);
        phases.map(|(system_origin_ms, duration_ms)| {
            for _ in 0..duration_ms / 40 {
                boot_ms += 40;
                filter.update_origin(system_origin_ms, boot_ms);
            }
            filter.origin_ms
        })
    }

    #[test]
    fn forward_step_gains_a_hundredth_of_its_duration() {
        let phases = [(0, HOUR_MS), (8760 * HOUR_MS, 60_000), (0, 40)];
        assert_eq!(filter_origins(phases), [0, 600, 0]);
    }

    #[test]
    fn persistent_step_applies_in_the_end() {
        assert_eq!(filter_origins([(30_000, 1_000_000), (30_000, HOUR_MS)]), [10_000, 30_000]);
    }

    #[test]
    fn small_and_backward_steps_and_their_reversal_apply_at_once() {
        let phases = [(4_000, 40), (-HOUR_MS, HOUR_MS), (HOUR_MS, 40), (0, 40)];
        assert_eq!(filter_origins(phases), [4_000, -HOUR_MS, -HOUR_MS, 0]);
    }

    #[test]
    fn origin_of_a_boot_is_held_back_only_if_a_quorum_is_earlier() {
        let judge_origin = |origins_ms: &[i64]| {
            let mut filter = StepFilter { is_provisional: true, ..StepFilter::new(HOUR_MS, 0) };
            filter.judge_boot_origin(origins_ms, (3, 2), 0);
            filter.update_origin(HOUR_MS, 0);
            (filter.origin_ms, filter.is_provisional)
        };
        assert_eq!(judge_origin(&[-HOUR_MS, 0, 7, HOUR_MS]), (7, false));
        assert_eq!(judge_origin(&[0, 0, HOUR_MS]), (HOUR_MS, true));
        assert_eq!(judge_origin(&[0, 0, HOUR_MS - MAX_STEP_MS, HOUR_MS]), (HOUR_MS, false));
    }

    #[test]
    fn downtime_earns_no_slew() {
        let mut filter = StepFilter::new(0, 0).resume_at(1000 * HOUR_MS);
        filter.update_origin(HOUR_MS, 1000 * HOUR_MS);
        assert_eq!(filter.origin_ms, 0);
    }
}
