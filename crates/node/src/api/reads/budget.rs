//! The read budget: a rate for each key, and one for all keys together.
//!
//! A read reserves the most that it can cost and refunds the rest. Each key, and each member, waits for
//! one reservation at a time. So members and auditors share the total evenly, and a member's keys its
//! part, however many keys and calls there are.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use kiravale_types::PublicKey;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::fair_share::FairShare;
use crate::api::authentication::Caller;
use crate::api::limits::GroupId;
use crate::common::config::ReadLimits;

/// The unused time that a budget saves for a later burst.
const BURST_DURATION: Duration = Duration::from_millis(250);
/// Replies are paid for in parts of this size, so that small ones rarely wait behind bulk reads.
const MAX_REPLY_DEBT_BYTES: i64 = 1 << 20;

pub(super) struct ReadBudget {
    limits: ReadLimits,
    total: Arc<FairShare>,
    /// Only registered keys reach this table.
    keys: Mutex<HashMap<PublicKey, Arc<KeyBudget>>>,
    groups: Mutex<HashMap<GroupId, Arc<GroupBudget>>>,
    reply_debts: Mutex<HashMap<(GroupId, ReplyKind), Arc<ReplyDebt>>>,
}

/// Whose budgets a read uses.
#[derive(Clone, Copy)]
pub(super) struct Reader {
    key: PublicKey,
    group: GroupId,
}

/// Bytes that a reply may hold beyond its request. Dropping it refunds nothing.
pub(in crate::api) struct ReplyCharge {
    debt: Arc<ReplyDebt>,
    byte_count: usize,
}

/// What a reply answers. A member has one debt for each kind, so that no kind waits for another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(in crate::api) enum ReplyKind {
    /// A request whose id is recorded. Only a conflict can leave a debt.
    Resubmission,
    /// A `RequestLookup` on a stream.
    StreamLookup,
    /// A call of `GetOutcome`.
    OutcomeQuery,
}

#[derive(Default)]
struct GroupBudget {
    /// Held while a bulk read waits for the total.
    bulk_queue: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct ReplyDebt {
    /// Held while `byte_count` is paid.
    queue: tokio::sync::Mutex<()>,
    byte_count: AtomicI64,
}

/// Whether a read also counts against the total.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum ReadClass {
    Bulk,
    /// Challenges, head queries and the look-ups of retries, which auditors must not starve.
    Essential,
}

/// Bytes that a read may serve. Dropping it refunds nothing.
pub(super) struct Reservation {
    key: Arc<KeyBudget>,
    total: Option<(Arc<FairShare>, GroupId)>,
    byte_count: u64,
}

struct KeyBudget {
    limiter: RateLimiter,
    /// Held while a bulk read waits.
    bulk_queue: tokio::sync::Mutex<()>,
    /// Held while an essential read waits.
    essential_queue: tokio::sync::Mutex<()>,
}

pub(super) struct RateLimiter {
    bytes_per_s: f64,
    /// The time at which all reservations so far are paid for.
    available_at: Mutex<Instant>,
}

impl ReadBudget {
    pub fn new(limits: ReadLimits) -> Self {
        Self {
            limits,
            total: Arc::new(FairShare::new(RateLimiter::new(limits.total_mbit_s))),
            keys: Mutex::default(),
            groups: Mutex::default(),
            reply_debts: Mutex::default(),
        }
    }

    /// Waits until `reader` may read `byte_count` bytes. A cancelled wait reserves nothing.
    pub async fn reserve_bytes(
        &self,
        reader: impl Into<Reader>,
        class: ReadClass,
        byte_count: u64,
    ) -> Reservation {
        let wait = self.try_reserve_bytes(reader.into(), class, byte_count, Duration::MAX);
        wait.await.expect("the timeout never passes")
    }

    /// Like [`Self::reserve_bytes`], but fails if the key's own reads delay it for `timeout`. The
    /// wait for other keys, one read of each at most, has no limit: calls would starve behind streams.
    pub async fn try_reserve_bytes(
        &self,
        reader: Reader,
        class: ReadClass,
        byte_count: u64,
        timeout: Duration,
    ) -> Option<Reservation> {
        let budget = self.get_key_budget(reader.key);
        let wait_for_key = async {
            let queue = match class {
                ReadClass::Essential => budget.essential_queue.lock().await,
                ReadClass::Bulk => budget.bulk_queue.lock().await,
            };
            (queue, PendingReservation::reserve_bytes(budget.clone(), byte_count).await)
        };
        let (_key_queue, pending) = tokio::time::timeout(timeout, wait_for_key).await.ok()?;
        if class == ReadClass::Essential {
            return Some(pending.confirm_reservation(None));
        }
        let group = self.get_group_budget(reader.group);
        let _group_queue = group.bulk_queue.lock().await;
        self.total.reserve_bytes(reader.group, byte_count).await;
        Some(pending.confirm_reservation(Some((self.total.clone(), reader.group))))
    }

    /// Adds `byte_count` to the debt of the reader's member, which first pays a large debt as a bulk read.
    pub async fn charge_reply(
        &self,
        reader: Reader,
        kind: ReplyKind,
        byte_count: usize,
    ) -> ReplyCharge {
        let debt = self.get_reply_debt(reader.group, kind);
        let _queue = debt.queue.lock().await;
        let debt_bytes = debt.byte_count.load(Relaxed);
        if debt_bytes > MAX_REPLY_DEBT_BYTES {
            // It joins neither bulk queue, which may hold a read of each key of the member.
            let pending = PendingReservation::reserve_bytes(
                self.get_key_budget(reader.key),
                debt_bytes as u64,
            )
            .await;
            self.total.reserve_bytes(reader.group, debt_bytes as u64).await;
            pending.confirm_reservation(None);
            debt.byte_count.fetch_sub(debt_bytes, Relaxed);
        }
        ReplyCharge::new(debt.clone(), byte_count)
    }

    /// Like [`Self::charge_reply`], but fails instead of waiting.
    pub fn try_charge_reply(
        &self,
        reader: Reader,
        kind: ReplyKind,
        byte_count: usize,
    ) -> Option<ReplyCharge> {
        let debt = self.get_reply_debt(reader.group, kind);
        let _queue = debt.queue.try_lock().ok()?;
        let is_small = debt.byte_count.load(Relaxed) <= MAX_REPLY_DEBT_BYTES;
        is_small.then(|| ReplyCharge::new(debt.clone(), byte_count))
    }

    fn get_reply_debt(&self, group: GroupId, kind: ReplyKind) -> Arc<ReplyDebt> {
        self.reply_debts.lock().entry((group, kind)).or_default().clone()
    }

    fn get_group_budget(&self, group: GroupId) -> Arc<GroupBudget> {
        self.groups.lock().entry(group).or_default().clone()
    }

    fn get_key_budget(&self, key: PublicKey) -> Arc<KeyBudget> {
        let create_budget = || KeyBudget {
            limiter: RateLimiter::new(self.limits.key_mbit_s),
            bulk_queue: Default::default(),
            essential_queue: Default::default(),
        };
        self.keys.lock().entry(key).or_insert_with(|| Arc::new(create_budget())).clone()
    }
}

impl From<Caller> for Reader {
    fn from(caller: Caller) -> Self {
        Self { key: caller.key, group: caller.into() }
    }
}

impl ReplyCharge {
    fn new(debt: Arc<ReplyDebt>, byte_count: usize) -> Self {
        debt.byte_count.fetch_add(byte_count as i64, Relaxed);
        Self { debt, byte_count }
    }

    /// Replaces the charged bytes with the actual cost.
    pub fn settle_cost(self, used_bytes: usize) {
        self.debt.byte_count.fetch_add(used_bytes as i64 - self.byte_count as i64, Relaxed);
    }
}

impl Reservation {
    /// Replaces the reserved bytes with the actual cost.
    pub fn settle_cost(&mut self, used_bytes: u64) {
        let reserved_bytes = std::mem::replace(&mut self.byte_count, used_bytes);
        self.key.limiter.settle_cost(reserved_bytes, used_bytes);
        if let Some((total, group)) = &self.total {
            total.settle_cost(*group, reserved_bytes, used_bytes);
        }
    }
}

/// Bytes of a key's rate. Dropping it refunds them.
struct PendingReservation {
    key: Arc<KeyBudget>,
    byte_count: u64,
}

impl PendingReservation {
    async fn reserve_bytes(key: Arc<KeyBudget>, byte_count: u64) -> Self {
        let (start, pending) = (key.limiter.reserve_bytes(byte_count), Self { key, byte_count });
        if start > Instant::now() {
            sleep_until(start).await;
        }
        pending
    }

    fn confirm_reservation(mut self, total: Option<(Arc<FairShare>, GroupId)>) -> Reservation {
        Reservation {
            key: self.key.clone(),
            total,
            byte_count: std::mem::take(&mut self.byte_count),
        }
    }
}

impl Drop for PendingReservation {
    fn drop(&mut self) {
        self.key.limiter.settle_cost(self.byte_count, 0);
    }
}

impl RateLimiter {
    fn new(mbit_s: u32) -> Self {
        let available_at = Mutex::new(Instant::now() - BURST_DURATION);
        Self { bytes_per_s: f64::from(mbit_s) * 1e6 / 8.0, available_at }
    }

    pub fn get_available_time(&self) -> Instant {
        *self.available_at.lock()
    }

    pub fn settle_cost(&self, reserved_bytes: u64, cost_bytes: u64) {
        let mut available_at = self.available_at.lock();
        *available_at += self.get_duration(cost_bytes);
        *available_at -= self.get_duration(reserved_bytes);
    }

    /// Returns the time at which the read may start.
    pub fn reserve_bytes(&self, byte_count: u64) -> Instant {
        let mut available_at = self.available_at.lock();
        let start = (*available_at).max(Instant::now() - BURST_DURATION);
        *available_at = start + self.get_duration(byte_count);
        start
    }

    fn get_duration(&self, byte_count: u64) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / self.bytes_per_s)
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::timeout;

    use super::*;

    const MEGABYTE: u64 = 1_000_000;
    const KEYS: [PublicKey; 3] = [PublicKey([0; 32]), PublicKey([1; 32]), PublicKey([2; 32])];

    impl From<PublicKey> for Reader {
        fn from(key: PublicKey) -> Self {
            Self { key, group: GroupId::Key(key) }
        }
    }

    fn build_member_reader(key_number: u8) -> Reader {
        Reader { key: PublicKey([key_number; 32]), group: GroupId::Member(Default::default()) }
    }

    /// 10 MB/s for a key, and 15 MB/s in total.
    fn create_budget() -> ReadBudget {
        ReadBudget::new(ReadLimits { lease_duration: None, key_mbit_s: 80, total_mbit_s: 120 })
    }

    /// Returns the megabytes that `call_count` concurrent loops read in 10 s.
    async fn read_megabytes(
        budget: &ReadBudget,
        key: impl Into<Reader> + Copy,
        class: ReadClass,
        call_count: usize,
    ) -> u64 {
        let total = Mutex::new(0);
        let read_forever = async |_| loop {
            budget.reserve_bytes(key, class, 2 * MEGABYTE).await.settle_cost(MEGABYTE);
            *total.lock() += 1;
        };
        let _ = timeout(Duration::from_secs(10), join_all((0..call_count).map(read_forever))).await;
        total.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn one_key_reads_at_its_own_rate() {
        let megabytes = read_megabytes(&create_budget(), KEYS[0], ReadClass::Bulk, 64).await;
        assert!((98..=104).contains(&megabytes), "{megabytes}");
    }

    #[tokio::test(start_paused = true)]
    async fn keys_share_the_total_evenly_and_essential_reads_are_exempt() {
        let budget = create_budget();
        let (concurrent, sequential, essential) = tokio::join!(
            read_megabytes(&budget, KEYS[0], ReadClass::Bulk, 64),
            read_megabytes(&budget, KEYS[1], ReadClass::Bulk, 1),
            read_megabytes(&budget, KEYS[2], ReadClass::Essential, 1),
        );
        assert!((145..=156).contains(&(concurrent + sequential)), "{concurrent} + {sequential}");
        assert!(concurrent.abs_diff(sequential) <= 6, "{concurrent} and {sequential}");
        assert!((98..=104).contains(&essential), "{essential}");
    }

    #[tokio::test(start_paused = true)]
    async fn member_with_many_keys_gets_one_share() {
        let budget = create_budget();
        let read_as_member =
            |number| read_megabytes(&budget, build_member_reader(number), ReadClass::Bulk, 1);
        let (_, megabytes) = tokio::join!(
            join_all((100..200).map(read_as_member)),
            read_megabytes(&budget, KEYS[0], ReadClass::Bulk, 1),
        );
        assert!((70..=80).contains(&megabytes), "{megabytes}");
    }

    #[tokio::test(start_paused = true)]
    async fn total_is_shared_by_bytes_and_not_by_reads() {
        let (budget, start) = (create_budget(), Instant::now());
        let read_as_auditor =
            |number| read_megabytes(&budget, PublicKey([number; 32]), ReadClass::Bulk, 1);
        let read_small_range = async |number| {
            let reader = build_member_reader(number);
            budget
                .reserve_bytes(reader, ReadClass::Bulk, MEGABYTE)
                .await
                .settle_cost(MEGABYTE / 100);
            start.elapsed()
        };
        let (_, durations) = tokio::join!(
            join_all((0..10).map(read_as_auditor)),
            join_all((100..164).map(read_small_range))
        );
        assert!(durations.iter().all(|it| it.as_secs() < 1), "{durations:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn reply_debt_is_paid_before_the_queued_reads_of_its_member() {
        let (budget, start) = (create_budget(), Instant::now());
        let read_as_member =
            |number| read_megabytes(&budget, build_member_reader(number), ReadClass::Bulk, 1);
        let send_replies = async {
            for _ in 0..2 {
                budget
                    .charge_reply(
                        build_member_reader(0),
                        ReplyKind::StreamLookup,
                        2 * MEGABYTE as usize,
                    )
                    .await;
            }
            start.elapsed()
        };
        let (_, duration) = tokio::join!(join_all((100..200).map(read_as_member)), send_replies);
        assert!(duration.as_secs() < 1, "{duration:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn wait_for_other_keys_refuses_no_call() {
        let budget = create_budget();
        let read_as_auditor =
            |number| read_megabytes(&budget, PublicKey([number; 32]), ReadClass::Bulk, 1);
        let (_, reservation) = tokio::join!(
            join_all((100..130).map(read_as_auditor)),
            budget.try_reserve_bytes(
                KEYS[0].into(),
                ReadClass::Bulk,
                MEGABYTE,
                Duration::from_secs(1)
            ),
        );
        assert!(reservation.is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn cancelled_waits_cost_nothing() {
        let (budget, start) = (create_budget(), Instant::now());
        budget.reserve_bytes(KEYS[0], ReadClass::Bulk, 10 * MEGABYTE).await;
        for _ in 0..100 {
            let wait = budget.reserve_bytes(KEYS[0], ReadClass::Bulk, 10 * MEGABYTE);
            assert!(timeout(Duration::from_millis(1), wait).await.is_err());
        }
        budget.reserve_bytes(KEYS[0], ReadClass::Bulk, 1).await;
        assert!(start.elapsed() <= Duration::from_secs(1));
    }
}
