//! Duplicate checks that need the disk (K551).

use kiravale_ledger::{FileFault, FileOperation, LedgerOptions};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::stream::StreamUpdate;
use kiravale_types::{Position, Request};

use super::cluster::{Cluster, wait_for, wait_until};
use super::limits::open_session;
use crate::NodeConfig;
use crate::api::session::{Outcome, Session};

const REQUEST_COUNT: u128 = 600;

/// Every third id is a new UUIDv7, which memory excludes. Every fifth request updates a stream.
fn sign_request(cluster: &Cluster, index: u128) -> Request {
    let number = match index % 3 {
        0 => index << 80 | 7 << 76,
        _ => u128::from((index as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15)),
    };
    let update = index
        .is_multiple_of(5)
        .then(|| StreamUpdate::new(format!("@member-0/{}", index % 100)).with_may_create());
    cluster.fixture.sign_updates(0, &TestConsortium::build_content(number, b""), update.as_slice())
}

/// Returns the recorded position of each of `count` submissions, by tag.
async fn receive_positions(session: &mut Session, count: u128) -> Vec<Position> {
    let mut positions = Vec::new();
    for _ in 0..count {
        match wait_for(session.receive_outcome()).await {
            (tag, Outcome::Recorded { certificate, .. }) => {
                positions.push((tag, certificate.entry.position));
            }
            (tag, _) => panic!("submission {tag} is not recorded"),
        }
    }
    positions.sort();
    positions.into_iter().map(|(_, position)| position).collect()
}

#[tokio::test]
async fn a_session_keeps_its_order_and_reads_no_run_on_its_thread() {
    let options = LedgerOptions {
        checkpoint_interval_bytes: 40_000,
        filter_cache_bytes: 0,
        ..LedgerOptions::default()
    };
    let cluster = Cluster::start_with_ledger(4, 4, NodeConfig::default(), options).await;
    let mut session = open_session(&cluster);
    let requests = Vec::from_iter((0..2 * REQUEST_COUNT).map(|it| sign_request(&cluster, it)));
    let (old_requests, new_requests) = requests.split_at(REQUEST_COUNT as usize);
    for (tag, request) in (0..).zip(old_requests) {
        session.submit_request(tag, request.as_bytes().clone());
    }
    receive_positions(&mut session, REQUEST_COUNT).await;
    let old_key = old_requests[1].get_key();
    wait_until(|| cluster.ledger.find_request_in_memory(&old_key, None).is_none()).await;

    let thread_name: &str = std::thread::current().name().unwrap().to_owned().leak();
    let thread_names: &[&str] = vec![thread_name].leak();
    let faults = Vec::from_iter((0..100).flat_map(|id| {
        ["keys", "filter", "streams"].map(|extension| {
            let path = cluster.directory.path().join(format!("index/{id:08}.{extension}"));
            FileFault { path, operation: FileOperation::Read, call_indexes: 0..u64::MAX }
                .inject_in_threads(thread_names)
        })
    }));
    // Retries and look-ups of the old requests lie between the new ones.
    for (tag, (old, new)) in (0..).zip(old_requests.iter().zip(new_requests)) {
        match tag % 2 {
            0 => session.submit_request(tag, old.as_bytes().clone()),
            _ => session.look_up_request(tag, &old.get_key(), old.get_signature()),
        }
        session.submit_request(REQUEST_COUNT as u64 + tag, new.as_bytes().clone());
    }
    let positions = receive_positions(&mut session, 2 * REQUEST_COUNT).await;
    assert_eq!(positions, Vec::from_iter((0..2 * REQUEST_COUNT as u64).map(Position)));
    assert_eq!(cluster.get_lane_request_counts()[0], requests.len());
    assert!(!faults.iter().any(|fault| fault.has_failed_call()));
}
