//! The rotation of validators' keys by governance entries.

use std::sync::Arc;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use kiravale_client::{Client, ClientConfig};
use kiravale_node::DataDirectory;
use kiravale_types::governance::{GovernanceAction, GovernanceEntry, Proposal, ValidatorKeys};
use kiravale_types::key_file::write_key_file;
use kiravale_types::{SecretKey, ValidatorIndex};

use super::Injector;

impl Injector<'_> {
    /// Gives `validator` a next key, which the first q members approve. The seal follows by itself.
    pub(super) async fn rotate_key(&self, validator: ValidatorIndex) -> Result<()> {
        let cluster = self.setup.environment.get_cluster();
        let (directory, consortium) = (cluster.get_directory(), cluster.get_consortium());
        let key = SecretKey::generate();
        let key_path = directory.get_data_directory(validator).join(DataDirectory::NEXT_KEY_FILE);
        write_key_file(&key_path, &key).with_context(|| format!("cannot write {key_path:?}"))?;

        let committee = consortium.get_committee();
        let create_client = |member| -> Result<Client> {
            let key = Arc::new(directory.read_governance_key(member)?);
            Ok(Client::new(consortium.clone(), key, ClientConfig::default())?)
        };
        let members = committee.iter_validators().take(committee.get_quorum());
        let clients = members.map(create_client).collect::<Result<Vec<_>>>()?;
        let member = committee.get_validators()[validator.as_usize()].name.clone();
        let action =
            GovernanceAction::RotateValidatorKey { member, keys: ValidatorKeys::derive(&key) };
        let proposal = GovernanceEntry::Propose(action.clone());
        let position = clients[0].submit_governance(&proposal).await?.entry.position;
        let approval = GovernanceEntry::Approve(Proposal::compute_id(position, &action));
        try_join_all(clients[1..].iter().map(|client| client.submit_governance(&approval))).await?;
        Ok(())
    }
}
