//! `kiravale subscribe`.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::TryStreamExt;
use kiravale_client::record_file::parse_kind;
use kiravale_client::{Error, SubscriptionFilter};
use kiravale_types::{Entry, EntryKind, Position};

use super::connection::ConnectionArguments;
use super::freshness::report_outages;
use crate::output::print_json_lines;
use crate::signals::StopSignals;

const RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Arguments {
    /// The first position. To resume, pass the last processed position plus 1
    #[arg(long, value_name = "POSITION", default_value_t = 0)]
    start_position: u64,
    /// Only records of this kind: letter_of_credit, shipment_handoff or payment_release. Repeatable
    #[arg(long, value_parser = parse_kind)]
    kind: Vec<EntryKind>,
    /// Only records that a client of this member signed. Repeatable
    #[arg(long, value_name = "NAME")]
    member: Vec<String>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(serde::Serialize)]
struct AttributedEntry {
    #[serde(flatten)]
    entry: Entry,
    member: Option<String>,
}

pub async fn print_entries(arguments: &Arguments) -> Result<()> {
    let connection = arguments.connection.open_connection()?;
    // A subscription waits for validators without a timeout, so an unreachable ledger must show here.
    connection.wait_for_response(connection.client.get_head()).await??;
    let filter =
        SubscriptionFilter { kinds: arguments.kind.clone(), members: arguments.member.clone() };
    let mut updates = connection.client.subscribe(Position(arguments.start_position), filter);
    let print_updates = async {
        while let Some(update) = updates.try_next().await? {
            while let Err(error) = connection.client.fetch_members(&update.entries).await {
                ensure!(!matches!(error, Error::Unauthenticated { .. }), error);
                tokio::time::sleep(RETRY_DELAY).await;
            }
            let entries = update.entries.into_iter().map(|entry| AttributedEntry {
                member: connection.get_consortium().find_member(&entry.request.get_client()),
                entry,
            });
            if !print_json_lines(&entries.collect::<Vec<_>>())? {
                break;
            }
        }
        Ok(())
    };
    let (mut signals, has_outage) = (StopSignals::install()?, Cell::default());
    tokio::select! {
        result = print_updates => result,
        never = report_outages(&connection.client, &has_outage) => match never {},
        _ = signals.receive_signal() => Ok(()),
    }
}
