//! This validator's key and role in the newest validator set.

use std::sync::Arc;

use anyhow::Result;
use kiravale_client::{Client, ClientConfig, Consortium};
use kiravale_network::Membership;
use kiravale_proto::KeySuccession;
use kiravale_types::{Committee, MemberId, SecretKey, ValidatorIndex};
use tokio::sync::watch;

/// Through it a service that outlives the validator set reads the current one.
pub(crate) type MembershipReceiver = watch::Receiver<Arc<OwnMembership>>;

/// It is replaced as a whole, after the core's status has begun to describe the new set.
pub(crate) struct OwnMembership {
    pub committee: Arc<Committee>,
    /// It signs TLS handshakes and receipts. `committee` may lack it.
    pub key: SecretKey,
    /// Links the retired keys to `key`.
    pub key_succession: KeySuccession,
    /// Whether a consensus core runs. Otherwise the validator is a follower.
    pub is_voter: bool,
}

impl OwnMembership {
    pub fn find_own_index(&self) -> Option<ValidatorIndex> {
        self.committee.find_validator(&self.key.get_public_key())
    }

    /// Returns `None` for a key that no set has had: a candidate's or a replica's.
    pub fn find_own_member(&self) -> Option<MemberId> {
        self.committee.find_member(&self.key.get_public_key()).map(|member| member.id)
    }

    pub fn to_transport_membership(&self) -> Membership {
        Membership {
            committee: self.committee.clone(),
            key: self.key.clone(),
            is_voter: self.is_voter,
        }
    }

    /// Returns a receiver whose value never changes.
    #[cfg(test)]
    pub fn create_receiver(committee: &Arc<Committee>, key: &SecretKey) -> MembershipReceiver {
        let (committee, key, key_succession) = (committee.clone(), key.clone(), Default::default());
        watch::channel(Arc::new(Self { committee, key, key_succession, is_voter: true })).1
    }
}

/// Returns a client that calls the validators of `consortium` with a validator's key.
pub(crate) fn create_client(consortium: Arc<Consortium>, key: &SecretKey) -> Result<Client> {
    Ok(Client::new(consortium, Arc::new(key.clone()), ClientConfig::default())?)
}
