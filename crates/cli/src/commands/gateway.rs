//! `kiravale gateway`.

use std::fmt;
use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use kiravale_gateway::{Gateway, GatewayConfig, MAX_PENDING_RECORD_COUNT, TlsIdentity, Tokens};
use kiravale_keys::RejectedPin;
use tokio::sync::Notify;

use super::connection::ConnectionArguments;
use crate::encryption::EncryptionArguments;
use crate::output::{escape_text, print_line};
use crate::signals::StopSignals;

#[derive(clap::Args)]
#[command(mut_arg("validator", |argument| argument.help("The index of the validator to call first")))]
#[command(mut_arg("timeout_s", |argument| argument.help(
    "How long a call waits for the ledger before it gets status 504, in seconds"
)))]
pub struct Arguments {
    /// Where to listen. An address other than loopback needs TLS
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:8080")]
    listen_address: String,
    /// The callers' bearer tokens, one per line. `read-only` may follow a token
    #[arg(long, value_name = "FILE", env = "KIRAVALE_TOKEN_FILE")]
    token_file: PathBuf,
    /// The server's certificate and any intermediate ones, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// The private key of that certificate, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    /// The most records without an outcome. Further ones get status 429
    #[arg(long, value_name = "N", default_value_t = MAX_PENDING_RECORD_COUNT as u64)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=MAX_PENDING_RECORD_COUNT as u64))]
    max_pending_records: u64,
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    encryption: EncryptionArguments,
}

/// The context of a failed start that a service manager must not repeat.
#[derive(Debug)]
pub struct RestartRefusal;

pub async fn run_gateway(arguments: &Arguments) -> Result<()> {
    kiravale_node::raise_open_file_limit();
    let tls_paths = arguments.tls_certificate.as_deref().zip(arguments.tls_key.as_deref());
    let connection = arguments.connection.open_encrypting_connection(&arguments.encryption);
    let connection = connection.map_err(|error| match error.is::<RejectedPin>() {
        true => error.context(RestartRefusal),
        false => error,
    })?;
    let config = GatewayConfig {
        listen_address: arguments.listen_address.clone(),
        tls: tls_paths.map(|(chain, key)| TlsIdentity::read_files(chain, key)).transpose()?,
        tokens: Tokens::read_file(&arguments.token_file)?,
        timeout: connection.timeout,
        max_pending_records: arguments.max_pending_records as usize,
    };
    let mut signals = StopSignals::install()?;
    let gateway = Gateway::bind_address(
        connection.client.clone(),
        connection.key.create_probe_signer(),
        config,
    )
    .await
    .with_context(|| format!("cannot listen on {:?}", arguments.listen_address))?;
    let scheme = if tls_paths.is_some() { "https" } else { "http" };
    print_line(format_args!("Listening on {scheme}://{}", gateway.get_address()))?;

    let stop = Notify::new();
    let wait_for_second_signal = async {
        signals.receive_signal().await;
        stop.notify_one();
        signals.receive_signal().await
    };
    let report_event = |event: &str| {
        let _ = writeln!(io::stderr(), "{}", escape_text(event));
    };
    tokio::select! {
        () = gateway.serve_until(stop.notified(), report_event) => Ok(()),
        name = wait_for_second_signal => bail!("a second signal ({name}) ended the open calls"),
    }
}

impl RestartRefusal {
    /// `RestartPreventExitStatus` of `deploy/kiravale-gateway.service` lists it.
    pub const EXIT_CODE: u8 = 8;
}

impl fmt::Display for RestartRefusal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("correct the PIN before the next start, which could lock the token")
    }
}
