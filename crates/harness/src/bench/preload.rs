//! `preload_bytes`: certified history that every validator holds before it starts.
//!
//! One ledger is built with the real store, from validly signed requests of the workload's clients.
//! The other validators get hard links to its full segments and copies of its other files. Each
//! copy is then opened with its validator's key, which rebuilds the indexes before the run.

use std::collections::HashMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result};
use kiravale_cluster::ClusterDirectory;
use kiravale_consensus::{Record, StateRecord};
use kiravale_ledger::{Disk, Ledger, LedgerOptions, StorageKey, VoteLog};
use kiravale_node::DataDirectory;
use kiravale_types::fixtures::DisposableSigner;
use kiravale_types::limits::{MAX_BATCH_BYTES, MAX_REQUEST_BYTES};
use kiravale_types::{
    Batch, BatchHeader, BlockDraft, BlockInputs, CertifiedHead, ChainState, Committee, Digest,
    Epoch, Header, Incarnation, MemberId, Request, SecretKey, Signed, SignedByMany, Timestamp,
    Vote, VoteKind,
};
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use rand_distr::{Distribution, Zipf};
use rayon::prelude::*;

use crate::load::{Arrival, RequestGenerator, RequestParameters};
use crate::workload::{Streams, Workload};

/// The history ends before the run even at 8 billion entries.
const HISTORY_AGE: Duration = Duration::from_secs(24 * 3600);
const ENTRY_INTERVAL: Duration = Duration::from_micros(10);
/// An upper bound of a request's length without its payload.
const ENVELOPE_BYTES: usize = 256;
/// The blocks that are signed at a time, in parallel.
const SIGNING_BLOCK_COUNT: usize = 256;
const BLOCKS_PER_COMMIT: usize = 4;
/// It exceeds the resolution of file times.
const CTIME_MARGIN: Duration = Duration::from_millis(100);

struct Preloader<'a> {
    committee: &'a Arc<Committee>,
    validator_keys: Vec<SecretKey>,
    signers: Vec<DisposableSigner>,
    generator: RequestGenerator,
    start: Timestamp,
    has_streams: bool,
}

/// Writes the history into the data directories, and returns its entry count. It blocks.
pub(super) fn preload_ledgers(directory: &ClusterDirectory, workload: &Workload) -> Result<u64> {
    if workload.preload_bytes == 0 {
        return Ok(0);
    }
    eprintln!("preloading {} bytes of payload", workload.preload_bytes);
    let committee = &Arc::new(Committee::new(directory.get_genesis()));
    let client_keys = &directory.get_client_keys()[..workload.clients.count];
    let start = Timestamp(Timestamp::read_system_clock().0 - HISTORY_AGE.as_millis() as u64);
    let parameters = RequestParameters {
        ledger_id: *committee.get_ledger_id(),
        seed: workload.derive_rng("preload seed", 0).random(),
        planned_start: start,
        lifetime: Duration::from_secs(60),
        has_random_ids: false,
        streams: workload.streams,
    };
    let validator_keys = directory.iter_validators().map(|it| directory.read_validator_key(it));
    let preloader = Preloader {
        committee,
        validator_keys: validator_keys.collect::<Result<_>>()?,
        signers: client_keys.iter().map(DisposableSigner::new).collect(),
        generator: RequestGenerator::new(client_keys, parameters),
        start,
        has_streams: workload.streams.is_enabled(),
    };
    let paths: Vec<_> =
        directory.iter_validators().map(|it| directory.get_data_directory(it)).collect();
    let ledger_paths: Vec<_> =
        paths.iter().map(|path| path.join(DataDirectory::LEDGER_DIRECTORY)).collect();
    let ledger = preloader.open_ledger(&ledger_paths[0], 0)?;
    preloader.build_ledger(ledger, workload).context("cannot preload the ledger")?;
    // This commit writes any checkpoint that is due, so the last one writes no index file.
    preloader.commit_empty_block(&mut preloader.open_ledger(&ledger_paths[0], 0)?, None)?;
    distribute_ledger(&ledger_paths).context("cannot copy the preloaded ledger")?;
    let header = preloader.index_copies(&ledger_paths).context("cannot index the copies")?;
    for (path, key) in paths.iter().zip(&preloader.validator_keys) {
        raise_vote_marks(path, &StorageKey::new(key, committee.get_ledger_id()), &header)?;
    }
    Ok(header.entry_count)
}

impl Preloader<'_> {
    fn open_ledger(&self, path: &Path, validator_index: usize) -> Result<Ledger> {
        let key =
            StorageKey::new(&self.validator_keys[validator_index], self.committee.get_ledger_id());
        Ok(Ledger::open(path, self.committee.clone(), LedgerOptions { key, ..Default::default() })?)
    }

    /// Opens every ledger, and appends one empty block to all, because a validator re-reads at start
    /// each segment that is newer than its head. Returns that block's header.
    fn index_copies(&self, paths: &[PathBuf]) -> Result<Header> {
        std::thread::sleep(CTIME_MARGIN);
        // A rebuild waits for a thread pool of its own, so it must not run on the global one.
        let ledgers = std::thread::scope(|scope| {
            let spawn_open =
                |index: usize| scope.spawn(move || self.open_ledger(&paths[index], index));
            let threads: Vec<_> = (0..paths.len()).map(spawn_open).collect();
            let results = threads.into_iter().map(|it| it.join().expect("opening does not panic"));
            results.collect::<Result<Vec<_>>>()
        })?;
        let timestamp = Some(Timestamp::read_system_clock());
        let commit_block = |mut ledger| self.commit_empty_block(&mut ledger, timestamp);
        Ok(ledgers.into_iter().map(commit_block).collect::<Result<Vec<_>>>()?[0])
    }

    /// `timestamp` defaults to that of the parent.
    fn commit_empty_block(
        &self,
        ledger: &mut Ledger,
        timestamp: Option<Timestamp>,
    ) -> Result<Header> {
        let parent = ledger.get_chain_state();
        let timestamp = timestamp.unwrap_or(parent.header.timestamp);
        let header = build_block(ledger, &parent, timestamp, Vec::new())?.header;
        ledger.commit(&Arc::new(self.certify_header(header)))?;
        ledger.get_syncer().sync()?;
        Ok(header)
    }

    fn build_ledger(&self, mut ledger: Ledger, workload: &Workload) -> Result<()> {
        let mut blocks = plan_blocks(workload)?;
        let (sender, receiver) = mpsc::sync_channel(1);
        std::thread::scope(|scope| {
            scope.spawn(move || {
                while let plans = blocks.by_ref().take(SIGNING_BLOCK_COUNT).collect::<Vec<_>>()
                    && !plans.is_empty()
                    && let batches = plans.par_iter().map(|plan| self.sign_block(plan))
                    && sender.send(batches.collect::<Vec<_>>()).is_ok()
                {}
            });
            let mut state = ledger.get_chain_state();
            for blocks in receiver {
                for commit in blocks.chunks(BLOCKS_PER_COMMIT) {
                    for (timestamp, batch) in commit.iter().cloned() {
                        state = build_block(&mut ledger, &state, timestamp, vec![batch])?;
                    }
                    ledger.commit(&Arc::new(self.certify_header(state.header)))?;
                }
            }
            Ok(ledger.get_syncer().sync()?)
        })
    }

    /// The batch only carries the requests to the builder: the block names no tip.
    fn sign_block(&self, plan: &[(usize, Arrival)]) -> (Timestamp, Batch) {
        let sign_request = |(index, arrival): &(usize, Arrival)| {
            let (mut envelope, payload) = self.generator.generate_content(*index, arrival);
            envelope.payload_digest = Digest::hash_bytes(&payload);
            if self.has_streams {
                envelope
                    .streams
                    .push(Streams::build_append(arrival.client, arrival.trade_rank.into()));
            }
            let signature =
                self.signers[arrival.client as usize].sign(&envelope.get_signing_message());
            Request::assemble(&envelope, &signature, &payload).expect("the sizes are validated")
        };
        let requests: Vec<_> = plan.iter().map(sign_request).collect();
        let header = BatchHeader {
            owner: MemberId(0),
            incarnation: Incarnation::default(),
            sequence: 0,
            parent: Digest::ZERO,
            clearance_head: Digest::ZERO,
        };
        let batch =
            Batch::sign(header, &requests, self.committee.get_ledger_id(), &self.validator_keys[0]);
        (self.start.saturating_add(plan[0].1.offset), batch)
    }

    /// Finalizes the block in the view with the number of its height.
    fn certify_header(&self, header: Header) -> CertifiedHead {
        let (round, digest) = (header.height.0, header.compute_hash());
        let body = Vote { kind: VoteKind::Finalize, epoch: header.epoch, round, digest };
        let signers = self.committee.iter_validators().zip(&self.validator_keys);
        let signatures = signers.take(self.committee.get_quorum()).map(|(signer, key)| {
            (signer, Signed::sign(body, self.committee.get_ledger_id(), signer, key).signature)
        });
        CertifiedHead { header, votes: SignedByMany { body, signatures: signatures.collect() } }
    }
}

fn build_block(
    ledger: &mut Ledger,
    parent: &ChainState,
    timestamp: Timestamp,
    batches: Vec<Batch>,
) -> Result<Arc<ChainState>> {
    let (parent, epoch, inputs) = (parent.head, Epoch(0), BlockInputs::default());
    let draft = BlockDraft { parent, epoch, timestamp, inputs, batches, voted_hash: None };
    ledger.build(&draft)?.context("the builder refuses a block")
}

/// Draws the requests with their indexes, in blocks of about 256 KiB.
fn plan_blocks(workload: &Workload) -> Result<impl Iterator<Item = Vec<(usize, Arrival)>> + Send> {
    let trade_ranks =
        Zipf::new(f64::from(workload.clients.trade_count), workload.clients.trade_skew.0)?;
    let payload_indexes = WeightedIndex::new(workload.payload.iter().map(|size| size.weight.0))?;
    let mut rng = workload.derive_rng("preload", 0);
    let (mut remaining_bytes, mut index) = (workload.preload_bytes, 0);
    Ok(std::iter::from_fn(move || {
        let (mut block, mut block_bytes) = (Vec::new(), 0);
        while remaining_bytes > 0
            && block_bytes + MAX_REQUEST_BYTES + ENVELOPE_BYTES < MAX_BATCH_BYTES
        {
            let payload_bytes = workload.payload[payload_indexes.sample(&mut rng)].bytes;
            let mut arrival = Arrival {
                offset: ENTRY_INTERVAL.mul_f64(index as f64),
                client: rng.random_range(0..workload.clients.count as u32),
                trade_rank: trade_ranks.sample(&mut rng) as u32,
                payload_bytes,
                dependency: None,
                duplicate_delay_ms: None,
            };
            // Each record then creates another of the streams to which the load appends.
            if workload.streams.is_enabled() {
                let member_count = workload.streams.member_count as usize;
                arrival.client = (index % member_count) as u32;
                arrival.trade_rank = (index / member_count + 1) as u32;
            }
            block.push((index, arrival));
            index += 1;
            block_bytes += ENVELOPE_BYTES + payload_bytes as usize;
            remaining_bytes = remaining_bytes.saturating_sub(payload_bytes.max(1).into());
        }
        (!block.is_empty()).then_some(block)
    }))
}

/// Copies the first ledger to the others. Each file system gets one copy of the full segments.
fn distribute_ledger(paths: &[PathBuf]) -> Result<()> {
    let mut groups: HashMap<u64, Vec<&Path>> = HashMap::new();
    for path in paths {
        fs::create_dir_all(path)?;
        groups.entry(path.metadata()?.dev()).or_default().push(path);
    }
    groups.into_values().collect::<Vec<_>>().into_par_iter().try_for_each(|group| {
        if group[0] != paths[0] {
            copy_tree(&paths[0], group[0], false)?;
        }
        group[1..].par_iter().try_for_each(|path| copy_tree(group[0], path, true))
    })
}

fn copy_tree(source: &Path, destination: &Path, links_segments: bool) -> Result<()> {
    fs::create_dir_all(destination)?;
    let entries: Vec<_> = fs::read_dir(source)?.collect::<Result<_, _>>()?;
    entries.into_par_iter().try_for_each(|entry| {
        let (path, metadata) = (entry.path(), entry.metadata()?);
        let copy_path = destination.join(entry.file_name());
        let is_full_segment = path.extension().is_some_and(|extension| extension == "segment")
            && metadata.len() == LedgerOptions::default().segment_bytes;
        if metadata.is_dir() {
            copy_tree(&path, &copy_path, links_segments)
        } else if links_segments && is_full_segment {
            Ok(fs::hard_link(path, copy_path)?)
        } else {
            fs::copy(path, &copy_path)?;
            Ok(fs::File::open(copy_path)?.sync_all()?)
        }
    })
}

/// Makes a vote log cover the votes in the preloaded certificates, which would otherwise show that
/// it has lost state (D4).
fn raise_vote_marks(data_directory: &Path, key: &StorageKey, header: &Header) -> Result<()> {
    let path = data_directory.join(DataDirectory::VOTE_LOG_DIRECTORY);
    let slot = (header.epoch, header.height.0);
    let record = Record::State(StateRecord::Reconstructed { slot, accepted: None });
    VoteLog::open(Disk::default(), &path, key)?.0.rotate([record.encode()])?.prune()?;
    Ok(())
}
