//! `kiravale export`.

mod download;
mod filter;
mod text;

use std::io::{self, IsTerminal, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use futures::TryStreamExt;
use kiravale_client::{Client, SubscriptionFilter};
use kiravale_types::archive::{self, ArchiveHeader};
use kiravale_types::{Entry, Position};

use self::download::{AppendEntry, Download};
pub(super) use self::filter::FilterArguments;
use super::connection::{Connection, ConnectionArguments};
use crate::encryption::EncryptionArguments;
use crate::output::{OutputFile, create_progress_bar};
use crate::signals::StopSignals;

#[derive(clap::Args)]
pub struct Arguments {
    /// The position of the first entry
    #[arg(long, value_name = "POSITION", default_value_t = 0)]
    start_position: u64,
    /// The position after the last entry [default: all that were certified before the call]
    #[arg(long, value_name = "POSITION")]
    end_position: Option<u64>,
    #[command(flatten)]
    filter: FilterArguments,
    /// The new file to write [default: standard output, unless that is a terminal]
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// [default: the extension of --output, or jsonl if there is none]
    #[arg(long, value_enum, ignore_case = true)]
    format: Option<Format>,
    #[command(flatten)]
    encryption: EncryptionArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    /// One JSON object per entry
    #[value(alias = "ndjson")]
    Jsonl,
    /// For spreadsheets
    Csv,
    /// With proofs, for `kiravale audit verify`
    Archive,
}

pub async fn export_range(arguments: &Arguments) -> Result<()> {
    let connection = arguments.connection.open_encrypting_connection(&arguments.encryption)?;
    let mut signals = StopSignals::install()?;
    let export = async {
        let Some(path) = &arguments.output else {
            ensure!(!io::stdout().is_terminal(), "standard output is a terminal; pass --output");
            return match write_entries(arguments, &connection, &mut io::stdout()).await {
                Err(error) if is_broken_pipe(&error) => Ok(()),
                result => result,
            };
        };
        let mut file = match connection.config.encryption_keys.is_empty() {
            true => OutputFile::create(path)?,
            false => OutputFile::create_private(path)?,
        };
        write_entries(arguments, &connection, &mut file).await?;
        file.finish()
    };
    tokio::select! {
        result = export => result,
        name = signals.receive_signal() => bail!("interrupted by {name}"),
    }
}

async fn write_entries(
    arguments: &Arguments,
    connection: &Connection,
    output: &mut impl Write,
) -> Result<()> {
    let format = choose_format(arguments)?;
    let filter =
        Some(arguments.filter.build_filter()).filter(|it| *it != SubscriptionFilter::default());
    ensure!(
        filter.is_none() || !matches!(format, Format::Archive),
        "an archive holds consecutive entries, so it takes neither --kind nor --member"
    );
    ensure!(
        connection.config.encryption_keys.is_empty() || !matches!(format, Format::Archive),
        "an archive holds the encrypted payloads; pass --encryption-key to `get --from` instead"
    );
    let positions = select_positions(arguments, connection).await?;
    let append_entry = match format {
        Format::Jsonl => text::append_json_line,
        Format::Csv => {
            output.write_all(text::CSV_HEADER.as_bytes())?;
            text::append_csv_row
        }
        Format::Archive => {
            let header =
                connection.limit_wait(build_archive_header(connection, &positions)).await??;
            output.write_all(&header.encode_file_start())?;
            |entry: &Entry, _: &Client, output: &mut Vec<u8>| archive::append_entry(entry, output)
        }
    };
    if let Some(filter) = filter {
        return write_matches(connection, positions, filter, append_entry, output).await;
    }
    let progress_bar = create_progress_bar(positions.end - positions.start);
    let mut download = Download::new(connection, positions, append_entry);
    while let Some(chunk) = download.receive_chunk().await? {
        output.write_all(&chunk.output)?;
        progress_bar.inc(chunk.entry_count);
    }
    Ok(output.flush()?)
}

async fn select_positions(arguments: &Arguments, connection: &Connection) -> Result<Range<u64>> {
    arguments.filter.get_times()?;
    let mut start = Position(arguments.start_position);
    let mut end = Position(match arguments.end_position {
        Some(end) => end,
        None => connection.limit_wait(connection.get_latest_entry_count()).await??,
    });
    ensure!(start <= end, "--start-position is {start}, expected at most {end}");
    if start < end {
        // An end beyond the ledger fails before the download instead of after it.
        connection.limit_wait(connection.fetch_certificate(Position(end.0 - 1))).await??;
    }
    if let Some(time) = arguments.filter.since {
        start = connection.limit_wait(connection.client.find_position(time, start..end)).await??;
    }
    if let Some(time) = arguments.filter.until {
        end = connection.limit_wait(connection.client.find_position(time, start..end)).await??;
    }
    Ok(start.0..end.0)
}

/// A subscription downloads no payload of the other entries.
async fn write_matches(
    connection: &Connection,
    positions: Range<u64>,
    filter: SubscriptionFilter,
    append_entry: AppendEntry,
    output: &mut impl Write,
) -> Result<()> {
    let progress_bar = create_progress_bar(positions.end - positions.start);
    let mut updates = connection.client.subscribe(Position(positions.start), filter);
    while let Some(mut update) = connection.limit_wait(updates.try_next()).await?? {
        update.entries.retain(|entry| entry.position.0 < positions.end);
        connection.limit_wait(connection.client.fetch_members(&update.entries)).await??;
        let mut text = Vec::new();
        update.entries.iter().for_each(|it| append_entry(it, &connection.client, &mut text));
        output.write_all(&text)?;
        if update.next_position.0 >= positions.end {
            break;
        }
        progress_bar.set_position(update.next_position.0 - positions.start);
    }
    Ok(output.flush()?)
}

async fn build_archive_header(
    connection: &Connection,
    positions: &Range<u64>,
) -> Result<ArchiveHeader> {
    let last_position = positions.clone().next_back().context("an archive needs an entry")?;
    let first = connection.fetch_certificate(Position(positions.start)).await?;
    let last = connection.fetch_certificate(Position(last_position)).await?;
    let set_changes = connection.get_consortium().get_committee().get_changes_after(0);
    Ok(ArchiveHeader { set_changes, first, last })
}

fn choose_format(arguments: &Arguments) -> Result<Format> {
    match (arguments.format, arguments.output.as_deref().and_then(Path::extension)) {
        (Some(format), _) => Ok(format),
        (None, None) => Ok(Format::Jsonl),
        (None, Some(extension)) => {
            clap::ValueEnum::from_str(&extension.to_string_lossy(), true).ok().with_context(|| {
                format!(
                    "--output has the extension {extension:?}, expected jsonl, csv or archive; \
                     or pass --format"
                )
            })
        }
    }
}

fn is_broken_pipe(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
}
