//! The client with which a server asks a quorum for the latest head.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::{self, BoxFuture};
use kiravale_client::{Client, ClientConfig, Connector, Consortium, TcpConnector, Transport};
use kiravale_types::{SecretKey, ValidatorIndex};

use super::config::NodeConfig;

/// With f peers down a quorum includes this validator, which behind NAT may not reach its own
/// `api_address`. So this connects to its listener instead.
struct LocalConnector {
    api_address: String,
    listen_address: SocketAddr,
}

/// Returns a client that makes one attempt per read. Replace it when the validator set changes.
pub(crate) fn create_quorum_client(
    consortium: Arc<Consortium>,
    key: &SecretKey,
    node_config: &NodeConfig,
) -> Result<Client> {
    let mut config = ClientConfig { read_retry_period: Duration::ZERO, ..ClientConfig::default() };
    if let Some(member) = consortium.get_committee().find_member(&key.get_public_key())
        && let Some(mut listen_address) = node_config.api_listen_address
    {
        match listen_address.ip() {
            ip if ip == Ipv4Addr::UNSPECIFIED => listen_address.set_ip(Ipv4Addr::LOCALHOST.into()),
            ip if ip == Ipv6Addr::UNSPECIFIED => listen_address.set_ip(Ipv6Addr::LOCALHOST.into()),
            _ => {}
        }
        let api_address = member.validator.api_address.clone();
        config.connector = Arc::new(LocalConnector { api_address, listen_address });
    }
    Ok(Client::new(consortium, Arc::new(key.clone()), config)?)
}

impl Connector for LocalConnector {
    fn resolve_address<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Vec<String>>> {
        match address == self.api_address {
            true => Box::pin(future::ok(vec![self.listen_address.to_string()])),
            false => TcpConnector.resolve_address(address),
        }
    }

    fn connect<'a>(
        &'a self,
        validator: ValidatorIndex,
        address: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn Transport>>> {
        TcpConnector.connect(validator, address)
    }

    fn connect_within<'a>(
        &'a self,
        validator: ValidatorIndex,
        address: &'a str,
        connect_timeout: Duration,
    ) -> BoxFuture<'a, io::Result<Box<dyn Transport>>> {
        TcpConnector.connect_within(validator, address, connect_timeout)
    }
}
