//! Accepts connections, bounds the unauthenticated ones, and passes the rest to their links.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use kiravale_types::ValidatorIndex;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep};

use super::handshake::{PeerConnection, PeerServices, accept_peer};
use super::{Channel, Transport};
use crate::tls::Identity;

/// Concurrent handshakes that are allowed in addition to one per link.
const SPARE_HANDSHAKE_COUNT: usize = 128;
/// Wait after a failure of `accept`, such as exhausted file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Anyone can cause a refusal, so refusals are logged at a limited rate.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// The input of each link on which the peer dials.
pub(super) type Routes = HashMap<(ValidatorIndex, Channel), mpsc::Sender<PeerConnection>>;

/// Without `routes`, it accepts only exchanges of validator-set changes.
pub(super) async fn accept_peers(
    transport: Transport,
    listener: TcpListener,
    identity: &Identity,
    routes: Option<Routes>,
    io_runtime: &Handle,
) {
    let config = &transport.0.config;
    let dialers = config.validators.iter().take(config.own_index.as_usize());
    let dialer_keys = dialers.map(|(key, _)| *key).collect();
    let services = Arc::new(PeerServices::new(
        routes.is_some().then(|| identity.build_peer_server_config(dialer_keys)),
        identity.build_set_exchange_server_config(),
    ));
    let routes = routes.unwrap_or_default();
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
        tokio::select! {
                    biased;
                    Some(outcome) = tasks.join_next() => match outcome {
                        Ok((_, Ok(Some((peer, channel, stream))))) => {
                            // If an earlier connection still waits for the link, the peer redials.
                            if let Some(route) = routes.get(&(peer, channel)) {
        let _ = route.try_send(stream);
        }
                        }
                        Ok((address, Err::<_, io::Error>(error)))
                            if error.kind() == io::ErrorKind::InvalidData =>
                        {
                            log_refusal(io::Error::other(format!("{address}: {error}")));
                        }
                        _ => {}
                    },
                    accepted = accept_socket(&listener, io_runtime) => match accepted {
                        Ok((socket, address)) => {
                            handshakes.retain(|(_, task)| !task.is_finished());
                            if handshakes.len() >= routes.len() + SPARE_HANDSHAKE_COUNT {
                                evict_handshake(&mut handshakes);
                            }
                            let (transport, services) = (transport.clone(), services.clone());
                            let task = tasks.spawn(async move {
                                (address, accept_peer(&transport, &services, socket).await)
                            });
                            handshakes.push((address.ip(), task));
                        }
                        Err(error) => {
                            log_refusal(error);
                            sleep(ACCEPT_RETRY_DELAY).await;
                        }
                    },
                }
    }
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
