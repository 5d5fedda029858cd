//! Submits a signed entry, and determines its effect without trusting a single validator.

use anyhow::{Context, Result, anyhow};
use futures::TryStreamExt;
use kiravale_client::{Client, Error};
use kiravale_types::governance::{GovernanceAction, GovernanceEntry, MemberRecord, Proposal};
use kiravale_types::{Digest, Entry, Position, Registry, Request};

use super::encryption_keys::{may_retire_key, wait_for_senders};
use super::retry_read;
use crate::commands::connection::Connection;
use crate::record::format_timestamp;

const UNKNOWN_OUTCOME: &str =
    "the outcome is unknown; `kiravale governance list` shows the registry";

/// A recorded governance entry.
#[derive(serde::Serialize)]
pub(super) struct Outcome {
    pub position: Position,
    /// `None` if an approval is submitted again after its proposal has closed.
    #[serde(flatten)]
    pub action: Option<GovernanceAction>,
    /// The id of the proposal, unless the member acted alone.
    pub proposal: Option<Digest>,
}

/// Returns the action that `entry` proposes, or that of the open proposal that it names.
pub(super) async fn find_action(
    connection: &Connection,
    entry: &GovernanceEntry,
) -> Result<Option<GovernanceAction>> {
    Ok(match entry {
        GovernanceEntry::Propose(action) => Some(action.clone()),
        GovernanceEntry::Approve(id) | GovernanceEntry::Withdraw(id) => {
            retry_read(connection, || connection.client.find_proposed_action(*id)).await?
        }
        GovernanceEntry::Match { .. }
        | GovernanceEntry::Damage { .. }
        | GovernanceEntry::StageProtocol(_)
        | GovernanceEntry::Cancel => None,
    })
}

/// `action` is the result of [`find_action`] for `request` before the submission.
pub(super) async fn submit_entry(
    connection: &Connection,
    request: &Request,
    cancellation: Option<Request>,
    action: Option<GovernanceAction>,
) -> Result<Outcome> {
    let retires_key = match &action {
        Some(action) => may_retire_key(connection, action).await,
        None => false,
    };
    let outcome = record_entry(connection, request, cancellation, action).await?;
    if retires_key {
        wait_for_senders(connection, &outcome).await;
    }
    Ok(outcome)
}

/// Like [`submit_entry`], without the wait for senders.
pub(super) async fn record_entry(
    connection: &Connection,
    request: &Request,
    cancellation: Option<Request>,
    action: Option<GovernanceAction>,
) -> Result<Outcome> {
    let client = &connection.client;
    // The entry may revoke the key that makes these calls.
    let head = retry_read(connection, || client.get_latest_head()).await?;
    retry_read(connection, || client.find_member(request.get_client())).await?;
    let submission = client.submit_or_cancel_governance(request, cancellation);
    let outcome = connection.wait_for_response(submission).await;
    let entry = outcome.context(UNKNOWN_OUTCOME)?.map_err(|it| explain_error(it, request))?.entry;
    let position = entry.position;
    let proposal = match GovernanceEntry::decode(request.get_payload())? {
        GovernanceEntry::Propose(action) => {
            let is_new = head.is_none_or(|head| position.0 >= head.header.entry_count);
            let result = is_proposal(connection, &entry, &action, is_new).await;
            let is_proposal = result.with_context(|| {
                format!(
                    "the entry is recorded at position {position}, but its effect is unknown; \
                     `kiravale governance list` shows the registry"
                )
            })?;
            is_proposal.then(|| Proposal::compute_id(position, &action))
        }
        GovernanceEntry::Approve(id) | GovernanceEntry::Withdraw(id) => Some(id),
        GovernanceEntry::Match { .. }
        | GovernanceEntry::Damage { .. }
        | GovernanceEntry::StageProtocol(_)
        | GovernanceEntry::Cancel => None,
    };
    Ok(Outcome { position, action, proposal })
}

/// Adds to `error` what it leaves open about `request`.
fn explain_error(error: Error, request: &Request) -> anyhow::Error {
    match error {
        Error::Expired
        | Error::ClockBehind(_)
        | Error::Conflict(_)
        | Error::GovernanceRejected(_) => error.into(),
        Error::GovernanceUndecided(reason) => anyhow!(
            "the outcome is unknown: the entry is invalid now ({reason:?}), but could not be \
             canceled, so it can be recorded if it becomes valid before {}",
            format_timestamp(request.get_expires_at())
        ),
        Error::Unauthenticated { .. } => anyhow::Error::new(error).context(
            "the outcome is unknown, because the entry may have revoked --key; \
             `kiravale governance list` with another key shows the registry",
        ),
        _ => anyhow::Error::new(error).context(UNKNOWN_OUTCOME),
    }
}

/// Returns whether `entry` opened a proposal for `action` instead of executing it. `is_new` says
/// that it was recorded during this command, and so under the current rules.
async fn is_proposal(
    connection: &Connection,
    entry: &Entry,
    action: &GovernanceAction,
    is_new: bool,
) -> Result<bool> {
    let (client, consortium) = (&connection.client, connection.get_consortium());
    let signer = retry_read(connection, || client.find_member(entry.request.get_client())).await?;
    let signer = signer.context("f + 1 validators know no member of its signer")?;
    match action {
        _ if action.get_self_governing_member() != Some(&signer) => return Ok(true),
        GovernanceAction::ChangeAddresses { member, addresses } => {
            let view = retry_read(connection, || client.get_registry(None)).await?;
            if view.proposals.iter().any(|proposal| proposal.position == entry.position) {
                return Ok(true);
            }
            let is_moved = |record: &MemberRecord| {
                let next = record.next_validator.as_ref().unwrap_or(&record.validator);
                next.name == *member && next.addresses.as_ref() == Some(addresses)
            };
            if view.members.iter().any(is_moved) {
                return Ok(false);
            }
        }
        // At the registration limit, earlier rules made it a proposal.
        GovernanceAction::ReplaceGovernanceKey { member, key }
            if !is_new && !key.verify_governance_possession(consortium.get_ledger_id(), member) => {
        }
        _ => return Ok(false),
    }
    let registry = retry_read(connection, || replay_registry(client, entry.position)).await?;
    Ok(registry.iter_proposals(entry.timestamp).any(|proposal| proposal.position == entry.position))
}

/// Computes the registry after the entry at `position`, which a verified head must cover.
async fn replay_registry(client: &Client, position: Position) -> Result<Registry, Error> {
    let committee = client.get_consortium().get_committee();
    let mut registry = Registry::clone(committee.get_genesis_registry());
    let mut pages = client.read_governance_entries(Position(0));
    while let Some(page) = pages.try_next().await? {
        for certificate in page.entries.iter().filter(|it| it.entry.position <= position) {
            registry.replay_entry(&certificate.entry, *committee.get_ledger_id());
        }
        if page.end > position {
            break;
        }
    }
    Ok(registry)
}
