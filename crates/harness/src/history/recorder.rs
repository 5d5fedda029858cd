//! Records a history from many threads.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant, SystemTime};

use kiravale_types::receipt::SignedReceipt;
use kiravale_types::{CertifiedHead, CommitCertificate, Digest, Entry, Genesis, Request};
use parking_lot::Mutex;

use super::{
    AuditorRead, AuditorReceipt, History, Inclusion, LatestHeadRead, Outcome, Purpose,
    RawCertificate, RawSubmission, RequestSummary, Submission, Time, combine_checksums,
    compute_entry_checksum,
};

/// Submissions are stored in chunks, so that no recording thread waits for a large reallocation.
const CHUNK_LENGTH: usize = 4096;
const SHARD_COUNT: usize = 64;
const MAX_MALFORMED_PREFIX_BYTES: usize = 512;

/// A shared handle that records one [`History`].
#[derive(Clone)]
pub struct Recorder(Arc<RecorderState>);

/// A submission in flight. Dropping it records [`Outcome::Unanswered`], so a cancelled task loses
/// no record.
pub struct PendingSubmission {
    recorder: Recorder,
    submission: Submission,
}

struct RecorderState {
    origin: (Instant, Time),
    keeps_raw_bytes: bool,
    shards: [Shard; SHARD_COUNT],
    heads: Mutex<HashMap<Digest, Arc<CertifiedHead>>>,
    history: Mutex<History>,
}

/// What one thread has recorded. The alignment keeps threads off each other's cache lines.
#[derive(Default)]
#[repr(align(128))]
struct Shard {
    chunks: Mutex<Vec<Vec<Submission>>>,
    /// A key of `heads`.
    last_head: Mutex<Option<Digest>>,
}

impl Recorder {
    /// Starts a history. `keeps_raw_bytes` retains about 1 KB more per submission, which only an
    /// outside checker needs.
    pub fn new(genesis: Genesis, keeps_raw_bytes: bool) -> Self {
        let now = Time(0).saturating_add(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        Self(Arc::new(RecorderState {
            origin: (Instant::now(), now),
            keeps_raw_bytes,
            shards: std::array::from_fn(|_| Shard::default()),
            heads: Mutex::default(),
            history: Mutex::new(History::new(genesis, now)),
        }))
    }

    /// Returns the current time.
    pub fn read_clock(&self) -> Time {
        self.convert_instant(Instant::now())
    }

    /// Returns the time of `instant`, which must not precede [`Recorder::new`].
    pub fn convert_instant(&self, instant: Instant) -> Time {
        let (origin_instant, origin_time) = self.0.origin;
        origin_time.saturating_add(instant.saturating_duration_since(origin_instant))
    }

    /// Records that `request` is about to be sent.
    pub fn start_submission(
        &self,
        request: &Request,
        purpose: Purpose,
        scheduled_at: Instant,
    ) -> PendingSubmission {
        let summary = Some(RequestSummary::new(request));
        self.start_pending(summary, request.get_signed_envelope(), purpose, scheduled_at)
    }

    /// Records that `bytes`, which do not parse as a request, are about to be sent.
    pub fn start_malformed_submission(
        &self,
        bytes: &[u8],
        scheduled_at: Instant,
    ) -> PendingSubmission {
        let prefix = &bytes[..bytes.len().min(MAX_MALFORMED_PREFIX_BYTES)];
        self.start_pending(None, prefix, Purpose::Invalid, scheduled_at)
    }

    /// Records that `auditor` accepted `entries`, which are consecutive, under `head`.
    pub fn record_read(&self, auditor: u32, entries: &[Entry], head: Option<&Arc<CertifiedHead>>) {
        let Some(first_entry) = entries.first() else { return };
        let read = AuditorRead {
            auditor,
            completed_at: self.read_clock(),
            start: first_entry.position,
            entry_count: entries.len() as u64,
            checksum: combine_checksums(entries.iter().map(compute_entry_checksum)),
            head: head.map(|head| self.record_head(head)),
        };
        self.update_history(|history| history.reads.push(read));
    }

    /// Records that a linearizable read, which `auditor` began at `started_at`, returned `head`.
    pub fn record_latest_head(
        &self,
        auditor: u32,
        started_at: Time,
        head: Option<&Arc<CertifiedHead>>,
    ) {
        let read = LatestHeadRead {
            auditor,
            started_at,
            completed_at: self.read_clock(),
            entry_count: head.map_or(0, |head| head.header.entry_count),
            head: head.map(|head| self.record_head(head)),
        };
        self.update_history(|history| history.latest_heads.push(read));
    }

    /// Records a receipt that `auditor` got, if raw bytes are kept.
    pub fn record_receipt(&self, auditor: u32, receipt: &SignedReceipt) {
        if self.0.keeps_raw_bytes {
            let (received_at, receipt) = (self.read_clock(), receipt.clone());
            let record = AuditorReceipt { auditor, received_at, receipt };
            self.update_history(|history| history.receipts.push(record));
        }
    }

    /// Gives access to the fields without a method here, such as [`History::faults`].
    pub fn update_history<T>(&self, update: impl FnOnce(&mut History) -> T) -> T {
        update(&mut self.0.history.lock())
    }

    /// Ends the history and takes its records. Every [`PendingSubmission`] must be gone.
    pub fn take_history(&self) -> History {
        let now = self.read_clock();
        let mut history = self.update_history(|history| {
            std::mem::replace(history, History::new(history.genesis.clone(), now))
        });
        history.ended_at = now;
        let take_chunks = |shard: &Shard| std::mem::take(&mut *shard.chunks.lock());
        let chunks: Vec<_> = self.0.shards.iter().flat_map(take_chunks).collect();
        history.submissions.reserve_exact(chunks.iter().map(Vec::len).sum());
        history.submissions.extend(chunks.into_iter().flatten());
        self.0.shards.iter().for_each(|shard| *shard.last_head.lock() = None);
        history.heads.extend(self.0.heads.lock().drain().map(|(_, head)| head));
        history.heads.sort_by_key(|head| head.header.height);
        history
    }

    fn start_pending(
        &self,
        request: Option<RequestSummary>,
        signed_envelope: &[u8],
        purpose: Purpose,
        scheduled_at: Instant,
    ) -> PendingSubmission {
        let raw = self.0.keeps_raw_bytes.then(|| {
            Box::new(RawSubmission { signed_envelope: signed_envelope.to_vec(), certificate: None })
        });
        let sent_at = self.read_clock();
        let submission = Submission {
            purpose,
            request,
            scheduled_at: self.convert_instant(scheduled_at),
            sent_at,
            completed_at: sent_at,
            outcome: Outcome::Unanswered,
            raw,
        };
        PendingSubmission { recorder: self.clone(), submission }
    }

    fn record_head(&self, head: &Arc<CertifiedHead>) -> Digest {
        let digest = head.votes.body.digest;
        if self.get_shard().last_head.lock().replace(digest) != Some(digest) {
            self.0.heads.lock().entry(digest).or_insert_with(|| head.clone());
        }
        digest
    }

    fn get_shard(&self) -> &Shard {
        static THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);
        thread_local! {
            static THREAD_INDEX: usize = THREAD_COUNT.fetch_add(1, Ordering::Relaxed);
        }
        &self.0.shards[THREAD_INDEX.with(|index| index % SHARD_COUNT)]
    }

    fn push_submission(&self, submission: Submission) {
        let mut chunks = self.get_shard().chunks.lock();
        match chunks.last_mut().filter(|chunk| chunk.len() < CHUNK_LENGTH) {
            Some(chunk) => chunk.push(submission),
            None => {
                let mut chunk = Vec::with_capacity(CHUNK_LENGTH);
                chunk.push(submission);
                chunks.push(chunk);
            }
        }
    }
}

impl PendingSubmission {
    /// Records [`Outcome::Certified`].
    pub fn finish_certified(mut self, certificate: &CommitCertificate) {
        self.submission.outcome = Outcome::Certified(self.record_certificate(certificate));
    }

    /// Records [`Outcome::Conflict`] with the certificate of the original.
    pub fn finish_conflict(mut self, certificate: &CommitCertificate) {
        self.submission.outcome = Outcome::Conflict(self.record_certificate(certificate));
    }

    /// Records [`Outcome::Rejected`].
    pub fn finish_rejected(mut self, reason: String) {
        self.submission.outcome = Outcome::Rejected { reason };
    }

    /// Records [`Outcome::Refused`].
    pub fn finish_refused(mut self, retry_after: Option<Duration>) {
        let retry_after_ms = retry_after.map(|delay| delay.as_millis() as u64);
        self.submission.outcome = Outcome::Refused { retry_after_ms };
    }

    fn record_certificate(&mut self, certificate: &CommitCertificate) -> Inclusion {
        let CommitCertificate { entry, merkle_path, head, .. } = certificate;
        if let Some(raw) = &mut self.submission.raw {
            raw.certificate = Some(RawCertificate {
                height: entry.height,
                timestamp: entry.timestamp,
                signed_envelope: entry.request.get_signed_envelope().to_vec(),
                merkle_path: merkle_path
                    .iter()
                    .map(|hash| hash.0)
                    .collect::<Vec<_>>()
                    .into_flattened(),
            });
        }
        let head = self.recorder.record_head(head);
        Inclusion { position: entry.position, leaf_hash: entry.compute_leaf_hash(), head }
    }
}

impl Drop for PendingSubmission {
    fn drop(&mut self) {
        let submission = &mut self.submission;
        self.recorder.push_submission(Submission {
            purpose: std::mem::replace(&mut submission.purpose, Purpose::Invalid),
            outcome: std::mem::replace(&mut submission.outcome, Outcome::Unanswered),
            raw: submission.raw.take(),
            completed_at: self.recorder.read_clock(),
            ..*submission
        });
    }
}
