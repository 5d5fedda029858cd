//! Starts the tasks of a transport, and assigns each to a thread.

use std::sync::Arc;

use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::task::{JoinError, JoinSet};

use super::connection::{Link, run_keepalive_timer};
use super::directory::LinkTable;
use super::endpoint::Endpoint;
use super::io_thread::IoThread;
use super::listener::accept_peers;
use super::{Channel, FrameHandler, Transport};

impl Transport {
    /// Runs the uplink's scheduler and, while there is a listener, keeps every link connected. The
    /// future never completes. Dropping it closes the listener and the connections, and it can then
    /// be called again.
    ///
    /// Control and lane connections run on a thread that this function starts. Bulk connections
    /// and incoming handshakes run on the caller's runtime, so that they cannot delay the others.
    ///
    /// # Panics
    ///
    /// If `handler` panics.
    pub async fn run<H: FrameHandler>(self, handler: H) {
        let listeners = self.0.listeners.acquire_receiver().await;
        let io_thread = IoThread::start(self.get_table().committee.get_size()).await;
        let (io_runtime, handler) = (io_thread.get_handle(), Arc::new(handler));
        let mut tasks = JoinSet::new();
        tasks.spawn_on(run_keepalive_timer(self.clone()), io_runtime);
        tasks.spawn_on(self.0.uplink.clone().run_scheduler(), io_runtime);
        let mut next_listener = None;
        loop {
            let listener = next_listener.take();
            let links = async {
                match listener {
                    Some(listener) => self.run_links(listener, &handler, io_runtime).await,
                    None => std::future::pending().await,
                }
            };
            tokio::select! {
                () = links => return,
                listener = listeners.receive_value() => next_listener = listener,
                // These tasks end only by a panic, or by cancellation when the runtime shuts down.
                Some(Err(error)) = tasks.join_next() => return propagate_panic(error),
            }
        }
    }

    /// Serves `listener` and its UDP port, and gives each channel of each link a task.
    async fn run_links<H: FrameHandler>(
        &self,
        listener: TcpListener,
        handler: &Arc<H>,
        io_runtime: &Handle,
    ) {
        let (mut tasks, caller_runtime) = (JoinSet::new(), &Handle::current());
        let (endpoint, address) = (Endpoint::new(self), listener.local_addr().ok());
        let event_loop = endpoint.clone().run_event_loop(self.clone(), handler.clone(), address);
        tasks.spawn_on(event_loop, io_runtime);
        let mut acceptor = std::pin::pin!(accept_peers(self.clone(), listener, io_runtime));
        let (mut tables, mut previous) = (self.0.table.subscribe(), None::<Arc<LinkTable>>);
        loop {
            let table = tables.borrow_and_update().clone();
            for (keys, peer) in &table.links {
                let previous_link = previous.as_ref().and_then(|table| table.links.get(keys));
                if previous_link.is_some_and(|link| Arc::ptr_eq(link, peer)) {
                    continue;
                }
                for channel in Channel::ALL {
                    let runtime =
                        if channel == Channel::Bulk { caller_runtime } else { io_runtime };
                    let (transport, handler, peer) = (self.clone(), handler.clone(), peer.clone());
                    let (endpoint, replacement) = (endpoint.clone(), None.into());
                    tasks.spawn_on(
                        Link { transport, endpoint, handler, peer, channel, replacement }.run(),
                        runtime,
                    );
                }
            }
            previous = Some(table);
            tokio::select! {
                () = &mut acceptor => return,
                _ = tables.changed() => {}
                Some(result) = tasks.join_next() => result.unwrap_or_else(propagate_panic),
            }
        }
    }
}

pub(super) fn propagate_panic(error: JoinError) {
    if let Ok(panic) = error.try_into_panic() {
        std::panic::resume_unwind(panic);
    }
}
