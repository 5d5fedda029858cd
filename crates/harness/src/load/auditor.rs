//! Auditors. The SDK verifies what they download, and submits the evidence that they find.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, stream};
use kiravale_client::{Client, ClientConfig, Consortium, Error, ReadObserver};
use kiravale_types::evidence::Evidence;
use kiravale_types::receipt::SignedReceipt;
use kiravale_types::{CertifiedHead, Entry, Position, ValidatorIndex};
use parking_lot::Mutex;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::worker::Workers;
use super::{Participant, sample_interarrival_s};
use crate::history::{DivergentResponse, Recorder};
use crate::report::select_quantiles;
use crate::workload::{AuditorMode, Workload};

const AUDITORS_PER_THREAD: usize = 2;
/// The first auditors also make linearizable reads, which involve every validator.
const LINEARIZABLE_AUDITOR_COUNT: u32 = 2;
const LINEARIZABLE_READ_INTERVAL: Duration = Duration::from_millis(500);
/// A scan that reaches the head waits this long, and starts again at a random position.
const RESCAN_DELAY: Duration = Duration::from_millis(100);
/// Half of all look-ups are for entries of this age at most.
const RECENT_DURATION: Duration = Duration::from_secs(60);
const MAX_CONCURRENT_LOOKUP_COUNT: usize = 64;

/// The running auditors of a workload.
pub struct AuditorGroup {
    workers: Workers,
    mode: AuditorMode,
    auditors: Vec<Arc<Auditor>>,
}

/// What one auditor has read.
#[derive(Debug, Default, Clone, PartialEq, Serialize, Deserialize)]
pub struct AuditorProgress {
    /// The number of entries that it verified. In `tail` mode this includes those before its start.
    pub entry_count: u64,
    /// The request bytes of the entries that it verified.
    pub byte_count: u64,
    /// The 99th percentile of its look-ups, from their scheduled times.
    pub lookup_p99_ms: Option<f64>,
    /// The number of responses that it proved false.
    pub false_response_count: u64,
    /// The number of errors that the SDK returned to it.
    pub error_count: u64,
    /// The last of those errors.
    pub last_error: Option<String>,
}

/// Records what one auditor observes.
pub struct Auditor {
    index: u32,
    recorder: Recorder,
    progress: watch::Sender<AuditorProgress>,
    lookup_latencies: Mutex<Vec<Duration>>,
}

/// Returns the validator of each of `auditor_count` auditors, spread evenly over the sites and
/// over the validators of each site.
pub fn assign_auditor_validators(workload: &Workload, auditor_count: usize) -> Vec<ValidatorIndex> {
    let topology = &workload.topology;
    let validators: Vec<_> = workload.iter_permanent_validators().collect();
    let sites: Vec<_> = validators
        .chunk_by(|&first, &second| topology.get_site(first) == topology.get_site(second))
        .collect();
    let assign_validator = |index: usize| {
        let site = sites[index % sites.len()];
        site[index / sites.len() % site.len()]
    };
    (0..auditor_count).map(assign_validator).collect()
}

impl AuditorGroup {
    /// Starts one auditor per element of `participants`, which holds its index in the workload. In
    /// `tail` mode they read from `start`.
    pub fn start(
        workload: &Workload,
        consortium: &Arc<Consortium>,
        participants: &[(usize, Participant)],
        recorder: &Recorder,
        start: Position,
    ) -> Result<Self> {
        let workers = Workers::start("auditor", participants.len().div_ceil(AUDITORS_PER_THREAD))?;
        let mode = workload.auditors.mode;
        let lookup_rate = workload.auditors.lookups_per_s.unwrap_or_default().0;
        let mut auditors = Vec::new();
        for &(index, ref participant) in participants {
            let _runtime_guard = workers.get_handle(auditors.len()).enter();
            let auditor = Auditor::new(index as u32, recorder.clone());
            let client = auditor.create_client(participant, consortium)?;
            let rng = workload.derive_rng("auditor", index);
            if auditor.index < LINEARIZABLE_AUDITOR_COUNT {
                // Its own client, because these reads hold back the client's other reads.
                let client = auditor.create_client(participant, consortium)?;
                tokio::spawn(auditor.clone().read_latest_heads(client));
            }
            auditors.push(auditor.clone());
            match mode {
                AuditorMode::Tail => tokio::spawn(auditor.follow_ledger(client, start)),
                AuditorMode::Scan => tokio::spawn(auditor.scan_ledger(client, rng)),
                AuditorMode::Lookup => {
                    tokio::spawn(auditor.look_up_entries(client, lookup_rate, rng))
                }
            };
        }
        Ok(Self { workers, mode, auditors })
    }

    /// Stops the auditors. In `tail` mode it first waits up to `timeout` until every one has read
    /// `entry_count` entries.
    pub async fn stop(self, entry_count: u64, timeout: Duration) -> Vec<AuditorProgress> {
        let wait_for_all = async {
            for auditor in self.auditors.iter().filter(|_| self.mode == AuditorMode::Tail) {
                let mut progress = auditor.progress.subscribe();
                _ = progress.wait_for(|progress| progress.entry_count >= entry_count).await;
            }
        };
        _ = tokio::time::timeout(timeout, wait_for_all).await;
        self.workers.stop().await;
        self.auditors.iter().map(|auditor| auditor.summarize_progress()).collect()
    }
}

impl Auditor {
    /// Returns the observer of the auditor with `index`.
    pub fn new(index: u32, recorder: Recorder) -> Arc<Self> {
        let (progress, lookup_latencies) = Default::default();
        Arc::new(Self { index, recorder, progress, lookup_latencies })
    }

    /// Creates a client whose receipts and evidence this auditor records.
    pub fn create_client(
        self: &Arc<Self>,
        participant: &Participant,
        consortium: &Arc<Consortium>,
    ) -> Result<Client, Error> {
        let config =
            ClientConfig { read_observer: Some(self.clone()), ..participant.build_config() };
        Client::new(consortium.clone(), Arc::new(participant.key.clone()), config)
    }

    /// Records that the auditor accepted `entries` under `head`.
    pub fn record_entries(&self, entries: &[Entry], head: Option<&Arc<CertifiedHead>>) {
        self.recorder.record_read(self.index, entries, head);
        let byte_count: usize = entries.iter().map(|entry| entry.request.as_bytes().len()).sum();
        self.progress.send_modify(|progress| {
            progress.entry_count += entries.len() as u64;
            progress.byte_count += byte_count as u64;
        });
    }

    async fn follow_ledger(self: Arc<Self>, client: Client, start: Position) {
        self.progress.send_modify(|progress| progress.entry_count = start.0);
        let mut ranges = client.follow(Some(start));
        while let Some(result) = ranges.next().await {
            if let Some(range) = self.record_error(result) {
                self.record_entries(&range.entries, range.head.as_ref());
            }
        }
    }

    async fn scan_ledger(self: Arc<Self>, client: Client, mut rng: ChaCha8Rng) {
        loop {
            let entry_count = count_entries(client.get_head().await.ok().flatten().as_ref());
            if entry_count > 0 {
                let mut ranges = client.follow(Some(Position(rng.random_range(0..entry_count))));
                while let Some(range) = ranges.next().await.and_then(|it| self.record_error(it)) {
                    self.record_entries(&range.entries, range.head.as_ref());
                    let end = range.entries.last().map(|entry| entry.position.next().0);
                    if end == Some(count_entries(range.head.as_ref())) {
                        break;
                    }
                }
            }
            sleep(RESCAN_DELAY).await;
        }
    }

    /// The load is open loop, with Poisson arrivals.
    async fn look_up_entries(self: Arc<Self>, client: Client, rate: f64, mut rng: ChaCha8Rng) {
        let (mut lengths, mut heads) = (VecDeque::new(), client.follow(None));
        let mut due_at = Instant::now();
        let positions =
            stream::unfold((&mut lengths, &mut heads, &mut due_at, &mut rng), async |state| {
                let (lengths, heads, due_at, rng) = state;
                let delay = Duration::try_from_secs_f64(sample_interarrival_s(rate, rng)).ok()?;
                *due_at = due_at.checked_add(delay)?;
                loop {
                    tokio::select! {
                        Some(Ok(range)) = heads.next() => {
                            lengths.push_back((Instant::now(), count_entries(range.head.as_ref())));
                        }
                        () = sleep_until(*due_at) => break,
                    }
                }
                Some(((*due_at, draw_position(lengths, rng)), (lengths, heads, due_at, rng)))
            });
        let look_up_entry = |(due_at, position): (Instant, Option<Position>)| {
            let (auditor, client) = (&self, &client);
            async move {
                let Some(position) = position else { return };
                if let Some(Some(found)) = auditor.record_error(client.get_entry(position).await) {
                    auditor.lookup_latencies.lock().push(due_at.elapsed());
                    auditor.record_entries(&[found.entry], Some(&found.head));
                }
            }
        };
        positions.for_each_concurrent(MAX_CONCURRENT_LOOKUP_COUNT, look_up_entry).await;
    }

    /// A read that fails, for lack of a quorum, promises nothing and is not recorded.
    async fn read_latest_heads(self: Arc<Self>, client: Client) {
        loop {
            sleep(LINEARIZABLE_READ_INTERVAL).await;
            let started_at = self.recorder.read_clock();
            if let Ok(head) = client.get_latest_head().await {
                self.recorder.record_latest_head(self.index, started_at, head.as_ref());
            }
        }
    }

    fn record_error<T>(&self, result: Result<T, Error>) -> Option<T> {
        let record = |error: &Error| {
            self.progress.send_modify(|progress| {
                progress.error_count += 1;
                progress.last_error = Some(error.to_string());
            });
        };
        result.inspect_err(record).ok()
    }

    fn summarize_progress(&self) -> AuditorProgress {
        let [p99] = select_quantiles(self.lookup_latencies.lock().clone(), [990]);
        let lookup_p99_ms = p99.map(|latency| latency.as_secs_f64() * 1000.0);
        AuditorProgress { lookup_p99_ms, ..self.progress.borrow().clone() }
    }
}

impl ReadObserver for Auditor {
    fn observe_receipt(&self, receipt: &SignedReceipt) {
        self.recorder.record_receipt(self.index, receipt);
    }

    fn observe_evidence(&self, validator: ValidatorIndex, _evidence: &Evidence, is_proven: bool) {
        if !is_proven {
            return;
        }
        let response = DivergentResponse { validator, served_at: self.recorder.read_clock() };
        self.recorder.update_history(|history| history.divergent_responses.push(response));
        self.progress.send_modify(|progress| progress.false_response_count += 1);
    }
}

fn count_entries(head: Option<&Arc<CertifiedHead>>) -> u64 {
    head.map_or(0, |head| head.header.entry_count)
}

/// `lengths` holds the ledger's length over time. It keeps one element from before the last minute.
fn draw_position(lengths: &mut VecDeque<(Instant, u64)>, rng: &mut ChaCha8Rng) -> Option<Position> {
    while lengths.get(1).is_some_and(|(time, _)| time.elapsed() > RECENT_DURATION) {
        lengths.pop_front();
    }
    let (old_count, entry_count) = (lengths.front()?.1, lengths.back()?.1);
    let start = if rng.random() && old_count < entry_count { old_count } else { 0 };
    (entry_count > 0).then(|| Position(rng.random_range(start..entry_count)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spreads_auditors_over_sites_and_then_validators() {
        let validators = assign_auditor_validators(&Workload::build_example(), 7);
        assert_eq!(validators, [0, 3, 6, 1, 4, 6, 2].map(ValidatorIndex));
    }

    #[tokio::test(start_paused = true)]
    async fn draws_half_of_the_positions_from_the_last_minute() {
        let (mut lengths, mut rng) = (VecDeque::new(), Workload::build_example().derive_rng("", 0));
        for entry_count in [10, 1_000_000, 1_000_100] {
            sleep(RECENT_DURATION * 2).await;
            lengths.push_back((Instant::now(), entry_count));
        }
        let positions = std::iter::repeat_with(|| draw_position(&mut lengths, &mut rng).unwrap());
        let recent_count = positions.take(1000).filter(|position| position.0 >= 1_000_000).count();
        assert!((420..580).contains(&recent_count), "{recent_count}");
    }
}
