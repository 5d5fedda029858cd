//! The arrivals of a run: a pure function of the workload and its seed.

use std::time::Duration;

use anyhow::{Result, ensure};
use kiravale_types::ValidatorIndex;
use rand::distr::weighted::WeightedIndex;
use rand::seq::SliceRandom;
use rand::{Rng, RngExt};
use rand_distr::{Distribution, Exp1, Zipf};

use crate::{MemberOrder, Workload};

/// A request takes about 400 bytes of memory until the history is checked.
const MAX_REQUEST_COUNT: f64 = 1e8;
const MAX_DUPLICATE_DELAY_MS: u16 = 10_000;

/// Every distinct valid request of a run, in the order of arrival.
#[derive(Debug, Clone, PartialEq)]
pub struct Schedule {
    /// The requests. A request's index identifies it.
    pub arrivals: Vec<Arrival>,
}

/// One scheduled request.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Arrival {
    /// The time since time 0.
    pub offset: Duration,
    /// The index of the client that signs and sends it.
    pub client: u32,
    /// The Zipf rank of its trade, from 1.
    pub trade_rank: u32,
    /// The length of its payload.
    pub payload_bytes: u32,
    /// The index of another member's earlier request that must be certified first.
    pub dependency: Option<u32>,
    /// The time after which it is sent again, to another validator.
    pub duplicate_delay_ms: Option<u16>,
}

impl Schedule {
    /// Draws Poisson arrivals for every load phase.
    pub fn generate(workload: &Workload) -> Result<Self> {
        let phases = workload.load.iter();
        let mean_count: f64 =
            phases.map(|phase| phase.rate.0 * phase.duration_s.0.as_secs_f64()).sum();
        ensure!(
            mean_count <= MAX_REQUEST_COUNT,
            "the load has {mean_count:.0} requests, expected at most {MAX_REQUEST_COUNT}"
        );
        let clients = &workload.clients;
        let member_count = workload.count_permanent_validators();
        let ranked_members = rank_members(workload);
        let rank_weights = (1..).zip(&ranked_members).map(|(rank, member)| {
            let has_client = member.as_usize() < clients.count;
            if has_client { f64::from(rank).powf(-clients.member_skew.0) } else { 0.0 }
        });
        let member_ranks = WeightedIndex::new(rank_weights)?;
        let trade_ranks = Zipf::new(f64::from(clients.trade_count), clients.trade_skew.0)?;
        let payload_indexes =
            WeightedIndex::new(workload.payload.iter().map(|size| size.weight.0))?;

        let mut rng = workload.derive_rng("arrivals", 0);
        let mut arrivals: Vec<Arrival> = Vec::with_capacity((mean_count * 1.01) as usize);
        let mut previous_member = None;
        // The last request of a member other than `previous_member`.
        let mut last_foreign_index = None;
        let mut phase_start = Duration::ZERO;
        for phase in &workload.load {
            let mut elapsed_s = 0.0;
            loop {
                elapsed_s += sample_interarrival_s(phase.rate.0, &mut rng);
                if elapsed_s >= phase.duration_s.0.as_secs_f64() {
                    break;
                }
                let member = ranked_members[member_ranks.sample(&mut rng)].as_usize();
                if previous_member.replace(member).is_some_and(|previous| previous != member) {
                    last_foreign_index = Some(arrivals.len() as u32 - 1);
                }
                let own_client_count = (clients.count - member).div_ceil(member_count);
                let is_dependent = rng.random_bool(clients.dependent_percent.as_fraction());
                let is_duplicated = rng.random_bool(clients.retry_duplicate_percent.as_fraction());
                arrivals.push(Arrival {
                    offset: phase_start + Duration::from_secs_f64(elapsed_s),
                    client: (member + member_count * rng.random_range(0..own_client_count)) as u32,
                    trade_rank: trade_ranks.sample(&mut rng) as u32,
                    payload_bytes: workload.payload[payload_indexes.sample(&mut rng)].bytes,
                    dependency: last_foreign_index.filter(|_| is_dependent),
                    duplicate_delay_ms: is_duplicated
                        .then(|| rng.random_range(0..=MAX_DUPLICATE_DELAY_MS)),
                });
            }
            phase_start += phase.duration_s.0;
        }
        Ok(Self { arrivals })
    }

    /// Keeps the arrivals of `clients`, which is sorted, and numbers the clients by their index in
    /// it. A dependency becomes the last kept request of another member.
    pub fn select_clients(&self, clients: &[usize], member_count: usize) -> Self {
        let (mut arrivals, mut previous_member, mut last_foreign_index) = (Vec::new(), None, None);
        for arrival in &self.arrivals {
            let Ok(client) = clients.binary_search(&(arrival.client as usize)) else { continue };
            let member = arrival.client as usize % member_count;
            if previous_member.replace(member).is_some_and(|previous| previous != member) {
                last_foreign_index = Some(arrivals.len() as u32 - 1);
            }
            let dependency = arrival.dependency.and(last_foreign_index);
            arrivals.push(Arrival { client: client as u32, dependency, ..*arrival });
        }
        Self { arrivals }
    }
}

/// Returns the members from the most active to the least active.
pub fn rank_members(workload: &Workload) -> Vec<ValidatorIndex> {
    let mut members: Vec<_> = workload.iter_permanent_validators().collect();
    if workload.clients.member_order == MemberOrder::Seeded {
        members.shuffle(&mut workload.derive_rng("member order", 0));
    }
    members
}

/// Draws the time to the next event of a Poisson process. It is infinite if `rate` is 0.
pub fn sample_interarrival_s(rate: f64, rng: &mut impl Rng) -> f64 {
    if rate > 0.0 { rng.sample::<f64, _>(Exp1) / rate } else { f64::INFINITY }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Asserts that `count` is within five standard deviations of a Poisson mean.
    #[track_caller]
    fn assert_near_mean(count: usize, mean: f64) {
        assert!((count as f64 - mean).abs() <= 5.0 * mean.sqrt(), "{count}, expected {mean}");
    }

    fn compute_harmonic_number(count: u32) -> f64 {
        (1..=count).map(|rank| 1.0 / f64::from(rank)).sum()
    }

    #[test]
    fn arrivals_are_poisson_within_each_phase() {
        let arrivals = Schedule::generate(&Workload::build_example()).unwrap().arrivals;
        assert!(arrivals.is_sorted_by_key(|arrival| arrival.offset));
        let count_before = |seconds| {
            arrivals.partition_point(|arrival| arrival.offset < Duration::from_secs(seconds))
        };
        assert_near_mean(count_before(10), 10_000.0);
        assert_eq!(count_before(15), count_before(10));
        assert_eq!(count_before(30), arrivals.len());
        let last_phase = &arrivals[count_before(15)..];
        assert_near_mean(last_phase.len(), 60_000.0);
        let gaps = last_phase.windows(2).map(|pair| pair[1].offset - pair[0].offset);
        let long_gap_count = gaps.filter(|&gap| gap > Duration::from_micros(500)).count();
        assert_near_mean(long_gap_count, 60_000.0 * (-2.0f64).exp());
    }

    #[test]
    fn shares_follow_the_skews_and_weights() {
        let arrivals = Schedule::generate(&Workload::build_example()).unwrap().arrivals;
        let assert_share = |share: f64, filter: &dyn Fn(&&Arrival) -> bool| {
            assert_near_mean(arrivals.iter().filter(filter).count(), share * arrivals.len() as f64);
        };
        for client in 0..70 {
            let member_share = 1.0 / f64::from(client % 7 + 1) / compute_harmonic_number(7);
            assert_share(member_share / 10.0, &|arrival| arrival.client == client);
        }
        assert_share(1.0 / compute_harmonic_number(1000), &|arrival| arrival.trade_rank == 1);
        assert_share(0.25, &|arrival| arrival.payload_bytes == 1000);
        assert_share(0.02, &|arrival| arrival.duplicate_delay_ms.is_some());
        assert_share(0.05, &|arrival| arrival.dependency.is_some());
    }

    #[test]
    fn dependencies_are_earlier_requests_of_other_members() {
        let arrivals = Schedule::generate(&Workload::build_example()).unwrap().arrivals;
        for (index, arrival) in arrivals.iter().enumerate() {
            let Some(dependency) = arrival.dependency else { continue };
            assert!((dependency as usize) < index);
            assert_ne!(arrivals[dependency as usize].client % 7, arrival.client % 7);
        }
    }

    #[test]
    fn selection_keeps_its_clients_and_dependencies_among_them() {
        let (schedule, clients) =
            (Schedule::generate(&Workload::build_example()).unwrap(), [1, 3, 8]);
        let arrivals = schedule.select_clients(&clients, 7).arrivals;
        let get_client = |arrival: &Arrival| clients[arrival.client as usize];
        let expected = schedule.arrivals.iter().map(|it| (it.offset, it.client as usize));
        let expected = expected.filter(|(_, client)| clients.contains(client));
        assert!(arrivals.iter().map(|it| (it.offset, get_client(it))).eq(expected));
        let pairs = arrivals.iter().filter_map(|it| Some((&arrivals[it.dependency? as usize], it)));
        assert_near_mean(pairs.clone().count(), 0.05 * arrivals.len() as f64);
        for (first, second) in pairs {
            assert!(
                first.offset <= second.offset && get_client(first) % 7 != get_client(second) % 7
            );
        }
    }

    #[test]
    fn members_without_clients_send_nothing() {
        let mut workload = Workload::build_example();
        workload.clients.count = 3;
        workload.clients.member_order = MemberOrder::Seeded;
        let arrivals = Schedule::generate(&workload).unwrap().arrivals;
        assert_eq!(arrivals.iter().map(|arrival| arrival.client).max(), Some(2));
    }

    #[test]
    fn the_seed_determines_the_schedule() {
        let mut workload = Workload::build_example();
        let schedule = Schedule::generate(&workload).unwrap();
        assert!(schedule == Schedule::generate(&workload).unwrap());
        workload.seed += 1;
        assert!(schedule != Schedule::generate(&workload).unwrap());
    }
}
