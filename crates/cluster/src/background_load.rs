//! A light, steady load that keeps its certificates, for the demo and for end-to-end tests.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kiravale_client::{Client, Record};
use kiravale_types::{CommitCertificate, EntryKind};
use tokio::sync::{oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::LocalCluster;

/// The load pauses while this many requests are uncertified.
const MAX_PENDING_REQUESTS: usize = 10_000;
const PAYLOAD_BYTES: usize = 450;

/// Submits records from all of a cluster's clients in turn. Dropping it cancels the submissions.
#[derive(Debug)]
pub struct BackgroundLoad {
    task: JoinSet<Result<Vec<CertifiedRequest>>>,
    stop_sender: oneshot::Sender<()>,
    certified_count: watch::Receiver<usize>,
}

/// One request of a [`BackgroundLoad`].
#[derive(Debug, Clone)]
pub struct CertifiedRequest {
    /// When it was submitted.
    pub submitted_at: Instant,
    /// When the SDK returned the verified certificate.
    pub certified_at: Instant,
    /// The certificate.
    pub certificate: CommitCertificate,
}

impl BackgroundLoad {
    /// Starts to submit `requests_per_second`, which must be positive.
    pub fn start(cluster: &LocalCluster, requests_per_second: u32) -> Result<Self> {
        let keys = cluster.get_directory().get_client_keys();
        let clients = keys.iter().map(|key| cluster.create_client(key)).collect::<Result<_>>()?;
        let (stop_sender, stop_receiver) = oneshot::channel();
        let (count_sender, certified_count) = watch::channel(0);
        let interval = Duration::from_secs(1) / requests_per_second;
        let mut task = JoinSet::new();
        task.spawn(generate_load(clients, interval, stop_receiver, count_sender));
        Ok(Self { task, stop_sender, certified_count })
    }

    /// Waits until `count` more requests are certified.
    pub async fn wait_for_certificates(&mut self, count: usize, timeout: Duration) -> Result<()> {
        let target_count = *self.certified_count.borrow() + count;
        let target = self.certified_count.wait_for(|&count| count >= target_count);
        let has_ended = tokio::time::timeout(timeout, target)
            .await
            .with_context(|| format!("fewer than {count} requests were certified in {timeout:?}"))?
            .is_err();
        if has_ended {
            join_task(&mut self.task).await?;
        }
        Ok(())
    }

    /// Stops submitting and waits until every request is certified. Returns the requests in the
    /// order of their certificates' arrival.
    pub async fn drain_requests(mut self, timeout: Duration) -> Result<Vec<CertifiedRequest>> {
        drop(self.stop_sender);
        tokio::time::timeout(timeout, join_task(&mut self.task))
            .await
            .with_context(|| format!("requests are still uncertified after {timeout:?}"))?
    }
}

async fn join_task<T: 'static>(task: &mut JoinSet<Result<T>>) -> Result<T> {
    task.join_next().await.context("the load has already failed")??
}

async fn generate_load(
    clients: Vec<Client>,
    interval: Duration,
    mut stop_receiver: oneshot::Receiver<()>,
    count_sender: watch::Sender<usize>,
) -> Result<Vec<CertifiedRequest>> {
    let mut timer = tokio::time::interval(interval);
    let mut senders = clients.iter().cycle().enumerate();
    let mut pending = FuturesUnordered::new();
    let mut requests = Vec::new();
    let mut is_stopped = false;
    while !is_stopped || !pending.is_empty() {
        tokio::select! {
            _ = &mut stop_receiver, if !is_stopped => is_stopped = true,
            _ = timer.tick(), if !is_stopped && pending.len() < MAX_PENDING_REQUESTS => {
                let (request_index, client) = senders.next().context("the cluster has no clients")?;
                pending.push(submit_record(client, request_index));
            }
            Some(request) = pending.next() => {
                requests.push(request?);
                count_sender.send_replace(requests.len());
            }
        }
    }
    Ok(requests)
}

async fn submit_record(client: &Client, request_index: usize) -> Result<CertifiedRequest> {
    let payload = rand::random::<[u8; PAYLOAD_BYTES]>().to_vec();
    let record = Record::new(EntryKind::ShipmentHandoff, format!("LOAD-{request_index}"), payload);
    let submitted_at = Instant::now();
    let certificate =
        client.submit(record).await.with_context(|| format!("request {request_index} failed"))?;
    Ok(CertifiedRequest { submitted_at, certified_at: Instant::now(), certificate })
}
