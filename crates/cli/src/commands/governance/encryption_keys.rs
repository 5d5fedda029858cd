//! Delays the report of a replaced or removed encryption key until no running sender uses that key.

use std::io::{self, Write};

use kiravale_client::encryption::MAX_DIRECTORY_AGE;
use kiravale_types::governance::{GovernanceAction, KeyHolder};

use super::submission::Outcome;
use crate::commands::connection::Connection;

/// Returns whether `action` would retire a registered encryption key, or the registry cannot be read.
pub(super) async fn may_retire_key(connection: &Connection, action: &GovernanceAction) -> bool {
    let holder = match action {
        GovernanceAction::RegisterEncryptionKey { holder, .. } => holder.clone(),
        GovernanceAction::RemoveAuditor { auditor } => KeyHolder::Auditor(auditor.clone()),
        GovernanceAction::RemoveValidator { member } => KeyHolder::Member(member.clone()),
        _ => return false,
    };
    let view = super::retry_read(connection, || connection.client.get_registry(None)).await;
    view.map_or(true, |view| view.encryption_keys.iter().any(|it| it.holder == holder))
}

/// Returns at once if the action of `outcome` is still an open proposal.
pub(super) async fn wait_for_senders(connection: &Connection, outcome: &Outcome) {
    if let Some(id) = outcome.proposal
        && let Ok(Ok(Some(_))) =
            connection.wait_for_response(connection.client.find_proposed_action(id)).await
    {
        return;
    }
    let _ = writeln!(
        io::stderr(),
        "Waiting {MAX_DIRECTORY_AGE:?}, until no running sender uses the previous encryption key"
    );
    tokio::time::sleep(MAX_DIRECTORY_AGE).await;
}
