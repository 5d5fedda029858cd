//! The division of the lane's window among members (L5).
//!
//! While a quarter of the window is free, anyone may use it. Beyond that, a member is admitted only
//! within its share: half for this validator's own member, and equal parts of the rest for the
//! other members that submitted recently.
//!
//! While requests wait for the uplink, a small part of the largest member's are refused early. Each
//! refusal moves one client to another validator, so the excess leaves before the queue is long.

use std::sync::Arc;
use std::time::{Duration, Instant};

use kiravale_types::ValidatorIndex;
use parking_lot::Mutex;

/// A member keeps its share for this long after its last request, admitted or not.
const ACTIVITY_TIMEOUT: Duration = Duration::from_secs(3);
/// The refused fraction is the uplink's backlog divided by this.
const EARLY_REFUSAL_SCALE: Duration = Duration::from_secs(2);
/// The backlog that does not count against a request with `after`. Refusing one also wastes the
/// uplink on its successors, which are already on their way (`journal/bulk-submission.md`).
const ORDERED_BACKLOG_ALLOWANCE: Duration = Duration::from_millis(250);

pub(super) struct SharedWindow(Arc<Mutex<Usage>>);

/// The bytes of one admitted request. They count against its member until this is dropped.
pub(super) struct Reservation {
    usage: Arc<Mutex<Usage>>,
    member: ValidatorIndex,
    byte_count: usize,
    is_in_lane: bool,
}

struct Usage {
    own_member: ValidatorIndex,
    members: Vec<MemberUsage>,
    reserved_bytes: usize,
    /// The part of `reserved_bytes` that the core's status does not count yet.
    unverified_bytes: usize,
    /// The sum of the backlogs that requests have met since the last early refusal.
    refusal_credit: Duration,
}

#[derive(Default, Clone)]
struct MemberUsage {
    reserved_bytes: usize,
    last_request_at: Option<Instant>,
}

impl SharedWindow {
    pub fn new(own_member: ValidatorIndex, member_count: usize) -> Self {
        let members = vec![MemberUsage::default(); member_count];
        let usage = Usage {
            own_member,
            members,
            reserved_bytes: 0,
            unverified_bytes: 0,
            refusal_credit: Duration::ZERO,
        };
        Self(Arc::new(Mutex::new(usage)))
    }

    /// Returns whether to refuse a request of `member` early, at this `backlog` of the uplink.
    pub fn should_refuse_early(
        &self,
        member: ValidatorIndex,
        backlog: Duration,
        is_ordered: bool,
    ) -> bool {
        let backlog =
            if is_ordered { backlog.saturating_sub(ORDERED_BACKLOG_ALLOWANCE) } else { backlog };
        if backlog.is_zero() {
            return false;
        }
        let mut usage = self.0.lock();
        usage.refusal_credit += backlog;
        let member_bytes = usage.members[member.as_usize()].reserved_bytes;
        let is_due = usage.refusal_credit >= EARLY_REFUSAL_SCALE
            && usage.members.iter().all(|other| other.reserved_bytes <= member_bytes);
        if is_due {
            usage.refusal_credit = Duration::ZERO;
        }
        is_due
    }

    /// Reserves `byte_count` bytes for `member`, if they fit `free_lane_bytes` and its share.
    pub fn reserve_bytes(
        &self,
        member: ValidatorIndex,
        byte_count: usize,
        free_lane_bytes: usize,
        now: Instant,
    ) -> Option<Reservation> {
        let mut usage = self.0.lock();
        usage.members[member.as_usize()].last_request_at = Some(now);
        let free_bytes = free_lane_bytes.saturating_sub(usage.unverified_bytes);
        let window_bytes = free_bytes.saturating_add(usage.reserved_bytes);
        let is_contended = free_bytes.checked_sub(byte_count)? < window_bytes / 4;
        // A member below its share is admitted even if the request is larger than the remainder.
        let member_bytes = usage.members[member.as_usize()].reserved_bytes;
        if is_contended && member_bytes >= usage.compute_share(member, window_bytes, now) {
            return None;
        }
        usage.members[member.as_usize()].reserved_bytes += byte_count;
        usage.reserved_bytes += byte_count;
        usage.unverified_bytes += byte_count;
        Some(Reservation { usage: self.0.clone(), member, byte_count, is_in_lane: false })
    }
}

impl Usage {
    fn compute_share(&self, member: ValidatorIndex, window_bytes: usize, now: Instant) -> usize {
        let is_active = |usage: &MemberUsage| {
            usage.last_request_at.is_some_and(|time| now.duration_since(time) < ACTIVITY_TIMEOUT)
        };
        let active_count = self.members.iter().filter(|usage| is_active(usage)).count();
        let other_count =
            active_count - usize::from(is_active(&self.members[self.own_member.as_usize()]));
        match (member == self.own_member, other_count) {
            (_, 0) => window_bytes,
            (true, _) => window_bytes / 2,
            (false, _) => window_bytes / 2 / other_count,
        }
    }
}

impl Reservation {
    /// Records that the request is handed to the core, whose status counts it from now on.
    pub fn mark_in_lane(&mut self) {
        if !std::mem::replace(&mut self.is_in_lane, true) {
            self.usage.lock().unverified_bytes -= self.byte_count;
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.mark_in_lane();
        let mut usage = self.usage.lock();
        usage.members[self.member.as_usize()].reserved_bytes -= self.byte_count;
        usage.reserved_bytes -= self.byte_count;
    }
}
