//! The receive window of an HTTP/2 connection's streams while uploads are throttled (F1).

use futures::{Stream, stream};
use kiravale_flow::INITIAL_CREDIT_BYTES;
use kiravale_proto::STREAM_WINDOW_BYTES;
use tokio::sync::watch;

/// What a client may send before it has the server's settings.
const DEFAULT_WINDOW_BYTES: u32 = 65_535;

/// The highest policy of its calls applies to a connection.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum WindowPolicy {
    /// The window never shrinks. That would make it negative during an upload, which some HTTP
    /// libraries treat as an error.
    Monotonic,
    /// gRPC without credit. Its libraries handle a negative window.
    Revocable,
    /// Credit limits the connection, or a validator owns it.
    Exempt,
}

impl WindowPolicy {
    pub fn raise_policy(self, policy: &watch::Sender<Self>) {
        policy.send_if_modified(|current| std::mem::replace(current, self.max(*current)) < self);
    }
}

/// Yields the window at once, and after each change.
pub(super) fn watch_window(
    is_throttled: watch::Receiver<bool>,
    policy: watch::Receiver<WindowPolicy>,
) -> impl Stream<Item = u32> {
    stream::unfold((is_throttled, policy, 0), async |(mut is_throttled, mut policy, last_bytes)| {
        loop {
            let byte_count = match (*is_throttled.borrow_and_update(), *policy.borrow_and_update())
            {
                (true, WindowPolicy::Monotonic) => DEFAULT_WINDOW_BYTES.max(last_bytes),
                (true, WindowPolicy::Revocable) => INITIAL_CREDIT_BYTES as u32,
                (true, WindowPolicy::Exempt) | (false, _) => STREAM_WINDOW_BYTES,
            };
            if byte_count != last_bytes {
                return Some((byte_count, (is_throttled, policy, byte_count)));
            }
            tokio::select! {
                change = is_throttled.changed() => change.ok()?,
                change = policy.changed() => change.ok()?,
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, StreamExt};

    use super::WindowPolicy::{Exempt, Monotonic, Revocable};
    use super::*;

    #[test]
    fn only_grpc_without_credit_shrinks_the_window() {
        let (throttling, policy) = (watch::Sender::new(true), watch::Sender::new(Monotonic));
        let mut windows = std::pin::pin!(watch_window(throttling.subscribe(), policy.subscribe()));
        for (is_throttled, call_policy, expected) in [
            (true, Monotonic, Some(DEFAULT_WINDOW_BYTES)),
            (false, Monotonic, Some(STREAM_WINDOW_BYTES)),
            (true, Monotonic, None),
            (true, Revocable, Some(INITIAL_CREDIT_BYTES as u32)),
            (true, Exempt, Some(STREAM_WINDOW_BYTES)),
            (true, Revocable, None),
        ] {
            throttling.send_replace(is_throttled);
            call_policy.raise_policy(&policy);
            assert_eq!(windows.next().now_or_never().flatten(), expected);
        }
    }
}
