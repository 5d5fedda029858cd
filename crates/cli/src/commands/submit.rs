//! `kiravale submit`.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use kiravale_client::{Error, Record};
use kiravale_types::limits::MAX_PAYLOAD_BYTES;
use kiravale_types::text_file::read_to_limit;
use kiravale_types::{EntryKind, RequestId};

use super::connection::ConnectionArguments;
use crate::record::RecordArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The kind of record
    #[arg(long, value_enum, ignore_case = true)]
    kind: RecordKind,
    /// The trade that the record belongs to, at most 128 bytes
    #[arg(long, value_name = "TEXT")]
    trade_id: String,
    #[command(flatten)]
    payload: PayloadArguments,
    /// A UUID that is unique for this key, such as a payment's UETR. Submitting the same record
    /// with the same id again returns the original position [default: a new UUIDv7]
    #[arg(long, value_name = "UUID")]
    request_id: Option<RequestId>,
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    record: RecordArguments,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct PayloadArguments {
    /// The payload as text
    #[arg(long, value_name = "TEXT")]
    payload: Option<String>,
    /// The file that holds the payload, at most 256 KiB, or `-` for standard input
    #[arg(long, value_name = "FILE")]
    payload_file: Option<PathBuf>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
#[value(rename_all = "snake_case")]
enum RecordKind {
    #[value(alias = "letter-of-credit")]
    LetterOfCredit,
    #[value(alias = "shipment-handoff")]
    ShipmentHandoff,
    #[value(alias = "payment-release")]
    PaymentRelease,
}

pub async fn submit_record(arguments: &Arguments) -> Result<()> {
    let request_id = arguments.request_id.unwrap_or_else(RequestId::generate);
    let payload = arguments.payload.read_payload()?;
    let record = Record::new(arguments.kind.into(), arguments.trade_id.clone(), payload);
    let connection = arguments.connection.open_connection()?;
    let output = arguments.record.open_output()?;
    let submission = connection.client.submit(record.with_request_id(request_id));
    let result = connection.wait_for_response(submission).await.with_context(|| {
        format!(
            "request {request_id} has no certificate yet and may still commit; to record it \
             exactly once, repeat the command with --request-id {request_id}"
        )
    })?;
    let certificate = match result {
        Ok(certificate) => certificate,
        Err(Error::Conflict(original)) => bail!(
            "request id {request_id} is already recorded at position {} with other content",
            original.entry.position
        ),
        Err(error) => return Err(error).context(format!("request {request_id} failed")),
    };
    let position = certificate.entry.position;
    output
        .write_record(&certificate, connection.get_genesis())
        .with_context(|| format!("request {request_id} is committed at position {position}"))
}

impl PayloadArguments {
    fn read_payload(&self) -> Result<Vec<u8>> {
        let Some(path) = &self.payload_file else {
            return Ok(self.payload.clone().unwrap_or_default().into_bytes());
        };
        let payload = if path == Path::new("-") {
            read_to_limit(io::stdin(), MAX_PAYLOAD_BYTES)
        } else {
            File::open(path).and_then(|file| read_to_limit(file, MAX_PAYLOAD_BYTES))
        };
        payload.with_context(|| format!("cannot read payload file {path:?}"))
    }
}

impl From<RecordKind> for EntryKind {
    fn from(kind: RecordKind) -> Self {
        match kind {
            RecordKind::LetterOfCredit => Self::LetterOfCredit,
            RecordKind::ShipmentHandoff => Self::ShipmentHandoff,
            RecordKind::PaymentRelease => Self::PaymentRelease,
        }
    }
}
