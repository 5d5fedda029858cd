//! Flow control: how fast each lane may send (F3), and along which routes (F7).

mod backlog;
mod broadcast;
mod capacity;
mod forwarding;
mod grants;
mod relay_groups;
mod slack;

use kiravale_types::{Batch, Committee};

pub(crate) use self::backlog::{BacklogMeter, Job};
pub(crate) use self::broadcast::Broadcast;
pub(crate) use self::forwarding::Forwarding;
#[cfg(feature = "fault-injection")]
pub(crate) use self::forwarding::sign_route;
pub(crate) use self::grants::{Grants, get_reserved_rate};
pub(crate) use self::slack::Slack;
use crate::policy::{MIN_RELAY_COUNTS, RELAY_GROUP_SIZE, SIGNATURE_COST_BYTES};

/// F7: returns the fewest copies of a batch that its owner sends: to the leader, and to relays.
fn get_min_copy_count(committee: &Committee) -> usize {
    let [small_set_count, large_set_count] = MIN_RELAY_COUNTS;
    1 + if committee.get_size() <= 2 + RELAY_GROUP_SIZE { small_set_count } else { large_set_count }
}

/// Returns what `byte_count` bytes with `signature_count` signatures count against a grant.
pub(crate) fn compute_cost(byte_count: usize, signature_count: usize) -> usize {
    byte_count.max(signature_count * SIGNATURE_COST_BYTES)
}

pub(crate) fn compute_batch_cost(batch: &Batch) -> usize {
    compute_cost(batch.as_bytes().len(), batch.get_requests().len() + 1)
}
