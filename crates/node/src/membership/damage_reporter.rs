//! Records the damage that a validator has found in the ledger (T3).

use std::sync::Arc;
use std::time::Duration;

use kiravale_types::governance::GovernanceEntry;

use crate::membership::governance_submitter::GovernanceSubmitter;
use crate::storage::damage_history::{DamageReporter, QUIET_INTERVAL};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_DEFERRAL_COUNT: u32 = 10;

impl DamageReporter {
    /// Stores and submits the findings. It never returns. A replica can only store them.
    pub async fn report_findings(self: Arc<Self>, submitter: GovernanceSubmitter) {
        let store_findings = async {
            loop {
                let file = self.file.clone();
                _ = tokio::task::spawn_blocking(move || file.store_history()).await;
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        let submit_findings = async {
            let mut deferral_count = 0;
            loop {
                let finding_count = self.log.get_finding_count();
                tokio::time::sleep(QUIET_INTERVAL).await;
                // Continual edits must not postpone the record for ever.
                deferral_count += 1;
                if self.log.get_finding_count() == finding_count
                    || deferral_count > MAX_DEFERRAL_COUNT
                {
                    deferral_count = 0;
                    self.submit_record(&submitter).await;
                }
            }
        };
        tokio::join!(store_findings, submit_findings);
    }

    async fn submit_record(&self, submitter: &GovernanceSubmitter) {
        let Some(record) = self.file.history.lock().unrecorded.clone() else { return };
        let state = submitter.api.get_chain_state();
        // The interval between records is measured in ledger time.
        let (own_key, now) = (submitter.key.get_public_key(), submitter.read_ledger_time());
        let Some(member) = state.registry.find_damage_reporter(&own_key, now) else { return };
        let entry = GovernanceEntry::Damage { member: member.to_owned(), record: record.clone() };
        match submitter.submit_entry(&entry).await {
            Ok(certificate) => {
                tracing::warn!(position = %certificate.entry.position, %record, "recorded the damage");
                // A record that has grown meanwhile is submitted again as a whole.
                self.file.history.lock().unrecorded.take_if(|current| *current == record);
            }
            Err(error) => tracing::warn!(%error, "cannot record the damage in the ledger yet"),
        }
    }
}
