//! L5: paces the own lane, so that the copies of its batches fit the uplink.
//!
//! The commit delay reveals a full uplink only after seconds, when the link's queue already delays
//! this validator's votes (`journal/skew.md`). So the link's speed is configured, and the excess
//! waits before the lane, where it delays nothing else.

use std::time::Duration;

use kiravale_types::limits::MAX_REQUEST_BYTES;

use crate::environment::Environment;

/// The part of the uplink for the lane's request bytes. The remainder is for parity, headers,
/// votes, certificates and reads.
const LANE_SHARE: f64 = 0.6;
/// How far sending may run ahead of the rate, which absorbs late timers.
const SEND_LEAD: Duration = Duration::from_millis(10);
/// The longest wait of an admitted request for the uplink.
const MAX_BACKLOG: Duration = Duration::from_millis(500);
/// Above this part of its rate the lane is busy, and gets no further clients.
const BUSY_UTILIZATION: f64 = 0.7;
/// How long the lane must exceed [`BUSY_UTILIZATION`] to be busy, or stay below it to cease.
const BUSY_DURATION: Duration = Duration::from_millis(50);

/// Two leaky buckets, each stored as the time at which it is empty.
#[derive(Default)]
pub(super) struct Uplink {
    drained_at: Duration,
    /// It drains at [`BUSY_UTILIZATION`] of the rate.
    idle_at: Duration,
}

impl Uplink {
    pub fn record_batch(&mut self, env: &Environment, request_bytes: usize) {
        let (now, duration) = (env.get_time(), compute_duration(env, request_bytes));
        self.drained_at = self.drained_at.max(now) + duration;
        let idle_at = self.idle_at.max(now) + duration.div_f64(BUSY_UTILIZATION);
        self.idle_at = idle_at.min(self.drained_at + 2 * BUSY_DURATION);
    }

    pub fn get_send_time(&self) -> Duration {
        self.drained_at.saturating_sub(SEND_LEAD)
    }

    /// Returns the size at which a batch takes no further request.
    pub fn get_batch_limit_bytes(env: &Environment) -> usize {
        compute_bytes(env, env.peers.get_pacing_interval() + SEND_LEAD)
    }

    pub fn get_free_bytes(env: &Environment, queued_bytes: usize) -> usize {
        compute_bytes(env, MAX_BACKLOG).max(2 * MAX_REQUEST_BYTES).saturating_sub(queued_bytes)
    }

    /// Returns how long those of `queued_bytes` wait that do not fit the next batch.
    pub fn get_backlog(env: &Environment, queued_bytes: usize) -> Duration {
        compute_duration(env, queued_bytes.saturating_sub(Self::get_batch_limit_bytes(env)))
    }

    pub fn is_busy(&self, env: &Environment) -> bool {
        self.idle_at > env.get_time() + BUSY_DURATION
    }
}

fn compute_bytes(env: &Environment, duration: Duration) -> usize {
    (duration.as_secs_f64() * get_lane_bytes_per_s(env)) as usize
}

fn compute_duration(env: &Environment, byte_count: usize) -> Duration {
    Duration::from_secs_f64(byte_count as f64 / get_lane_bytes_per_s(env))
}

fn get_lane_bytes_per_s(env: &Environment) -> f64 {
    let uplink_mbit_s = env.config.parameters.uplink_mbit_s;
    let uplink_bytes_per_s = uplink_mbit_s.map_or(f64::INFINITY, |it| f64::from(it.get()) * 125e3);
    uplink_bytes_per_s * LANE_SHARE
        / kiravale_types::prototype::SWITCHES.get_copy_count(env.get_committee().get_size())
}
