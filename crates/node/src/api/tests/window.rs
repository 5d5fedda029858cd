//! The division of the lane's window under overload (L5).

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use kiravale_types::ValidatorIndex;

use crate::api::window::SharedWindow;

const WINDOW_REQUEST_COUNT: usize = 120;
const REQUEST_BYTES: usize = 100;

/// Each step frees the oldest request, then offers one request for each element of `offers`.
/// Returns the number of requests that each member holds at the end.
fn simulate_overload(offers: &[u16]) -> [usize; 4] {
    let (window, now) = (SharedWindow::new(ValidatorIndex(0), 4), Instant::now());
    let mut lane = VecDeque::new();
    for _ in 0..10 * WINDOW_REQUEST_COUNT {
        lane.pop_front();
        for &member in offers {
            let free_bytes = (WINDOW_REQUEST_COUNT - lane.len()) * REQUEST_BYTES;
            let reservation =
                window.reserve_bytes(ValidatorIndex(member), REQUEST_BYTES, free_bytes, now);
            if let Some(mut reservation) = reservation {
                reservation.mark_in_lane();
                lane.push_back((member, reservation));
            }
        }
    }
    [0, 1, 2, 3].map(|member| lane.iter().filter(|(holder, _)| *holder == member).count())
}

#[test]
fn own_member_alone_gets_the_whole_window() {
    assert_eq!(simulate_overload(&[0, 0]), [WINDOW_REQUEST_COUNT, 0, 0, 0]);
}

#[test]
fn flooding_member_gets_only_its_share() {
    let offers = [[1; 50].as_slice(), &[2, 3, 0]].concat();
    assert_eq!(simulate_overload(&offers), [60, 20, 20, 20]);
}

#[test]
fn early_refusals_follow_the_backlog_and_spare_smaller_members() {
    let (window, now) = (SharedWindow::new(ValidatorIndex(0), 4), Instant::now());
    let _reservation = window.reserve_bytes(ValidatorIndex(1), 100, 1000, now).unwrap();
    let count_refusals = |member, backlog_ms, is_ordered| {
        let (member, backlog) = (ValidatorIndex(member), Duration::from_millis(backlog_ms));
        (0..1000).filter(|_| window.should_refuse_early(member, backlog, is_ordered)).count()
    };
    assert_eq!([0, 20, 200].map(|backlog_ms| count_refusals(1, backlog_ms, false)), [0, 10, 100]);
    assert_eq!([250, 450].map(|backlog_ms| count_refusals(1, backlog_ms, true)), [0, 100]);
    assert_eq!(count_refusals(0, 200, false), 0);
}

#[test]
fn unverified_requests_count_against_the_window() {
    let (window, now) = (SharedWindow::new(ValidatorIndex(0), 4), Instant::now());
    let reservation = window.reserve_bytes(ValidatorIndex(0), 600, 1000, now).unwrap();
    assert!(window.reserve_bytes(ValidatorIndex(0), 600, 1000, now).is_none());
    drop(reservation);
    assert!(window.reserve_bytes(ValidatorIndex(0), 600, 1000, now).is_some());
}
