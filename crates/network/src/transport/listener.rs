//! Accepts connections, bounds the unauthenticated ones, and passes the rest to their links.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep};

use super::handshake::{HandshakeLimiters, accept_peer};
use super::{Channel, Transport};

/// Concurrent handshakes that are allowed in addition to one per link.
const SPARE_HANDSHAKE_COUNT: usize = 128;
/// Wait after a failure of `accept`, such as exhausted file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Anyone can cause a refusal, so refusals are logged at a limited rate.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

pub(super) async fn accept_peers(transport: Transport, listener: TcpListener, io_runtime: &Handle) {
    let limiters = Arc::new(HandshakeLimiters::default());
    let mut tasks = JoinSet::new();
    // Oldest first.
    let mut handshakes: Vec<(IpAddr, AbortHandle)> = Vec::new();
    let mut next_warning_time = Instant::now();
    let mut log_refusal = |error: io::Error| {
        if Instant::now() >= next_warning_time {
            next_warning_time = Instant::now() + WARNING_INTERVAL;
            tracing::warn!(%error, "refused an incoming peer connection");
        }
    };
    loop {
        let accepted = tokio::select! {
            biased;
            Some(outcome) = tasks.join_next() => {
                if let Ok((address, Err::<(), io::Error>(error))) = outcome
                    && error.kind() == io::ErrorKind::InvalidData
                {
                    log_refusal(io::Error::other(format!("{address}: {error}")));
                }
                continue;
            }
            accepted = accept_socket(&listener, io_runtime) => accepted,
        };
        match accepted {
            Ok((socket, address)) => {
                handshakes.retain(|(_, task)| !task.is_finished());
                if handshakes.len() >= count_accepted_channels(&transport) + SPARE_HANDSHAKE_COUNT {
                    evict_handshake(&mut handshakes);
                }
                let (transport, limiters) = (transport.clone(), limiters.clone());
                let handshake =
                    async move { (address, accept_peer(&transport, &limiters, socket).await) };
                handshakes.push((address.ip(), tasks.spawn(handshake)));
            }
            Err(error) => {
                log_refusal(error);
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

fn count_accepted_channels(transport: &Transport) -> usize {
    let table = transport.get_table();
    table.links.values().filter(|link| !link.role.borrow().is_dialer).count() * Channel::ALL.len()
}

/// Accepts a socket whose readiness events go to `runtime`.
async fn accept_socket(
    listener: &TcpListener,
    runtime: &Handle,
) -> io::Result<(TcpStream, SocketAddr)> {
    let (socket, address) = listener.accept().await?;
    let _guard = runtime.enter();
    Ok((TcpStream::from_std(socket.into_std()?)?, address))
}

/// Ends the oldest handshake of the IP address that has the most, so that a host that opens many
/// connections displaces only its own.
fn evict_handshake(handshakes: &mut Vec<(IpAddr, AbortHandle)>) {
    let mut counts = HashMap::<IpAddr, usize>::new();
    for (address, _) in handshakes.iter() {
        *counts.entry(*address).or_default() += 1;
    }
    // `max_by_key` returns the last maximum, which is the oldest in reverse order.
    let index = (0..handshakes.len()).rev().max_by_key(|&index| counts[&handshakes[index].0]);
    if let Some(index) = index {
        handshakes.remove(index).1.abort();
    }
}
