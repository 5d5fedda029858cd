//! The loss model against measurements of real connections, and its individual rules.

use std::time::Duration;

use kiravale_network::emulation::{LinkConditions, TcpModel};

const LINK: LinkConditions = LinkConditions {
    delay_ms: 100.0,
    jitter_ms: 0.0,
    loss_percent: 0.0,
    loss_burst_length: 0.0,
    is_blocked: false,
    is_udp_blocked: false,
};

/// Writes `write_bytes` every `interval_ms`, and returns each write's delay above `delay_ms`.
fn simulate_writes(
    seed: u64,
    link: LinkConditions,
    (write_bytes, interval_ms): (usize, u64),
    write_count: u32,
) -> Vec<f64> {
    let mut model = TcpModel::new(seed);
    let interval = Duration::from_millis(interval_ms);
    let (mut delays_ms, mut delivered_bytes) = (Vec::new(), 0);
    for index in 0..=write_count {
        let now = if index < write_count { interval * index } else { Duration::MAX };
        while let Some(deadline) = model.get_deadline().filter(|&deadline| deadline <= now) {
            delivered_bytes += model.take_delivered_bytes(deadline, &link);
            for write_index in delays_ms.len()..delivered_bytes / write_bytes {
                let delay = deadline - interval * write_index as u32;
                delays_ms.push(delay.as_micros() as f64 / 1e3 - link.delay_ms);
            }
        }
        if index < write_count {
            model.send_bytes(now, write_bytes, &link);
        }
    }
    assert_eq!(delays_ms.len(), write_count as usize);
    delays_ms
}

fn compute_percentiles(mut values: Vec<f64>) -> [f64; 3] {
    values.sort_by(f64::total_cmp);
    [50, 90, 99].map(|percent| values[values.len() * percent / 100])
}

/// The rows are p50, p90 and p99 of three real BBR connections that carried 8 KB every 10 ms over
/// a 200 ms round trip. The model must be within a factor of two of every one of them.
#[test]
fn delays_match_real_bbr_connections() {
    let measurements = [
        (0.1, [(1.0, 1.0), (117.0, 131.0), (389.0, 540.0)]),
        (1.0, [(96.0, 134.0), (203.0, 327.0), (412.0, 488.0)]),
    ];
    for (loss_percent, ranges_ms) in measurements {
        for seed in 0..5 {
            let link = LinkConditions { loss_percent, ..LINK };
            let percentiles = compute_percentiles(simulate_writes(seed, link, (8192, 10), 60_000));
            println!("loss_percent {loss_percent}, seed {seed}: {percentiles:?} ms");
            for (delay_ms, (min_ms, max_ms)) in percentiles.into_iter().zip(ranges_ms) {
                // The measurements have a resolution of 1 ms.
                let delay_ms = delay_ms.max(1.0);
                assert!(
                    (max_ms / 2.0..=min_ms * 2.0).contains(&delay_ms),
                    "{delay_ms} ms, measured {min_ms} to {max_ms} ms"
                );
            }
        }
    }
}

#[test]
fn seed_determines_the_delays() {
    let link = LinkConditions { loss_percent: 1.0, jitter_ms: 2.0, ..LINK };
    let simulate_seed = |seed| simulate_writes(seed, link, (8192, 10), 1000);
    assert_eq!(simulate_seed(1), simulate_seed(1));
    assert_ne!(simulate_seed(1), simulate_seed(2));
}

#[test]
fn lossless_link_adds_only_jitter() {
    let delays_ms = simulate_writes(0, LinkConditions { jitter_ms: 2.0, ..LINK }, (8192, 10), 5000);
    assert!(delays_ms.iter().all(|delay_ms| (0.0..=2.0).contains(delay_ms)));
    assert!((0.9..1.1).contains(&compute_percentiles(delays_ms)[0]));
}

#[test]
fn quiet_link_recovers_by_doubling_timeouts() {
    let link = LinkConditions { loss_percent: 10.0, ..LINK };
    let delays_ms = simulate_writes(0, link, (100, 60_000), 20_000);
    for (expected_ms, expected_count) in [(0.0, 18_000.0), (400.0, 1800.0), (1200.0, 180.0)] {
        let count = delays_ms.iter().filter(|&&delay_ms| delay_ms == expected_ms).count();
        assert!(
            (0.8..1.2).contains(&(count as f64 / expected_count)),
            "{count} x {expected_ms} ms"
        );
    }
}

#[test]
fn blocked_link_delivers_at_the_first_retransmission_after_the_partition() {
    let blocked = LinkConditions { is_blocked: true, ..LINK };
    let mut model = TcpModel::new(0);
    model.send_bytes(Duration::ZERO, 10, &LINK);
    model.send_bytes(Duration::ZERO, 20, &blocked);
    model.send_bytes(Duration::from_millis(50), 30, &blocked);
    let steps = [
        (100, blocked, 10),
        (400, blocked, 0),
        (1200, blocked, 0),
        (2200, LINK, 0),
        (2300, LINK, 50),
    ];
    for (time_ms, link, expected_bytes) in steps {
        let now = Duration::from_millis(time_ms);
        assert_eq!(model.get_deadline(), Some(now));
        assert_eq!(model.take_delivered_bytes(now, &link), expected_bytes);
    }
    assert_eq!(model.get_deadline(), None);
}
