//! The ledger's thread, and catch-up.

use std::ops::Range;
use std::time::Duration;

use kiravale_consensus::{BuildId, Event};
use kiravale_types::{BlockDraft, Height, ValidatorIndex};

use super::{Process, Work};
use crate::load::links::Content;
use crate::load::processors::Thread;
use crate::load::{Environment, Kind, costs};

/// A download ends at the first certificate after this many bytes.
const DOWNLOAD_BYTES: usize = 8 << 20;
/// On a narrow link it ends after this transmission time, because real chunks are imported as they arrive.
const DOWNLOAD_DURATION_S: f64 = 0.5;
/// The time after which a download is repeated from the next source. It doubles until one arrives.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(in crate::load) struct LedgerThread {
    /// The height of the last stored block.
    pub(in crate::load) height: usize,
    /// The height after the queued work.
    queued_height: usize,
    target_height: usize,
    sources: Vec<ValidatorIndex>,
    failure_count: usize,
    /// The height above which the running download starts.
    requested_height: usize,
    /// The timeout of the running download.
    timeout: Duration,
    /// No download starts before this time, unless the running one ends.
    next_download_at: Duration,
}

pub(in crate::load) enum LedgerWork {
    Build(BuildId, BlockDraft),
    /// Stores the built blocks up to this height.
    Commit(usize),
    /// Stores the downloaded blocks up to this height.
    Import(usize),
    Check,
}

impl LedgerThread {
    pub(super) fn new(height: usize) -> Self {
        Self { height, queued_height: height, ..Self::default() }
    }
}

impl Process {
    pub(super) fn push_ledger_work(&mut self, work: LedgerWork, env: &mut Environment) {
        let cost = match &work {
            LedgerWork::Build(_, draft) => {
                let counts = draft.batches.iter().map(|batch| batch.get_requests().len());
                costs::BUILD.compute_time(counts.sum(), 0)
            }
            LedgerWork::Commit(height) => self.queue_append(costs::COMMIT, *height, env),
            LedgerWork::Import(height) => self.queue_append(costs::IMPORT, *height, env),
            LedgerWork::Check => Duration::ZERO,
        };
        self.push_work(Thread::Ledger, cost, Work::Ledger(Box::new(work)), env);
    }

    pub(super) fn finish_ledger_work(&mut self, work: LedgerWork, env: &mut Environment) {
        match work {
            LedgerWork::Build(id, draft) => {
                self.push_event(Event::BlockBuilt(id, env.ledger.build_block(&draft)), env)
            }
            LedgerWork::Commit(height) => self.append_blocks(height, env),
            LedgerWork::Import(height) => {
                if height > self.ledger.height
                    && let (state, Some(head)) = env.ledger.get_head(height)
                {
                    self.append_blocks(height, env);
                    self.push_event(Event::CaughtUp(head, state), env);
                }
            }
            LedgerWork::Check => {
                let (state, _) = env.ledger.get_head(self.ledger.height);
                let event = Event::LedgerChecked { height: state.header.height, head: state.head };
                self.push_event(event, env);
            }
        }
    }

    pub(super) fn set_catch_up_goal(
        &mut self,
        target_height: Height,
        sources: Vec<ValidatorIndex>,
        env: &mut Environment,
    ) {
        (self.ledger.target_height, self.ledger.sources) = (target_height.0 as usize, sources);
        self.request_download(env);
    }

    pub(super) fn serve_download(&self, peer: ValidatorIndex, start: usize, env: &mut Environment) {
        let (mut end, mut byte_count) = (start, 0);
        let link_bytes = env.workload.get_link_mbit_s().map(|it| it * 125e3 * DOWNLOAD_DURATION_S);
        let max_bytes = link_bytes.map_or(DOWNLOAD_BYTES, |it| DOWNLOAD_BYTES.min(it as usize));
        for block in env.ledger.blocks.get(start..self.ledger.height).unwrap_or_default() {
            (end, byte_count) = (end + 1, byte_count + block.byte_count);
            if byte_count >= max_bytes && block.head.is_some() {
                break;
            }
        }
        let actor = self.get_actor(env);
        if end > start
            && let Some(time) = env.coalition.schedule_output(actor, peer, Kind::CatchUp, None)
        {
            env.links.count_traffic(Kind::CatchUp.into(), 1, byte_count);
            let frame = self.build_frame(peer, byte_count, Content::Blocks(start..end));
            if time > actor.now {
                self.set_timer(time, Work::Send(vec![frame]), env);
            } else {
                self.send_frames(vec![frame], env);
            }
        }
    }

    pub(super) fn import_blocks(&mut self, indexes: Range<usize>, env: &mut Environment) {
        if indexes.contains(&self.ledger.queued_height) {
            self.push_ledger_work(LedgerWork::Import(indexes.end), env);
        }
        // The late answer to an earlier request would otherwise start a second series of downloads.
        if indexes.start == self.ledger.requested_height {
            self.ledger.next_download_at = Duration::ZERO;
        }
        self.request_download(env);
    }

    fn request_download(&mut self, env: &mut Environment) {
        let (ledger, now) = (&mut self.ledger, env.get_now());
        let height = ledger.queued_height;
        if height < ledger.target_height
            && now >= ledger.next_download_at
            && !ledger.sources.is_empty()
        {
            // The previous download has timed out.
            let has_failed = !ledger.next_download_at.is_zero();
            ledger.failure_count += usize::from(has_failed);
            ledger.timeout = if has_failed { 2 * ledger.timeout } else { DOWNLOAD_TIMEOUT };
            (ledger.requested_height, ledger.next_download_at) = (height, now + ledger.timeout);
            // A real download uses all sources at once, so the colluders together cost one timeout.
            let is_usable = |source: &&ValidatorIndex| {
                ledger.failure_count == 0 || !env.coalition.contains(**source)
            };
            let mut usable = ledger.sources.iter().filter(is_usable).cycle();
            let source = *usable.nth(ledger.failure_count).unwrap_or(&ledger.sources[0]);
            self.send_frames(
                vec![self.build_frame(source, 0, Content::DownloadRequest(height))],
                env,
            );
        }
    }

    /// Queues the disk writes of the blocks up to `height`, and returns their processor time.
    fn queue_append(
        &mut self,
        cost: costs::Cost,
        height: usize,
        env: &mut Environment,
    ) -> Duration {
        let blocks = env.ledger.blocks.get(self.ledger.queued_height..height).unwrap_or_default();
        let request_count = blocks.iter().map(|block| block.requests.len()).sum();
        let byte_count = blocks.iter().map(|block| block.byte_count).sum();
        self.ledger.queued_height = self.ledger.queued_height.max(height);
        env.write_to_disk(self.id.validator, byte_count);
        cost.compute_time(request_count, byte_count)
    }

    fn append_blocks(&mut self, height: usize, env: &mut Environment) {
        while self.ledger.height < height {
            self.ledger.height += 1;
            let requests = env.ledger.blocks[self.ledger.height - 1].requests.clone();
            self.answer_committed(&requests, env);
        }
    }
}
