//! The search of many keys in the runs, whose disk reads overlap.
//!
//! Each key visits the runs from the newest to the oldest, and stops at the first filter block or page
//! that is not in memory. A round announces the reads of all stopped keys to the kernel, and then
//! performs them, so one thread keeps as many reads in the device's queue as it has keys.

use std::io;
use std::ops::Deref;
use std::sync::Arc;

use itertools::Itertools;
use kiravale_types::RequestId;

use super::run::{RequestRecord, RunRead, RunRecord};
use super::{IdTimes, KeyHasher, Run, RunKind};

/// The request index and the streams of a prefix of the ledger, sorted by kind.
#[derive(Debug)]
pub struct RunSet {
    runs: Vec<Arc<Run>>,
    /// The union of those of all runs.
    id_times: IdTimes,
}

/// Whether a look-up may read a file.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ReadMode {
    /// It fails with [`io::ErrorKind::WouldBlock`] instead.
    MemoryOnly,
    Blocking,
}

/// The progress of one key.
struct Probe<'a, Record> {
    key: &'a [u8],
    hash: u64,
    /// The runs that it has not visited.
    remaining_runs: &'a [Arc<Run>],
    records: Vec<Record>,
}

impl RunSet {
    pub fn new(runs: impl IntoIterator<Item = Arc<Run>>) -> Arc<Self> {
        let runs = runs.into_iter().sorted_by_key(|run| run.descriptor.kind).collect_vec();
        let id_times = runs.iter().filter_map(|run| run.descriptor.get_id_times().copied());
        Arc::new(Self { id_times: id_times.fold(IdTimes::EMPTY, IdTimes::compute_union), runs })
    }

    /// Returns `false` only if no run has a request with `id`.
    pub fn may_contain_id(&self, id: &RequestId) -> bool {
        self.id_times.may_contain(id)
            && self.runs.iter().any(|run| run.descriptor.may_contain_id(id))
    }

    pub fn has_streams(&self) -> bool {
        self.runs.last().is_some_and(|run| matches!(run.descriptor.kind, RunKind::Streams(_)))
    }

    /// Returns the records of each of `ids`.
    pub fn find_ids(
        &self,
        hasher: &KeyHasher,
        ids: &[RequestId],
        mode: ReadMode,
    ) -> io::Result<Vec<Vec<RequestRecord>>> {
        self.find_records(hasher, &Vec::from_iter(ids.iter().map(|id| &id.0[..])), mode)
    }

    /// Returns the records of each of `keys`, in the runs that [`RunRecord::is_run_relevant`] selects.
    pub(super) fn find_records<Record: RunRecord>(
        &self,
        hasher: &KeyHasher,
        keys: &[&[u8]],
        mode: ReadMode,
    ) -> io::Result<Vec<Vec<Record>>> {
        let create_probe = |&key| Probe {
            key,
            hash: hasher.hash_bytes(key),
            remaining_runs: &self.runs,
            records: Vec::new(),
        };
        let mut probes = keys.iter().map(create_probe).collect_vec();
        for run in &self.runs {
            let is_relevant =
                |probe: &&Probe<_>| Record::is_run_relevant(probe.key, &run.descriptor, &[]);
            run.load_filter_blocks(probes.iter().filter(is_relevant).map(|probe| probe.hash));
        }
        let mut reads = Vec::from_iter(
            probes.iter_mut().filter_map(|probe| Some((probe.find_next_read()?, probe))),
        );
        if mode == ReadMode::MemoryOnly && !reads.is_empty() {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        while !reads.is_empty() {
            if reads.len() > 1 {
                reads.iter().for_each(|((run, read), _)| run.announce_read(*read));
            }
            for ((run, read), probe) in std::mem::take(&mut reads) {
                let Probe { key, hash, records, .. } = probe;
                let next = run.perform_read(read, key, *hash, hasher, records)?;
                let next = next.map(|read| (run, read)).or_else(|| probe.find_next_read());
                reads.extend(next.map(|next| (next, probe)));
            }
        }
        Ok(probes.into_iter().map(|probe| probe.records).collect())
    }
}

impl Deref for RunSet {
    type Target = [Arc<Run>];

    fn deref(&self) -> &Self::Target {
        &self.runs
    }
}

impl<'a, Record: RunRecord> Probe<'a, Record> {
    /// Advances to the next run that memory does not exclude, and returns its first read.
    fn find_next_read(&mut self) -> Option<(&'a Run, RunRead)> {
        while let Some(run) = self.remaining_runs.split_off_last() {
            if Record::is_run_relevant(self.key, &run.descriptor, &self.records)
                && let Some(read) = run.find_first_read(self.hash)
            {
                return Some((run, read));
            }
        }
        None
    }
}
