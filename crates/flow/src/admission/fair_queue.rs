//! The requests that wait for the lane, served by deficit round robin over their members.

use std::collections::VecDeque;
use std::time::Duration;

use kiravale_types::MemberId;

/// The bytes that a member may send per round.
const QUANTUM_BYTES: u64 = 4 << 10;

pub(super) struct FairQueue<T> {
    own_member: usize,
    /// By member id. It grows at the first request of a new member.
    members: Vec<MemberQueue<T>>,
    /// Exactly the members with a request. The first is being served.
    active_members: VecDeque<usize>,
    byte_count: u64,
    /// Beyond this total a member may hold only an equal part of it, so twice as much is never queued.
    max_bytes: u64,
}

/// A member's two classes alternate. In one queue, the class with the longer wait would starve the
/// other, because each is limited by its own delay.
#[derive(Clone, Copy)]
pub(super) enum Class {
    Credited,
    Uncredited,
}

struct MemberQueue<T> {
    /// By [`Class`], each oldest first.
    requests: [VecDeque<Queued<T>>; 2],
    byte_counts: [u64; 2],
    next_class: usize,
    /// What it may still send in this round. A large request makes it negative.
    deficit_bytes: i64,
}

struct Queued<T> {
    request: T,
    byte_count: u64,
    arrived_at: Duration,
}

impl<T> FairQueue<T> {
    pub fn new(own_member: MemberId, member_count: usize, max_bytes: u64) -> Self {
        let members = (0..member_count).map(|_| MemberQueue::new());
        let (own_member, members) = (own_member.as_usize(), members.collect());
        Self { own_member, members, active_members: VecDeque::new(), byte_count: 0, max_bytes }
    }

    pub fn set_own_member(&mut self, member: MemberId) {
        self.own_member = member.as_usize();
    }

    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    pub fn get_credited_bytes(&self, member: MemberId) -> u64 {
        self.members.get(member.as_usize()).map_or(0, |it| it.byte_counts[Class::Credited as usize])
    }

    /// Returns the inverse of the part of the lane that `member` gets among the active members.
    pub fn get_share_divisor(&self, member: MemberId) -> u64 {
        let other_count = self.active_members.len()
            - usize::from(self.members.get(member.as_usize()).is_some_and(|it| !it.is_empty()));
        let divisor = if member.as_usize() == self.own_member {
            1 + other_count.min(1)
        } else if self.members.get(self.own_member).is_none_or(MemberQueue::is_empty) {
            1 + other_count
        } else {
            2 * other_count
        };
        divisor as u64
    }

    pub fn get_oldest_arrival(&self, class: Class) -> Option<Duration> {
        let get_first = |&index: &usize| self.members[index].requests[class as usize].front();
        self.active_members.iter().filter_map(get_first).map(|queued| queued.arrived_at).min()
    }

    pub fn get_oldest_credited_arrival(&self, member: MemberId) -> Option<Duration> {
        let queue = &self.members.get(member.as_usize())?.requests[Class::Credited as usize];
        Some(queue.front()?.arrived_at)
    }

    pub fn push_request(
        &mut self,
        member: MemberId,
        class: Class,
        byte_count: u64,
        request: T,
        now: Duration,
    ) -> Result<(), T> {
        if self.members.len() <= member.as_usize() {
            self.members.resize_with(member.as_usize() + 1, MemberQueue::new);
        }
        let share_bytes = self.max_bytes / self.members.len() as u64;
        let queue = &mut self.members[member.as_usize()];
        if self.byte_count >= self.max_bytes && queue.byte_counts.iter().sum::<u64>() >= share_bytes
        {
            return Err(request);
        }
        if queue.is_empty() {
            self.active_members.push_back(member.as_usize());
        }
        queue.requests[class as usize].push_back(Queued { request, byte_count, arrived_at: now });
        queue.byte_counts[class as usize] += byte_count;
        self.byte_count += byte_count;
        Ok(())
    }

    /// Removes requests until their bytes reach `free_bytes`.
    pub fn pop_requests(&mut self, mut free_bytes: u64) -> Vec<T> {
        let mut requests = Vec::new();
        while free_bytes > 0
            && let Some(&index) = self.active_members.front()
        {
            let (queue, other_count) = (&mut self.members[index], self.active_members.len() - 1);
            if queue.deficit_bytes <= 0 {
                // The lane's reservation is its own member's, so that keeps half of it whatever
                // the number of other members.
                let weight = if index == self.own_member { other_count.max(1) } else { 1 };
                queue.deficit_bytes += (weight as u64 * QUANTUM_BYTES) as i64;
                self.active_members.rotate_left(1);
                continue;
            }
            let class = queue.next_class ^ usize::from(queue.requests[queue.next_class].is_empty());
            let queued = queue.pop_request(class, |_| true).expect("the member is active");
            queue.next_class = class ^ 1;
            queue.deficit_bytes -= queued.byte_count as i64;
            if queue.is_empty() {
                self.active_members.pop_front();
            }
            self.byte_count -= queued.byte_count;
            free_bytes = free_bytes.saturating_sub(queued.byte_count);
            requests.push(queued.request);
        }
        requests
    }

    /// Removes the requests of [`Class::Uncredited`] that had arrived by `cutoff`.
    pub fn pop_uncredited(&mut self, cutoff: Duration) -> Vec<T> {
        let mut requests = Vec::new();
        let is_due = |queued: &mut Queued<T>| queued.arrived_at <= cutoff;
        self.active_members.retain(|&index| {
            let queue = &mut self.members[index];
            while let Some(queued) = queue.pop_request(Class::Uncredited as usize, is_due) {
                self.byte_count -= queued.byte_count;
                requests.push(queued.request);
            }
            !queue.is_empty()
        });
        requests
    }
}

impl<T> MemberQueue<T> {
    fn new() -> Self {
        Self { requests: Default::default(), byte_counts: [0; 2], next_class: 0, deficit_bytes: 0 }
    }

    fn is_empty(&self) -> bool {
        self.requests.iter().all(VecDeque::is_empty)
    }

    fn pop_request(
        &mut self,
        class: usize,
        is_due: impl FnOnce(&mut Queued<T>) -> bool,
    ) -> Option<Queued<T>> {
        let queued = self.requests[class].pop_front_if(is_due)?;
        self.byte_counts[class] -= queued.byte_count;
        Some(queued)
    }
}
