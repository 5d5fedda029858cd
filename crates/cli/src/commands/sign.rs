//! `kiravale sign`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use kiravale_client::Signer;
use kiravale_client::record_file::{parse_after, parse_kind, parse_trade_id};
use kiravale_keys::PrivateKey;
use kiravale_types::stream::StreamUpdate;
use kiravale_types::{
    Committee, EntryKind, Envelope, Request, RequestContent, RequestId, Timestamp,
};

use super::connection::CredentialArguments;
use super::stream::UpdateArguments;
use super::submit::read_payload;
use crate::output::print_json;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("payload_source").required(true))]
pub struct Arguments {
    /// The kind of record: letter_of_credit, shipment_handoff or payment_release
    #[arg(long, value_parser = parse_kind)]
    kind: EntryKind,
    /// The trade that the record belongs to, 1 to 128 bytes with no surrounding space or invisible character
    #[arg(long, value_name = "TEXT", value_parser = parse_trade_id)]
    trade_id: String,
    /// The payload as text
    #[arg(long, value_name = "TEXT", group = "payload_source")]
    payload: Option<String>,
    /// The file that holds the payload, at most 256 KiB, or `-` for standard input
    #[arg(long, value_name = "FILE", group = "payload_source")]
    payload_file: Option<PathBuf>,
    /// A UUID that is unique for the member [default: a new UUIDv7]
    #[arg(long, value_name = "UUID")]
    request_id: Option<RequestId>,
    /// The request id of a record of the same member that must precede this one
    #[arg(long, value_name = "UUID", value_parser = parse_after)]
    after: Option<RequestId>,
    /// How long the request can be recorded
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    #[arg(value_parser = clap::value_parser!(u64).range(30..=86_400))]
    lifetime_s: u64,
    #[command(flatten)]
    updates: UpdateArguments,
    #[command(flatten)]
    credentials: CredentialArguments,
}

pub fn print_signed_request(arguments: &Arguments) -> Result<()> {
    let (consortium, key) = arguments.credentials.read_credentials()?;
    let payload = read_payload(arguments.payload.as_deref(), arguments.payload_file.as_deref())?;
    let lifetime = arguments.credentials.extend_lifetime(Duration::from_secs(arguments.lifetime_s));
    let content = RequestContent {
        request_id: arguments.request_id.unwrap_or_else(RequestId::generate),
        expires_at: Timestamp::read_system_clock().saturating_add(lifetime),
        after: arguments.after,
        kind: arguments.kind,
        trade_id: arguments.trade_id.clone(),
        payload: payload.into(),
    };
    ensure!(content.after != Some(content.request_id), "invalid `after`: it equals request_id");
    let updates = arguments.updates.build_updates()?;
    print_json(&sign_request(&consortium.get_committee(), &key, &content, &updates)?)
}

pub(super) fn sign_request(
    committee: &Committee,
    key: &PrivateKey,
    content: &RequestContent,
    updates: &[StreamUpdate],
) -> Result<Request> {
    let envelope = Envelope::with_updates(committee, key.get_public_key(), content, updates)?;
    let signature = key.sign_blocking(&envelope.get_signing_message())?;
    Ok(Request::assemble(&envelope, &signature, &content.payload)?)
}
