//! Submits one governance entry until its outcome is proven.

use std::sync::Arc;
use std::time::Duration;

use kiravale_types::{CommitCertificate, Height, Request, Timestamp};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::progress::record_failed_attempt;
use crate::reads::{Reader, get_height};
use crate::token_refusals::TokenRefusals;
use crate::verifier::check_content;
use crate::{Error, RejectionReason, RequestOutcome, ValidatorClient};

const RETRY_DELAY: Duration = Duration::from_millis(250);

/// What a certificate or f + 1 validators show.
type Outcome = Result<CommitCertificate, Error>;

pub(super) struct GovernanceSubmission<'a> {
    reader: &'a Arc<Reader>,
    request: &'a Request,
    /// The responses of the current attempt that are neither a certificate nor a rejection.
    errors: Mutex<Vec<Error>>,
}

impl<'a> GovernanceSubmission<'a> {
    pub fn new(reader: &'a Arc<Reader>, request: &'a Request) -> Self {
        Self { reader, request, errors: Mutex::default() }
    }

    /// Retries until there is an outcome, or a quorum refuses the access token.
    pub async fn wait_for_outcome(&self) -> Outcome {
        let mut refusals = TokenRefusals::default();
        loop {
            if let Ok(outcome) = self.attempt_submission().await {
                return outcome;
            }
            record_failed_attempt();
            let errors = std::mem::take(&mut *self.errors.lock());
            if !errors.iter().any(|error| matches!(error, Error::Unauthenticated { .. })) {
                refusals.clear();
            }
            let committee = self.reader.pool.identity.consortium.get_committee();
            for error in errors {
                if refusals.record_error(&error, &committee, Instant::now()) {
                    return Err(error);
                }
            }
            sleep(RETRY_DELAY).await;
        }
    }

    async fn attempt_submission(&self) -> Result<Outcome, Error> {
        match self.send_request(Height(0)).await {
            Ok(Err(Error::GovernanceUndecided(_))) => self.confirm_rejection().await,
            Err(_) if self.errors.lock().iter().any(is_expiry) => self.prove_expiry().await,
            result => result,
        }
    }

    /// Returns the first certificate, or the last of f + 1 rejections by validators whose heads are
    /// at `min_height` or above.
    async fn send_request(&self, min_height: Height) -> Result<Outcome, Error> {
        let submit = |client: ValidatorClient| async move {
            if min_height > Height(0) && get_height(&client.get_head().await?) < min_height {
                let cause = format!("head is below {min_height}");
                return Err(Error::new_unavailable(client.get_validator(), cause));
            }
            match client.submit_signed(self.request).await {
                outcome @ (Ok(_) | Err(Error::Conflict(_))) => Ok(outcome),
                Err(Error::Rejected { reason, message, .. })
                    if reason != RejectionReason::Expired =>
                {
                    Ok(Err(Error::GovernanceUndecided(message)))
                }
                Err(error) => {
                    self.errors.lock().push(error.clone());
                    Err(error)
                }
            }
        };
        let is_certified = |it: &Outcome| !matches!(it, Err(Error::GovernanceUndecided(_)));
        self.reader.call_until_proven(submit, is_certified).await
    }

    /// A validator that lags rejects a signer that it does not know yet, and one that has recorded
    /// an earlier copy rejects a signer that the copy has revoked. So the rejections and the
    /// request's absence must both hold at the latest head.
    async fn confirm_rejection(&self) -> Result<Outcome, Error> {
        let min_height = get_height(&self.reader.get_latest_head().await?);
        let outcome = self.send_request(min_height).await?;
        if !matches!(outcome, Err(Error::GovernanceUndecided(_))) {
            return Ok(outcome);
        }
        self.reader.get_latest_head().await?;
        let recorded = self.reader.get_outcome(self.request.get_key(), None).await?;
        Ok(recorded.into_certificate().map_or(outcome, |it| check_content(self.request, it)))
    }

    /// A validator reports an expiry by its own clock, while an earlier copy can still commit. Only
    /// absence at a head later than `expires_at` is final (R3).
    async fn prove_expiry(&self) -> Result<Outcome, Error> {
        let expires_at = self.request.get_expires_at();
        Ok(match self.reader.get_outcome(self.request.get_key(), Some(expires_at)).await? {
            RequestOutcome::Committed(certificate) => check_content(self.request, certificate),
            RequestOutcome::Absent(head) => {
                let ledger_time = head.map_or(Timestamp(0), |head| head.header.timestamp);
                Err(Error::new_expired(expires_at, ledger_time))
            }
        })
    }
}

fn is_expiry(error: &Error) -> bool {
    matches!(error, Error::Rejected { reason: RejectionReason::Expired, .. })
}
