//! The settings of a client, and the traits through which it signs and connects.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{self, BoxFuture};
use kiravale_network::socket::{DialTimeouts, connect_stream_within};
use kiravale_types::evidence::Evidence;
use kiravale_types::receipt::SignedReceipt;
use kiravale_types::{PublicKey, SecretKey, Signature, Timestamp, ValidatorIndex};
use tokio::io::{AsyncRead, AsyncWrite};

use crate::{EncryptionKey, Error};

/// The settings of a [`crate::Client`].
#[derive(Clone)]
pub struct ClientConfig {
    /// The validator to use while it works. The default is that of the key's member in the
    /// genesis file, and else a random one.
    pub home: Option<ValidatorIndex>,
    /// Whether records are recorded in the order of their calls, whatever validators do
    /// (L6). It is off by default because one delayed record then delays all later ones.
    pub is_ordered: bool,
    /// The time from signing a record to its `expires_at`.
    pub request_lifetime: Duration,
    /// A request that stays unanswered for 1.6 times this long is sent to a second validator too,
    /// and then to further ones at growing intervals.
    pub response_timeout: Duration,
    /// How long a read is repeated while too few validators are available, as at a change of the
    /// validator set. A read that only the read budget delays is repeated without a limit.
    pub read_retry_period: Duration,
    /// Whether an absence or a timeline may omit a certified entry, because the validators that answer
    /// lag. Such reads need no quorum, and are up to two round trips faster. It is off by default
    /// because a false absence can cause a second payment (`journal/linearizable-reads.md`).
    pub allow_stale: bool,
    /// The most submissions without an outcome.
    pub max_pending_requests: usize,
    /// Opens the byte streams below TLS.
    pub connector: Arc<dyn Connector>,
    /// A read replica to ask before any validator.
    pub replica: Option<Replica>,
    /// Whether the evidence of a false response goes to several validators (T2).
    pub submits_evidence: bool,
    /// Sees what validators sign for reads.
    pub read_observer: Option<Arc<dyn ReadObserver>>,
    /// The current and the replaced encryption keys of the member or auditor, in any order. With any,
    /// each record needs [`crate::Record::recipients`] or [`crate::Record::is_plain`].
    pub encryption_keys: Vec<EncryptionKey>,
}

/// A read replica. It is not trusted: its responses are verified like a validator's.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Replica {
    /// Its `host:port`.
    pub address: String,
    /// The key that it runs with.
    pub public_key: PublicKey,
}

impl Replica {
    /// Stands for the replica in errors, in [`Connector`] and in [`crate::Client::select_validator`].
    pub const INDEX: ValidatorIndex = ValidatorIndex(u16::MAX);
}

/// Callbacks for a reader that keeps records. They must not block.
pub trait ReadObserver: Send + Sync {
    /// Receives each receipt whose signature matches its response, be it true or false (T1).
    fn observe_receipt(&self, _receipt: &SignedReceipt) {}

    /// Receives the evidence of each false response of `validator`, before it is submitted. Without
    /// `is_proven` the served head names an unknown validator set, which only a validator can judge.
    fn observe_evidence(&self, _validator: ValidatorIndex, _evidence: &Evidence, _is_proven: bool) {
    }
}

/// An Ed25519 key, which may be held by a hardware module or a remote service.
pub trait Signer: Send + Sync {
    /// Returns the public key.
    fn get_public_key(&self) -> PublicKey;

    /// Signs `message` with pure Ed25519. A failure should be [`Error::Signer`].
    fn sign_message<'a>(&'a self, message: &'a [u8]) -> BoxFuture<'a, Result<Signature, Error>>;

    /// Returns the `expires_at` of a new request, which is at least `min_expiry`. A deterministic signer can
    /// choose it so that its requests differ from those of another copy of its key.
    fn choose_expiry(&self, min_expiry: Timestamp) -> Timestamp {
        min_expiry
    }
}

/// Opens byte streams to validators. The SDK runs TLS on top, so a connector is not trusted.
pub trait Connector: Send + Sync {
    /// Returns the addresses to try for a validator's `api_address`, until a TLS handshake succeeds.
    /// The default is that address alone, which leaves its resolution to [`Connector::connect`].
    fn resolve_address<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Vec<String>>> {
        Box::pin(future::ok(vec![address.to_owned()]))
    }

    /// Connects to `validator` at `address`, a result of [`Connector::resolve_address`].
    fn connect<'a>(
        &'a self,
        validator: ValidatorIndex,
        address: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn Transport>>>;

    /// Like [`Connector::connect`]. The client calls this, and raises `connect_timeout`, the limit of
    /// TCP's handshake, after a timeout. By default that limit is ignored.
    fn connect_within<'a>(
        &'a self,
        validator: ValidatorIndex,
        address: &'a str,
        _connect_timeout: Duration,
    ) -> BoxFuture<'a, io::Result<Box<dyn Transport>>> {
        self.connect(validator, address)
    }
}

/// A reliable byte stream.
pub trait Transport: AsyncRead + AsyncWrite + Send + Unpin {}

/// The default connector.
#[derive(Debug, Clone, Copy)]
pub struct TcpConnector;

impl Default for ClientConfig {
    fn default() -> Self {
        Self {
            home: None,
            is_ordered: false,
            request_lifetime: Duration::from_secs(300),
            response_timeout: Duration::from_millis(1200),
            read_retry_period: Duration::from_secs(10),
            allow_stale: false,
            max_pending_requests: 65_536,
            connector: Arc::new(TcpConnector),
            replica: None,
            submits_evidence: true,
            read_observer: None,
            encryption_keys: Vec::new(),
        }
    }
}

impl Signer for SecretKey {
    fn get_public_key(&self) -> PublicKey {
        SecretKey::get_public_key(self)
    }

    fn sign_message<'a>(&'a self, message: &'a [u8]) -> BoxFuture<'a, Result<Signature, Error>> {
        Box::pin(future::ok(self.sign(message)))
    }
}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Transport for T {}

impl Connector for TcpConnector {
    fn resolve_address<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Vec<String>>> {
        Box::pin(async move {
            let addresses = kiravale_network::resolver::resolve_address(address).await?;
            Ok(addresses.iter().map(ToString::to_string).collect())
        })
    }

    fn connect<'a>(
        &'a self,
        validator: ValidatorIndex,
        address: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn Transport>>> {
        self.connect_within(validator, address, DialTimeouts::SHORT.connect)
    }

    fn connect_within<'a>(
        &'a self,
        _validator: ValidatorIndex,
        address: &'a str,
        connect_timeout: Duration,
    ) -> BoxFuture<'a, io::Result<Box<dyn Transport>>> {
        Box::pin(async move {
            let stream = connect_stream_within(address, connect_timeout).await?;
            Ok(Box::new(stream) as Box<dyn Transport>)
        })
    }
}
