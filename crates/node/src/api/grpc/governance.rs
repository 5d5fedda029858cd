//! The gRPC service `Governance`.

use std::sync::Arc;

use futures::TryFutureExt;
use kiravale_proto::v1::{self, governance_server::Governance};
use kiravale_types::encoding::encode;
use kiravale_types::{PublicKey, Role};
use tonic::{Request, Response, Result, Status};

use super::{decode_array, get_caller};
use crate::api::Handlers;
use crate::api::governance::MAX_CHANGE_COUNT;

pub(in crate::api) struct GovernanceService(pub Arc<Handlers>);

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
        let registry = &self.0.context.ledger.get_chain_state().registry;
        let clients =
            call.get_ref().clients_of.iter().flat_map(|name| registry.iter_member_clients(name));
        let all_clients = clients.flat_map(|key| key.0).collect();
        Ok(Response::new(v1::RegistryResponse { view: encode(&view).into(), all_clients }))
    }

    async fn get_member_proof(
        &self,
        call: Request<v1::GetMemberProofRequest>,
    ) -> Result<Response<v1::MemberProof>> {
        let key = PublicKey(decode_array("key", &call.get_ref().key)?);
        let proof =
            self.0.get_member_proof(get_caller(&call)?, key, call.get_ref().allow_stale).await?;
        let entries = proof.iter().map(|certificate| encode(certificate).into());
        Ok(Response::new(v1::MemberProof { entries: entries.collect() }))
    }

    async fn exchange_catch_up(
        &self,
        call: Request<v1::CatchUpFrame>,
    ) -> Result<Response<v1::CatchUpFrame>> {
        let caller = get_caller(&call)?;
        if !matches!(caller.role, Role::Validator(_) | Role::Candidate | Role::Auditor) {
            let message = "the key is neither a validator's nor an auditor's";
            return Err(Status::permission_denied(message));
        }
        let server = self.0.catch_up_server.get();
        let server = server.ok_or_else(|| Status::unavailable("the validator is starting"))?;
        let answer = server.answer_follower(caller.key, &call.get_ref().frame);
        let answer = answer.map_err(|error| Status::invalid_argument(error.to_string()));
        let frame = match caller.role {
            Role::Auditor => {
                self.0.check_started()?;
                self.0.serve_replica(caller, answer).await?
            }
            _ => answer.await?,
        };
        self.0.authority.check_access(caller)?;
        Ok(Response::new(v1::CatchUpFrame { frame }))
    }
}
