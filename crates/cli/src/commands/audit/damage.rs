//! `kiravale audit damage`.

use anyhow::Result;
use futures::TryStreamExt;
use kiravale_types::governance::GovernanceEntry;
use kiravale_types::{Entry, EntryKind, Position};

use crate::commands::connection::ConnectionArguments;
use crate::commands::freshness::FreshnessArguments;
use crate::output::{escape_text, print_json_lines, print_line};
use crate::record::format_timestamp;

#[derive(clap::Args)]
pub struct Arguments {
    /// Print one commit certificate per line
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    freshness: FreshnessArguments,
}

pub async fn print_damage_records(arguments: &Arguments) -> Result<()> {
    let connection = arguments.connection.open_read_connection(&arguments.freshness)?;
    let mut pages = connection.client.read_governance_entries(Position(0));
    let (mut record_count, mut end) = (0, Position(0));
    while let Some(page) = connection.limit_wait(pages.try_next()).await?? {
        end = page.end;
        for certificate in page.entries {
            let Some(line) = format_damage_record(&certificate.entry) else { continue };
            record_count += 1;
            if !arguments.json {
                print_line(line)?;
            } else if !print_json_lines(&[certificate])? {
                return Ok(());
            }
        }
    }
    match arguments.json {
        true => Ok(()),
        false => print_line(format_args!("{record_count} damage records before position {end}")),
    }
}

fn format_damage_record(Entry { position, request, .. }: &Entry) -> Option<String> {
    let request = Some(request).filter(|request| request.get_kind() == EntryKind::Governance)?;
    let Ok(GovernanceEntry::Damage { member, record }) =
        GovernanceEntry::decode(request.get_payload())
    else {
        return None;
    };
    let (time, member) = (format_timestamp(record.found_at), escape_text(&member));
    Some(format!("{:>10}  {time}  {member}: {record}", position.0))
}
