//! `replace-key --encryption-key`. A new governance key ends the member's encryption key (G8), so the
//! next one is registered before the wait for senders, during which nobody could encrypt for the member.

use std::sync::Arc;

use anyhow::{Context, Result};
use kiravale_client::{Client, Signer};
use kiravale_keys::KeySource;
use kiravale_types::governance::{GovernanceAction, GovernanceEntry, KeyHolder};

use super::actions::KeyRole;
use super::encryption_keys::{may_retire_key, wait_for_senders};
use super::submission::{Outcome, record_entry};
use crate::commands::connection::Connection;
use crate::encryption::resolve_public_encryption_key;

/// Returns the outcome of the replacement of the governance key of `member`.
pub(super) async fn replace_keys(
    connection: &Connection,
    member: String,
    new_key: &KeySource,
    encryption_key: &str,
) -> Result<Outcome> {
    let registration = GovernanceAction::RegisterEncryptionKey {
        holder: KeyHolder::Member(member.clone()),
        encryption_key: resolve_public_encryption_key(encryption_key)?,
    };
    let (key, consortium) = (Arc::new(new_key.open_key()?), connection.consortium.clone());
    let proven_key =
        KeyRole::Governance.prove_possession(&key, consortium.get_ledger_id(), &member)?;
    let next_connection = Connection {
        client: Client::new(consortium.clone(), key.clone(), connection.config.clone())?,
        public_key: key.get_public_key(),
        config: connection.config.clone(),
        consortium,
        key,
        ..*connection
    };
    let replacement = GovernanceAction::ReplaceGovernanceKey { member, key: proven_key };
    let retires_key = may_retire_key(connection, &replacement).await;
    let outcome = record_action(connection, replacement).await?;
    let result = record_action(&next_connection, registration).await;
    if retires_key {
        wait_for_senders(&next_connection, &outcome).await;
    }
    result.with_context(|| {
        format!(
            "the governance key is replaced at position {}, but --encryption-key is not known to be \
             registered; run `register-encryption-key` with the new key",
            outcome.position
        )
    })?;
    Ok(outcome)
}

async fn record_action(connection: &Connection, action: GovernanceAction) -> Result<Outcome> {
    let entry = GovernanceEntry::Propose(action.clone());
    let request = connection.client.sign_governance(&entry).await?;
    record_entry(connection, &request, None, Some(action)).await
}
