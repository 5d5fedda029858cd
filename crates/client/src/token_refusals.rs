//! Decides when refusals of the access token show that a key is unknown or revoked.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kiravale_types::{Committee, ValidatorSet};
use tokio::time::{Instant, sleep};

use crate::reads::Reader;
use crate::{Error, ValidatorClient};

/// A key that was just registered reaches every working validator within this time.
pub(crate) const MIN_REFUSAL_DURATION: Duration = Duration::from_secs(2);

/// The refusals since the last response that accepted the token.
#[derive(Default)]
pub(crate) struct TokenRefusals(Option<Refusals>);

struct Refusals {
    /// The validator set that `validators` refers to.
    set_number: u64,
    validators: ValidatorSet,
    started_at: Instant,
}

impl TokenRefusals {
    pub fn clear(&mut self) {
        self.0 = None;
    }

    /// Counts `error` if it is a validator's refusal of the token, and returns whether a quorum has
    /// now refused it for [`MIN_REFUSAL_DURATION`].
    pub fn record_error(&mut self, error: &Error, committee: &Committee, now: Instant) -> bool {
        let &Error::Unauthenticated { validator, .. } = error else { return false };
        if !committee.contains(validator) {
            return false;
        }
        let set_number = committee.get_number();
        self.0.take_if(|refusals| refusals.set_number != set_number);
        let validators = ValidatorSet::default();
        let refusals = self.0.get_or_insert(Refusals { set_number, validators, started_at: now });
        refusals.validators.insert(validator);
        refusals.validators.len() >= committee.get_quorum()
            && now - refusals.started_at >= MIN_REFUSAL_DURATION
    }
}

impl Reader {
    /// Fails with `error` if it is a refusal of the token that a quorum repeats for
    /// [`MIN_REFUSAL_DURATION`].
    pub async fn check_token_refusal(&self, error: Error) -> Result<(), Error> {
        let is_refusal = |client: ValidatorClient| async move {
            matches!(client.get_head().await, Err(Error::Unauthenticated { .. }))
        };
        if matches!(error, Error::Unauthenticated { .. })
            && self.is_refused_by_quorum(is_refusal).await
        {
            sleep(MIN_REFUSAL_DURATION).await;
            if self.is_refused_by_quorum(is_refusal).await {
                return Err(error);
            }
        }
        Ok(())
    }

    /// Calls all validators, and returns whether `is_refusal` holds for a quorum.
    pub async fn is_refused_by_quorum<F: Future<Output = bool>>(
        &self,
        is_refusal: impl Fn(ValidatorClient) -> F,
    ) -> bool {
        let committee = self.pool.identity.consortium.get_committee();
        let clients = committee.iter_validators().map(|it| self.pool.select_validator(it));
        let mut calls = FuturesUnordered::from_iter(clients.map(is_refusal));
        let mut missing_count = committee.get_quorum();
        while (1..=calls.len()).contains(&missing_count) {
            missing_count -= usize::from(calls.next().await == Some(true));
        }
        missing_count == 0
    }
}
