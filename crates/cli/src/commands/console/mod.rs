//! `kiravale console`: a web console on loopback, in front of the SDK.
//!
//! The key stays in this process, which pins each validator's key and verifies every proof. The
//! browser holds only a random session token. No validator supplies any part of the page.

mod entries;
mod overview;

use std::net::Ipv4Addr;
use std::sync::Arc;

use anyhow::{Context, Result};
use axum::Router;
use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use kiravale_client::EncryptionKey;
use kiravale_node::serve_plain_http;
use kiravale_types::Digest;
use tokio::net::TcpListener;

use self::overview::StatusCache;
use super::connection::{Connection, ConnectionArguments};
use crate::commands::freshness::FreshnessArguments;
use crate::encryption::EncryptionArguments;
use crate::output::print_line;
use crate::signals::StopSignals;

const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

/// The path, media type and content of each file of the page. None holds ledger data.
const ASSETS: [(&str, &str, &str); 9] = [
    ("/", "text/html; charset=utf-8", include_str!("assets/index.html")),
    ("/console.css", "text/css", include_str!("assets/console.css")),
    ("/icon.svg", "image/svg+xml", include_str!("assets/icon.svg")),
    ("/main.js", "text/javascript", include_str!("assets/main.js")),
    ("/page.js", "text/javascript", include_str!("assets/page.js")),
    ("/address.js", "text/javascript", include_str!("assets/address.js")),
    ("/charts.js", "text/javascript", include_str!("assets/charts.js")),
    ("/entries.js", "text/javascript", include_str!("assets/entries.js")),
    ("/overview.js", "text/javascript", include_str!("assets/overview.js")),
];

#[derive(clap::Args)]
#[command(mut_arg("validator", |argument| argument.help("The index of the validator to read from first")))]
#[command(mut_arg("timeout_s", |argument| argument.default_value("10")))]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    freshness: FreshnessArguments,
    #[command(flatten)]
    encryption: EncryptionArguments,
    /// The loopback port to listen on [default: any free one]
    #[arg(long)]
    port: Option<u16>,
}

struct Console {
    connection: Connection,
    statuses: StatusCache,
    encryption_keys: Vec<EncryptionKey>,
}

/// A status code, and a message that the page shows as text.
type ConsoleError = (StatusCode, String);

pub async fn run_console(arguments: &Arguments) -> Result<()> {
    let mut signals = StopSignals::install()?;
    let connection = arguments.connection.open_read_connection(&arguments.freshness)?;
    let encryption_keys = arguments.encryption.read_keys()?;
    let port = arguments.port.unwrap_or(0);
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await;
    let listener = listener.with_context(|| format!("cannot listen on 127.0.0.1:{port}"))?;
    let session_token = Digest(rand::random()).to_string();
    print_line(format_args!(
        "Open http://{}/#{session_token}\nWhoever has that URL and can reach the port reads the \
         ledger with this key. Press Ctrl-C to stop.",
        listener.local_addr()?
    ))?;
    let console =
        Arc::new(Console { connection, encryption_keys, statuses: StatusCache::default() });
    tokio::select! {
        never = serve_plain_http(listener, build_router(console, &session_token)) => match never {},
        _ = signals.receive_signal() => Ok(()),
    }
}

fn build_router(console: Arc<Console>, session_token: &str) -> Router {
    let header_digest = Digest::hash_bytes(format!("Bearer {session_token}").as_bytes());
    let api = Router::new()
        .route("/api/session", get(StatusCode::NO_CONTENT))
        .route("/api/overview", get(overview::get_overview))
        .route("/api/pending-changes", get(overview::get_pending_changes))
        .merge(entries::build_router())
        .route_layer(middleware::from_fn_with_state(header_digest, require_session_token))
        .with_state(console);
    let add_asset = |router: Router, (path, media_type, content)| {
        router.route(path, get(([(header::CONTENT_TYPE, media_type)], content)))
    };
    ASSETS.into_iter().fold(api, add_asset).layer(middleware::map_response(add_security_headers))
}

/// The token is not a cookie, so neither another site nor another local port can make the browser
/// send it. Comparing digests keeps the time independent of a common prefix.
async fn require_session_token(
    State(expected_digest): State<Digest>,
    request: Request,
    next: Next,
) -> Response {
    let value = request.headers().get(header::AUTHORIZATION);
    if value.is_some_and(|value| Digest::hash_bytes(value.as_bytes()) == expected_digest) {
        return next.run(request).await;
    }
    let message =
        "The session token is missing or old. Open the whole URL that `kiravale console` printed.";
    (StatusCode::UNAUTHORIZED, message).into_response()
}

async fn add_security_headers(mut response: Response) -> Response {
    for (name, value) in [
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::CACHE_CONTROL, "no-store"),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}
