//! Keeps the bytes in flight within what the client's own link carries before a timeout.
//!
//! Credit reflects the validator's lane. A backlog that is handed to a slow link at once waits in the
//! client's own send buffer, and makes every validator look late.

use std::time::Duration;

/// It admits a second document of 200 kB while the first one commits.
const MIN_LIMIT_BYTES: u64 = 256 << 10;
/// A link that carries this much in time needs no limit.
const MAX_LIMIT_BYTES: u64 = 8 << 20;
/// A validator can imitate a slow link, so another one is tried after this long at the limit.
const MAX_LIMITED_DURATION: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct UploadWindow {
    /// `None` until a validator that delivers certificates is late.
    limit_bytes: Option<u64>,
    limited_since: Option<Duration>,
}

impl UploadWindow {
    pub fn is_full(&self, sent_bytes: u64) -> bool {
        self.limit_bytes.is_some_and(|limit_bytes| sent_bytes >= limit_bytes)
    }

    pub fn is_limited(&self) -> bool {
        self.limited_since.is_some()
    }

    /// Takes a timeout that the link may have caused, with `sent_bytes` in flight.
    pub fn record_timeout(&mut self, sent_bytes: u64) {
        if sent_bytes > MIN_LIMIT_BYTES {
            self.limit_bytes = Some(MIN_LIMIT_BYTES);
        }
    }

    pub fn record_certificate(&mut self, byte_count: u64, is_timely: bool) {
        let Some(limit_bytes) = self.limit_bytes else { return };
        if !is_timely {
            self.limit_bytes =
                Some(limit_bytes.saturating_sub(byte_count / 2).max(MIN_LIMIT_BYTES));
        } else if self.limited_since.is_some() {
            self.limit_bytes =
                Some(limit_bytes + byte_count / 2).filter(|&it| it < MAX_LIMIT_BYTES);
        }
    }

    /// Notes whether the limit holds requests back, and returns whether to try another validator.
    pub fn poll_rotation(&mut self, is_limited: bool, now: Duration) -> bool {
        self.limited_since = is_limited.then(|| self.limited_since.unwrap_or(now));
        self.limited_since.take_if(|since| now >= *since + MAX_LIMITED_DURATION).is_some()
    }
}
