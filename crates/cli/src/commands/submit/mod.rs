//! `kiravale submit`.

mod file;

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use kiravale_client::encryption::{EncryptedPayload, parse_recipients};
use kiravale_client::record_file::{ImportId, parse_after, parse_kind, parse_trade_id};
use kiravale_client::{Error, Record};
use kiravale_types::limits::MAX_PAYLOAD_BYTES;
use kiravale_types::text_file::read_to_limit;
use kiravale_types::{EntryKind, RequestId};

use super::connection::ConnectionArguments;
use super::stream::UpdateArguments;
use crate::attachment::SaltArgument;
use crate::record::{RecordArguments, require_record};

/// The options that give the payload of one record.
const SINGLE_RECORD_OPTIONS: [&str; 4] = ["payload", "payload_file", "attachment", "salt_file"];

#[derive(clap::Args)]
#[command(mut_arg("json", |argument| argument.help(
    "Print JSON: the commit certificate or, with --file, the counts of rows"
)))]
pub struct Arguments {
    /// The kind of record: letter_of_credit, shipment_handoff or payment_release
    #[arg(long, value_parser = parse_kind, required_unless_present = "file")]
    kind: Option<EntryKind>,
    /// The trade that the record belongs to, 1 to 128 bytes with no surrounding space or invisible character
    #[arg(long, value_name = "TEXT", value_parser = parse_trade_id, required_unless_present = "file")]
    trade_id: Option<String>,
    #[command(flatten)]
    payload: PayloadArguments,
    #[command(flatten)]
    salt: SaltArgument,
    /// Encrypt the payload for your member, and for these members and auditors, separated by commas
    #[arg(long, value_name = "NAMES", requires = "encryption_key", value_parser = parse_recipients)]
    recipients: Vec<Names>,
    /// A UUID that is unique for the member, such as a payment's UETR. Submitting the same record
    /// with the same id again returns the original position [default: a new UUIDv7]
    #[arg(long, value_name = "UUID")]
    request_id: Option<RequestId>,
    /// The request id of a record of the same member that must precede this one
    #[arg(long, value_name = "UUID", value_parser = parse_after)]
    after: Option<RequestId>,
    #[command(flatten)]
    updates: UpdateArguments,
    /// With --file, write each row's line, request id and position to this new JSON Lines file
    #[arg(long, value_name = "FILE", conflicts_with_all = SINGLE_RECORD_OPTIONS)]
    results_output: Option<PathBuf>,
    /// With --file, a name for this set of rows that is unique for the member, such as
    /// payments-2027-01. It is required unless every row has a request_id. A rerun with the same
    /// name records no row twice. With another name, all rows without a request_id are new
    #[arg(long, value_name = "NAME", conflicts_with_all = SINGLE_RECORD_OPTIONS)]
    import_id: Option<ImportId>,
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    record: RecordArguments,
}

/// clap would take the `Vec` itself for a repeated argument.
type Names = Vec<String>;

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct PayloadArguments {
    /// The payload as text
    #[arg(long, value_name = "TEXT", conflicts_with = "salt_file")]
    payload: Option<String>,
    /// The file that holds the payload, at most 256 KiB, or `-` for standard input
    #[arg(long, value_name = "FILE", conflicts_with = "salt_file")]
    payload_file: Option<PathBuf>,
    /// Record only a salted digest of this file, which may have any size and stays off the ledger
    #[arg(long, value_name = "FILE")]
    attachment: Option<PathBuf>,
    /// Submit every row of this JSON Lines or CSV file, or of standard input for `-`. The fields
    /// are kind, trade_id, payload or payload_base64, and request_id unless --import-id is given.
    /// after, recipients, stream, expected_version, may_create and writers are optional
    #[arg(long, value_name = "FILE", conflicts_with_all = [
        "kind", "trade_id", "request_id", "after", "certificate_output", "payload_output", "stream",
        "expected_version", "may_create", "writers", "compact", "salt_file"
    ])]
    file: Option<PathBuf>,
}

pub async fn submit_record(arguments: &Arguments) -> Result<()> {
    let recipients = (!arguments.recipients.is_empty()).then(|| arguments.recipients.concat());
    if let Some(path) = &arguments.payload.file {
        let connection =
            arguments.connection.open_encrypting_connection(&arguments.record.encryption)?;
        let results_path = arguments.results_output.as_deref();
        let (import_id, is_json) = (arguments.import_id.clone(), arguments.record.json);
        return file::submit_file(path, results_path, import_id, recipients, is_json, connection)
            .await;
    }
    let (Some(kind), Some(trade_id)) = (arguments.kind, &arguments.trade_id) else {
        unreachable!("--kind and --trade-id are required without --file")
    };
    let request_id = arguments.request_id.unwrap_or_else(RequestId::generate);
    ensure!(
        recipients.is_some() || arguments.record.encryption.read_keys()?.is_empty(),
        "--encryption-key needs --recipients, without which every member could read the payload"
    );
    let PayloadArguments { payload, payload_file, attachment, .. } = &arguments.payload;
    let payload = match attachment {
        Some(path) => arguments.salt.prepare_payload(path)?,
        None => read_payload(payload.as_deref(), payload_file.as_deref())?,
    };
    let record = Record {
        after: arguments.after,
        streams: arguments.updates.build_updates()?,
        // One command has no earlier update whose version it could have assumed.
        version_observed: true,
        recipients,
        ..Record::new(kind, trade_id, payload)
    };
    let connection =
        arguments.connection.open_encrypting_connection(&arguments.record.encryption)?;
    let mut output = arguments.record.open_output()?;
    output.has_json_plaintext = false;
    let submission = connection.client.submit(record.with_request_id(request_id));
    let result = connection.wait_for_response(submission).await.with_context(|| {
        format!(
            "request {request_id} has no certificate yet and may still commit; to record it \
             exactly once, repeat the command with --request-id {request_id}"
        )
    })?;
    let certificate = match result {
        Ok(certificate) => certificate,
        Err(Error::StreamRejected(rejection)) => *rejection,
        Err(Error::Conflict(original)) if original.entry.request.get_rejection().is_some() => {
            bail!(
                "request id {request_id} was rejected at position {} with other content; a new attempt \
             needs a new id",
                original.entry.position
            )
        }
        Err(Error::Conflict(original))
            if EncryptedPayload::from_request(&original.entry.request).is_none() =>
        {
            bail!(
                "request id {request_id} is already recorded at position {0} with other content; \
             compare it with `kiravale get --position {0}`. If that is the same event, serialized \
             or encrypted again, it needs no retry: another id would record it twice",
                original.entry.position
            )
        }
        Err(error) => return Err(error).context(format!("request {request_id} failed")),
    };
    let position = certificate.entry.position;
    let outcome = certificate.entry.request.get_rejection().map_or("committed", |_| "rejected");
    // The record is committed, so its certificate is written even without the member's proof.
    let _ =
        connection.wait_for_response(connection.client.fetch_members([&certificate.entry])).await;
    output
        .write_record(&certificate, connection.get_consortium())
        .with_context(|| format!("request {request_id} is {outcome} at position {position}"))?;
    require_record(&certificate, connection.get_consortium())
}

/// Returns the value of `--payload`, or the content of `--payload-file`.
pub(super) fn read_payload(text: Option<&str>, path: Option<&Path>) -> Result<Vec<u8>> {
    let Some(path) = path else {
        return Ok(text.unwrap_or_default().into());
    };
    let payload = if path == Path::new("-") {
        read_to_limit(io::stdin(), MAX_PAYLOAD_BYTES)
    } else {
        File::open(path).and_then(|file| read_to_limit(file, MAX_PAYLOAD_BYTES))
    };
    payload.with_context(|| format!("cannot read payload file {path:?}"))
}
