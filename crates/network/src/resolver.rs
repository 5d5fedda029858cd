//! Name resolution that a slow or silent name server cannot turn into a stall.
//!
//! `getaddrinfo` cannot be cancelled, so it runs on a detached thread and not in the blocking pool
//! of a runtime, which file reads share and which a shutdown waits for. Each host has at most one
//! look-up at a time, and its result serves later callers even if the first has timed out.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Mutex;
use std::time::{Duration, Instant};
use std::{io, process, thread};

use tokio::sync::watch;
use tokio::time::timeout;

/// The shortest time from the end of a look-up to the start of the next one for that host.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// Once a look-up has taken this long, callers use the host's previous addresses. Keys are pinned,
/// so an outdated address can only fail.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(100);

/// The validator sets and the configuration bound the number of hosts. Each key includes the process id,
/// because a forked child, as of a Python program, lacks the thread of its parent's look-up.
static HOSTS: Mutex<BTreeMap<(u32, String), watch::Sender<HostState>>> =
    Mutex::new(BTreeMap::new());

/// Returns the addresses of a host, with port 0. It blocks.
type NameQuery = fn(&str) -> io::Result<Vec<SocketAddr>>;

#[derive(Default)]
struct HostState {
    /// The result of the last successful look-up, with port 0.
    addresses: Vec<SocketAddr>,
    last_error: String,
    /// The start of the look-up that is running.
    started_at: Option<Instant>,
    finished_at: Option<Instant>,
}

/// Returns the socket addresses of `address` (`host:port`), at least one.
pub async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    resolve_address_with(address, |host| Ok((host, 0).to_socket_addrs()?.collect())).await
}

async fn resolve_address_with(address: &str, query: NameQuery) -> io::Result<Vec<SocketAddr>> {
    if let Ok(socket_address) = address.parse() {
        return Ok(vec![socket_address]);
    }
    let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    let (host, port) = parts
        .ok_or_else(|| io::Error::other(format!("address is {address:?}, expected HOST:PORT")))?;
    let mut addresses = resolve_host(host, query).await?;
    addresses.iter_mut().for_each(|address| address.set_port(port));
    Ok(addresses)
}

async fn resolve_host(host: &str, query: NameQuery) -> io::Result<Vec<SocketAddr>> {
    let mut receiver = refresh_host(host, query)?;
    let wait_limit = match &*receiver.borrow() {
        HostState { addresses, started_at: Some(started_at), .. } if !addresses.is_empty() => {
            REFRESH_TIMEOUT.saturating_sub(started_at.elapsed())
        }
        _ => Duration::MAX,
    };
    let _ = timeout(wait_limit, receiver.wait_for(|state| state.started_at.is_none())).await;
    let state = receiver.borrow();
    if state.addresses.is_empty() {
        return Err(io::Error::other(format!("cannot resolve {host:?}: {}", state.last_error)));
    }
    Ok(state.addresses.clone())
}

/// Starts a look-up of `host`, unless one is running or has just finished.
fn refresh_host(host: &str, query: NameQuery) -> io::Result<watch::Receiver<HostState>> {
    let key = (process::id(), host.to_owned());
    let sender = HOSTS.lock().expect("no holder panics").entry(key).or_default().clone();
    let mut result = Ok(());
    sender.send_if_modified(|state| {
        let is_outdated = state.finished_at.is_none_or(|it| it.elapsed() >= REFRESH_INTERVAL);
        if is_outdated && state.started_at.is_none() {
            let (host, sender) = (host.to_owned(), sender.clone());
            let builder = thread::Builder::new().name("resolver".to_owned());
            result = builder.spawn(move || look_up_host(&host, query, &sender)).map(drop);
            state.started_at = result.is_ok().then(Instant::now);
        }
        false
    });
    result.map(|()| sender.subscribe())
}

fn look_up_host(host: &str, query: NameQuery, sender: &watch::Sender<HostState>) {
    let result = query(host);
    sender.send_modify(|state| {
        match result {
            Ok(addresses) => state.addresses = addresses,
            Err(error) => state.last_error = error.to_string(),
        }
        (state.started_at, state.finished_at) = (None, Some(Instant::now()));
    });
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::sync::Barrier;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;
    use crate::socket::try_addresses;

    #[tokio::test]
    async fn a_slow_look_up_serves_a_later_call_which_tries_every_address() {
        static ANSWER: Barrier = Barrier::new(2);
        static QUERY_COUNT: AtomicUsize = AtomicUsize::new(0);
        let query: NameQuery = |_| {
            QUERY_COUNT.fetch_add(1, Ordering::Relaxed);
            ANSWER.wait();
            Ok(Vec::from([2, 3, 1].map(|it| SocketAddr::from(([127, 0, 0, it], 0)))))
        };
        let resolve = || resolve_address_with("validator.test:7", query);
        for _ in 0..3 {
            timeout(Duration::from_millis(50), resolve()).await.unwrap_err();
        }
        let (addresses, _) = tokio::join!(biased; resolve(), async { ANSWER.wait() });
        let connect = |address: SocketAddr| async move {
            match address.to_string().as_str() {
                "127.0.0.2:7" => Err(io::ErrorKind::ConnectionReset.into()),
                "127.0.0.3:7" => pending().await,
                text => Ok(text.to_owned()),
            }
        };
        let result = try_addresses(addresses.unwrap(), Duration::MAX, connect).await;
        assert_eq!(result.unwrap(), "127.0.0.1:7");
        assert_eq!(QUERY_COUNT.load(Ordering::Relaxed), 1);
    }
}
