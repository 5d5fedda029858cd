use super::*;

fn build_sample(scheduled_ms: u64, lag_ms: u64, latency_ms: Option<u64>) -> RequestSample {
    RequestSample {
        member: ValidatorIndex(0),
        scheduled_at: Duration::from_millis(scheduled_ms),
        sent_at: Duration::from_millis(scheduled_ms + lag_ms),
        completed_at: Duration::from_millis(scheduled_ms + latency_ms.unwrap_or(60_000)),
        is_certified: latency_ms.is_some(),
        is_rejected: false,
    }
}

fn summarize_phases(
    samples: Vec<RequestSample>,
    resources: &ResourceSeries,
) -> Vec<IntervalReport> {
    let requests = RequestStatistics::new(samples);
    IntervalReport::summarize_phases(
        &Workload::build_example(),
        &requests,
        std::slice::from_ref(resources),
    )
}

#[test]
fn goodput_follows_certificates_and_latency_follows_the_schedule() {
    let samples = vec![build_sample(9_900, 50, Some(300)), build_sample(1_000, 0, Some(100))];
    let phases = summarize_phases(samples, &ResourceSeries::default());
    assert_eq!((phases[0].offered_tx_s, phases[0].goodput_tx_s), (0.2, 0.1));
    assert_eq!((phases[0].p50_ms, phases[0].p99_ms), (Some(100.0), Some(300.0)));
    assert_eq!((phases[1].start_s, phases[1].goodput_tx_s, phases[1].p50_ms), (10.0, 0.2, None));
}

#[test]
fn each_site_has_the_latency_of_its_own_requests() {
    let member = Workload::build_example().topology.iter_validators().last().unwrap();
    let far_sample = RequestSample { member, ..build_sample(0, 0, Some(300)) };
    let samples = vec![build_sample(0, 0, Some(100)), far_sample];
    let phase = &summarize_phases(samples, &ResourceSeries::default())[0];
    let medians: Vec<_> = phase.sites.iter().map(|site| site.p50_ms).collect();
    assert_eq!(medians, [Some(100.0), None, Some(300.0)]);
}

#[test]
fn each_member_has_the_count_and_the_latency_of_its_own_requests_in_each_phase() {
    let samples = [(0, 0, Some(100)), (0, 1, Some(200)), (2, 0, None), (0, 11_000, Some(900))];
    let samples = samples.map(|(member, scheduled_ms, latency_ms)| RequestSample {
        member: ValidatorIndex(member),
        ..build_sample(scheduled_ms, 0, latency_ms)
    });
    let phases = summarize_phases(samples.into(), &ResourceSeries::default());
    let list_figures = |phase: &IntervalReport| {
        Vec::from_iter(phase.members.iter().map(|it| (it.member.0, it.count, it.p50_ms, it.p99_ms)))
    };
    assert_eq!(
        list_figures(&phases[0])[..3],
        [(0, 2, Some(100.0), Some(200.0)), (1, 0, None, None), (2, 1, None, None)]
    );
    assert_eq!(list_figures(&phases[1])[0], (0, 1, Some(900.0), Some(900.0)));
}

#[test]
fn an_uncertified_request_has_infinite_latency() {
    let get_latency = |index: u64| (index < 998).then_some(index + 1);
    let samples = (0..1000).map(|index| build_sample(index, 0, get_latency(index))).collect();
    let phase = &summarize_phases(samples, &ResourceSeries::default())[0];
    assert_eq!((phase.p50_ms, phase.p99_ms, phase.p999_ms), (Some(500.0), Some(990.0), None));
    assert_eq!(phase.goodput_tx_s, 99.8);
}

#[test]
fn counts_requests_between_their_transmission_and_their_end() {
    let requests = RequestStatistics::new(vec![
        build_sample(0, 0, Some(99)),
        build_sample(0, 0, None),
        build_sample(50, 0, Some(100)),
        build_sample(90, 20, Some(100)),
    ]);
    assert_eq!(requests.count_in_flight(Duration::from_millis(100)), 2);
}

#[test]
fn the_schedule_is_missed_when_over_one_percent_is_late() {
    let compute_lag = |late_count: u64| {
        let get_lag = |index| if index < late_count { 251 } else { 1 };
        let samples = (0..1000).map(|index| build_sample(index, get_lag(index), Some(300)));
        RequestStatistics::new(samples.collect()).compute_schedule_lag()
    };
    assert_eq!(compute_lag(10), ScheduleLag { p50_ms: 1.0, p99_ms: 1.0, max_ms: 251.0 });
    assert!(compute_lag(10).describe_missed_schedule().is_none());
    assert!(compute_lag(11).describe_missed_schedule().is_some());
}

#[test]
fn interpolates_cpu_time_at_phase_boundaries() {
    let build_resources = |(time_s, validator_cpu_s, rss_mb): (u64, f64, u64)| ResourceSample {
        time: Duration::from_secs(time_s),
        validator_cpu_s,
        generator_cpu_s: time_s as f64,
        max_validator_rss_bytes: rss_mb * 1_000_000,
        max_validator_file_descriptor_count: 0,
    };
    let samples = [(0, 100.0, 10), (8, 116.0, 30), (12, 156.0, 20), (30, 192.0, 25)];
    let phases = summarize_phases(Vec::new(), &ResourceSeries(samples.map(build_resources).into()));
    assert_eq!((phases[0].validator_cpu_cores, phases[0].generator_cpu_cores), (3.6, 1.0));
    assert_eq!((phases[0].max_validator_rss_mb, phases[1].max_validator_rss_mb), (30.0, 20.0));
}

#[test]
fn the_trend_shows_a_leak_and_ignores_a_burst() {
    let build_resources = |time_s: u64| ResourceSample {
        time: Duration::from_secs(time_s),
        max_validator_rss_bytes: if time_s % 20 < 5 { 900_000_000 } else { 100_000_000 },
        max_validator_file_descriptor_count: time_s as usize,
        ..ResourceSample::default()
    };
    let resources = [ResourceSeries((0..=240).map(build_resources).collect())];
    let samples = (0..240).map(|time_s| build_sample(time_s * 1000, 0, Some(100 + time_s / 20)));
    let requests = RequestStatistics::new(samples.collect());
    let seconds =
        IntervalReport::summarize_seconds(Duration::from_secs(240), &requests, &resources);

    let trend = TrendWindow::summarize_timeline(&seconds);
    assert_eq!(trend.len(), 12);
    for (index, window) in (0..).map(f64::from).zip(trend) {
        assert_eq!((window.start_s, window.p50_ms), (20.0 * index, Some(100.0 + index)));
        assert_eq!(window.max_validator_rss_mb, 100.0);
        assert_eq!(window.max_validator_file_descriptor_count, 20.0 * index + 10.0);
    }
    assert_eq!(TrendWindow::summarize_timeline(&seconds[..119]), []);
}

#[test]
fn samples_a_live_process() {
    let sample = ResourceSampler::default().take_sample(Duration::ZERO, &[std::process::id()]);
    assert!(sample.validator_cpu_s > 0.0 && sample.generator_cpu_s >= sample.validator_cpu_s);
    assert!(sample.max_validator_rss_bytes > 0 && sample.max_validator_file_descriptor_count >= 3);
}

#[test]
fn each_phase_has_its_window_of_the_lowest_goodput() {
    let get_latency_ms = |time_ms| if (6000..8000).contains(&time_ms) { 8000 - time_ms } else { 0 };
    let samples =
        (0..10_000).map(|time_ms| build_sample(time_ms, 0, Some(get_latency_ms(time_ms))));
    let phase = &summarize_phases(samples.collect(), &ResourceSeries::default())[0];
    let expected = GoodputWindow { start_s: 3.0, offered_tx_s: 1000.0, goodput_tx_s: 600.0 };
    assert_eq!((phase.goodput_tx_s, phase.min_goodput_window), (1000.0, Some(expected)));
}

#[test]
fn goodput_window_spans_two_phases_only_if_their_rates_are_equal() {
    let times_ms = (0..10_000).step_by(1000).chain(10_000..20_000);
    let samples = times_ms.map(|time_ms| build_sample(time_ms, 0, Some(300)));
    let (requests, mut workload) =
        (RequestStatistics::new(samples.collect()), Workload::build_example());
    let first_phase = workload.load[0];
    for (factor, expected) in [(1000.0, (10.0, 940.0)), (1.0, (5.3, 1.0))] {
        let mut second_phase = first_phase;
        second_phase.rate.0 *= factor;
        workload.load = vec![first_phase, second_phase];
        let phases = IntervalReport::summarize_phases(&workload, &requests, &[]);
        let window = phases[1].min_goodput_window.unwrap();
        assert_eq!((window.start_s, window.goodput_tx_s), expected);
    }
}
