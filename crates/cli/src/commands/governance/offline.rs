//! Signs a governance entry on a machine without a network, and submits it from another.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use kiravale_types::encoding::{format_json, parse_json};
use kiravale_types::governance::GovernanceEntry;
use kiravale_types::text_file::parse_text_file;
use kiravale_types::{Digest, EntryKind, Request, RequestContent, RequestId, Timestamp};

use super::{Arguments, Command, KeyRole, listing};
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
        Command::Sign(command) => command.build_entry(ledger_id, KeyRole::Client, || {
            let member = consortium.find_member(&public_key);
            member.context("--key is not in the genesis file; name its member with --member")
        })?,
    };
    let lifetime =
        arguments.connection.credentials.extend_lifetime(Duration::from_secs(arguments.lifetime_s));
    let content = RequestContent {
        request_id: RequestId::generate(),
        expires_at: Timestamp::read_system_clock().saturating_add(lifetime),
        after: None,
        kind: EntryKind::Governance,
        trade_id: String::new(),
        payload: entry.encode().into(),
    };
    let request = Request::sign(*ledger_id, &key, &content)?;
    OutputFile::create(path)?.write_content(format_json(&request))?;
    if arguments.json {
        return print_json(&request);
    }
    let mut lines = match entry {
        GovernanceEntry::Propose(action) => listing::format_action(&action),
        _ => Vec::new(),
    };
    let expiry = format_timestamp(content.expires_at);
    lines.push(format!(
        "Signed, and not recorded. Pass {path:?} to `kiravale governance submit` before {expiry}"
    ));
    print_line(lines.join("\n"))
}

pub(super) fn read_signed_entry(path: &Path, ledger_id: &Digest) -> Result<Request> {
    let request: Request = parse_text_file(path, parse_json)?;
    request.verify(ledger_id).with_context(|| format!("{path:?} is not valid"))?;
    ensure!(request.get_kind() == EntryKind::Governance, "{path:?} is not a governance entry");
    Ok(request)
}
