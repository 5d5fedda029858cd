//! Sends a schedule's requests at their times, whatever the cluster does.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt};
use kiravale_client::{Client, Consortium};
use kiravale_types::{SecretKey, Timestamp, ValidatorIndex};
use rand::RngExt;
use tokio::sync::SetOnce;
use tokio::time::{sleep_until, timeout};
use tokio_util::task::TaskTracker;

use super::requests::{RequestParameters, SignedRequests};
use super::worker::Workers;
use super::{Arrival, Participant, Schedule, record_result};
use crate::history::{Purpose, Recorder};
use crate::workload::Workload;

/// The load of one thread, which leaves it about half idle.
const REQUESTS_PER_S_PER_THREAD: f64 = 5000.0;
const CLIENTS_PER_THREAD: usize = 1000;
/// One thread for all clients would be the busiest of a run, and so the first to miss its schedule on
/// contended processors. An expired request also costs f + 1 queries, and at first as many connections (R3).
const MIN_THREAD_COUNT: usize = 4;
const CONCURRENT_CONNECT_COUNT: usize = 128;
/// Without `request_deadline_s`, a request outlives the run by this much.
const LIFETIME_MARGIN: Duration = Duration::from_secs(3600);
/// The number of requests whose signing time predicts that of all.
const SIGNING_SAMPLE_COUNT: usize = 10_000;

/// What a load generator needs to know about a cluster.
pub struct LoadSetup {
    /// The ledger and its validators' addresses.
    pub consortium: Arc<Consortium>,
    /// One element per client index of the schedule.
    pub clients: Vec<Participant>,
    /// Receives every submission.
    pub recorder: Recorder,
    /// Whether request ids are UUIDv4, instead of UUIDv7 that increase per client.
    pub has_random_ids: bool,
    /// The shares of the requests with a stream update.
    pub streams: kiravale_workload::Streams,
    /// Time 0, if several machines must agree on it. Otherwise it is as soon as possible.
    pub start: Option<Instant>,
}

/// A running schedule.
pub struct LoadGenerator {
    workers: Workers,
    state: Arc<LoadState>,
    start: Instant,
}

struct LoadState {
    arrivals: Vec<Arrival>,
    requests: SignedRequests,
    clients: Vec<LoadClient>,
    /// For each request that another depends on: when it ended, and whether it was certified.
    completions: HashMap<u32, SetOnce<(Instant, bool)>>,
    recorder: Recorder,
    tasks: TaskTracker,
}

struct LoadClient {
    client: Client,
    /// Has the same key and prefers another validator. It connects on first use.
    duplicate_client: Client,
    worker_index: usize,
}

impl LoadGenerator {
    /// Connects every client to its own validator, signs the schedule, and starts it once
    /// `wait_until_ready` returns.
    pub async fn start(
        workload: &Workload,
        schedule: Schedule,
        setup: LoadSetup,
        wait_until_ready: impl AsyncFn() -> Result<()>,
    ) -> Result<Self> {
        let peak_rate = workload.load.iter().map(|phase| phase.rate.0).fold(0.0, f64::max);
        let thread_count = ((peak_rate / REQUESTS_PER_S_PER_THREAD).ceil() as usize)
            .max(setup.clients.len() / CLIENTS_PER_THREAD)
            .max(MIN_THREAD_COUNT);
        let workers = Workers::start("load", thread_count)?;
        let clients = connect_clients(workload, &setup, &workers).await?;

        let deadline = workload.request_deadline_s.map(|deadline| deadline.0);
        let predicts_start = deadline.is_some() && setup.start.is_none();
        let lead = setup.start.map_or(Duration::ZERO, |start| start - Instant::now());
        if predicts_start {
            // The expiry times depend on time 0, which must therefore be predictable.
            wait_until_ready().await?;
        }
        let first_offset = schedule.arrivals.first().map_or(Duration::ZERO, |first| first.offset);
        let parameters = RequestParameters {
            ledger_id: *setup.consortium.get_committee().get_ledger_id(),
            // The shares of a remote run differ in their first arrival.
            seed: workload.derive_rng("payloads", first_offset.as_nanos() as usize).random(),
            planned_start: Timestamp::read_system_clock().saturating_add(lead),
            // The SDK stops retrying and queries the outcome when a request expires (R3).
            lifetime: deadline.unwrap_or(workload.duration_s.0 + LIFETIME_MARGIN),
            has_random_ids: setup.has_random_ids,
            streams: setup.streams,
        };
        let keys: Vec<_> = setup.clients.iter().map(|client| client.key.clone()).collect();
        let arrivals = schedule.arrivals;
        let sign_requests = move || {
            let signed = if predicts_start {
                sign_for_future_start(&arrivals, &keys, parameters)
            } else {
                (SignedRequests::sign(&arrivals, &keys, parameters), Instant::now())
            };
            (arrivals, signed)
        };
        let (arrivals, (requests, earliest_start)) =
            tokio::task::spawn_blocking(sign_requests).await?;

        let dependencies = arrivals.iter().filter_map(|arrival| arrival.dependency);
        let completions = dependencies.map(|index| (index, SetOnce::new())).collect();
        let (recorder, tasks) = (setup.recorder, TaskTracker::new());
        let state =
            Arc::new(LoadState { arrivals, requests, clients, completions, recorder, tasks });
        if !predicts_start {
            wait_until_ready().await?;
        }
        sleep_until(setup.start.unwrap_or(earliest_start).into()).await;
        let start = setup.start.unwrap_or_else(Instant::now);
        for worker_index in 0..workers.get_count() {
            let task = state.clone().run_schedule(worker_index, start);
            state.tasks.spawn_on(task, workers.get_handle(worker_index));
        }
        state.tasks.close();
        Ok(Self { workers, state, start })
    }

    /// Returns time 0.
    pub fn get_start(&self) -> Instant {
        self.start
    }

    /// Waits until every request has ended, or until none has ended for `progress_timeout`, and
    /// disconnects the clients. Afterwards every submission is recorded.
    pub async fn drain(self, progress_timeout: Duration) {
        let tasks = &self.state.tasks;
        let mut task_count = usize::MAX;
        while tasks.len() < task_count {
            task_count = tasks.len();
            if timeout(progress_timeout, tasks.wait()).await.is_ok() {
                break;
            }
        }
        self.workers.stop().await;
    }
}

impl LoadState {
    async fn run_schedule(self: Arc<Self>, worker_index: usize, start: Instant) {
        for (index, arrival) in self.arrivals.iter().enumerate() {
            if self.clients[arrival.client as usize].worker_index != worker_index {
                continue;
            }
            let scheduled_at = start + arrival.offset;
            if Instant::now() < scheduled_at {
                sleep_until(scheduled_at.into()).await;
            } else {
                tokio::task::consume_budget().await;
            }
            match arrival.dependency {
                None => self.submit_request(index, Purpose::Original, scheduled_at),
                Some(dependency) => {
                    self.tasks.spawn(self.clone().submit_dependent(
                        index,
                        dependency,
                        scheduled_at,
                    ));
                }
            }
        }
    }

    /// It is not asynchronous, so that a client's requests reach the SDK in the order of their ids.
    fn submit_request(self: &Arc<Self>, index: usize, purpose: Purpose, scheduled_at: Instant) {
        let arrival = &self.arrivals[index];
        let request = self.requests.build_request(index, arrival);
        let pending = self.recorder.start_submission(&request, purpose, scheduled_at);
        let submission = self.clients[arrival.client as usize].client.submit_signed(request);
        let state = self.clone();
        self.tasks.spawn(async move {
            let result = submission.await;
            record_result(pending, &result);
            if let Some(completion) = state.completions.get(&(index as u32)) {
                _ = completion.set((Instant::now(), result.is_ok()));
            }
        });
        if let Some(delay_ms) = arrival.duplicate_delay_ms {
            let duplicate_at = scheduled_at + Duration::from_millis(delay_ms.into());
            self.tasks.spawn(self.clone().submit_duplicate(index, duplicate_at));
        }
    }

    /// The wait for the dependency is part of the schedule, not of the request's latency.
    async fn submit_dependent(self: Arc<Self>, index: usize, dependency: u32, arrived_at: Instant) {
        let &(completed_at, is_certified) = self.completions[&dependency].wait().await;
        let dependency = dependency as usize;
        let purpose = if is_certified {
            Purpose::Dependent(self.requests.get_key(dependency, &self.arrivals[dependency]).into())
        } else {
            Purpose::Original
        };
        self.submit_request(index, purpose, arrived_at.max(completed_at));
    }

    async fn submit_duplicate(self: Arc<Self>, index: usize, scheduled_at: Instant) {
        sleep_until(scheduled_at.into()).await;
        let arrival = &self.arrivals[index];
        let request = self.requests.build_request(index, arrival);
        let pending = self.recorder.start_submission(&request, Purpose::Duplicate, scheduled_at);
        let client = &self.clients[arrival.client as usize].duplicate_client;
        record_result(pending, &client.submit_signed(request).await);
    }
}

async fn connect_clients(
    workload: &Workload,
    setup: &LoadSetup,
    workers: &Workers,
) -> Result<Vec<LoadClient>> {
    let validator_count = workload.count_permanent_validators();
    let connect_client = async |(index, participant): (usize, &Participant)| {
        // Each member's clients are spread over all threads, which evens out the member skew.
        let worker_index =
            (index / validator_count + index % validator_count) % workers.get_count();
        let distance = workload.derive_rng("duplicates", index).random_range(1..validator_count);
        let other = (participant.home.as_usize() + distance) % validator_count;
        let (participant, consortium) = (participant.clone(), setup.consortium.clone());
        let task = workers.get_handle(worker_index).spawn(async move {
            let client = participant.create_client(&consortium)?;
            client.connect().await?;
            let home = ValidatorIndex(other as u16);
            let duplicate_client =
                Participant { home, ..participant }.create_client(&consortium)?;
            anyhow::Ok(LoadClient { client, duplicate_client, worker_index })
        });
        task.await?.with_context(|| format!("client {index} cannot connect"))
    };
    let connections = setup.clients.iter().enumerate().map(connect_client);
    futures::stream::iter(connections).buffered(CONCURRENT_CONNECT_COUNT).try_collect().await
}

/// Signs requests whose expiry times assume a start that follows the signing, and returns it.
fn sign_for_future_start(
    arrivals: &[Arrival],
    keys: &[SecretKey],
    parameters: RequestParameters,
) -> (SignedRequests, Instant) {
    let sample = &arrivals[..arrivals.len().min(SIGNING_SAMPLE_COUNT)];
    let sample_start = Instant::now();
    SignedRequests::sign(sample, keys, parameters);
    let mut budget = sample_start.elapsed() * (arrivals.len() / SIGNING_SAMPLE_COUNT + 2) as u32;
    loop {
        let start = Instant::now() + budget;
        let planned_start = Timestamp::read_system_clock().saturating_add(budget);
        let parameters = RequestParameters { planned_start, ..parameters };
        let requests = SignedRequests::sign(arrivals, keys, parameters);
        if Instant::now() <= start {
            return (requests, start);
        }
        budget *= 2;
    }
}
