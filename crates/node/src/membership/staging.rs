//! Keeps the ledger's record of the staged binary true, and requests its activation (G7).

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use kiravale_types::governance::{GovernanceEntry, PROTOCOL_VERSION};
use tokio::time::{sleep, timeout};

use super::governance_submitter::GovernanceSubmitter;
use crate::storage::next_binary::{NextBinary, STAGED_LINK, activate_staged_link};

const CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// Stops the validator and executes the binary.
pub(crate) type ActivationHandler = Arc<dyn Fn(NextBinary) + Send + Sync>;

pub(crate) struct StagingWatcher {
    data_directory: PathBuf,
    submitter: GovernanceSubmitter,
    logged_error: Option<String>,
}

impl StagingWatcher {
    pub fn new(data_directory: PathBuf, submitter: GovernanceSubmitter) -> Self {
        Self { data_directory, submitter, logged_error: None }
    }

    /// Returns the staged binary once the ledger has reached a set of its protocol.
    pub async fn wait_for_activation(mut self) -> NextBinary {
        let api = self.submitter.api.clone();
        let protocol = tokio::select! {
            biased;
            protocol = api.wait_for_later_protocol() => protocol,
            never = self.record_stagings() => match never {},
        };
        let mut is_logged = false;
        loop {
            if let Some(binary) = self.probe_binary().await.filter(|it| it.protocol == protocol) {
                return binary;
            }
            if !std::mem::replace(&mut is_logged, true) {
                tracing::error!(
                    "the ledger has activated validator protocol {protocol}, and this binary has \
                     {PROTOCOL_VERSION}; run `kiravale upgrade stage` with a binary of that protocol"
                );
            }
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// A binary that was deleted or no longer runs is withdrawn too. This binary counts as staged on a
    /// ledger of an earlier protocol.
    async fn record_stagings(&mut self) -> std::convert::Infallible {
        loop {
            sleep(CHECK_INTERVAL).await;
            let protocol = self.probe_binary().await.map(|binary| binary.protocol);
            let state = self.submitter.api.get_chain_state();
            if protocol == Some(PROTOCOL_VERSION)
                && state.registry.get_protocol_state().active == PROTOCOL_VERSION
            {
                self.complete_activation().await;
            }
            let protocol = protocol.filter(|&protocol| protocol > PROTOCOL_VERSION);
            let is_ledger_earlier = state.get_child_protocol() < PROTOCOL_VERSION;
            let protocol = is_ledger_earlier.then_some(PROTOCOL_VERSION).or(protocol);
            let registry = &state.registry;
            let key = self.submitter.key.get_public_key();
            let Some(member) = registry.find_member_name(&key) else { continue };
            if registry.get_protocol_state().staged.get(member).copied() == protocol
                || !self.submitter.api.get_context().get_membership().is_voter
            {
                continue;
            }
            let entry = GovernanceEntry::StageProtocol(protocol);
            match timeout(5 * CHECK_INTERVAL, self.submitter.submit_entry(&entry)).await {
                Ok(Ok(_)) => tracing::info!(protocol, "recorded the staged protocol"),
                Ok(Err(error)) => tracing::warn!(%error, "cannot record the staged protocol yet"),
                Err(_) => {}
            }
        }
    }

    /// Ends a staging that no earlier binary has activated, because this one was started directly.
    async fn complete_activation(&self) {
        let path = self.data_directory.clone();
        let task =
            tokio::task::spawn_blocking(move || activate_staged_link(&path, PROTOCOL_VERSION));
        if let Ok(Err(error)) = task.await {
            tracing::warn!(%error, "cannot record the activated binary");
        }
    }

    async fn probe_binary(&mut self) -> Option<NextBinary> {
        let path = self.data_directory.clone();
        let probe = tokio::task::spawn_blocking(move || NextBinary::probe_link(&path, STAGED_LINK));
        let result = probe.await.ok()?.map_err(|error| format!("{error:#}"));
        let previous_error = std::mem::replace(&mut self.logged_error, result.clone().err());
        result.unwrap_or_else(|error| {
            if previous_error.as_ref() != Some(&error) {
                tracing::error!(error, "the staged binary is unusable");
            }
            None
        })
    }
}
