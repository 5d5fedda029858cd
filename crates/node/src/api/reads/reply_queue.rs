//! Holds the replies of one session that wait for the read budget, so that its other replies pass.

use std::collections::VecDeque;
use std::sync::Arc;

use tokio::task::JoinSet;

use super::{Caller, Handlers, ReplyCharge, ReplyKind};

pub(in crate::api) struct ReplyQueue<T> {
    handlers: Arc<Handlers>,
    caller: Caller,
    /// Each reply with its kind, and the most bytes that it can cost.
    waiting: VecDeque<(T, ReplyKind, usize)>,
    /// Charges the first of `waiting`. It is a task because it holds a lock of the whole member, and
    /// a session is not polled while its caller leaves responses unread.
    charge_task: JoinSet<ReplyCharge>,
}

impl<T> ReplyQueue<T> {
    pub fn new(handlers: Arc<Handlers>, caller: Caller) -> Self {
        Self { handlers, caller, waiting: VecDeque::new(), charge_task: JoinSet::new() }
    }

    /// Returns `reply` if `byte_count` can be charged now, and otherwise queues it.
    pub fn charge_or_queue_reply(
        &mut self,
        reply: T,
        kind: ReplyKind,
        byte_count: usize,
    ) -> Option<(T, ReplyCharge)> {
        match self.handlers.reads.budget.try_charge_reply(self.caller.into(), kind, byte_count) {
            Some(charge) => Some((reply, charge)),
            None => {
                self.waiting.push_back((reply, kind, byte_count));
                None
            }
        }
    }

    /// Returns the oldest queued reply, if any, once it is charged. It is cancel safe.
    pub async fn receive_reply(&mut self) -> Option<(T, ReplyCharge)> {
        let &(_, kind, byte_count) = self.waiting.front()?;
        if self.charge_task.is_empty() {
            let (handlers, reader) = (self.handlers.clone(), self.caller.into());
            self.charge_task.spawn(async move {
                handlers.reads.budget.charge_reply(reader, kind, byte_count).await
            });
        }
        let charge = self.charge_task.join_next().await?.ok()?;
        Some((self.waiting.pop_front()?.0, charge))
    }
}
