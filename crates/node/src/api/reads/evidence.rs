//! The submission of evidence (T2). It is paid from the caller's read budget, and verified on the
//! read threads, so that fabricated evidence never reaches the core.

use std::time::Duration;

use bytes::Bytes;
use kiravale_consensus::Phase;
use kiravale_types::DecodeError;
use kiravale_types::encoding::decode;
use kiravale_types::evidence::{Evidence, EvidenceError, MAX_EVIDENCE_BYTES, Standing};
use tokio::time::{Instant, sleep};

use super::budget::ReadClass;
use super::{ReadCall, ReadError, Requester};
use crate::api::Handlers;

/// About the CPU time of the most expensive verification. The default budget pays for 15 a second.
const SUBMISSION_COST_BYTES: u64 = 4 << 20;
/// How long a call waits for new evidence to become durable.
const STORAGE_TIMEOUT: Duration = Duration::from_secs(10);
const STORAGE_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Why a validator does not take evidence.
#[derive(Debug, thiserror::Error)]
pub(in crate::api) enum EvidenceRefusal {
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error(transparent)]
    Invalid(#[from] EvidenceError),
    #[error(transparent)]
    Unavailable(#[from] ReadError),
}

impl Handlers {
    /// Verifies the canonical encoding `bytes`, and hands the evidence to the core. It reports new
    /// evidence only once the vote log or the ledger has evidence against the accused.
    pub(in crate::api) async fn submit_evidence(
        &self,
        call: ReadCall,
        bytes: Bytes,
    ) -> Result<Standing, EvidenceRefusal> {
        if bytes.len() > MAX_EVIDENCE_BYTES {
            return Err(EvidenceError::TooLarge(bytes.len()).into());
        }
        let status = self.context.core.get_status();
        if status.phase == Phase::Starting {
            return Err(ReadError::Starting.into());
        }
        self.reserve_call(call, ReadClass::Essential, SUBMISSION_COST_BYTES).await?;
        let evidence: Evidence = decode(&bytes)?;
        let membership = self.context.get_membership();
        let verify_offense = async |is_history_complete| {
            let (evidence, committee) = (evidence.clone(), membership.committee.clone());
            let verify = move || Ok(evidence.verify_offense(&committee, is_history_complete));
            self.reads.threads.run_read(ReadClass::Essential, verify).await.map_err(ReadError::from)
        };
        let get_current_state = || {
            // A retired core passes evidence to no peer, and its validator may be leaving the set.
            let state = self.authority.get_state();
            let is_current = !state.is_set_retired
                && state.registry.get_set_number() == membership.committee.get_number();
            is_current.then_some(state).ok_or(ReadError::Starting)
        };
        match verify_offense(false).await? {
            // The set is a forgery only if this ledger has every seal that preceded the call.
            Err(EvidenceError::UnknownValidatorSet(_)) => {
                self.confirm_head(Requester::RegisteredKey).await?;
                get_current_state()?;
                verify_offense(true).await??
            }
            result => result?,
        }
        let accused = membership.committee.find_validator(&evidence.accused);
        let get_standing = || -> Result<Standing, EvidenceRefusal> {
            let state = get_current_state()?;
            let standing = evidence.find_standing(&state, status.epoch.max(state.epoch));
            Ok(standing.ok_or(EvidenceError::UnknownKey(evidence.accused))?)
        };
        let (core, standing) = (&self.context.core, get_standing()?);
        // The core judges again, with a state that may be newer.
        core.submit_evidence(evidence.clone());
        let deadline = Instant::now() + STORAGE_TIMEOUT;
        let is_durable = || accused.is_some_and(|it| core.durably_accused.lock().contains(it));
        while !is_durable() && get_standing()? == Standing::New {
            if Instant::now() >= deadline {
                return Err(ReadError::Behind.into());
            }
            sleep(STORAGE_POLL_INTERVAL).await;
        }
        Ok(standing)
    }
}
