//! `kiravale subscribe`.

use std::cell::Cell;
use std::fmt;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::TryStreamExt;
use kiravale_client::Error;
use kiravale_client::encryption::DecryptionReport;
use kiravale_types::{Entry, Position};

use super::connection::ConnectionArguments;
use super::export::FilterArguments;
use super::freshness::report_outages;
use crate::encryption::EncryptionArguments;
use crate::output::print_json_lines;
use crate::signals::StopSignals;

const RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Arguments {
    /// The first position. To resume, pass the last processed position plus 1
    #[arg(long, value_name = "POSITION", default_value_t = 0)]
    start_position: u64,
    /// Only records of streams that this member may write before or after the record
    #[arg(long, value_name = "NAME")]
    stream_writer: Option<String>,
    #[command(flatten)]
    filter: FilterArguments,
    #[command(flatten)]
    encryption: EncryptionArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// A stop signal has ended a subscription before its `--until`.
#[derive(Debug)]
pub struct IncompleteRange {
    signal_name: &'static str,
    next_position: Position,
}

#[derive(serde::Serialize)]
struct AttributedEntry {
    #[serde(flatten)]
    entry: Entry,
    member: Option<String>,
    #[serde(flatten)]
    decryption: Option<DecryptionReport>,
}

pub async fn print_entries(arguments: &Arguments) -> Result<()> {
    let times = arguments.filter.get_times()?;
    let connection = arguments.connection.open_connection()?;
    let keys = arguments.encryption.read_keys()?;
    // A subscription waits for validators without a timeout, so an unreachable ledger must show here.
    connection.wait_for_response(connection.client.get_head()).await??;
    let (start, filter) = (Position(arguments.start_position), arguments.filter.build_filter());
    let mut updates = match &arguments.stream_writer {
        Some(writer) => connection.client.subscribe_to_streams(start, filter, times, writer),
        None => connection.client.subscribe_between(start, filter, times),
    };
    let next_position = Cell::new(start);
    let print_updates = async {
        while let Some(update) = updates.try_next().await? {
            while let Err(error) = connection.client.fetch_members(&update.entries).await {
                ensure!(!matches!(error, Error::Unauthenticated { .. }), error);
                tokio::time::sleep(RETRY_DELAY).await;
            }
            let entries = update.entries.into_iter().map(|entry| AttributedEntry {
                member: connection.get_consortium().find_entry_member(&entry),
                decryption: DecryptionReport::new(&entry.request, || {
                    connection.get_consortium().decrypt_payload(&entry.request, &keys)
                }),
                entry,
            });
            if !print_json_lines(&entries.collect::<Vec<_>>())? {
                break;
            }
            next_position.set(update.next_position);
        }
        Ok(())
    };
    let (mut signals, has_outage) = (StopSignals::install()?, Cell::default());
    tokio::select! {
        result = print_updates => result,
        never = report_outages(&connection.client, &has_outage) => match never {},
        signal_name = signals.receive_signal() => match arguments.filter.until {
            Some(_) => Err(IncompleteRange { signal_name, next_position: next_position.get() }.into()),
            None => Ok(()),
        },
    }
}

impl IncompleteRange {
    /// That of an incomplete audit.
    pub const EXIT_CODE: u8 = 7;
}

impl fmt::Display for IncompleteRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { signal_name, next_position } = self;
        write!(
            formatter,
            "interrupted by {signal_name} before --until; resume with --start-position {next_position}"
        )
    }
}

impl std::error::Error for IncompleteRange {}
