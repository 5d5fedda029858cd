//! The times of the request ids in a part of the index, which spare a look-up the other parts (R2).
//!
//! A highest id would not do: one id from a wrong clock would raise it above all that follow.

use borsh::{BorshDeserialize, BorshSerialize};
use kiravale_types::RequestId;

/// Besides the interval of the present, a part can tell this many, less one, wrong clocks apart.
const INTERVAL_COUNT: usize = 8;
const EMPTY_INTERVAL: Interval = (u64::MAX, 0);

/// The first and the last millisecond.
type Interval = (u64, u64);

/// A superset of the timestamps of some UUIDv7, as sorted and disjoint intervals. Empty ones follow.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct IdTimes([Interval; INTERVAL_COUNT]);

impl IdTimes {
    pub const EMPTY: Self = Self([EMPTY_INTERVAL; INTERVAL_COUNT]);

    /// Returns the times up to that of `highest_id`, a UUIDv7.
    pub fn new_prefix(highest_id: RequestId) -> Self {
        let mut times = Self::EMPTY;
        times.insert_interval((0, get_time(&highest_id).unwrap_or(0)));
        times
    }

    /// Returns `false` only if `id` is a UUIDv7 that was not inserted.
    pub fn may_contain(&self, id: &RequestId) -> bool {
        get_time(id).is_none_or(|time| {
            self.0.iter().take_while(|(first, _)| *first <= time).any(|(_, last)| time <= *last)
        })
    }

    pub fn insert_id(&mut self, id: &RequestId) {
        if let Some(time) = get_time(id).filter(|_| !self.may_contain(id)) {
            self.insert_interval((time, time));
        }
    }

    pub fn compute_union(mut self, other: Self) -> Self {
        let intervals = other.0.into_iter().filter(|&interval| interval != EMPTY_INTERVAL);
        intervals.for_each(|interval| self.insert_interval(interval));
        self
    }

    /// If that makes too many intervals, it joins the two with the shortest gap.
    fn insert_interval(&mut self, interval: Interval) {
        let mut intervals = Vec::with_capacity(INTERVAL_COUNT + 1);
        intervals.extend(self.0.into_iter().filter(|&it| it != EMPTY_INTERVAL));
        intervals.insert(intervals.partition_point(|&it| it < interval), interval);
        intervals.dedup_by(|next, previous| {
            let is_overlapping = next.0 <= previous.1;
            if is_overlapping {
                previous.1 = previous.1.max(next.1);
            }
            is_overlapping
        });
        if intervals.len() > INTERVAL_COUNT {
            let get_gap = |&index: &usize| intervals[index].0 - intervals[index - 1].1;
            let index = (1..intervals.len()).min_by_key(get_gap).expect("there are several");
            intervals[index - 1].1 = intervals.remove(index).1;
        }
        *self = Self::EMPTY;
        self.0[..intervals.len()].copy_from_slice(&intervals);
    }
}

/// Returns the timestamp of a UUIDv7 (RFC 9562, section 5.7).
fn get_time(id: &RequestId) -> Option<u64> {
    (id.0[6] >> 4 == 7).then(|| (u128::from_be_bytes(id.0) >> 80) as u64)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn build_id(time_ms: u64) -> RequestId {
        RequestId((u128::from(time_ms) << 80 | 7 << 76).to_be_bytes())
    }

    fn collect_times(times_ms: impl IntoIterator<Item = u64>) -> IdTimes {
        let mut times = IdTimes::EMPTY;
        times_ms.into_iter().for_each(|time_ms| times.insert_id(&build_id(time_ms)));
        times
    }

    #[test]
    fn wrong_clocks_do_not_cover_the_near_future() {
        let now_ms = 1_800_000_000_000;
        let clock_offsets_ms = [0, 3_600_000, 86_400_000, 1 << 46];
        let collect_part = |start_ms: u64| {
            let times_ms = (start_ms..start_ms + 2000).step_by(7);
            collect_times(times_ms.flat_map(|time_ms| clock_offsets_ms.map(|it| time_ms + it)))
        };
        let times = collect_part(now_ms - 2000).compute_union(collect_part(now_ms - 4000));
        assert!(times.may_contain(&build_id(now_ms - 2000 + 3_600_000)));
        assert!(!times.may_contain(&build_id(now_ms)));
        assert!(!times.may_contain(&build_id(now_ms + 7_200_000)));
        assert!(IdTimes::EMPTY.may_contain(&RequestId([0; 16])));
    }

    proptest! {
        #[test]
        fn union_contains_every_inserted_id(
            parts in prop::collection::vec(
                prop::collection::vec(prop_oneof![0..300_u64, 0..1_u64 << 48], 0..30),
                1..5,
            ),
        ) {
            let times = parts.iter().cloned().map(collect_times);
            let times = times.fold(IdTimes::new_prefix(build_id(20)), IdTimes::compute_union);
            for time_ms in parts.into_iter().flatten().chain([0, 20]) {
                prop_assert!(times.may_contain(&build_id(time_ms)));
            }
        }
    }
}
