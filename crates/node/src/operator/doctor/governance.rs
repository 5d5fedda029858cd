//! The checks of open proposals and of the staged binary.

use std::path::Path;

use anyhow::Result;
use kiravale_types::PublicKey;
use kiravale_types::governance::RegistryView;

use super::Severity;
use crate::storage::next_binary::{NextBinary, STAGED_LINK};

pub(super) fn check_binaries(data_directory: &Path) -> Result<(Severity, String)> {
    let mut parts = Vec::new();
    for (binary, label) in [
        (NextBinary::find_activated(data_directory)?, "activated"),
        (NextBinary::probe_link(data_directory, STAGED_LINK)?, "staged"),
    ] {
        if let Some(NextBinary { path, protocol }) = binary {
            parts.push(format!("{path:?} is {label}, with validator protocol {protocol}"));
        }
    }
    Ok((
        Severity::Ok,
        if parts.is_empty() { "no binary is staged".to_owned() } else { parts.join("; ") },
    ))
}

pub(super) fn check_pending_changes(view: &RegistryView, own_key: PublicKey) -> (Severity, String) {
    let mut lines = view.describe_pending_changes();
    let own_member = view.members.iter().find(|it| it.validator.keys.public_key == own_key);
    let awaited_names = view.protocol.list_awaited_members(&view.members);
    if own_member.is_some_and(|it| awaited_names.contains(&it.validator.name.as_str())) {
        lines.push("run `kiravale upgrade stage` on this machine".to_owned());
        return (Severity::Warning, lines.join("; "));
    }
    (
        Severity::Ok,
        if lines.is_empty() { "no proposal is open".to_owned() } else { lines.join("; ") },
    )
}
