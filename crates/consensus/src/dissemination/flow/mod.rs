//! Flow control: how fast each lane may send (F3), and along which routes (F7).

mod backlog;
mod broadcast;
mod capacity;
mod forwarding;
mod grants;
mod relay_groups;
mod slack;

use kiravale_types::Batch;

pub(crate) use self::backlog::{BacklogMeter, Job};
pub(crate) use self::broadcast::Broadcast;
pub(crate) use self::forwarding::Forwarding;
#[cfg(feature = "fault-injection")]
pub(crate) use self::forwarding::sign_route;
pub(crate) use self::grants::{Grants, get_reserved_rate};
pub(crate) use self::slack::Slack;
use crate::policy::SIGNATURE_COST_BYTES;

/// Returns what `byte_count` bytes with `signature_count` signatures count against a grant.
pub(crate) fn compute_cost(byte_count: usize, signature_count: usize) -> usize {
    byte_count.max(signature_count * SIGNATURE_COST_BYTES)
}

pub(crate) fn compute_batch_cost(batch: &Batch) -> usize {
    compute_cost(batch.as_bytes().len(), batch.get_requests().len() + 1)
}
