//! F2: clients follow latency.

use std::ops::Range;
use std::time::Duration;

use kiravale_flow::RunningClock;
use kiravale_types::{TokenBucket, ValidatorIndex};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::model::{Behavior, Model};

const LANE_RATE: u64 = 20_000_000;
const VALIDATOR_COUNT: u16 = 16;
const HOME: ValidatorIndex = ValidatorIndex(0);
/// Validator 0 has this many clients, and each other validator has two.
const HOME_CLIENT_COUNT: usize = 60;
const CLIENT_COUNT: usize = HOME_CLIENT_COUNT + 2 * (VALIDATOR_COUNT as usize - 1);
/// Each client sends 20 requests per second.
const RATE: u64 = 20 * CLIENT_COUNT as u64;

/// Returns a cluster after 4 s of calm load.
fn start_cluster() -> Model {
    let others = (1..VALIDATOR_COUNT).flat_map(|home| [home; 2]);
    let homes = [0; HOME_CLIENT_COUNT].into_iter().chain(others);
    let mut model = Model::new(VALIDATOR_COUNT.into(), LANE_RATE, homes);
    model.reported_unavailable = Some(0..0);
    model.run_load(4000, RATE, 700);
    model
}

fn set_lane_rate(model: &mut Model, index: usize, rate_bytes_s: u64) {
    model.validators[index].lane = TokenBucket::new(rate_bytes_s, Duration::from_millis(20));
}

/// Returns the latencies in ms and the first recipients of the requests of validator 0's member in `period_ms`.
fn list_requests(model: &Model, period_ms: Range<u128>) -> Vec<(u128, ValidatorIndex)> {
    let requests = model.requests.iter().filter(|request| {
        request.client < HOME_CLIENT_COUNT && period_ms.contains(&request.submitted_at.as_millis())
    });
    requests.map(|it| (it.latency.unwrap().as_millis(), it.first_recipient.unwrap())).collect()
}

fn compute_latency_ms(model: &Model, period_ms: Range<u128>, percentile: usize) -> u128 {
    let mut requests = list_requests(model, period_ms);
    requests.sort_unstable();
    requests[(requests.len() * percentile).div_ceil(100) - 1].0
}

fn compute_percent_at(model: &Model, period_ms: Range<u128>, validator: ValidatorIndex) -> usize {
    let requests = list_requests(model, period_ms);
    100 * requests.iter().filter(|it| it.1 == validator).count() / requests.len()
}

#[test]
fn member_of_a_slow_validator_has_the_latency_of_its_neighbors_within_a_second() {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
    for _ in 0..6 {
        let mut model = start_cluster();
        let delay_ms = rng.random_range(650..5000);
        model.validators[0].commit_delay = Duration::from_millis(delay_ms);
        model.run_load(20_000, RATE, 700);
        model.drain_requests();
        let latency_ms = compute_latency_ms(&model, 5000..24_000, 98);
        assert!(latency_ms < 400, "{latency_ms} ms with a delay of {delay_ms} ms");
        let mut requests = list_requests(&model, 0..24_000).into_iter();
        assert!(requests.all(|(_, recipient)| recipient.0 <= 5), "a client went to a distant peer");
    }
}

#[test]
fn member_whose_lane_is_full_uses_the_room_of_its_neighbors() {
    let mut model = start_cluster();
    set_lane_rate(&mut model, 0, 500_000);
    model.run_load(30_000, RATE, 700);
    model.drain_requests();
    let latency_ms = compute_latency_ms(&model, 5000..34_000, 99);
    assert!(latency_ms < 500, "{latency_ms} ms");
    let percent = compute_percent_at(&model, 24_000..34_000, HOME);
    assert!((25..60).contains(&percent), "the lane carries 60% of the load, and got {percent}%");
    assert!(model.move_count < 2 * HOME_CLIENT_COUNT, "{} moves", model.move_count);
}

#[test]
fn recovered_validator_takes_its_clients_back_gradually() {
    let mut model = start_cluster();
    model.validators[0].commit_delay = Duration::from_secs(2);
    model.run_load(2000, RATE, 700);
    model.validators[0].commit_delay = Duration::from_millis(300);
    model.run_load(18_000, RATE, 700);
    model.drain_requests();
    let compute_percent =
        |second: u128| compute_percent_at(&model, 1000 * second..1000 * (second + 1), HOME);
    let percents = Vec::from_iter((6..24).map(compute_percent));
    assert!(percents[0] < 10 && percents[17] == 100, "{percents:?}");
    assert!(percents.windows(2).all(|it| (it[0]..it[0] + 20).contains(&it[1])), "{percents:?}");
}

/// It claims room and no latency.
#[test]
fn slow_validator_that_does_not_redirect_keeps_no_client() {
    for is_slow_from_the_start in [false, true] {
        let mut model = match is_slow_from_the_start {
            true => Model::new(VALIDATOR_COUNT.into(), LANE_RATE, [0; HOME_CLIENT_COUNT]),
            false => start_cluster(),
        };
        model.validators[0].false_targets = Some(Vec::new());
        model.validators[0].commit_delay = Duration::from_millis(1000);
        let start_ms = model.now.as_millis();
        model.run_load(100_000, RATE / 4, 700);
        model.drain_requests();
        let first_percent = compute_percent_at(&model, start_ms + 4000..start_ms + 4300, HOME);
        let late_percent = compute_percent_at(&model, start_ms + 40_000..start_ms + 100_000, HOME);
        assert!(first_percent < 10 && late_percent < 15, "{first_percent}%, then {late_percent}%");
    }
}

#[test]
fn faulty_validator_cannot_send_all_clients_to_one_victim() {
    let (mut model, victim) = (start_cluster(), ValidatorIndex(9));
    for _ in 0..10 {
        for targets in [vec![victim, victim, HOME, ValidatorIndex(999)], Vec::new()] {
            model.validators[0].false_targets = Some(targets);
            model.run_load(3000, RATE, 700);
        }
    }
    model.validators[0].false_targets = Some(vec![victim]);
    model.run_load(3000, RATE, 700);
    model.drain_requests();
    let percent = compute_percent_at(&model, 66_000..67_000, victim);
    assert!((25..70).contains(&percent), "the victim has {percent}%");
    assert!(model.move_count <= 11 * HOME_CLIENT_COUNT, "{} moves", model.move_count);
}

#[test]
fn victim_without_room_redirects_its_guests_and_keeps_its_own_clients() {
    let mut model = start_cluster();
    set_lane_rate(&mut model, 9, 200_000);
    model.validators[0].false_targets = Some(vec![ValidatorIndex(9)]);
    model.run_load(10_000, RATE, 700);
    model.drain_requests();
    let own_clients = HOME_CLIENT_COUNT + 16..HOME_CLIENT_COUNT + 18;
    for request in model.requests.iter().filter(|it| own_clients.contains(&it.client)) {
        assert_eq!(request.first_recipient, Some(ValidatorIndex(9)));
        assert!(request.latency < Some(Duration::from_millis(400)), "{:?}", request.latency);
    }
    let latency_ms = compute_latency_ms(&model, 8000..14_000, 99);
    assert!(latency_ms < 500, "{latency_ms} ms");
}

#[test]
fn redirect_to_slow_accomplices_keeps_no_client() {
    let mut model = start_cluster();
    for validator in &mut model.validators[..5] {
        validator.false_targets = Some((0..5).map(ValidatorIndex).collect());
        validator.commit_delay = Duration::from_millis(1000);
    }
    model.run_load(40_000, RATE / 2, 700);
    model.drain_requests();
    let latency_ms = compute_latency_ms(&model, 24_000..44_000, 90);
    assert!(latency_ms < 400, "{latency_ms} ms");
}

/// They claim room and no latency, and commit nothing.
fn set_attracting_censors(model: &mut Model, indexes: Range<usize>) {
    for validator in &mut model.validators[indexes] {
        (validator.false_targets, validator.behavior) = (Some(Vec::new()), Behavior::DropRequests);
    }
}

#[test]
fn faulty_neighbors_that_claim_room_in_an_overload_cause_no_redirect() {
    let mut model = start_cluster();
    set_attracting_censors(&mut model, 1..6);
    model.is_overloaded = true;
    set_lane_rate(&mut model, 0, 700_000);
    model.run_load(4000, RATE, 700);
    model.drain_requests();
    assert_eq!(model.validators[0].admission.get_statistics(model.now).redirect_count, 0);
    // A client moves by itself only if its second, random candidate is faulty too.
    let percent = compute_percent_at(&model, 7000..8000, HOME);
    assert!(percent >= 60, "{percent}% have stayed");
}

#[test]
fn redirect_of_a_slow_validator_to_censors_delays_few_requests_for_over_5_s() {
    let mut model = start_cluster();
    set_attracting_censors(&mut model, 1..6);
    model.validators[0].commit_delay = Duration::from_millis(1000);
    model.run_load(20_000, RATE, 700);
    model.drain_requests();
    let latency_ms = compute_latency_ms(&model, 4000..24_000, 95);
    assert!(latency_ms < 5000, "{latency_ms} ms");
    let latency_ms = compute_latency_ms(&model, 16_000..24_000, 95);
    assert!(latency_ms < 400, "{latency_ms} ms");
}

#[test]
fn accomplices_that_deny_room_do_not_keep_a_client_without_credit() {
    let mut model = start_cluster();
    model.validators[..5].iter_mut().for_each(|it| it.behavior = Behavior::WithholdCredit);
    model.run_load(6000, RATE, 700);
    model.drain_requests();
    let latency_ms = compute_latency_ms(&model, 4000..10_000, 95);
    assert!(latency_ms < 5000, "{latency_ms} ms");
}

#[test]
fn latency_that_rises_everywhere_moves_no_client() {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(2);
    for _ in 0..4 {
        let mut model = start_cluster();
        let delay = Duration::from_millis(rng.random_range(400..1300));
        model.validators.iter_mut().for_each(|validator| validator.commit_delay = delay);
        model.run_load(30_000, RATE, 700);
        model.drain_requests();
        assert_eq!(
            (model.move_count, model.get_upload_count()),
            (0, model.requests.len()),
            "{delay:?}"
        );
        assert!(
            model.status_query_count <= 4 * CLIENT_COUNT,
            "{} queries",
            model.status_query_count
        );
    }
}

#[test]
fn latency_that_has_ended_moves_no_client_with_few_requests() {
    let mut model = start_cluster();
    model.is_overloaded = true;
    model.validators.iter_mut().for_each(|it| it.commit_delay = Duration::from_millis(1200));
    model.run_load(6000, RATE, 700);
    model.drain_requests();
    model.is_overloaded = false;
    model.validators.iter_mut().for_each(|it| it.commit_delay = Duration::from_millis(300));
    model.run_load(30_000, 10, 700);
    model.drain_requests();
    assert_eq!(model.move_count, 0);
}

#[test]
fn stalls_move_no_client() {
    let (mut model, mut rng) = (start_cluster(), Xoshiro256PlusPlus::seed_from_u64(3));
    for _ in 0..12 {
        model.is_stalled = true;
        model.run_load(10 * rng.random_range(10..150), RATE, 700);
        model.is_stalled = false;
        model.run_load(10 * rng.random_range(50..300), RATE, 700);
    }
    model.drain_requests();
    assert_eq!((model.move_count, model.get_upload_count()), (0, model.requests.len()));
}

/// The small members' lanes have room, but the cluster's capacity is what they leave.
#[test]
fn overload_of_the_cluster_moves_no_client() {
    let mut model = start_cluster();
    model.is_overloaded = true;
    set_lane_rate(&mut model, 0, 500_000);
    model.run_load(15_000, RATE, 700);
    model.drain_requests();
    assert_eq!(model.move_count, 0);
    assert!(
        model.status_query_count <= 8 * HOME_CLIENT_COUNT,
        "{} queries",
        model.status_query_count
    );
}

#[test]
fn client_that_is_short_of_processors_leaves_no_healthy_validator() {
    for period_ms in [100, 300, 700, 1500] {
        let mut model = start_cluster();
        model.client_period = Some(Duration::from_millis(period_ms));
        model.run_load(20_000, RATE, 700);
        model.drain_requests();
        let duplicate_count = model.get_upload_count() - model.requests.len();
        assert_eq!((model.move_count, duplicate_count), (0, 0), "a period of {period_ms} ms");
    }
}

#[test]
fn client_that_is_short_of_processors_still_leaves_a_silent_validator() {
    let mut model = start_cluster();
    model.client_period = Some(Duration::from_millis(300));
    model.validators[0].behavior = Behavior::Silent;
    model.run_load(5000, RATE, 700);
    let latency_ms = model.drain_requests();
    assert!(latency_ms < 15_000, "{latency_ms} ms");
}

#[test]
fn running_clock_omits_only_lateness_and_reaches_every_deadline() {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(4);
    for max_lateness_ms in [10, 100, 5000] {
        let (mut clock, mut real_time) = (RunningClock::default(), Duration::ZERO);
        let mut now = clock.read_time(real_time);
        for _ in 0..200 {
            let timeout_ms = rng.random_range(1..1000);
            let (deadline, mut wake_count) = (now + Duration::from_millis(timeout_ms), 0);
            while now < deadline {
                let lateness = Duration::from_millis(rng.random_range(0..=max_lateness_ms));
                real_time = clock.schedule_wake(deadline).unwrap() + lateness;
                let previous = std::mem::replace(&mut now, clock.read_time(real_time));
                assert!(previous < now && now <= deadline + Duration::from_millis(25));
                wake_count += 1;
            }
            assert!(wake_count <= timeout_ms.div_ceil(25), "{wake_count} for {timeout_ms} ms");
        }
        assert_eq!(now == real_time, max_lateness_ms == 10);
    }
}
