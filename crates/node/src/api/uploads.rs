//! The driver of [`UploadPacer`] (F1).
//!
//! A request body waits here before it yields a message. While any does, the connections without
//! credit have small HTTP/2 windows, so the unread requests stay with their clients.

use std::num::NonZeroU32;

use futures::future::OptionFuture;
use kiravale_flow::{Read, UploadPacer};
use kiravale_types::MemberId;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, sleep_until};

use super::limits::LimitError;

/// It completes when its upload may be read.
pub(super) type UploadPermit = oneshot::Receiver<()>;

pub(super) struct Uploads {
    pacer: Mutex<UploadPacer<oneshot::Sender<()>>>,
    clock_origin: Instant,
    input_signal: Notify,
    is_throttled: watch::Sender<bool>,
}

impl Uploads {
    pub fn new(own_member: MemberId, member_count: usize, link_mbit_s: NonZeroU32) -> Self {
        let link_bytes_s = u64::from(link_mbit_s.get()) * 125_000;
        Self {
            pacer: Mutex::new(UploadPacer::new(own_member, member_count, link_bytes_s)),
            clock_origin: Instant::now(),
            input_signal: Notify::new(),
            is_throttled: watch::Sender::new(false),
        }
    }

    pub fn set_own_member(&self, member: MemberId) {
        self.pacer.lock().set_own_member(member);
    }

    /// Returns `None` if `read` may proceed at once.
    pub fn request_permit(
        &self,
        member: MemberId,
        read: Read,
    ) -> Result<Option<UploadPermit>, LimitError> {
        let (mut pacer, now) = (self.pacer.lock(), self.clock_origin.elapsed());
        if pacer.try_permit_read(read, now) {
            return Ok(None);
        }
        let (sender, permit) = oneshot::channel();
        pacer.push_read(member, read, sender, now).map_err(|_| LimitError::Uploads)?;
        self.input_signal.notify_one();
        Ok(Some(permit))
    }

    pub fn record_unpaced_input(&self, byte_count: usize) {
        self.pacer.lock().record_unpaced_input(byte_count, self.clock_origin.elapsed());
    }

    pub fn watch_throttling(&self) -> watch::Receiver<bool> {
        self.is_throttled.subscribe()
    }

    /// Completes the permits. It never returns.
    pub async fn issue_permits(&self) {
        loop {
            let now = self.clock_origin.elapsed();
            let deadline = self.pacer.lock().poll_reads(now, |sender| sender.send(()).is_ok());
            let is_throttled = deadline.is_some();
            self.is_throttled
                .send_if_modified(|it| std::mem::replace(it, is_throttled) != is_throttled);
            let timer = OptionFuture::from(deadline.map(|it| sleep_until(self.clock_origin + it)));
            tokio::select! {
                () = self.input_signal.notified() => {}
                Some(()) = timer => {}
            }
        }
    }
}
