//! Signs a governance entry on a machine without a network, and submits it from another.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use kiravale_types::encoding::{format_json, parse_json};
use kiravale_types::governance::GovernanceEntry;
use kiravale_types::text_file::parse_text_file;
use kiravale_types::{Digest, EntryKind, Request, RequestContent, RequestId, Timestamp};

use super::{Arguments, Command, listing};
use crate::output::{OutputFile, print_json, print_line};
use crate::record::format_timestamp;

pub(super) fn write_signed_entry(arguments: Arguments, path: &Path) -> Result<()> {
    let (consortium, key) = arguments.connection.credentials.read_credentials()?;
    let (ledger_id, public_key) = (consortium.get_ledger_id(), key.get_public_key());
    super::check_governance_key(&consortium, &public_key)?;
    let entry = match arguments.command {
        Command::List { .. } | Command::Submit { .. } => {
            bail!("--signed-output needs a subcommand that signs an entry")
        }
        Command::Sign(command) => command.build_entry(ledger_id, || {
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
        Request::sign(*ledger_id, &key, &content)
    };
    let request = sign_entry(&entry)?;
    let text = format_json(&[&request, &sign_entry(&GovernanceEntry::Cancel)?]);
    OutputFile::create(path)?.write_content(text)?;
    if arguments.json {
        return print_json(&request);
    }
    let mut lines = match entry {
        GovernanceEntry::Propose(action) => listing::format_action(&action),
        _ => Vec::new(),
    };
    let expiry = format_timestamp(expires_at);
    lines.push(format!(
        "Signed, and not recorded. Pass {path:?} to `kiravale governance submit` before {expiry}"
    ));
    print_line(lines.join("\n"))
}

/// Returns the entry and its cancellation. A file with both holds an array.
pub(super) fn read_signed_entry(
    path: &Path,
    ledger_id: &Digest,
) -> Result<(Request, Option<Request>)> {
    let parse_requests = |text: &str| match text.trim_start().starts_with('[') {
        true => parse_json::<[Request; 2]>(text).map(|[first, second]| (first, Some(second))),
        false => parse_json(text).map(|request| (request, None)),
    };
    let (request, cancellation) = parse_text_file(path, parse_requests)?;
    for request in std::iter::once(&request).chain(&cancellation) {
        request.verify(ledger_id).with_context(|| format!("{path:?} is not valid"))?;
        ensure!(request.get_kind() == EntryKind::Governance, "{path:?} is not a governance entry");
    }
    let is_cancellation = |it: &Request| {
        it.get_key() == request.get_key() && it.get_payload() == GovernanceEntry::Cancel.encode()
    };
    ensure!(
        cancellation.as_ref().is_none_or(is_cancellation),
        "the second entry of {path:?} is not the cancellation of the first; sign it again with this release"
    );
    Ok((request, cancellation))
}
