//! Changes of the validator set by governance entries: key rotations, additions, removals and upgrades.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use kiravale_client::{Client, ClientConfig};
use kiravale_cluster::ClusterDirectory;
use kiravale_node::{DataDirectory, stage_binary};
use kiravale_types::governance::{
    Addresses, GovernanceAction, GovernanceEntry, Proposal, ProvenKey, ValidatorKeys,
};
use kiravale_types::key_file::write_key_file;
use kiravale_types::{SecretKey, ValidatorIndex};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout_at};

use super::Injector;
use crate::bench::PROGRESS_TIMEOUT;

impl Injector<'_> {
    /// Gives `validator` a next key. The seal follows by itself.
    pub(super) async fn rotate_key(&self, validator: ValidatorIndex) -> Result<()> {
        let key = SecretKey::generate();
        let key_path = self.get_data_directory(validator).join(DataDirectory::NEXT_KEY_FILE);
        write_key_file(&key_path, &key).with_context(|| format!("cannot write {key_path:?}"))?;
        let member = ClusterDirectory::get_member_name(validator);
        let keys = ValidatorKeys::derive(&key);
        self.approve_action(GovernanceAction::RotateValidatorKey { member, keys }).await
    }

    /// Adds `validator`, whose process waits for that, and returns once it is in the set.
    pub(super) async fn add_validator(&self, validator: ValidatorIndex) -> Result<()> {
        let _guard = self.set_size_lock.lock().await;
        let directory = self.setup.environment.get_cluster().get_directory();
        let member = ClusterDirectory::get_member_name(validator);
        let governance_key = directory.read_governance_key(validator)?;
        let proven_key = ProvenKey::prove_descriptor_possession(&governance_key, &member);
        let [peer_address, api_address] =
            directory.get_addresses(validator).map(|address| address.to_string());
        let action = GovernanceAction::AddValidator {
            member,
            governance_key: proven_key.public_key,
            governance_proof: proven_key.proof,
            keys: ValidatorKeys::derive(&directory.read_validator_key(validator)?),
            addresses: Addresses { peer_address, api_address },
        };
        self.approve_action(action).await?;
        self.wait_for_set_size(validator.as_usize() + 1).await
    }

    /// Removes `validator`, and returns once it has left the set. Its process keeps running.
    pub(super) async fn remove_validator(&self, validator: ValidatorIndex) -> Result<()> {
        let _guard = self.set_size_lock.lock().await;
        let member = ClusterDirectory::get_member_name(validator);
        self.approve_action(GovernanceAction::RemoveValidator { member }).await?;
        self.wait_for_set_size(validator.as_usize()).await
    }

    /// Stages `binary` on `validators`, approves its protocol, and returns once that is active.
    pub(super) async fn upgrade_validators(
        &self,
        validators: &[ValidatorIndex],
        binary: &Path,
    ) -> Result<()> {
        let mut protocol = 0;
        for &validator in validators {
            let (directory, binary) = (self.get_data_directory(validator), binary.to_owned());
            protocol = spawn_blocking(move || stage_binary(&directory, &binary)).await??.protocol;
        }
        let client = self.create_governance_client(ValidatorIndex(0))?;
        // An earlier `upgrade` of other validators may have approved it.
        let state = client.get_registry(None).await?.protocol;
        if state.approved.unwrap_or(state.active) != protocol {
            self.approve_action(GovernanceAction::ActivateProtocol { protocol }).await?;
        }
        let wait = async {
            while !client.get_registry(None).await.is_ok_and(|it| it.protocol.active == protocol) {
                sleep(Duration::from_secs(1)).await;
            }
        };
        let result = timeout_at((self.end + PROGRESS_TIMEOUT).into(), wait).await;
        result.with_context(|| format!("protocol {protocol} did not become active"))
    }

    fn create_governance_client(&self, member: ValidatorIndex) -> Result<Client> {
        let cluster = self.setup.environment.get_cluster();
        let key = Arc::new(cluster.get_directory().read_governance_key(member)?);
        Ok(Client::new(cluster.get_consortium().clone(), key, ClientConfig::default())?)
    }

    /// The first q members propose and approve `action`.
    async fn approve_action(&self, action: GovernanceAction) -> Result<()> {
        let committee = self.setup.environment.get_cluster().get_consortium().get_committee();
        let create_client = |member| self.create_governance_client(member);
        let members = committee.iter_validators().take(committee.get_quorum());
        let clients = members.map(create_client).collect::<Result<Vec<_>>>()?;
        let proposal = GovernanceEntry::Propose(action.clone());
        let position = clients[0].submit_governance(&proposal).await?.entry.position;
        let approval = GovernanceEntry::Approve(Proposal::compute_id(position, &action));
        try_join_all(clients[1..].iter().map(|client| client.submit_governance(&approval))).await?;
        Ok(())
    }

    async fn wait_for_set_size(&self, size: usize) -> Result<()> {
        let consortium = self.setup.environment.get_cluster().get_consortium();
        let has_size = || consortium.get_committee().get_size() == size;
        let wait = self.setup.monitor.wait_until(|_| has_size().then_some(()));
        let result = timeout_at((self.end + PROGRESS_TIMEOUT).into(), wait).await;
        result.with_context(|| format!("the validator set did not reach size {size}"))
    }
}
