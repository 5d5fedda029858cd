//! The vote log's thread: one write and one sync for all waiting records.

use std::time::Duration;

use kiravale_consensus::{Event, Record, SyncTicket};

use super::{Process, Work};
use crate::load::processors::Thread;
use crate::load::{Environment, costs};

/// A file is rotated at this length, or at four times that of its first records.
const ROTATION_BYTES: usize = 64 << 20;
/// The assumed length of a record that is not a batch.
const STATE_RECORD_BYTES: usize = 512;
/// D1: one of the log, and then one of its mark.
const FSYNCS_PER_SYNC: u32 = 2;

#[derive(Default)]
pub(in crate::load) struct VoteLog {
    /// The previous and the current file. They outlast a crash, as the page cache does.
    pub(in crate::load) files: [Vec<Record>; 2],
    /// Added to each fsync.
    pub(in crate::load) fsync_delay: Duration,
    /// The bytes until the next rotation, or `None` while one is requested.
    remaining_bytes: Option<usize>,
    unwritten_count: usize,
    unwritten_bytes: usize,
    waiting_ticket: Option<SyncTicket>,
    /// The ticket and the bytes of the running sync.
    running_sync: Option<(SyncTicket, usize)>,
}

impl VoteLog {
    pub(super) fn new(records: Vec<Record>) -> Self {
        Self {
            files: [Vec::new(), records],
            remaining_bytes: Some(ROTATION_BYTES),
            ..Self::default()
        }
    }

    pub(super) fn append_record(&mut self, record: Record) {
        let byte_count = get_record_bytes(&record);
        self.remaining_bytes = self.remaining_bytes.map(|bytes| bytes.saturating_sub(byte_count));
        self.unwritten_count += 1;
        self.unwritten_bytes += byte_count;
        self.files[1].push(record);
    }

    pub(super) fn request_sync(&mut self, ticket: SyncTicket) {
        self.waiting_ticket = Some(ticket);
    }

    pub(super) fn rotate_file(&mut self, records: Vec<Record>) {
        let byte_count: usize = records.iter().map(get_record_bytes).sum();
        self.remaining_bytes = Some(ROTATION_BYTES.max(4 * byte_count));
        self.files[0] = std::mem::take(&mut self.files[1]);
        records.into_iter().for_each(|record| self.append_record(record));
    }
}

impl Process {
    pub(super) fn write_log(&mut self, env: &mut Environment) {
        let log = &mut self.log;
        if log.remaining_bytes.take_if(|bytes| *bytes == 0).is_some() {
            self.core.validator.request_log_rotation();
        }
        if log.running_sync.is_none()
            && let Some(ticket) = log.waiting_ticket.take()
        {
            let byte_count = std::mem::take(&mut log.unwritten_bytes);
            log.running_sync = Some((ticket, byte_count));
            let record_count = std::mem::take(&mut log.unwritten_count);
            let cost = costs::WRITE_LOG.compute_time(record_count, byte_count);
            self.push_work(Thread::VoteLog, cost, Work::StartSync, env);
        }
    }

    pub(super) fn start_sync(&mut self, env: &mut Environment) {
        let byte_count = self.log.running_sync.map_or(0, |(_, byte_count)| byte_count);
        let written_at = env.write_to_disk(self.id.validator, byte_count);
        let fsync_time = Duration::from_micros(env.settings.fsync_us.into());
        self.set_timer(
            written_at + FSYNCS_PER_SYNC * (fsync_time + self.log.fsync_delay),
            Work::FinishSync,
            env,
        );
    }

    pub(super) fn finish_sync(&mut self, env: &mut Environment) {
        if let Some((ticket, _)) = self.log.running_sync.take() {
            self.push_event(Event::Synced(ticket), env);
        }
        self.write_log(env);
    }
}

fn get_record_bytes(record: &Record) -> usize {
    match record {
        Record::Batch(batch) => batch.get_packed_bytes().len(),
        _ => STATE_RECORD_BYTES,
    }
}
