//! The scheduler in simulated time.

use futures::FutureExt;
use futures::future::join_all;
use tokio::io::AsyncWriteExt;
use tokio::time::{sleep, timeout};

use super::TrafficClass::*;
use super::*;

const DURATION: Duration = Duration::from_secs(5);

fn start_uplink() -> Uplink {
    let uplink = Uplink::new(NonZeroU32::new(100).unwrap());
    tokio::spawn(uplink.clone().run_scheduler());
    uplink
}

/// Writes without a pause for [`DURATION`], and returns the percentage of the pace that it got.
async fn saturate_uplink(uplink: Uplink, class: TrafficClass) -> f64 {
    let mut stream = PacedStream::new(tokio::io::sink(), Some(uplink.clone()), || class);
    let (bytes, mut written_bytes) = (vec![0; 1 << 20], 0);
    let write_forever = async {
        loop {
            written_bytes += add_tcp_headers(stream.write(&bytes).await.unwrap());
        }
    };
    let _ = timeout(DURATION, write_forever).await;
    100.0 * uplink.compute_duration(written_bytes).div_duration_f64(DURATION)
}

#[tokio::test(start_paused = true)]
async fn highest_class_gets_what_the_minimum_shares_leave_and_its_senders_share_that_evenly() {
    let cases: [&[(TrafficClass, f64)]; 5] = [
        &[(Read, 100.0)],
        &[(CatchUp, 10.0), (Batch, 30.0), (Batch, 30.0), (Batch, 30.0)],
        &[(Batch, 30.0), (Reply, 70.0)],
        &[(Read, 5.0), (CatchUp, 10.0), (Batch, 30.0), (Reply, 10.0), (UrgentBatch, 45.0)],
        &[(Batch, 30.0), (Control, 35.0), (Control, 35.0)],
    ];
    for senders in cases {
        let uplink = start_uplink();
        let tasks = senders.iter().map(|it| tokio::spawn(saturate_uplink(uplink.clone(), it.0)));
        let shares: Vec<_> = join_all(tasks).await.into_iter().map(Result::unwrap).collect();
        let is_expected = shares.iter().zip(senders).all(|(share, it)| (share - it.1).abs() < 1.5);
        assert!(is_expected, "shares are {shares:?}, expected {senders:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn control_frame_leaves_at_once_and_finds_a_short_queue_on_a_full_uplink() {
    let uplink = start_uplink();
    for class in [UrgentBatch, Reply, Batch, CatchUp, Read].repeat(30) {
        tokio::spawn(saturate_uplink(uplink.clone(), class));
    }
    // 3 ms of lead, and one turn of 3 ms with its packet headers.
    require_short_queue(&uplink, Duration::from_micros(6250)).await;
}

#[tokio::test(start_paused = true)]
async fn control_frame_finds_a_queue_below_5_ms_behind_turns_of_1_ms() {
    let uplink = start_uplink();
    let byte_count = add_tcp_headers(uplink.get_pace() as usize / 1000);
    for class in [UrgentBatch, Reply, Batch, CatchUp, Read].repeat(30) {
        let uplink = uplink.clone();
        tokio::spawn(async move {
            loop {
                uplink.wait_for_turn(TurnRequest::new(class, byte_count)).await;
            }
        });
    }
    require_short_queue(&uplink, Duration::from_millis(5)).await;
}

async fn require_short_queue(uplink: &Uplink, max_delay: Duration) {
    for _ in 0..100 {
        sleep(Duration::from_millis(7)).await;
        let queueing_delay = uplink.0.state.lock().drained_at - Instant::now();
        assert!(queueing_delay < max_delay, "{queueing_delay:?}");
        assert!(uplink.wait_for_turn(TurnRequest::new(Control, 300)).now_or_never().is_some());
    }
}

/// Takes 40 turns of 1 ms for bytes that were queued at `queued_at`, and returns when it got the last.
async fn send_backlog(uplink: Uplink, queued_at: Instant) -> Instant {
    let byte_count = uplink.get_pace() as usize / 1000;
    for _ in 0..40 {
        uplink.wait_for_turn(TurnRequest { class: Batch, byte_count, queued_at }).await;
    }
    Instant::now()
}

#[tokio::test(start_paused = true)]
async fn oldest_bytes_leave_first_however_many_senders_wait() {
    let (uplink, start_time) = (start_uplink(), Instant::now());
    sleep(Duration::from_millis(1)).await;
    for _ in 0..30 {
        tokio::spawn(send_backlog(uplink.clone(), Instant::now()));
    }
    let duration = tokio::spawn(send_backlog(uplink, start_time)).await.unwrap() - start_time;
    assert!(duration <= Duration::from_millis(45), "{duration:?}");
}

#[tokio::test(start_paused = true)]
async fn late_thread_loses_no_link_time_and_catches_up_by_a_bounded_burst() {
    for (lateness_ms, expected_ms) in [(0, 36), (15, 36), (100, 121)] {
        let (uplink, start_time) = (start_uplink(), Instant::now());
        let sender = tokio::spawn(send_backlog(uplink.clone(), start_time));
        sleep(Duration::from_millis(5)).await;
        tokio::time::advance(Duration::from_millis(lateness_ms)).await;
        uplink.wait_for_turn(TurnRequest::new(Control, 1)).await;
        let duration_ms = (sender.await.unwrap() - start_time).as_millis();
        assert!(duration_ms.abs_diff(expected_ms) <= 2, "{duration_ms} ms, expected {expected_ms}");
    }
}
