//! `kiravale get`.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use kiravale_client::{Consortium, Error, RequestOutcome, ValidatorClient};
use kiravale_types::{CommitCertificate, Position, PublicKey, RequestId, RequestKey, Role};

use super::connection::Connection;
use super::freshness::FreshnessArguments;
use super::stored_history::{Selection, SourceArguments};
use crate::record::{RecordArguments, require_record};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    entry: EntryArguments,
    #[command(flatten)]
    record: RecordArguments,
}

/// Selects one entry, and where it is read.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("selector").required(true))]
pub(super) struct EntryArguments {
    /// The position of the entry, from 0
    #[arg(long, group = "selector")]
    position: Option<u64>,
    /// The id of the request
    #[arg(long, group = "selector", value_name = "UUID")]
    request_id: Option<RequestId>,
    /// A client key of the member that signed the request [default: the member of --key; for an auditor or with --from, any]
    #[arg(long, conflicts_with = "position", value_name = "HEX")]
    client: Option<PublicKey>,
    #[command(flatten)]
    freshness: FreshnessArguments,
    #[command(flatten)]
    source: SourceArguments,
}

/// It prints a rejection, and then fails.
pub async fn get_record(Arguments { entry, record }: &Arguments) -> Result<()> {
    let output = record.open_output()?;
    let (certificate, consortium) = entry.find_certificate().await?;
    output.write_record(&certificate, &consortium)?;
    require_record(&certificate, &consortium)
}

impl EntryArguments {
    /// Returns the verified certificate, and a consortium that knows its validator set and member.
    pub async fn find_certificate(&self) -> Result<(CommitCertificate, Arc<Consortium>)> {
        match &self.source.from {
            Some(path) => find_stored_certificate(self, path),
            None => fetch_certificate(self).await,
        }
    }
}

async fn fetch_certificate(
    arguments: &EntryArguments,
) -> Result<(CommitCertificate, Arc<Consortium>)> {
    let connection = arguments.source.connection.open_read_connection(&arguments.freshness)?;
    let certificate = match (arguments.position, arguments.request_id) {
        (Some(position), _) => {
            connection.wait_for_response(get_by_position(&connection, Position(position))).await??
        }
        (None, Some(request_id)) => {
            let lookup = get_by_request_id(&connection, request_id, arguments.client);
            connection.wait_for_response(lookup).await??
        }
        (None, None) => unreachable!("the selector group is required"),
    };
    connection.wait_for_response(connection.client.fetch_members([&certificate.entry])).await??;
    Ok((certificate, connection.consortium))
}

fn find_stored_certificate(
    arguments: &EntryArguments,
    path: &Path,
) -> Result<(CommitCertificate, Arc<Consortium>)> {
    let selection = Selection::search_history(path, &arguments.source, |entry| {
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
    let record = select_record(records)?.with_context(|| {
        let count = end - start;
        format!("found no such entry in {path:?}, which has {count} entries from position {start}")
    })?;
    Ok((record, selection.consortium))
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

async fn get_by_request_id(
    connection: &Connection,
    request_id: RequestId,
    client: Option<PublicKey>,
) -> Result<CommitCertificate> {
    let key = RequestKey { client: client.unwrap_or(connection.public_key), request_id };
    let absent_at_head = match query_outcome(connection, key).await {
        Ok(RequestOutcome::Committed(certificate)) => return Ok(certificate),
        Ok(RequestOutcome::Absent(head)) => head,
        Err(Error::StreamRejected(rejection)) => return Ok(*rejection),
        Err(error) => return Err(error.into()),
    };
    let mut scope = format!("of client {}", key.client);
    let role =
        connection.get_consortium().get_committee().get_genesis_registry().get_role(&key.client);
    if client.is_none() && !matches!(role, Some(Role::Client { .. })) {
        let member = find_own_member(connection).await?;
        if connection.validator.is_some() {
            let is_client = connection.get_consortium().find_client_member(&key.client).is_some();
            ensure!(is_client, "--key is not a client key, so --validator needs --client");
        } else if let Some(record) =
            select_record(find_entries(connection, request_id, member.is_some()).await?)?
        {
            return Ok(record);
        } else {
            scope = member.map_or("of any member".to_owned(), |name| format!("of member {name:?}"));
        }
    }
    bail!(
        "found no request {request_id} {scope} among the first {} entries; this does not prove \
         that the request will never commit",
        absent_at_head.map_or(0, |head| head.header.entry_count)
    )
}

/// Returns the records and rejections of the key's member if it `has_member`, or else of all members.
async fn find_entries(
    connection: &Connection,
    request_id: RequestId,
    has_member: bool,
) -> Result<Vec<CommitCertificate>, Error> {
    if !has_member {
        return connection.client.search_request_entries(request_id).await;
    }
    match connection.client.find_request(request_id).await {
        Err(Error::StreamRejected(rejection)) => Ok(vec![*rejection]),
        result => result,
    }
}

/// Fails if `records`, which have one request id, are several.
fn select_record(mut records: Vec<CommitCertificate>) -> Result<Option<CommitCertificate>> {
    let positions: Vec<_> = records.iter().map(|record| record.entry.position.0).collect();
    ensure!(
        records.len() <= 1,
        "the id is at the positions {positions:?}; pass --client or --position"
    );
    Ok(records.pop())
}

async fn find_own_member(connection: &Connection) -> Result<Option<String>, Error> {
    let key = connection.public_key;
    match connection.validator {
        Some(validator) => {
            let read = |client: ValidatorClient| async move { client.find_member(key).await };
            connection.client.read_from_validator(validator, read).await
        }
        None => connection.client.find_member(key).await,
    }
}

async fn query_outcome(connection: &Connection, key: RequestKey) -> Result<RequestOutcome, Error> {
    match connection.validator {
        Some(validator) => {
            let read = |client: ValidatorClient| async move { client.get_outcome(key).await };
            connection.client.read_from_validator(validator, read).await
        }
        None => connection.client.get_outcome(key).await,
    }
}
