//! The sockets on which an instance listens.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use kiravale_network::socket::bind_listener;
use kiravale_types::{Committee, SecretKey};
use tokio::net::TcpListener;
use tokio::time::sleep;

use crate::NodeConfig;
use crate::storage::data_directory::find_own_descriptor;

const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// The peer listener and the API listener.
type Listeners = (Option<TcpListener>, Option<TcpListener>);

/// An address of the validator set, which a later set may replace, cannot be bound.
#[derive(Debug, thiserror::Error)]
#[error("cannot listen on {0:?}")]
struct RegisteredAddressError(String);

/// Binds each listener whose address is known, but no peer listener for a retired `key` or a replica.
///
/// A retired validator keeps its last API address, because its peers may need the seal from it.
pub(crate) async fn bind_listeners(
    config: &NodeConfig,
    committee: &Committee,
    key: &SecretKey,
) -> Result<Listeners> {
    let descriptor = find_own_descriptor(committee, key);
    let peer_listener = match committee.find_validator(&key.get_public_key()) {
        // A later set may have the key, and peers that have moved can pass it on only by dialing.
        None if descriptor.is_none() && !config.is_replica => {
            bind_address(config.peer_listen_address, None).await?
        }
        None => None,
        Some(_) => {
            bind_address(config.peer_listen_address, descriptor.map(|it| &it.peer_address)).await?
        }
    };
    let api_address = descriptor.map(|it| &it.api_address);
    Ok((peer_listener, bind_address(config.api_listen_address, api_address).await?))
}

/// Like [`bind_listeners`], but returns `None` if a registered address cannot be bound. The instance
/// must then run without listeners, because only a running one learns the set that corrects it.
pub(super) async fn try_bind_listeners(
    config: &NodeConfig,
    committee: &Committee,
    key: &SecretKey,
) -> Result<Option<Listeners>> {
    match bind_listeners(config, committee, key).await {
        Err(error) if error.is::<RegisteredAddressError>() => {
            tracing::error!(
                error = format!("{error:#}"),
                set_number = committee.get_number(),
                "waiting until the registered address is available or `change-addresses` replaces \
                 it; behind NAT, set peer_listen_address and api_listen_address"
            );
            Ok(None)
        }
        result => result.map(Some),
    }
}

pub(super) async fn wait_for_listeners(
    config: &NodeConfig,
    committee: &Committee,
    key: &SecretKey,
) -> Listeners {
    loop {
        sleep(RETRY_INTERVAL).await;
        if let Ok(listeners) = bind_listeners(config, committee, key).await {
            return listeners;
        }
    }
}

async fn bind_address(
    configured: Option<SocketAddr>,
    registered: Option<&String>,
) -> Result<Option<TcpListener>> {
    let listener = match (configured, registered) {
        (Some(address), _) => bind_listener(&address.to_string())
            .await
            .with_context(|| format!("cannot listen on \"{address}\"")),
        (None, Some(address)) => {
            bind_listener(address).await.context(RegisteredAddressError(address.clone()))
        }
        (None, None) => return Ok(None),
    };
    listener.map(Some)
}
