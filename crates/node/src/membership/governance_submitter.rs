//! Submits the governance entries that a validator signs itself: Matches and damage records.

use kiravale_client::{Client, ClientConfig, Error, Record};
use kiravale_types::governance::GovernanceEntry;
use kiravale_types::{CommitCertificate, EntryKind, Request, RequestContent, SecretKey, Timestamp};

use crate::api::Api;

#[derive(Clone)]
pub(crate) struct GovernanceSubmitter {
    pub client: Client,
    pub key: SecretKey,
    pub api: Api,
}

impl GovernanceSubmitter {
    /// Returns the timestamp that the next block would have. It can be far ahead of the system clock.
    pub fn read_ledger_time(&self) -> Timestamp {
        let head_time = self.api.get_chain_state().header.timestamp;
        self.api.get_context().clock.read_block_time().max(head_time)
    }

    /// Like [`Client::submit_governance`], with a lifetime that starts at the ledger time.
    pub async fn submit_entry(&self, entry: &GovernanceEntry) -> Result<CommitCertificate, Error> {
        let Record { request_id, kind, trade_id, payload, .. } =
            Record::new(EntryKind::Governance, "", entry.encode());
        let expires_at =
            self.read_ledger_time().saturating_add(ClientConfig::default().request_lifetime);
        let content =
            RequestContent { request_id, expires_at, after: None, kind, trade_id, payload };
        let ledger_id = *self.client.get_consortium().get_ledger_id();
        let request = Request::sign(ledger_id, &self.key, &content)?;
        self.client.submit_signed_governance(&request).await
    }
}
