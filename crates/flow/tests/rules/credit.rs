//! F1 between clients and validators.

use std::time::Duration;

use crate::model::{Model, Request, create_submitter};

fn count_delayed_uploads(model: &Model, since: Duration) -> usize {
    let requests = model.requests.iter().filter(|it| it.submitted_at >= since);
    requests.filter(|it| it.first_sent_at != Some(it.submitted_at)).count()
}

/// An allowance from recent demand would be zero here.
#[test]
fn burst_from_idle_waits_for_no_grant() {
    for (client_count, rate, byte_count) in
        [(500, 20_000, 700), (65, 20_000, 700), (1, 10_000, 700), (100, 60, 256 << 10)]
    {
        let mut model = Model::new(4, 20_000_000, vec![0; client_count]);
        (0..client_count).for_each(|client| model.submit_request(client, 700));
        model.run_load(20_000, 0, 0);
        let burst_start = model.now;
        model.run_load(1500, rate, byte_count);
        assert!(model.drain_requests() < 400);
        assert_eq!(count_delayed_uploads(&model, burst_start), 0, "{client_count} clients");
    }
}

#[test]
fn new_streams_upload_before_their_first_credit() {
    let mut model = Model::new(4, 20_000_000, vec![0; 500]);
    model.one_way_delay = Duration::from_millis(150);
    model.run_load(1500, 20_000, 700);
    assert_eq!(count_delayed_uploads(&model, Duration::ZERO), 0);
}

/// A hedge would commit here, so a client that left whenever one does would resend and never settle.
#[test]
fn overload_queues_at_the_clients_and_keeps_the_lanes_full() {
    for (lane_rate, rate, byte_count, delay_ms) in [
        (2_000_000, 45_000, 700, 10),
        (2_000_000, 45_000, 700, 100),
        (25_000_000, 1500, 256 << 10, 10),
    ] {
        let mut model = Model::new(4, lane_rate, (0..800).map(|index| index % 4));
        model.one_way_delay = Duration::from_millis(delay_ms);
        model.run_load(4000, rate, byte_count);
        model.drain_requests();
        let request_count = model.requests.len();
        let min_duration_s = (request_count as u64 * byte_count) as f64 / (4 * lane_rate) as f64;
        let duration_s = model.now.as_secs_f64();
        let duplicate_count = model.get_upload_count() - request_count;
        let queued_bytes = model.validators.iter().map(|it| it.max_queued_bytes).max().unwrap();
        assert!(duration_s < 1.05 * min_duration_s + 0.5, "{duration_s} s for {min_duration_s}");
        assert!(duplicate_count < request_count / 20, "{duplicate_count} duplicates");
        assert!(queued_bytes < lane_rate * (400 + 8 * delay_ms) / 1000, "{queued_bytes} bytes");
        assert!(model.status_query_count < 800 * 8, "{} queries", model.status_query_count);
    }
}

#[test]
fn member_below_its_share_is_not_delayed_by_the_overload_of_others() {
    let mut model = Model::new(4, 1_000_000, (0..60).map(|index| index % 3).chain([3]));
    model.run_load(5000, 12_000, 700);
    model.drain_requests();
    let requests = model.requests.iter().filter(|request| request.client == 60);
    assert!(requests.filter_map(|it| it.latency).max().unwrap() < Duration::from_millis(400));
}

#[test]
fn queue_stays_short_when_a_validator_is_slower_than_its_granted_rate() {
    let mut model = Model::new(4, 1_000_000, (0..400).map(|index| index % 4));
    model.granted_rate_bytes_s = 100_000_000;
    model.run_load(5000, 17_000, 700);
    model.drain_requests();
    assert!(model.validators.iter().all(|validator| validator.max_queued_bytes < 1_000_000));
    assert!(model.get_upload_count() < model.requests.len() * 101 / 100);
}

#[test]
fn pause_of_a_mode_switch_costs_no_hedge_no_query_and_no_grant() {
    let mut model = Model::new(4, 9_000_000, vec![0; 65]);
    model.run_load(1000, 10_000, 700);
    model.is_stalled = true;
    model.run_load(1500, 10_000, 700);
    model.is_stalled = false;
    model.run_load(8000, 10_000, 700);
    model.drain_requests();
    assert_eq!(count_delayed_uploads(&model, Duration::ZERO), 0);
    assert!(model.standby_query_count <= 65, "each client tests its standby at most once");
    assert_eq!((model.get_upload_count(), model.status_query_count), (model.requests.len(), 0));
}

#[test]
fn only_a_client_that_expects_further_requests_collects_them() {
    let get_interval_ms = |request_count, latency_ms| {
        let mut submitter = create_submitter(0, 4, 0);
        (0..request_count)
            .for_each(|index| submitter.push_request(Request { index, byte_count: 700 }));
        submitter.poll_actions(Duration::ZERO, kiravale_types::Timestamp(0));
        submitter.get_batch_interval(Duration::from_millis(latency_ms)).map(|it| it.as_millis())
    };
    assert_eq!(
        [0, 1, 31, 32].map(|count| get_interval_ms(count, 128)),
        [None, None, None, Some(4)]
    );
    assert_eq!(
        [10, 64, 3000].map(|time_ms| get_interval_ms(1000, time_ms)),
        [None, Some(2), Some(5)]
    );
}
