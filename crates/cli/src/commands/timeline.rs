//! `kiravale timeline`.

use anyhow::{Context, Result};
use futures::TryStreamExt;
use kiravale_client::Consortium;
use kiravale_types::{CommitCertificate, Entry, Position, check_trade_id};

use super::freshness::FreshnessArguments;
use super::stored_history::{Selection, SourceArguments};
use crate::encryption::{DecryptedCertificate, EncryptionArguments};
use crate::output::{escape_text, print_json_lines, print_line};
use crate::record::{UNPROVEN_MEMBER, format_kind, format_timestamp};

#[derive(clap::Args)]
pub struct Arguments {
    /// The trade's id
    trade_id: String,
    /// Skip the entries before this position
    #[arg(long, value_name = "POSITION", default_value_t = 0)]
    start_position: u64,
    #[command(flatten)]
    freshness: FreshnessArguments,
    /// Print one commit certificate per line
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    encryption: EncryptionArguments,
    #[command(flatten)]
    source: SourceArguments,
}

pub async fn print_timeline(arguments: &Arguments) -> Result<()> {
    let (start, mut entry_count) = (Position(arguments.start_position), 0);
    let keys = arguments.encryption.read_keys()?;
    // Returns whether standard output is still open.
    let mut print_entries = |certificates: &[CommitCertificate], consortium: &Consortium| {
        let decrypt = |certificate| DecryptedCertificate::new(certificate, consortium, &keys);
        let certificates = &Vec::from_iter(certificates.iter().map(decrypt));
        entry_count += certificates.len();
        if arguments.json || certificates.is_empty() {
            print_json_lines(certificates)
        } else {
            print_line(Vec::from_iter(certificates.iter().map(format_entry)).join("\n"))
                .map(|()| true)
        }
    };
    let mut end = start;
    if let Some(path) = &arguments.source.from {
        let selection = Selection::search_history(
            path,
            &arguments.source,
            |Entry { position, request, .. }| {
                *position >= start
                    && !request.get_kind().is_system()
                    && request.get_trade_id() == arguments.trade_id
            },
        )?;
        if selection.positions.start > start.0 {
            eprintln!(
                "warning: {path:?} lacks the entries before position {}",
                selection.positions.start
            );
        }
        end = Position(selection.positions.end);
        for entry in &selection.entries {
            if !print_entries(&[selection.build_certificate(entry)], &selection.consortium)? {
                return Ok(());
            }
        }
    } else {
        let connection = arguments.source.connection.open_read_connection(&arguments.freshness)?;
        let mut pages = connection.client.read_timeline(&arguments.trade_id, start);
        while let Some(page) = connection.limit_wait(pages.try_next()).await?? {
            // The empty page of a `start` beyond the ledger ends at `start`.
            let head = connection.get_consortium().get_newest_head();
            end = page.end.min(Position(head.map_or(0, |head| head.header.entry_count)));
            let entries = page.entries.iter().map(|it| &it.entry);
            connection.limit_wait(connection.client.fetch_members(entries)).await??;
            let attribute = |it| connection.get_consortium().attribute_certificate(it);
            let certificates = Vec::from_iter(page.entries.into_iter().map(attribute));
            if !print_entries(&certificates, connection.get_consortium())? {
                return Ok(());
            }
        }
    }
    // The search is exact, so that it finds a stored id that breaks the rule.
    if entry_count == 0 && start == Position(0) {
        check_trade_id(&arguments.trade_id)
            .with_context(|| format!("no entry has the trade_id {:?}", arguments.trade_id))?;
    }
    if arguments.json {
        return Ok(());
    }
    let trade_id = escape_text(&arguments.trade_id);
    print_line(format_args!("{entry_count} entries of trade {trade_id} before position {end}"))
}

fn format_entry(decrypted: &DecryptedCertificate) -> String {
    let (certificate, suffix) = (decrypted.certificate, decrypted.format_suffix());
    let Entry { position, timestamp, request, .. } = &certificate.entry;
    let member = escape_text(certificate.member.as_deref().unwrap_or(UNPROVEN_MEMBER));
    let (time, kind) = (format_timestamp(*timestamp), format_kind(request.get_kind()));
    let (request_id, length) = (request.get_key().request_id, request.get_payload().len());
    format!(
        "{:>10}  {time}  {kind:<16}  {request_id}  {length} bytes  {member}{suffix}",
        position.0
    )
}
