//! Scheduling between the tasks of one thread.

use std::future::poll_fn;
use std::task::Poll;

/// Lets the tasks run that are already woken. Unlike `tokio::task::yield_now`, it makes no system
/// call to poll for I/O.
pub async fn yield_to_ready_tasks() {
    let mut has_yielded = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}
