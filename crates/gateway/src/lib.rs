//! A [`Client`] behind plain JSON over HTTP. `docs/gateway.md` is its manual.
//!
//! The gateway stores nothing. The client decides every retry, failover and order, and the ledger
//! every outcome, so replicas need no coordination.

mod access;
mod capacity;
mod error;
mod events;
mod health;
mod listener;
mod metrics;
mod reads;
mod record_view;
mod routes;
mod submission;

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use kiravale_client::{Client, Signer};
use tokio::sync::watch;

pub use self::access::Tokens;
use self::capacity::Capacity;
pub use self::capacity::MAX_PENDING_RECORD_COUNT;
use self::error::ApiError;
use self::health::Health;
use self::listener::Listener;
pub use self::listener::TlsIdentity;
use self::metrics::Metrics;

/// How long a stop waits for responses to be read, after the last call can have timed out.
const STOP_MARGIN: Duration = Duration::from_secs(5);

/// The settings of a [`Gateway`].
pub struct GatewayConfig {
    /// `host:port`. Without `tls` it must be a loopback address.
    pub listen_address: String,
    /// The server's certificates and key.
    pub tls: Option<TlsIdentity>,
    /// Who may call.
    pub tokens: Tokens,
    /// How long a call waits for the ledger.
    pub timeout: Duration,
    /// The most records without an outcome. It must not exceed the client's `max_pending_requests`.
    pub max_pending_records: usize,
}

/// A bound listener that does not accept yet.
pub struct Gateway {
    listener: Listener,
    context: Arc<Context>,
}

/// What all calls share.
struct Context {
    client: Client,
    signer: Arc<dyn Signer>,
    tokens: Tokens,
    timeout: Duration,
    capacity: Capacity,
    metrics: Metrics,
    health: watch::Sender<Health>,
    /// It fails readiness, but ends no event stream, whose connections need no new signature.
    signer_failure: watch::Sender<Option<ApiError>>,
}

impl Gateway {
    /// Binds `config.listen_address`. `signer` has the key of `client`, and signs only the probes of
    /// readiness, which must not wait behind records.
    pub async fn bind_address(
        client: Client,
        signer: Arc<dyn Signer>,
        config: GatewayConfig,
    ) -> io::Result<Self> {
        let GatewayConfig { listen_address, tls, tokens, timeout, max_pending_records } = config;
        let context = Context {
            client,
            signer,
            tokens,
            timeout,
            capacity: Capacity::new(max_pending_records),
            metrics: Metrics::new(),
            health: watch::Sender::new(Health::Starting),
            signer_failure: watch::Sender::new(None),
        };
        let listener = Listener::bind_address(&listen_address, tls).await?;
        Ok(Self { listener, context: Arc::new(context) })
    }

    /// Returns the bound address.
    pub fn get_address(&self) -> SocketAddr {
        self.listener.address
    }

    /// Serves until `stop` completes, and then answers the open calls. `report_event` gets a line at
    /// the start and the end of each outage.
    pub async fn serve_until(self, stop: impl Future<Output = ()>, report_event: impl Fn(&str)) {
        let Self { listener, context } = self;
        let router = routes::build_router(context.clone());
        let mut serving = pin!(listener.serve_connections(router, &context));
        tokio::select! {
            () = &mut serving => unreachable!("it ends only with Health::Stopping"),
            never = health::monitor_quorum(&context, &report_event) => match never {},
            never = health::monitor_signer(&context, &report_event) => match never {},
            () = stop => {}
        }
        context.health.send_replace(Health::Stopping);
        let _ = tokio::time::timeout(context.timeout + STOP_MARGIN, serving).await;
    }
}
