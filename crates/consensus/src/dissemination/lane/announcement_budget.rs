//! L3: limits the rate of announcements to each peer.
//!
//! Votes and heartbeats wait behind announcements. In a stall every batch is announced to everyone, and
//! more and more stay uncommitted. Without a limit the stall would fill the links, and outlast its cause.

use kiravale_types::{TokenBucket, ValidatorIndex};

use crate::Config;
use crate::dissemination::Environment;
use crate::policy::CONTROL_BURST;

/// The encoded length of an announcement.
const ANNOUNCEMENT_BYTES: u64 = 52;

/// A token is one announcement. New batches have their own buckets, because a faulty owner can leave
/// thousands of batches uncommitted, whose repetitions must not delay the batches of other lanes.
pub(super) struct AnnouncementBudget {
    /// By peer, for [`Priority::Early`].
    early_buckets: Vec<TokenBucket>,
    /// By peer, for the other priorities.
    late_buckets: Vec<TokenBucket>,
}

#[derive(Clone, Copy)]
pub(super) enum Priority {
    /// A batch that has just arrived, and will probably commit without this announcement.
    Early,
    /// A batch of which the peer has been told, but which it may have dropped. It leaves half of the
    /// bucket to [`Priority::Backlog`].
    Repetition,
    /// An earlier batch of which the peer has not been told.
    Backlog,
}

impl AnnouncementBudget {
    pub fn new(config: &Config) -> Self {
        let buckets = vec![TokenBucket::new(0, CONTROL_BURST); config.committee.get_size()];
        Self { early_buckets: buckets.clone(), late_buckets: buckets }
    }

    /// Takes `count` tokens if `priority` has that many, and returns whether it did.
    pub fn try_take_tokens(
        &mut self,
        env: &mut Environment,
        peer: ValidatorIndex,
        priority: Priority,
        count: usize,
    ) -> bool {
        let taken_count = self.take_tokens(env, peer, priority, count);
        if taken_count < count {
            self.get_bucket(peer, priority).return_tokens(taken_count, env.get_time());
            env.count_branch("announcements_throttled");
        }
        taken_count == count
    }

    /// Takes up to `max_count` tokens, and returns their number.
    pub fn take_tokens(
        &mut self,
        env: &Environment,
        peer: ValidatorIndex,
        priority: Priority,
        max_count: usize,
    ) -> usize {
        let rate = (env.compute_control_rate() / ANNOUNCEMENT_BYTES).max(1);
        let (now, bucket) = (env.get_time(), self.get_bucket(peer, priority));
        bucket.set_rate(rate, now);
        let reserve = match priority {
            Priority::Repetition => (rate * CONTROL_BURST.as_secs() / 2) as usize,
            Priority::Early | Priority::Backlog => 0,
        };
        let count = bucket.get_balance(now).saturating_sub(reserve).min(max_count);
        bucket.take_tokens(count, now);
        count
    }

    fn get_bucket(&mut self, peer: ValidatorIndex, priority: Priority) -> &mut TokenBucket {
        match priority {
            Priority::Early => &mut self.early_buckets[peer.as_usize()],
            Priority::Repetition | Priority::Backlog => &mut self.late_buckets[peer.as_usize()],
        }
    }
}
