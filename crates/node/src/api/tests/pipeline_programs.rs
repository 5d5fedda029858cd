//! Random programs of pipelined stream updates, through the real client, against the final ledger.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use kiravale_client::{Client, ClientConfig, Error, Record, Signer, StreamUpdate, Writers};
use kiravale_types::{
    CommitCertificate, Digest, Entry, EntryKind, Position, PublicKey, RequestId, SecretKey,
    Signature, ValidatorIndex,
};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;

use super::cluster::{Cluster, TEST_TIMEOUT, build_config, wait_for, wait_until};

const PIPELINE_COUNT: usize = 24;
const MAX_PIPELINE_LENGTH: usize = 6;
/// The signer fails at random for the records of a trade with this prefix.
const FAULTY_PREFIX: &str = "faulty";

/// How a run states what each update builds on.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Style {
    Batch,
    Ordered,
    After,
    /// With `after`, in a random order of calls.
    Shuffled,
    /// The same through [`Client::submit_isolated`], as in the gateway.
    Isolated,
    /// Not at all.
    Unstated,
    /// With an `after` that names a record without streams.
    Unrelated,
    /// With `after`. The last update has no expected version.
    Unconditional,
}

/// One submission of a pipeline's records. The last of them is in no other run.
struct Run {
    style: Style,
    calls: Vec<Call>,
}

struct Call {
    record: Record,
    entry_count_at_start: u64,
    /// The `after` of each earlier call with its id that had no outcome at its start.
    pending_afters: Vec<RequestId>,
    /// `None` if the call was cancelled.
    outcome: Option<Arc<OnceLock<Result<CommitCertificate, Error>>>>,
}

/// The runs of one stream, which share request ids.
struct Pipeline {
    name: String,
    has_faults: bool,
    /// Whether it has one run, and no rival.
    is_uncontested: bool,
    runs: Vec<Run>,
}

struct Program {
    cluster: Cluster,
    signer: Arc<UnreliableSigner>,
    shared_client: Client,
    rival: Client,
    /// The id of a record without streams.
    document_id: RequestId,
}

/// Delays signatures at random, so that requests overtake each other.
struct UnreliableSigner {
    key: SecretKey,
    generator: Mutex<StdRng>,
}

impl Signer for UnreliableSigner {
    fn get_public_key(&self) -> PublicKey {
        self.key.get_public_key()
    }

    fn sign_message<'a>(&'a self, message: &'a [u8]) -> BoxFuture<'a, Result<Signature, Error>> {
        let may_fail =
            message.windows(FAULTY_PREFIX.len()).any(|it| it == FAULTY_PREFIX.as_bytes());
        let fault_index = self.generator.lock().random_range(0..12);
        Box::pin(async move {
            if fault_index < 4 {
                sleep(Duration::from_millis(5 * fault_index)).await;
            }
            match fault_index {
                3 | 4 if may_fail => Err(Error::Signer("injected".into())),
                _ => Ok(self.key.sign(message)),
            }
        })
    }
}

fn build_update(name: &str, expected_version: Option<u64>, payload: String) -> Record {
    let update = StreamUpdate { expected_version, ..StreamUpdate::new(name).with_may_create() };
    Record::new(EntryKind::PaymentRelease, name, payload).with_stream(update)
}

impl Program {
    fn create_client(&self, is_ordered: bool) -> Client {
        let config = ClientConfig { is_ordered, ..build_config() };
        Client::new(self.cluster.consortium.clone(), self.signer.clone(), config).unwrap()
    }

    async fn run_pipeline(&self, index: usize, mut generator: StdRng) -> Pipeline {
        let (has_faults, is_uncontested) = (index.is_multiple_of(3), index % 6 == 1);
        let name = format!("{}-{index}", if has_faults { FAULTY_PREFIX } else { "stream" });
        let mut creation = build_update(&name, Some(0), "created".into());
        creation.streams[0].writers = Some(Writers::Anyone);
        self.rival.submit(creation).await.unwrap();
        let build_record = |version| build_update(&name, Some(version), format!("own {version}"));
        let records = Vec::from_iter((1..=MAX_PIPELINE_LENGTH as u64).map(build_record));
        let mut pipeline = Pipeline { name, has_faults, is_uncontested, runs: Vec::new() };
        for run_index in 0..if is_uncontested { 1 } else { 3 } {
            let length = generator.random_range(1 + 2 * run_index..=2 + 2 * run_index);
            let mut records = records[..length].to_vec();
            if run_index > 0 && generator.random_bool(0.5) {
                records[generator.random_range(0..length)].payload = "changed".into();
            }
            records.push(build_update(&pipeline.name, Some(length as u64 + 1), "last".into()));
            // A last record on the same stream takes a version that later runs expect.
            if !is_uncontested && run_index < 2 && generator.random_bool(0.7) {
                records[length].streams[0].name += "-other";
                records[length].streams[0].expected_version = None;
            }
            let run = self.start_run(&pipeline, records, &mut generator).await;
            pipeline.runs.push(run);
            sleep(Duration::from_millis([0, 10, 100][generator.random_range(0..3)])).await;
        }
        pipeline
    }

    async fn start_run(
        &self,
        pipeline: &Pipeline,
        mut records: Vec<Record>,
        generator: &mut StdRng,
    ) -> Run {
        use Style::*;
        let styles = [
            Batch,
            Batch,
            Ordered,
            After,
            After,
            Shuffled,
            Isolated,
            Unstated,
            Unrelated,
            Unconditional,
        ];
        let style = styles[generator.random_range(0..styles.len())];
        records[0].version_observed = true;
        for index in (1..records.len())
            .filter(|_| matches!(style, After | Shuffled | Isolated | Unconditional))
        {
            records[index].after = Some(records[index - 1].request_id);
        }
        if style == Unrelated {
            records[1..].iter_mut().for_each(|it| it.after = Some(self.document_id));
        } else if style == Unconditional {
            records.last_mut().unwrap().streams[0].expected_version = None;
        }
        // A new client stands for another process, or for a restart.
        let is_shared = style != Ordered && generator.random_bool(0.6);
        let client = if is_shared {
            self.shared_client.clone()
        } else {
            self.create_client(style == Ordered)
        };
        // Requests and replies through two validators overtake each other.
        let clients = [client.clone_with_home(Some(ValidatorIndex(1))).unwrap(), client];
        let (batch, mut order) = (clients[0].start_batch(), Vec::from_iter(0..records.len()));
        if matches!(style, Shuffled | Isolated) {
            order.shuffle(generator);
        }
        let mut calls = Vec::new();
        for index in order {
            let client = clients[generator.random_range(0..2)].clone();
            if !pipeline.is_uncontested && generator.random_ratio(1, 16) {
                let rival = if generator.random() { &client } else { &self.rival }.clone();
                let version = records[index].streams[0].expected_version;
                let record = build_update(&pipeline.name, version, "rival".into());
                let call = rival.start_submission(record.with_version_observed()).await;
                tokio::spawn(async move { call?.await });
            }
            let (record, batch) = (records[index].clone(), batch.clone());
            let mut call = Box::pin(async move {
                match style {
                    Batch => batch.start_submission(record).await?.await,
                    Isolated => client.submit_isolated(record).await,
                    _ => client.submit(record).await,
                }
            });
            let entry_count_at_start = self.cluster.get_entry_count();
            let pending_calls = pipeline.runs.iter().flat_map(|it| &it.calls).filter(|it| {
                it.record.request_id == records[index].request_id
                    && it.outcome.as_ref().is_none_or(|it| it.get().is_none())
            });
            let pending_afters = pending_calls.filter_map(|it| it.record.after).collect();
            let outcome = Arc::new(OnceLock::new());
            let is_cancelled = pipeline.has_faults && generator.random_ratio(1, 8);
            if let Some(result) = call.as_mut().now_or_never() {
                _ = outcome.set(result);
            } else if !is_cancelled {
                let outcome = outcome.clone();
                tokio::spawn(call.map(move |result| _ = outcome.set(result)));
            }
            let (record, outcome) = (records[index].clone(), (!is_cancelled).then_some(outcome));
            calls.push((index, Call { record, entry_count_at_start, pending_afters, outcome }));
            // Outcomes so arrive before, between and after the calls that depend on them.
            if generator.random_ratio(1, 3) {
                sleep(Duration::from_millis(generator.random_range(0..60))).await;
            }
        }
        calls.sort_by_key(|it| it.0);
        Run { style, calls: calls.into_iter().map(|it| it.1).collect() }
    }

    /// Returns the ledger once each call has an outcome, or its request waits for a missing predecessor.
    async fn await_outcomes(&self, seed: u64, runs: &[&Run]) -> Vec<Entry> {
        let started_at = Instant::now();
        loop {
            let is_pending = |it: &Call| it.outcome.as_ref().is_some_and(|it| it.get().is_none());
            let pending_calls = runs.iter().flat_map(|run| {
                let indexes = (0..run.calls.len()).filter(|&it| is_pending(&run.calls[it]));
                indexes.map(move |index| (run, index))
            });
            let pending_calls = Vec::from_iter(pending_calls);
            let entries = read_entries(&self.cluster, &self.rival).await;
            let is_missing = |id| find_entry(&entries, id).is_none();
            let is_waiting = |&(run, index): &(&&Run, usize)| {
                let record = &run.calls[index].record;
                is_missing(record.request_id) && record.after.is_some_and(is_missing)
            };
            let Some((run, index)) = pending_calls.iter().find(|it| !is_waiting(it)) else {
                return entries;
            };
            // The timeout of the test itself names no call.
            if started_at.elapsed() > TEST_TIMEOUT / 2 {
                eprintln!(
                    "seed {seed}, {:?}: {:?} is pending",
                    run.style, run.calls[*index].record
                );
            }
            sleep(Duration::from_millis(50)).await;
        }
    }
}

pub async fn read_entries(cluster: &Cluster, client: &Client) -> Vec<Entry> {
    let (mut entries, entry_count) = (Vec::new(), cluster.get_entry_count());
    while (entries.len() as u64) < entry_count {
        let range = client.read_range(Position(entries.len() as u64), 1000).await;
        entries.extend(range.unwrap().entries);
    }
    entries
}

pub fn find_entry(entries: &[Entry], request_id: RequestId) -> Option<&Entry> {
    entries.iter().find(|it| it.request.get_key().request_id == request_id)
}

fn has_content(entry: &Entry, record: &Record) -> bool {
    entry.request.get_payload_digest() == Digest::hash_bytes(&record.payload)
}

impl Pipeline {
    /// Checks that each update is recorded on what its caller has stated.
    fn check_stream(&self, entries: &[Entry]) -> Result<(), String> {
        let find_record = |call: &Call| {
            find_entry(entries, call.record.request_id)
                .filter(|it| it.request.get_rejection().is_none())
        };
        for Run { style, calls } in &self.runs {
            let (last, earlier_calls) = calls.split_last().unwrap();
            let is_on_stream = last.record.streams[0].name == self.name;
            let dependent_count = calls.len() - usize::from(!is_on_stream);
            // Consecutive expected versions make two records adjacent.
            if let Some(index) = (1..dependent_count).find(|&it| {
                find_record(&calls[it]).is_some() && find_record(&calls[it - 1]).is_none()
            }) {
                return Err(format!("{style:?}: update {index} is on a rival's version"));
            }
            // An `after` states only an id, unless an earlier call with that id reaches the ledger.
            let states_content = match style {
                Style::Batch => is_on_stream,
                Style::Ordered => true,
                Style::After | Style::Unrelated | Style::Unconditional => {
                    !self.has_faults && (is_on_stream || *style != Style::Unrelated)
                }
                _ => false,
            };
            let is_stated = |it: &Call| find_record(it).is_some_and(|e| has_content(e, &it.record));
            if states_content && find_record(last).is_some() && !earlier_calls.iter().all(is_stated)
            {
                return Err(format!("{style:?}: the last update is on other content"));
            }
        }
        Ok(())
    }

    fn check_outcomes(&self, entries: &[Entry]) -> Result<(), String> {
        let all_calls = Vec::from_iter(self.runs.iter().flat_map(|it| &it.calls));
        let has_cancelled_call = all_calls.iter().any(|it| it.outcome.is_none());
        for Run { style, calls } in &self.runs {
            for (index, Call { record, entry_count_at_start, pending_afters, outcome }) in
                calls.iter().enumerate()
            {
                let Some(outcome) = outcome.as_ref().and_then(|it| it.get()) else { continue };
                let entry = find_entry(entries, record.request_id);
                let is_entry = |it: &CommitCertificate, is_same| {
                    entry == Some(&it.entry) && has_content(&it.entry, record) == is_same
                };
                // Another run may record any id but that of the last call.
                let is_last = index + 1 == calls.len();
                let is_unstated = *style == Style::Unstated
                    && index > 0
                    && record.streams[0].expected_version.is_some();
                let source = record.after.and_then(|id| find_entry(entries, id));
                let is_behind_filler = source.is_some_and(|it| !it.request.has_updates());
                let is_append = record.streams[0].expected_version.is_none();
                // Only these can be linked to a call of another run.
                let may_follow_cancelled_call = match style {
                    Style::Batch | Style::Isolated => false,
                    Style::Shuffled => has_cancelled_call,
                    _ => calls[..index].iter().any(|it| it.outcome.is_none()),
                };
                let is_true = match outcome {
                    Err(Error::VersionSource(_)) if is_behind_filler && !is_append => {
                        !(is_last && entry.is_some())
                    }
                    Ok(_)
                        if *style == Style::Unrelated
                            && is_last
                            && record.streams[0].expected_version.is_some() =>
                    {
                        false
                    }
                    Err(Error::VersionSource(_)) => is_unstated && !(is_last && entry.is_some()),
                    _ if is_unstated => false,
                    Ok(it) => is_entry(it, true) && it.entry.request.get_rejection().is_none(),
                    Err(_) if self.is_uncontested => false,
                    Err(Error::StreamRejected(it)) => is_entry(it, true),
                    Err(Error::Conflict(it)) => is_entry(it, false),
                    Err(Error::PredecessorFailed) => {
                        entry.is_none_or(|it| !is_last && it.position.0 >= *entry_count_at_start)
                    }
                    Err(Error::EarlierCallPending) => {
                        let was_missing = |id| {
                            find_entry(entries, id)
                                .is_none_or(|it| it.position.0 >= *entry_count_at_start)
                        };
                        was_missing(record.request_id)
                            && pending_afters.iter().copied().any(was_missing)
                    }
                    Err(Error::Signer(_)) => self.has_faults && !(is_last && entry.is_some()),
                    // It was linked to a cancelled call whose client is dropped, so its request may still commit.
                    Err(Error::Closed) => may_follow_cancelled_call,
                    Err(_) => false,
                };
                if !is_true {
                    return Err(format!("{style:?}: call {index} got {outcome:?}, with {entry:?}"));
                }
            }
        }
        Ok(())
    }
}

async fn check_program(seed: u64) {
    let (cluster, mut generator) = (Cluster::start().await, StdRng::seed_from_u64(seed));
    let key = cluster.fixture.client_keys[0].clone();
    let signer = Arc::new(UnreliableSigner { key, generator: StdRng::seed_from_u64(!seed).into() });
    let shared_client =
        Client::new(cluster.consortium.clone(), signer.clone(), build_config()).unwrap();
    let document = Record::new(EntryKind::PaymentRelease, "document", "document");
    let document_id = document.request_id;
    wait_for(shared_client.submit(document)).await.unwrap();
    let program =
        Program { rival: cluster.create_client(1), cluster, signer, shared_client, document_id };
    let pipelines = (0..PIPELINE_COUNT)
        .map(|index| program.run_pipeline(index, StdRng::seed_from_u64(generator.random())));
    let pipelines = wait_for(join_all(pipelines)).await;
    let runs = Vec::from_iter(pipelines.iter().flat_map(|it| &it.runs));
    let check_all = |check: fn(&Pipeline, &[Entry]) -> Result<(), String>, entries: &[Entry]| {
        for pipeline in &pipelines {
            check(pipeline, entries)
                .unwrap_or_else(|it| panic!("seed {seed}, {}: {it}", pipeline.name));
        }
    };
    check_all(Pipeline::check_stream, &wait_for(program.await_outcomes(seed, &runs)).await);

    // Once every predecessor has an entry, no call may wait, and a refused request must still not commit.
    let predecessors = pipelines.iter().flat_map(|it| &it.runs);
    let predecessors = predecessors.flat_map(|it| it.calls.split_last().unwrap().1);
    let build_filler = |call: &Call| {
        Record::new(EntryKind::PaymentRelease, "filler", "filler")
            .with_request_id(call.record.request_id)
    };
    let fillers =
        HashMap::<_, _>::from_iter(predecessors.map(|it| (it.record.request_id, build_filler(it))));
    let client = program.cluster.create_client(0);
    wait_for(join_all(fillers.into_values().map(|it| client.submit(it)))).await;
    check_all(Pipeline::check_outcomes, &wait_for(program.await_outcomes(seed, &runs)).await);

    // The client keeps only its failed ids, whose number has a limit. No task outlives a client.
    let Program { cluster: _cluster, signer, shared_client, .. } = program;
    wait_until(|| format!("{shared_client:?}").contains("chain_count: 0, update_count: 0")).await;
    drop(shared_client);
    wait_until(|| Arc::strong_count(&signer) == 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn random_pipelines_get_true_outcomes_and_build_only_on_what_they_state() {
    check_seeds(check_program).await;
}

pub async fn check_seeds(check_program: impl AsyncFn(u64)) {
    let parse_count = |text: String| text.parse().expect("KIRAVALE_SEED_COUNT is not a number");
    let seed_count: u64 = std::env::var("KIRAVALE_SEED_COUNT").map_or(8, parse_count);
    for seeds in Vec::from_iter(0..seed_count).chunks(4) {
        join_all(seeds.iter().copied().map(|seed| check_program(seed))).await;
    }
}
