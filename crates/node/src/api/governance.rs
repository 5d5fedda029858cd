//! The registered keys and validator sets as the API sees them, and the handlers that return them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kiravale_ledger::LedgerReader;
use kiravale_types::governance::RegistryView;
use kiravale_types::{ChainState, CommitCertificate, Committee, PublicKey, Role};
use tokio::sync::watch;

use super::Handlers;
use super::authentication::Caller;
use super::limits::Connection;
use super::reads::{ReadError, Requester};

/// A change of 256 validators has 200 KB, and gRPC clients accept 4 MiB by default.
pub(super) const MAX_CHANGE_COUNT: usize = 16;
/// What a call costs of the read budget. Listing clients visits every registered key.
const REGISTRY_COST_BYTES: u64 = 1 << 20;
const CHANGE_COST_BYTES: u64 = 64 << 10;
const PROOF_ENTRY_COST_BYTES: u64 = 8 << 10;
/// The time in which a revoked key receives the errors that end its streams and, if it submitted
/// the revocation, that entry's certificate. Reads end at once, by [`Authority::check_access`].
const REVOCATION_GRACE_PERIOD: Duration = Duration::from_secs(1);

/// What the ledger says about keys, as of its head.
pub(super) struct Authority {
    /// Roles come from its state, which advances together with the head that reads use.
    ledger: LedgerReader,
    /// Receivers are woken only when a role may have changed.
    state: watch::Sender<Arc<ChainState>>,
    /// It is newer than the committee of the membership between a seal and the change of the core.
    newest_set: watch::Sender<Arc<Committee>>,
}

/// Why a key has no role.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum KeyRefusal {
    /// It is revoked, or unknown or suspended at a linearizable head.
    Unregistered,
    /// Blocks that this server lacks may have registered or reinstated it.
    Undecided,
}

impl Authority {
    pub fn new(ledger: LedgerReader, committee: Arc<Committee>) -> Self {
        let state = ledger.get_chain_state();
        Self { ledger, state: watch::Sender::new(state), newest_set: watch::Sender::new(committee) }
    }

    pub fn set_state(&self, state: Arc<ChainState>) {
        self.state.send_if_modified(|current| {
            !std::mem::replace(current, state).registry.shares_roles(&current.registry)
                || current.is_set_retired
        });
    }

    pub fn get_state(&self) -> Arc<ChainState> {
        self.state.borrow().clone()
    }

    pub fn set_newest_set(&self, committee: Arc<Committee>) {
        self.newest_set.send_if_modified(|current| {
            let is_newer = committee.get_number() > current.get_number();
            if is_newer {
                *current = committee;
            }
            is_newer
        });
    }

    pub fn get_newest_set(&self) -> Arc<Committee> {
        self.newest_set.borrow().clone()
    }

    pub fn get_set_number(&self) -> u64 {
        self.newest_set.borrow().get_number()
    }

    pub async fn wait_for_set_after(&self, number: u64) {
        let _ = self.newest_set.subscribe().wait_for(|set| set.get_number() > number).await;
    }

    pub async fn wait_for_later_protocol(&self) -> u16 {
        let mut states = self.state.subscribe();
        loop {
            if let Some(protocol) = states.borrow_and_update().find_later_protocol() {
                return protocol;
            }
            let _ = states.changed().await;
        }
    }

    pub fn get_role(&self, key: &PublicKey) -> Option<Role> {
        self.ledger.get_chain_state().get_role(key)
    }

    /// Fails if `caller` has lost its role. Called after a read, it ensures that no response holds
    /// a head at or above the revocation, however long the call has been open.
    pub fn check_access(&self, caller: Caller) -> Result<(), ReadError> {
        self.get_role(&caller.key).map(drop).ok_or(ReadError::Revoked(caller.key))
    }

    /// Evicts from `connection` each key that loses its role. It never returns.
    pub async fn evict_revoked_keys(&self, connection: &Arc<Connection>) {
        let (mut changes, is_revoked) =
            (self.state.subscribe(), |it: &_| self.get_role(it).is_none());
        while changes.changed().await.is_ok() {
            let keys = BTreeSet::from_iter(connection.list_keys().into_iter().filter(is_revoked));
            if !keys.is_empty() {
                tokio::time::sleep(REVOCATION_GRACE_PERIOD).await;
                keys.into_iter().for_each(|key| connection.evict_revoked_key(key));
            }
        }
    }
}

impl Handlers {
    /// Returns the role of `key` at the ledger's head. Only a revocation, which is permanent, is final.
    pub(super) fn find_role(&self, key: &PublicKey) -> Result<Role, KeyRefusal> {
        let state = self.context.ledger.get_chain_state();
        state.get_role(key).ok_or_else(|| match state.registry.is_revoked(key) {
            true => KeyRefusal::Unregistered,
            false => KeyRefusal::Undecided,
        })
    }

    /// Like [`Self::find_role`], but decides an unknown or suspended key at a linearizable head.
    pub(super) async fn decide_role(&self, key: &PublicKey) -> Result<Role, KeyRefusal> {
        match self.find_role(key) {
            Err(KeyRefusal::Undecided)
                if self.confirm_head(Requester::UnknownKey).await.is_ok() =>
            {
                self.find_role(key).or(Err(KeyRefusal::Unregistered))
            }
            result => result,
        }
    }

    pub(super) async fn get_registry(
        &self,
        caller: Caller,
        clients_of: Option<&str>,
    ) -> Result<RegistryView, ReadError> {
        self.charge_call(caller, REGISTRY_COST_BYTES).await?;
        self.check_started()?;
        let state = self.context.ledger.get_chain_state();
        self.check_read_access(caller)?;
        Ok(RegistryView::new(&state, self.context.clock.read_block_time(), clients_of))
    }

    /// Returns the certificates that prove the member of `key` (G6).
    pub(super) async fn get_member_proof(
        &self,
        caller: Caller,
        key: PublicKey,
        allow_stale: bool,
    ) -> Result<Vec<CommitCertificate>, ReadError> {
        self.check_started()?;
        if !allow_stale && self.find_member(&key).is_none() {
            self.confirm_head(Requester::RegisteredKey).await?;
        }
        let ledger = &self.context.ledger;
        let positions = ledger.get_chain_state().registry.list_proof_positions(&key);
        let Some(head) = ledger.get_head() else { return Ok(Vec::new()) };
        self.charge_call(caller, positions.len() as u64 * PROOF_ENTRY_COST_BYTES).await?;
        let mut proof = Vec::new();
        for position in positions {
            proof.extend(self.read_certificate(position, head.clone(), false).await?);
        }
        self.check_read_access(caller)?;
        Ok(proof)
    }

    pub(super) fn find_member(&self, key: &PublicKey) -> Option<String> {
        self.context.ledger.get_chain_state().registry.find_member_name(key).map(str::to_owned)
    }

    /// Returns `certificate` in version 2.
    pub(super) async fn attribute_certificate(
        &self,
        caller: Caller,
        certificate: CommitCertificate,
    ) -> Result<CommitCertificate, ReadError> {
        let key = certificate.entry.request.get_client();
        let proof = self.get_member_proof(caller, key, true).await?;
        let committee = &self.authority.get_newest_set();
        let is_proven = !proof.is_empty() || committee.find_member_name(&key).is_some();
        Ok(certificate.with_member(self.find_member(&key).filter(|_| is_proven), proof, committee))
    }

    /// Returns the certificates of the changes after set `number`.
    pub(super) async fn get_set_changes(
        &self,
        caller: Caller,
        number: u64,
    ) -> Result<Vec<CommitCertificate>, ReadError> {
        let newest_set = self.authority.get_newest_set();
        let change_count =
            newest_set.get_number().saturating_sub(number).min(MAX_CHANGE_COUNT as u64);
        self.charge_call(caller, change_count * CHANGE_COST_BYTES).await?;
        Ok(newest_set.get_changes_after(number))
    }
}
