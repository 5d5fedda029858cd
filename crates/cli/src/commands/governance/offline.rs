//! Signs a governance entry on a machine without a network, and submits it from another.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use kiravale_client::Signer;
use kiravale_types::encoding::{format_json, parse_json};
use kiravale_types::governance::GovernanceEntry;
use kiravale_types::text_file::parse_text_file;
use kiravale_types::{Digest, EntryKind, Request, RequestContent, RequestId, Timestamp};

use super::{Arguments, Command, listing};
use crate::commands::sign::sign_request;
use crate::output::{OutputFile, print_json, print_line};
use crate::record::format_timestamp;

const CANCELLATION_EXTENSION: &str = "cancellation";

pub(super) fn write_signed_entry(arguments: Arguments, path: &Path) -> Result<()> {
    let (consortium, key) = arguments.connection.credentials.read_credentials()?;
    let public_key = key.get_public_key();
    super::check_governance_key(&consortium, &public_key)?;
    let entry = match arguments.command {
        Command::List { .. } | Command::Submit { .. } => {
            bail!("--signed-output needs a subcommand that signs an entry")
        }
        Command::Sign(command) => command.build_entry(&consortium.get_committee(), || {
            let member = consortium.find_member(&public_key);
            member.context("--key is not in the genesis file; name its member with --member")
        })?,
    };
    let lifetime =
        arguments.connection.credentials.extend_lifetime(Duration::from_secs(arguments.lifetime_s));
    let expires_at = Timestamp::read_system_clock().saturating_add(lifetime);
    let request_id = RequestId::generate();
    let sign_entry = |entry: &GovernanceEntry| {
        let content = RequestContent {
            request_id,
            expires_at,
            after: None,
            kind: EntryKind::Governance,
            trade_id: String::new(),
            payload: entry.encode().into(),
        };
        sign_request(&consortium.get_committee(), &key, &content, &[])
    };
    let request = sign_entry(&entry)?;
    let cancellation_path = path.with_added_extension(CANCELLATION_EXTENSION);
    let (file, cancellation_file) =
        (OutputFile::create(path)?, OutputFile::create(&cancellation_path)?);
    cancellation_file.write_content(format_json(&sign_entry(&GovernanceEntry::Cancel)?))?;
    file.write_content(format_json(&request))?;
    if arguments.json {
        return print_json(&request);
    }
    let mut lines = match entry {
        GovernanceEntry::Propose(action) => listing::format_action(&action),
        _ => Vec::new(),
    };
    let expiry = format_timestamp(expires_at);
    lines.push(format!(
        "Signed, and not recorded. Pass {path:?} to `kiravale governance submit` before {expiry}, \
         with {cancellation_path:?} beside it"
    ));
    print_line(lines.join("\n"))
}

/// Returns the entry at `path`, and its cancellation if that file exists.
pub(super) fn read_signed_entry(
    path: &Path,
    ledger_id: &Digest,
) -> Result<(Request, Option<Request>)> {
    let request = read_request(path, ledger_id)?;
    let cancellation_path = path.with_added_extension(CANCELLATION_EXTENSION);
    if !cancellation_path.exists() {
        return Ok((request, None));
    }
    let cancellation = read_request(&cancellation_path, ledger_id)?;
    ensure!(
        cancellation.get_key() == request.get_key()
            && cancellation.get_payload() == GovernanceEntry::Cancel.encode(),
        "{cancellation_path:?} is not the cancellation of {path:?}"
    );
    Ok((request, Some(cancellation)))
}

fn read_request(path: &Path, ledger_id: &Digest) -> Result<Request> {
    let request: Request = parse_text_file(path, parse_json)?;
    request.verify(ledger_id).with_context(|| format!("{path:?} is not valid"))?;
    ensure!(request.get_kind() == EntryKind::Governance, "{path:?} is not a governance entry");
    Ok(request)
}
