//! This validator's key and role in the newest validator set.

use std::sync::Arc;

use anyhow::Result;
use kiravale_client::{Client, ClientConfig, Consortium};
use kiravale_types::SecretKey;

/// Returns a client that calls the validators of `consortium` with a validator's key.
pub(crate) fn create_client(consortium: Arc<Consortium>, key: &SecretKey) -> Result<Client> {
    Ok(Client::new(consortium, Arc::new(key.clone()), ClientConfig::default())?)
}
