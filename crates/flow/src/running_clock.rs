//! F2: the time in which a client was itself running.

use std::time::Duration;

/// A timer of a healthy process fires within this time of its deadline.
const TIMER_TOLERANCE: Duration = Duration::from_millis(10);
/// The least that a late wake-up counts, so that every timeout ends after a bounded number of them.
const MIN_STEP: Duration = Duration::from_millis(25);

/// The clock of a [`crate::Submitter`]. It omits the time in which the client's process was stopped or
/// waited for a processor, because neither its messages nor the answers moved then.
///
/// The lateness of a timer shows such a wait. It is omitted twice: the task that reads the socket waits
/// as long as the one that reads this clock.
#[derive(Debug, Default)]
pub struct RunningClock {
    read_at: Duration,
    omitted: Duration,
    /// The real time at which the driver's timer should fire.
    wake_at: Option<Duration>,
}

impl RunningClock {
    /// Returns the running time at `real_time`. It never decreases.
    pub fn read_time(&mut self, real_time: Duration) -> Duration {
        let elapsed = real_time - std::mem::replace(&mut self.read_at, real_time);
        if let Some(wake_at) = self.wake_at.take_if(|time| *time <= real_time) {
            let lateness = (real_time - wake_at).saturating_sub(TIMER_TOLERANCE);
            self.omitted += (2 * lateness).min(elapsed.saturating_sub(MIN_STEP));
        }
        real_time - self.omitted
    }

    /// Returns the real time at which the driver's timer should fire.
    pub fn get_wake_time(&self) -> Option<Duration> {
        self.wake_at
    }

    /// Returns the real time to set the driver's timer to, unless that fires by the running time
    /// `deadline` anyway. An early poll is harmless.
    pub fn schedule_wake(&mut self, deadline: Duration) -> Option<Duration> {
        let wake_at = deadline + self.omitted;
        self.wake_at.is_none_or(|time| wake_at < time).then(|| *self.wake_at.insert(wake_at))
    }
}
