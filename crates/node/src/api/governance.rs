//! The registered keys and validator sets as the API sees them, and the handlers that return them.

use std::sync::Arc;
use std::time::Duration;

use kiravale_types::governance::RegistryView;
use kiravale_types::{ChainState, CommitCertificate, Committee, PublicKey, Role, Timestamp};
use tokio::sync::watch;

use super::Handlers;
use super::authentication::Caller;
use super::reads::ReadError;

/// A change of 256 validators has 200 KB, and gRPC clients accept 4 MiB by default.
pub(super) const MAX_CHANGE_COUNT: usize = 16;
/// What a call costs of the read budget. Listing clients visits every registered key.
const REGISTRY_COST_BYTES: u64 = 1 << 20;
const CHANGE_COST_BYTES: u64 = 64 << 10;
const PROOF_ENTRY_COST_BYTES: u64 = 8 << 10;
/// A governance key can revoke itself, and must still receive that entry's certificate.
const GOVERNANCE_GRACE_PERIOD: Duration = Duration::from_secs(1);

/// What the ledger says about keys, as of its head.
pub(super) struct Authority {
    /// Receivers are woken only when a role may have changed.
    state: watch::Sender<Arc<ChainState>>,
    /// It is newer than the committee of the context from the seal that retires that one.
    newest_set: watch::Sender<Arc<Committee>>,
}

impl Authority {
    pub fn new(state: Arc<ChainState>, committee: Arc<Committee>) -> Self {
        Self { state: watch::Sender::new(state), newest_set: watch::Sender::new(committee) }
    }

    pub fn set_state(&self, state: Arc<ChainState>) {
        self.state.send_if_modified(|current| {
            !std::mem::replace(current, state).registry.shares_roles(&current.registry)
        });
    }

    pub fn get_state(&self) -> Arc<ChainState> {
        self.state.borrow().clone()
    }

    pub fn set_newest_set(&self, committee: Arc<Committee>) {
        self.newest_set.send_replace(committee);
    }

    pub fn get_set_number(&self) -> u64 {
        self.newest_set.borrow().get_number()
    }

    pub async fn wait_for_set_after(&self, number: u64) {
        let _ = self.newest_set.subscribe().wait_for(|set| set.get_number() > number).await;
    }

    pub fn get_role(&self, key: &PublicKey) -> Option<Role> {
        self.state.borrow().registry.get_role(key)
    }

    /// Waits until one of the callers that `list_callers` returns has lost its role.
    pub async fn wait_for_revocation(&self, list_callers: impl Fn() -> Vec<Caller>) {
        let mut changes = self.state.subscribe();
        while changes.changed().await.is_ok() {
            let mut revoked = list_callers();
            revoked.retain(|caller| self.get_role(&caller.key).is_none());
            if revoked.iter().any(|caller| !matches!(caller.role, Role::Governance { .. })) {
                return;
            }
            if !revoked.is_empty() {
                return tokio::time::sleep(GOVERNANCE_GRACE_PERIOD).await;
            }
        }
    }
}

impl Handlers {
    pub(super) async fn get_registry(
        &self,
        caller: Caller,
        clients_of: Option<&str>,
    ) -> Result<RegistryView, ReadError> {
        self.charge_call(caller, REGISTRY_COST_BYTES).await?;
        Ok(RegistryView::new(
            &self.authority.get_state(),
            Timestamp::read_system_clock(),
            clients_of,
        ))
    }

    /// Returns the certificates that prove the member of `key` (G6).
    pub(super) async fn get_member_proof(
        &self,
        caller: Caller,
        key: PublicKey,
    ) -> Result<Vec<CommitCertificate>, ReadError> {
        let ledger = &self.context.ledger;
        let positions = ledger.get_chain_state().registry.list_proof_positions(&key);
        let Some(head) = ledger.get_head() else { return Ok(Vec::new()) };
        self.charge_call(caller, positions.len() as u64 * PROOF_ENTRY_COST_BYTES).await?;
        let mut proof = Vec::new();
        for position in positions {
            proof.extend(self.read_certificate(position, head.clone(), false).await?);
        }
        Ok(proof)
    }

    /// Returns the certificates of the changes after set `number`.
    pub(super) async fn get_set_changes(
        &self,
        caller: Caller,
        number: u64,
    ) -> Result<Vec<CommitCertificate>, ReadError> {
        let newest_set = self.authority.newest_set.borrow().clone();
        let change_count =
            newest_set.get_number().saturating_sub(number).min(MAX_CHANGE_COUNT as u64);
        self.charge_call(caller, change_count * CHANGE_COST_BYTES).await?;
        Ok(newest_set.get_changes_after(number))
    }
}
