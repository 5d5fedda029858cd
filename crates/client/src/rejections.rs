//! Decides a rejection whose cause the SDK does not find in the request. It uses calls of its own,
//! so that the client's other requests continue on their stream.

use std::sync::Arc;

use kiravale_types::{CommitCertificate, Request};
use tokio::sync::Semaphore;
use tokio::time::sleep;

use crate::reads::Reader;
use crate::token_refusals::MIN_REFUSAL_DURATION;
use crate::verifier::check_content;
use crate::{Error, RejectionReason, ValidatorClient};

/// The most requests that have calls in progress. Each goes to at least f + 1 validators.
const MAX_ACTIVE_COUNT: usize = 8;

pub(crate) struct RejectionResolver {
    reader: Arc<Reader>,
    permits: Semaphore,
}

/// Returns whether honest validators can give `reason` for a request that the SDK finds valid: they
/// know the revoked keys, and may have newer rules for its fields.
pub(crate) fn is_plausible(reason: RejectionReason) -> bool {
    use RejectionReason::{Malformed, Oversized, Unauthorized};
    matches!(reason, Malformed | Oversized | Unauthorized)
}

impl RejectionResolver {
    pub fn new(reader: Arc<Reader>) -> Self {
        Self { reader, permits: Semaphore::new(MAX_ACTIVE_COUNT) }
    }

    /// Returns the outcome, or `None` unless f + 1 validators repeat the rejection.
    pub async fn resolve_request(
        self: Arc<Self>,
        request: Request,
        reason: RejectionReason,
    ) -> Option<Result<CommitCertificate, Error>> {
        let mut was_refused = false;
        loop {
            let permit = self.permits.acquire().await;
            let rejection = self.confirm_rejection(&request, reason).await?;
            if reason != RejectionReason::Unauthorized {
                return Some(Err(rejection));
            }
            let is_refused = match self.find_certificate(&request).await {
                Ok(Some(certificate)) => return Some(check_content(&request, certificate)),
                Ok(None) => self.is_author_refused(&request).await,
                Err(error) => match self.reader.check_token_refusal(error).await {
                    Ok(()) => false,
                    Err(error) => return Some(Err(error)),
                },
            };
            if std::mem::replace(&mut was_refused, is_refused) && is_refused {
                return Some(Err(rejection));
            }
            drop(permit);
            sleep(MIN_REFUSAL_DURATION).await;
        }
    }

    /// Submits `request` until it is recorded, or returns the last of f + 1 rejections for `reason`.
    async fn confirm_rejection(&self, request: &Request, reason: RejectionReason) -> Option<Error> {
        let submit = |client: ValidatorClient| async move {
            match client.submit_signed(request).await {
                Ok(_) | Err(Error::Conflict(_) | Error::StreamRejected(_)) => Ok(None),
                outcome if is_rejection(&outcome, reason) => Ok(outcome.err()),
                Err(error) => Err(error),
            }
        };
        self.reader.call_until_proven(submit, Option::is_none).await.ok()?
    }

    /// Validators check the author before they look a request up, so a revoked key's is rejected.
    async fn find_certificate(
        &self,
        request: &Request,
    ) -> Result<Option<CommitCertificate>, Error> {
        self.reader.get_latest_head().await?;
        Ok(self.reader.get_outcome(request.get_key(), None).await?.into_certificate())
    }

    async fn is_author_refused(&self, request: &Request) -> bool {
        let is_refusal = |client: ValidatorClient| async move {
            is_rejection(&client.submit_signed(request).await, RejectionReason::Unauthorized)
        };
        self.reader.is_refused_by_quorum(is_refusal).await
    }
}

fn is_rejection(outcome: &Result<CommitCertificate, Error>, expected: RejectionReason) -> bool {
    matches!(outcome, Err(Error::Rejected { reason, .. }) if *reason == expected)
}
