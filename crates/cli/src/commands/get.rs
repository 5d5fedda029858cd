//! `kiravale get`.

use anyhow::{Context, Result, bail};
use kiravale_client::RequestOutcome;
use kiravale_types::{CommitCertificate, Position, PublicKey, RequestId, RequestKey};

use super::connection::{Connection, ConnectionArguments};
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
    /// The public key that signed the request with that id [default: that of --key]
    #[arg(long, conflicts_with = "position", value_name = "HEX")]
    client: Option<PublicKey>,
    /// Find the entry if it was certified before this command began. It needs a quorum
    #[arg(long, conflicts_with = "validator")]
    linearizable: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    record: RecordArguments,
}

pub async fn get_record(arguments: &Arguments) -> Result<()> {
    let connection = arguments.connection.open_connection()?;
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

pub(super) async fn get_by_position(
    connection: &Connection,
    position: Position,
) -> Result<CommitCertificate> {
    let certificate = match connection.validator {
        Some(validator) => connection.client.select_validator(validator).get_entry(position).await,
        None => connection.client.get_entry(position).await,
    };
    certificate?.with_context(|| format!("found no entry at position {position}"))
}

async fn get_by_request_key(connection: &Connection, key: RequestKey) -> Result<CommitCertificate> {
    let outcome = match connection.validator {
        Some(validator) => connection.client.select_validator(validator).get_outcome(key).await,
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
