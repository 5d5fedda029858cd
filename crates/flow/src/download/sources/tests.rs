use super::*;

const SOURCES: [ValidatorIndex; 3] = [ValidatorIndex(2), ValidatorIndex(0), ValidatorIndex(1)];
const NOW: Duration = Duration::from_secs(1000);

fn create_selector(weak_quorum: usize) -> SourceSelector {
    let mut selector = SourceSelector::new(weak_quorum);
    selector.set_time(NOW);
    selector
}

#[test]
fn selects_by_latency_and_request_count() {
    let mut selector = create_selector(2);
    assert_eq!(selector.select_source(SOURCES), Some(SOURCES[0]));
    selector.start_request(SOURCES[0], NOW);
    assert_eq!(selector.select_source(SOURCES), Some(SOURCES[1]));
    selector.record_chunk(SOURCES[1], MIN_TIMEOUT / 2);
    selector.record_failure(SOURCES[2]);
    assert_eq!(selector.select_source(SOURCES), Some(SOURCES[0]));
}

#[test]
fn an_excluded_source_is_the_last_choice_of_the_next_session() {
    let mut selector = create_selector(2);
    selector.exclude_source(SOURCES[0]);
    assert_eq!(selector.select_source([SOURCES[0]]), None);
    selector.start_session();
    assert_eq!(selector.select_source([SOURCES[0]]), Some(SOURCES[0]));
    assert_eq!(selector.select_source(SOURCES), Some(SOURCES[1]));
}

#[test]
fn retransmissions_on_a_distant_link_do_not_shrink_the_window() {
    for (lowest_ms, usual_ms, expected_window) in
        [(400, 1600, MAX_WINDOW), (10, 1600, MIN_WINDOW), (2000, 8000, MIN_WINDOW)]
    {
        let mut selector = create_selector(2);
        for latency_ms in [lowest_ms].into_iter().chain([usual_ms; MAX_WINDOW]) {
            selector.record_chunk(SOURCES[0], Duration::from_millis(latency_ms));
        }
        assert_eq!(selector.window, expected_window, "lowest_ms = {lowest_ms}");
    }
}

#[test]
fn ranges_are_short_at_first_on_a_slow_link_and_after_an_overdue_header() {
    let mut selector = create_selector(2);
    assert_eq!(selector.get_range_bytes(), CHUNK_BYTES);
    (0..10).for_each(|_| selector.record_range(true));
    assert_eq!(selector.get_range_bytes(), 4 << 20);
    (0..MAX_WINDOW).for_each(|_| selector.record_chunk(SOURCES[0], DEFAULT_LATENCY));
    (0..2).for_each(|_| selector.record_range(true));
    assert_eq!(selector.get_range_bytes(), RANGE_BYTES);
    selector.record_range(false);
    assert_eq!(selector.get_range_bytes(), 8 << 20);
}

#[test]
fn a_source_with_a_backlog_gets_no_request_while_a_busier_one_keeps_up() {
    let mut selector = create_selector(2);
    for (source, latency_s, request_count) in [(SOURCES[0], 10, 5), (SOURCES[1], 3, 30)] {
        selector.record_chunk(source, Duration::from_secs(latency_s));
        (0..request_count).for_each(|_| selector.start_request(source, NOW));
    }
    assert_eq!(selector.select_source([SOURCES[0], SOURCES[1]]), Some(SOURCES[1]));
}

#[test]
fn the_only_source_without_a_backlog_does_not_get_all_requests_of_a_range() {
    let mut selector = create_selector(2);
    for (source, latency_ms) in [(SOURCES[0], 200), (SOURCES[1], 200), (SOURCES[1], 2000)] {
        selector.record_chunk(source, Duration::from_millis(latency_ms));
    }
    selector.record_chunk_interval(SOURCES[0], NOW - Duration::from_millis(200));
    selector.start_request(SOURCES[1], NOW);
    for _ in 0..20 {
        let source = selector.select_source([SOURCES[0], SOURCES[1]]).unwrap();
        selector.start_request(source, NOW);
    }
    assert!(selector.sources[&SOURCES[1]].start_times.len() > 1);
}

#[test]
fn the_requests_in_flight_follow_the_recent_arrivals() {
    let mut selector = create_selector(2);
    (0..MAX_WINDOW).for_each(|_| selector.record_chunk(SOURCES[0], DEFAULT_LATENCY));
    selector.arrival_times.extend([NOW - MAX_QUEUE_DURATION; 20]);
    selector.arrival_times.extend([NOW; 3]);
    while !selector.is_window_full() {
        selector.start_request(SOURCES[0], NOW);
    }
    assert_eq!(selector.count_requests(), MIN_WINDOW + 3);
}

#[test]
fn slow_sources_beside_a_fast_one_change_neither_the_window_nor_the_hedge_delay() {
    let mut selector = create_selector(2);
    (0..10).for_each(|_| selector.record_chunk(SOURCES[2], DEFAULT_LATENCY));
    for &source in &SOURCES[..2] {
        selector.record_chunk(source, 4 * MIN_TIMEOUT);
    }
    assert_eq!(selector.window, MIN_WINDOW + 10);
    assert_eq!(selector.get_hedge_delay(&SOURCES, 4), MIN_TIMEOUT);
}

#[test]
fn a_member_that_waits_for_a_hung_source_does_not_raise_the_hedge_delay() {
    let (mut selector, started_at) = (create_selector(2), NOW - MIN_TIMEOUT);
    selector.start_request(SOURCES[0], started_at);
    selector.start_shared_request(SOURCES[1], started_at);
    selector.record_shared_chunk(SOURCES[1], MIN_TIMEOUT);
    assert_eq!(selector.get_hedge_delay(&SOURCES, 4), MIN_TIMEOUT);
}

#[test]
fn the_bytes_in_flight_follow_the_rate_of_the_link() {
    for (bytes_per_s, round_trip_s, expected_bytes) in [
        (100e3, 0.3, 100_000..600_000),
        (1e9, 0.3, 64 << 20..u64::MAX),
        (1e9, 5.0, 2 << 20..u64::MAX),
    ] {
        let mut selector = create_selector(11);
        let count_bytes = |it: &SourceSelector| it.window as u64 * it.get_chunk_bytes();
        assert!(count_bytes(&selector) < 2 * CHUNK_BYTES);
        selector.record_response(SOURCES[0], Duration::from_secs_f64(round_trip_s));
        for source in (0..30).cycle().take(200).map(ValidatorIndex) {
            let latency_s = round_trip_s + count_bytes(&selector) as f64 / bytes_per_s;
            selector.record_chunk(source, Duration::from_secs_f64(latency_s));
        }
        let byte_count = count_bytes(&selector);
        assert!(expected_bytes.contains(&byte_count), "{byte_count} bytes at {bytes_per_s} B/s");
    }
}

#[test]
fn short_chunks_on_a_slow_link_justify_only_twice_their_length() {
    let (mut selector, latency) = (create_selector(11), MIN_TIMEOUT);
    let nominal_bytes = selector.get_chunk_bytes();
    for _ in 0..MAX_WINDOW {
        if selector.is_sample(nominal_bytes, latency) {
            selector.record_chunk(SOURCES[0], latency);
        }
    }
    assert!(selector.get_chunk_bytes() < 3 * nominal_bytes);
}

#[test]
fn requests_to_sources_that_seem_silent_still_raise_the_hedge_delay() {
    let mut selector = create_selector(2);
    for &source in &SOURCES[..2] {
        selector.start_request(source, NOW - MIN_TIMEOUT);
    }
    assert!(selector.get_hedge_delay(&SOURCES[2..], 4) >= 4 * MIN_TIMEOUT);
}

fn advance_time(selector: &mut SourceSelector, duration: Duration) {
    selector.set_time(selector.now + duration);
}

#[test]
fn only_successive_slow_responses_keep_the_hedge_delay_raised() {
    let (mut selector, latency) = (create_selector(2), Duration::from_secs(10));
    for expected_delay in [MIN_TIMEOUT, 4 * latency] {
        advance_time(&mut selector, latency);
        SOURCES.into_iter().for_each(|source| selector.record_chunk(source, latency));
        advance_time(&mut selector, RESPONSE_RETENTION);
        assert_eq!(selector.get_hedge_delay(&SOURCES, 4), expected_delay);
    }
}

#[test]
fn only_a_weak_quorum_of_slow_sources_raises_the_hedge_delay() {
    let mut selector = create_selector(2);
    selector.record_chunk(SOURCES[0], MAX_TIMEOUT);
    selector.start_request(SOURCES[0], NOW - MIN_TIMEOUT);
    assert_eq!(selector.get_hedge_delay(&SOURCES, 4), MIN_TIMEOUT);
    let started_at = NOW - MIN_TIMEOUT;
    selector.start_request(SOURCES[1], started_at);
    assert!(selector.get_hedge_delay(&SOURCES, 4) >= 4 * MIN_TIMEOUT);
    selector.end_request(SOURCES[1], started_at);
    selector.record_chunk(SOURCES[1], MIN_TIMEOUT);
    assert_eq!(selector.get_hedge_delay(&SOURCES, 4), 4 * MIN_TIMEOUT);
    selector.record_chunk(SOURCES[1], Duration::from_millis(10));
    assert_eq!(selector.get_hedge_delay(&SOURCES, 4), MIN_TIMEOUT);
}
