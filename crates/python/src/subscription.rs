//! A subscription whose reader may be interrupted at any time without losing an update.

use std::future::pending;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use kiravale_client::{Client, Error, OutageEvent, SubscriptionFilter, SubscriptionUpdate};
use kiravale_types::{Position, Timestamp};
use pyo3::prelude::*;
use tokio::sync::{Mutex, watch};

use crate::mailbox::Responder;
use crate::runtime::{Call, Runtime};
use crate::values::encode_entry;

#[pyclass(frozen, module = "kiravale._native")]
pub struct Subscription {
    state: Weak<Mutex<State>>,
    /// It owns the state, so that closing the client drops the stream, and a forked child does not.
    owner: Call,
    is_finished: Arc<AtomicBool>,
}

struct State {
    client: Client,
    filter: SubscriptionFilter,
    times: Range<Timestamp>,
    is_finished: Arc<AtomicBool>,
    stream_writer: Option<String>,
    /// `None` before the first read and after an error.
    updates: Option<BoxStream<'static, Result<SubscriptionUpdate, Error>>>,
    outages: BoxStream<'static, OutageEvent>,
    /// Its sender is dropped by `close`, which so ends a call that is waiting.
    close_receiver: watch::Receiver<()>,
    update_count: u64,
    last_update: SubscriptionUpdate,
}

#[pymethods]
impl Subscription {
    fn close(&self) {
        self.owner.cancel();
    }

    /// Returns whether a call has failed as closed because it followed the last update.
    fn is_finished(&self) -> bool {
        self.is_finished.load(Ordering::SeqCst)
    }
}

impl Subscription {
    pub fn new(
        runtime: &Runtime,
        client: Client,
        start: Position,
        filter: SubscriptionFilter,
        times: Range<Timestamp>,
        stream_writer: Option<String>,
    ) -> Self {
        let is_finished = Arc::<AtomicBool>::default();
        let last_update = SubscriptionUpdate { entries: Vec::new(), next_position: start };
        let outages = client.watch_outages().fuse().boxed();
        let (close_sender, close_receiver) = watch::channel(());
        let state = State {
            client,
            filter,
            times,
            is_finished: is_finished.clone(),
            stream_writer,
            outages,
            close_receiver,
            updates: None,
            update_count: 0,
            last_update,
        };
        let owned_state = Arc::new(Mutex::new(state));
        let state = Arc::downgrade(&owned_state);
        Self {
            state,
            is_finished,
            owner: runtime
                .spawn_call(pending().map(|()| drop((owned_state, close_sender))).boxed()),
        }
    }

    /// Sends the update with `index`, which is kept until a call asks for the next one. Each progress
    /// event before it is a warning.
    pub fn send_update(&self, index: u64, responder: Responder) -> BoxFuture<'static, ()> {
        let state = self.state.clone();
        Box::pin(async move {
            let Some(state) = state.upgrade() else { return };
            let mut state = state.lock().await;
            let is_stored = index < state.update_count;
            let result = if is_stored { Ok(()) } else { state.fetch_update(&responder).await };
            let SubscriptionUpdate { entries, next_position } = &state.last_update;
            let encode_entries = || Vec::from_iter(entries.iter().map(encode_entry));
            responder.send_result(result.map(|()| (encode_entries(), next_position.0)));
        })
    }
}

impl State {
    async fn fetch_update(&mut self, responder: &Responder) -> Result<(), Error> {
        let start = self.last_update.next_position;
        let updates = self.updates.get_or_insert_with(|| {
            let (filter, times) = (self.filter.clone(), self.times.clone());
            match &self.stream_writer {
                Some(writer) => self.client.subscribe_to_streams(start, filter, times, writer),
                None => self.client.subscribe_between(start, filter, times),
            }
        });
        let result = loop {
            tokio::select! {
                result = updates.next() => match result {
                    // A head without entries would keep `timeout_s` from expiring on an idle ledger.
                    Some(Ok(update)) if update.next_position == start => {}
                    Some(result) => break result,
                    None => {
                        self.is_finished.store(true, Ordering::SeqCst);
                        break Err(Error::Closed);
                    }
                },
                _ = self.close_receiver.changed() => break Err(Error::Closed),
                Some(event) = self.outages.next() => responder.send_progress(event.to_string()),
            }
        };
        self.last_update = result.inspect_err(|_| self.updates = None)?;
        self.update_count += 1;
        Ok(())
    }
}
