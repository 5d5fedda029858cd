//! `kiravale get`.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use kiravale_client::{RequestOutcome, ValidatorClient};
use kiravale_types::{CommitCertificate, Position, PublicKey, RequestId, RequestKey};

use super::connection::Connection;
use super::stored_history::{Selection, SourceArguments};
use crate::record::RecordArguments;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("selector").required(true))]
pub struct Arguments {
    /// The position of the entry, from 0
    #[arg(long, group = "selector")]
    position: Option<u64>,
    /// The id of the request
    #[arg(long, group = "selector", value_name = "UUID")]
    request_id: Option<RequestId>,
    /// A client key of the member that signed the request [default: that of --key; with --from, any]
    #[arg(long, conflicts_with = "position", value_name = "HEX")]
    client: Option<PublicKey>,
    /// Find the entry if it was certified before this command began. It needs a quorum
    #[arg(long, conflicts_with = "validator")]
    linearizable: bool,
    #[command(flatten)]
    source: SourceArguments,
    #[command(flatten)]
    record: RecordArguments,
}

pub async fn get_record(arguments: &Arguments) -> Result<()> {
    if let Some(path) = &arguments.source.from {
        return get_stored_record(arguments, path);
    }
    let connection = arguments.source.connection.open_connection()?;
    let output = arguments.record.open_output()?;
    if arguments.linearizable {
        connection.wait_for_response(connection.client.get_latest_head()).await??;
    }
    let certificate = match (arguments.position, arguments.request_id) {
        (Some(position), _) => {
            connection.wait_for_response(get_by_position(&connection, Position(position))).await??
        }
        (None, Some(request_id)) => {
            let client = arguments.client.unwrap_or(connection.public_key);
            let key = RequestKey { client, request_id };
            connection.wait_for_response(get_by_request_key(&connection, key)).await??
        }
        (None, None) => unreachable!("the selector group is required"),
    };
    connection.wait_for_response(connection.client.fetch_members([&certificate.entry])).await??;
    output.write_record(&certificate, connection.get_consortium())
}

fn get_stored_record(arguments: &Arguments, path: &Path) -> Result<()> {
    let output = arguments.record.open_output()?;
    let genesis = &arguments.source.connection.credentials.genesis;
    let selection = Selection::search_history(path, genesis, |entry| {
        arguments.position == Some(entry.position.0)
            || arguments.request_id == Some(entry.request.get_key().request_id)
    })?;
    let mut records: Vec<_> =
        selection.entries.iter().map(|it| selection.build_certificate(it)).collect();
    if let Some((client, request_id)) = arguments.client.zip(arguments.request_id) {
        let position = selection.choose_position(RequestKey { client, request_id });
        let undecided_positions = selection.list_undecided_positions(&client);
        ensure!(
            position.is_some() || undecided_positions.is_empty(),
            "the id is at the positions {undecided_positions:?}, but {path:?} lacks the earlier \
             entries that show whether --client is of the same member; omit --client, or pass \
             --position"
        );
        records.retain(|record| Some(record.entry.position) == position);
    }
    let (start, end) = (selection.positions.start, selection.positions.end);
    match &records[..] {
        [record] => output.write_record(record, &selection.consortium),
        [] => bail!(
            "found no such entry in {path:?}, which has {} entries from position {start}",
            end - start
        ),
        _ => {
            let positions: Vec<_> = records.iter().map(|record| record.entry.position.0).collect();
            bail!("the id is at the positions {positions:?}; pass --client or --position")
        }
    }
}

pub(super) async fn get_by_position(
    connection: &Connection,
    position: Position,
) -> Result<CommitCertificate> {
    let certificate = match connection.validator {
        Some(validator) => {
            let read = |client: ValidatorClient| async move { client.get_entry(position).await };
            connection.client.read_from_validator(validator, read).await
        }
        None => connection.client.get_entry(position).await,
    };
    certificate?.with_context(|| format!("found no entry at position {position}"))
}

async fn get_by_request_key(connection: &Connection, key: RequestKey) -> Result<CommitCertificate> {
    let outcome = match connection.validator {
        Some(validator) => {
            let read = |client: ValidatorClient| async move { client.get_outcome(key).await };
            connection.client.read_from_validator(validator, read).await
        }
        None => connection.client.get_outcome(key).await,
    };
    match outcome? {
        RequestOutcome::Committed(certificate) => Ok(certificate),
        RequestOutcome::Absent(head) => bail!(
            "found no request {} of client {} among the first {} entries; this \
             does not prove that the request will never commit",
            key.request_id,
            key.client,
            head.map_or(0, |head| head.header.entry_count)
        ),
    }
}
