//! Decides when refusals of the access token show that a key is unknown or revoked.

use std::time::Duration;

use kiravale_types::{Committee, ValidatorSet};
use tokio::time::Instant;

use crate::Error;

/// A key that was just registered reaches every working validator within this time.
const MIN_REFUSAL_DURATION: Duration = Duration::from_secs(2);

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
