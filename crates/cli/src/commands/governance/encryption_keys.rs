//! Delays the report of a replaced or removed encryption key until no running sender uses that key.

use std::io::{self, Write};
use std::time::Duration;

use kiravale_client::encryption::MAX_DIRECTORY_AGE;
use kiravale_types::governance::{GovernanceAction, KeyHolder};

use super::submission::Outcome;
use crate::commands::connection::Connection;

/// Blocks measure the same period in ledger time, which follows the clocks of several proposers.
const CLOCK_MARGIN: Duration = Duration::from_secs(1);

/// Returns whether `action` would retire a registered encryption key, or the registry cannot be read.
pub(super) async fn may_retire_key(connection: &Connection, action: &GovernanceAction) -> bool {
    let holder = match action {
        GovernanceAction::RegisterEncryptionKey { holder, .. } => holder.clone(),
        GovernanceAction::RemoveAuditor { auditor } => KeyHolder::Auditor(auditor.clone()),
        GovernanceAction::RemoveValidator { member }
        | GovernanceAction::ReplaceGovernanceKey { member, .. } => {
            KeyHolder::Member(member.clone())
        }
        _ => return false,
    };
    let view = super::retry_read(connection, || connection.client.get_registry(None)).await;
    view.map_or(true, |view| view.encryption_keys.iter().any(|it| it.holder == holder))
}

/// Returns at once if f + 1 validators report the action of `outcome` as an open proposal.
pub(super) async fn wait_for_senders(connection: &Connection, outcome: &Outcome) {
    if let Some(id) = outcome.proposal
        && let Ok(view) =
            super::retry_read(connection, || connection.client.get_registry(None)).await
        && view.proposals.iter().any(|proposal| proposal.get_id() == id)
    {
        return;
    }
    let duration = MAX_DIRECTORY_AGE + CLOCK_MARGIN;
    let _ = writeln!(
        io::stderr(),
        "Waiting {duration:?}, until no running sender uses the previous encryption key"
    );
    tokio::time::sleep(duration).await;
}
