//! Random pipelines that mix updates with and without an expected version, and right and wrong `after`s.

use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use kiravale_client::{Client, ClientConfig, Error, Record, StreamUpdate, Writers};
use kiravale_types::stream::StreamOutcome;
use kiravale_types::{CommitCertificate, Entry, EntryKind, Position, RequestId};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;

use super::cluster::{Cluster, build_config, wait_for, wait_until};
use super::pipeline_programs::{check_seeds, find_entry, read_entries};

const PIPELINE_COUNT: usize = 32;

struct Pipeline {
    name: String,
    records: Vec<Record>,
    is_batch: bool,
    /// Whether its calls have a random order. Each record then names the preceding one.
    is_shuffled: bool,
    /// Whether it has no rival and no wrong statement.
    is_valid: bool,
    /// With the index of each record.
    outcomes: Vec<(usize, Result<CommitCertificate, Error>)>,
}

fn build_append(name: &str) -> Record {
    let update = StreamUpdate::new(name).with_may_create().with_writers(Writers::Anyone);
    Record::new(EntryKind::PaymentRelease, name, "update").with_stream(update)
}

fn is_refused_at_once(record: &Record) -> bool {
    record.streams[0].expected_version > Some(0) && record.after.is_none()
}

impl Pipeline {
    fn generate(index: usize, document_id: RequestId, generator: &mut StdRng) -> Self {
        let (name, is_valid) = (format!("stream-{index}"), index.is_multiple_of(2));
        let (is_batch, is_shuffled) =
            (generator.random_bool(0.5), is_valid && generator.random_bool(0.5));
        let (mut records, mut offset) = (Vec::<Record>::new(), 0);
        for version in 0..generator.random_range(2..7) {
            // The successor of an update that is refused at once would wait for its correction.
            let previous = records.last().filter(|it| is_batch || !is_refused_at_once(it));
            let (mut record, previous_id) = (build_append(&name), previous.map(|it| it.request_id));
            if generator.random() {
                offset += u64::from(version > 0 && !is_valid && generator.random_ratio(1, 4));
                record.streams[0].expected_version = Some(version + offset);
            }
            let needs_source = record.streams[0].expected_version.is_some() && !is_batch;
            record.after = match generator.random_range(0..4) {
                // Separate calls have no other order.
                _ if is_shuffled || is_valid && !is_batch => previous_id,
                0 => None,
                1 => Some(document_id),
                2 if needs_source => records.first().map(|it| it.request_id),
                _ => previous_id,
            };
            // It may follow the calls of its successors.
            record.version_observed = version == 0 && is_shuffled;
            records.push(record);
        }
        Self { name, records, is_batch, is_shuffled, is_valid, outcomes: Vec::new() }
    }

    /// Returns once every call has an outcome. Each `after` is submitted, so no call may keep waiting.
    async fn submit_records(&mut self, client: &Client, rival: &Client, generator: &mut StdRng) {
        let (batch, mut order) = (client.start_batch(), Vec::from_iter(0..self.records.len()));
        if self.is_shuffled {
            order.shuffle(generator);
        }
        let mut calls = Vec::new();
        for index in order {
            if !self.is_valid && generator.random_ratio(1, 4) {
                rival.submit(build_append(&self.name)).await.unwrap();
            }
            let batch = if self.is_batch { batch.clone() } else { client.start_batch() };
            let record = self.records[index].clone();
            let mut call =
                async move { (index, async { batch.start_submission(record).await?.await }.await) }
                    .boxed();
            match call.as_mut().now_or_never() {
                Some(outcome) => self.outcomes.push(outcome),
                None => calls.push(tokio::spawn(call)),
            }
            if generator.random_ratio(1, 3) {
                sleep(Duration::from_millis(generator.random_range(0..60))).await;
            }
        }
        self.outcomes.extend(join_all(calls).await.into_iter().map(Result::unwrap));
    }

    fn check_ledger(&self, entries: &[Entry]) -> Result<(), String> {
        let find_record =
            |id| find_entry(entries, id).filter(|it| it.request.get_rejection().is_none());
        let find_position = |record: &Record| find_record(record.request_id).map(|it| it.position);
        for (index, record) in self.records.iter().enumerate() {
            let Some(entry) = find_record(record.request_id) else { continue };
            let is_earlier = |it: &Record| find_position(it).is_some_and(|it| it < entry.position);
            let expected_version = record.streams[0].expected_version;
            let is_stated = match (index, expected_version) {
                (0, _) => true,
                _ if self.is_batch => is_earlier(&self.records[index - 1]),
                (_, Some(_)) => {
                    let source = record.after.and_then(find_record).map(|it| it.position);
                    source.is_some() && get_previous_position(entry) == source
                }
                // An append passes only appends, whatever its `after` is.
                (_, None) => {
                    let is_after_earlier =
                        |id| find_record(id).is_some_and(|it| it.position < entry.position);
                    let mut earlier_records = self.records[..index].iter();
                    record.after.is_none_or(is_after_earlier)
                        && earlier_records
                            .rfind(|it| it.streams[0].expected_version.is_some())
                            .is_none_or(is_earlier)
                }
            };
            if !is_stated {
                return Err(format!("update {index} is recorded without its predecessor"));
            }
        }
        let positions = Vec::from_iter(self.records.iter().map(find_position));
        if self.is_valid && !positions.is_sorted() {
            return Err(format!("the positions are {positions:?}"));
        }
        for (index, outcome) in &self.outcomes {
            let entry = find_entry(entries, self.records[*index].request_id);
            let is_true = match outcome {
                Ok(it) => entry == Some(&it.entry) && positions[*index].is_some(),
                Err(_) if self.is_valid => false,
                Err(Error::StreamRejected(it)) => entry == Some(&it.entry),
                Err(Error::PredecessorFailed | Error::VersionSource(_)) => entry.is_none(),
                Err(_) => false,
            };
            if !is_true {
                return Err(format!("update {index} got {outcome:?}, with {entry:?}"));
            }
        }
        Ok(())
    }
}

fn get_previous_position(entry: &Entry) -> Option<Position> {
    let Some(StreamOutcome::Applied(applied)) = entry.request.get_stream_outcome() else {
        return None;
    };
    applied.updates[0].previous_position
}

async fn check_program(seed: u64) {
    let (cluster, mut generator) = (Cluster::start().await, StdRng::seed_from_u64(seed));
    let max_pending_requests = if seed.is_multiple_of(2) { 8 } else { 1024 };
    let config = ClientConfig { max_pending_requests, ..build_config() };
    let client = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
    let (rival, document) =
        (cluster.create_client(1), Record::new(EntryKind::PaymentRelease, "document", "x"));
    wait_for(client.submit(document.clone())).await.unwrap();
    let pipelines = (0..PIPELINE_COUNT).map(|index| {
        let (mut generator, client, rival) =
            (StdRng::seed_from_u64(generator.random()), &client, &rival);
        async move {
            let mut pipeline = Pipeline::generate(index, document.request_id, &mut generator);
            pipeline.submit_records(client, rival, &mut generator).await;
            // The caller submits the failed records again in order, with all others.
            if !pipeline.is_shuffled && generator.random() {
                pipeline.outcomes.clear();
                pipeline.submit_records(client, rival, &mut generator).await;
            }
            pipeline
        }
    });
    let pipelines = wait_for(join_all(pipelines)).await;
    let entries = wait_for(read_entries(&cluster, &rival)).await;
    for pipeline in &pipelines {
        let Pipeline { name, records, is_batch, is_shuffled, .. } = pipeline;
        pipeline.check_ledger(&entries).unwrap_or_else(|error| {
            panic!("seed {seed}, {name}: {error}; is_batch {is_batch}, is_shuffled {is_shuffled}, {records:?}")
        });
    }
    wait_until(|| format!("{client:?}").contains("chain_count: 0, update_count: 0")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn random_mixed_pipelines_build_only_on_what_they_state_and_never_deadlock() {
    check_seeds(check_program).await;
}
