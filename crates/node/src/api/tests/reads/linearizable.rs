//! Absences and timelines reflect every certified entry, unless the caller allows stale ones (T5).

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use futures::{FutureExt, TryFutureExt};
use kiravale_client::{Client, ClientConfig, Error};
use kiravale_types::{Position, Request, ValidatorIndex};

use crate::api::tests::cluster::{Cluster, build_config, wait_for, wait_until};

type Reads<'a> = Vec<BoxFuture<'a, Result<bool, Error>>>;

const POSITION: Position = Position(1);

/// Returns, for each read, whether it finds a record that validators have voted for but not stored.
async fn find_voted_record(
    allow_stale: bool,
    start_reads: impl for<'a> Fn(&'a Client, &'a Request) -> Reads<'a>,
) -> Vec<bool> {
    let cluster = Cluster::start().await;
    let (writer, request) =
        (cluster.create_client_without_timeout(0), cluster.sign_request(1, b""));
    cluster.submit_records(&writer, 1).await;
    cluster.is_stalled.store(true, Ordering::Relaxed);
    let _submission = writer.submit_signed(request.clone());
    wait_until(|| cluster.get_lane_request_counts()[0] == 2).await;
    let height = cluster.ledger.get_head().unwrap().header.height.next();
    for validator in &cluster.validators[1..] {
        validator.update_status(|status| status.read_barrier.height = height);
    }
    let config = ClientConfig { allow_stale, ..build_config() };
    let reader = cluster.create_configured_client(&cluster.auditor_key, config);
    let store_block = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        cluster.is_stalled.store(allow_stale, Ordering::Relaxed);
    };
    let (results, ()) =
        tokio::join!(wait_for(join_all(start_reads(&reader, &request))), store_block);
    results.into_iter().map(Result::unwrap).collect()
}

fn start_client_reads<'a>(client: &'a Client, request: &'a Request) -> Reads<'a> {
    let key = request.get_key();
    vec![
        client.get_entry(POSITION).map_ok(|it| it.is_some()).boxed(),
        client.get_outcome(key).map_ok(|it| it.into_certificate().is_some()).boxed(),
        client.read_range(POSITION, 1).map_ok(|it| !it.entries.is_empty()).boxed(),
        client.get_timeline(request.get_trade_id()).map_ok(|it| it.end > POSITION).boxed(),
        client.search_request_id(key.request_id).map_ok(|it| !it.is_empty()).boxed(),
        client.find_request(key.request_id).map_ok(|it| !it.is_empty()).boxed(),
    ]
}

#[tokio::test]
async fn a_client_omits_a_certified_record_only_with_allow_stale() {
    for allow_stale in [false, true] {
        assert_eq!(find_voted_record(allow_stale, start_client_reads).await, [!allow_stale; 6]);
    }
}

fn start_server_reads<'a>(client: &'a Client, request: &'a Request) -> Reads<'a> {
    let connect = || client.select_validator(ValidatorIndex(0));
    let (key, trade_id) = (request.get_key(), request.get_trade_id());
    vec![
        async move { Ok(connect().get_entry(POSITION).await?.is_some()) }.boxed(),
        async move { Ok(connect().get_outcome(key).await?.into_certificate().is_some()) }.boxed(),
        async move { Ok(!connect().read_range(POSITION, 1).await?.entries.is_empty()) }.boxed(),
        async move { Ok(connect().get_timeline_page(trade_id, Position(0)).await?.end > POSITION) }
            .boxed(),
    ]
}

#[tokio::test]
async fn a_server_omits_a_certified_record_only_with_allow_stale() {
    for allow_stale in [false, true] {
        assert_eq!(find_voted_record(allow_stale, start_server_reads).await, [!allow_stale; 4]);
    }
}
