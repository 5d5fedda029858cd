//! The registered keys and validator sets as the API sees them, and the calls that return them.

use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use kiravale_proto::v1::{self, governance_server::Governance};
use kiravale_types::encoding::encode;
use kiravale_types::governance::RegistryView;
use kiravale_types::{ChainState, CommitCertificate, Committee, PublicKey, Role, Timestamp};
use tokio::sync::watch;
use tonic::{Request, Response, Result, Status};

use super::Handlers;
use super::authentication::Caller;
use super::grpc::get_caller;
use super::reads::ReadError;

/// A change of 256 validators has 200 KB, and gRPC clients accept 4 MiB by default.
const MAX_CHANGE_COUNT: usize = 16;
/// What a call costs of the read budget. Listing clients visits every registered key.
const REGISTRY_COST_BYTES: u64 = 1 << 20;
const CHANGE_COST_BYTES: u64 = 64 << 10;
/// A governance key can revoke itself, and must still receive that entry's certificate.
const GOVERNANCE_GRACE_PERIOD: Duration = Duration::from_secs(1);

/// What the ledger says about keys, as of its head.
pub(super) struct Authority {
    /// Receivers are woken only when a role may have changed.
    state: watch::Sender<Arc<ChainState>>,
    /// It is newer than the committee of the context from the seal that retires that one.
    newest_set: watch::Sender<Arc<Committee>>,
}

pub(super) struct GovernanceService(pub Arc<Handlers>);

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

#[tonic::async_trait]
impl Governance for GovernanceService {
    async fn get_set_changes(
        &self,
        call: Request<v1::GetSetChangesRequest>,
    ) -> Result<Response<v1::SetChanges>> {
        let changes =
            self.0.get_set_changes(get_caller(&call)?, call.get_ref().known_number).await?;
        let changes = changes.iter().take(MAX_CHANGE_COUNT).map(|change| encode(change).into());
        Ok(Response::new(v1::SetChanges { changes: changes.collect() }))
    }

    async fn get_registry(
        &self,
        call: Request<v1::GetRegistryRequest>,
    ) -> Result<Response<v1::RegistryResponse>> {
        let view =
            self.0.get_registry(get_caller(&call)?, call.get_ref().clients_of.as_deref()).await?;
        Ok(Response::new(v1::RegistryResponse { view: encode(&view).into() }))
    }

    async fn exchange_catch_up(
        &self,
        call: Request<v1::CatchUpFrame>,
    ) -> Result<Response<v1::CatchUpFrame>> {
        let caller = call.extensions().get::<Caller>();
        let may_follow =
            |role| matches!(role, Role::Validator(_) | Role::Candidate | Role::Auditor);
        let caller = *caller.filter(|it| may_follow(it.role)).ok_or_else(|| {
            Status::permission_denied("the key is neither a validator's nor an auditor's")
        })?;
        let server = self.0.catch_up_server.get();
        let server = server.ok_or_else(|| Status::unavailable("the validator is starting"))?;
        let answer = server.answer_follower(caller.key, &call.get_ref().frame);
        let answer = answer.map_err(|error| Status::invalid_argument(error.to_string()));
        let frame = match caller.role {
            Role::Auditor => self.0.serve_replica(caller, answer).await?,
            _ => answer.await?,
        };
        Ok(Response::new(v1::CatchUpFrame { frame }))
    }
}
