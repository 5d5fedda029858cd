//! Runs the futures that take a shared lock or permit, which must not wait for their caller's polls.

use std::future::poll_fn;
use std::panic::resume_unwind;
use std::sync::Arc;

use tokio::task::JoinSet;

use crate::Error;
use crate::progress::ProgressChannel;

/// Polls `future` in a task until it ends or the caller drops this call. Its progress counts as the caller's.
pub(crate) fn run_in_task<T: Send + 'static>(
    future: impl Future<Output = Result<T, Error>> + Send + 'static,
) -> impl Future<Output = Result<T, Error>> + Send + 'static {
    let mut future = Box::pin(future);
    async move {
        let (mut task, receiver) = (JoinSet::new(), Arc::<ProgressChannel>::default());
        let sender = receiver.clone();
        task.spawn(poll_fn(move |context| sender.send_progress(|| future.as_mut().poll(context))));
        let result = poll_fn(|context| {
            let result = task.poll_join_next(context);
            receiver.receive_progress(context.waker());
            result
        });
        match result.await.expect("a task is spawned") {
            Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
            result => result.unwrap_or(Err(Error::Closed)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::time::Duration;

    use tokio::sync::oneshot;
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::limit_stall;
    use crate::progress::{record_budget_wait, record_failed_attempt, record_received_bytes};

    const PERIOD: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn only_useful_progress_of_a_task_extends_the_timeout_of_its_caller() {
        let record_transfer: fn() = || record_received_bytes(8 << 10);
        let record_failed_transfer = || {
            record_received_bytes(8 << 10);
            record_failed_attempt();
        };
        for (record_progress, is_extended) in
            [(record_transfer, true), (record_budget_wait, true), (record_failed_transfer, false)]
        {
            let read = run_in_task(async move {
                for _ in 0..6 {
                    record_progress();
                    sleep(PERIOD * 3 / 10).await;
                }
                Ok(())
            });
            assert_eq!(limit_stall(PERIOD, read).await.is_ok(), is_extended);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_dropped_call_cancels_its_task() {
        let (sender, receiver) = oneshot::channel::<()>();
        let read = run_in_task::<()>(async move {
            let _sender = sender;
            pending().await
        });
        timeout(PERIOD, read).await.unwrap_err();
        timeout(PERIOD, receiver).await.unwrap().unwrap_err();
    }
}
