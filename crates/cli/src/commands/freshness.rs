//! How current the result of a read must be, and the report of an outage during a stream.

use std::cell::Cell;
use std::convert::Infallible;
use std::io::{self, Write};

use futures::StreamExt;
use kiravale_client::{Client, OutageEvent};

use crate::output::escape_text;

#[derive(clap::Args)]
pub struct FreshnessArguments {
    /// Accept the answers of validators that may lag, and so omit a certified entry. It needs no quorum
    #[arg(long, conflicts_with = "linearizable")]
    pub allow_stale: bool,
    /// Include everything that was certified before the read began. This is the default
    #[arg(long, hide_short_help = true)]
    linearizable: bool,
}

/// Prints the start and the end of each outage on standard error, and sets `has_outage` between them.
pub async fn report_outages(client: &Client, has_outage: &Cell<bool>) -> Infallible {
    let mut events = client.watch_outages();
    while let Some(event) = events.next().await {
        has_outage.set(matches!(event, OutageEvent::Ongoing { .. }));
        let prefix = if has_outage.get() { "warning: " } else { "" };
        let _ = writeln!(io::stderr(), "{prefix}{}", escape_text(&event.to_string()));
    }
    std::future::pending().await
}
