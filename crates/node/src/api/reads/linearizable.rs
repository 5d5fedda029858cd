//! One validator's answer to a linearizable head query (T5).

use kiravale_consensus::Phase;
use kiravale_types::{Committee, Header};
use tokio::time::{Instant, timeout};

use super::budget::ReadClass;
use super::{
    FRESH_HEAD_RETRY_INTERVAL, FRESH_HEAD_TIMEOUT, Handlers, ReadCall, ReadError, ReadResponse,
    Reading,
};

impl Handlers {
    /// Returns the head once it covers every vote that had left when the call arrived. The core
    /// publishes its status before a vote's fsync returns, so the status names each such vote.
    pub(in crate::api) async fn get_latest_head(
        &self,
        call: ReadCall,
    ) -> Result<ReadResponse, ReadError> {
        self.reserve_call(call, ReadClass::Essential, 0).await?;
        // In this order the status is of `committee` or of a later set.
        let committee = &self.context.get_membership().committee;
        let status = self.context.core.get_status();
        if status.phase != Phase::Voting {
            return Err(ReadError::NotLinearizable);
        }
        let genesis_hash = Header::new_genesis(committee).compute_hash();
        let deadline = Instant::now() + FRESH_HEAD_TIMEOUT;
        let mut head_changes = self.head_changes.subscribe();
        loop {
            let head = self.context.ledger.get_head();
            if status.read_barrier.is_covered_by(head.as_deref(), &genesis_hash) {
                if head.is_some() {
                    self.check_set_is_current(committee)?;
                }
                return self.sign_reading(call, Reading::from_head(head));
            }
            if Instant::now() >= deadline {
                return Err(ReadError::NotLinearizable);
            }
            // If the vote's block was abandoned, only a later block shows that.
            if timeout(FRESH_HEAD_RETRY_INTERVAL, head_changes.changed()).await.is_err() {
                self.context.core.request_fresh_head();
            }
        }
    }

    /// Fails if the ledger has the seal that retires `committee`: the next set may have committed
    /// beyond it (B8).
    fn check_set_is_current(&self, committee: &Committee) -> Result<(), ReadError> {
        let state = self.context.ledger.get_chain_state();
        let next_block_set_number =
            state.registry.get_set_number() + u64::from(state.is_set_retired);
        let is_retired =
            next_block_set_number.max(self.authority.get_set_number()) > committee.get_number();
        if is_retired { Err(ReadError::NotLinearizable) } else { Ok(()) }
    }
}
