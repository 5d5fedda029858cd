//! What the submitter does when the validator set changes, or the validators refuse its key.

use std::time::Duration;

use kiravale_types::{ValidatorIndex, ValidatorSet};
use tokio::time::Instant;

use super::Submitter;
use super::router::Router;
use crate::Error;

/// A key that was just registered reaches every working validator within this time.
const MIN_REFUSAL_DURATION: Duration = Duration::from_secs(2);

/// The validators that have refused the access token since the last reply, and when the first did.
pub(super) type TokenRefusals = Option<(ValidatorSet, Instant)>;

impl Submitter {
    /// Indexes differ between sets and every validator restarts its API at a change, so nothing
    /// that is known about a validator carries over.
    pub(super) fn follow_set_change(&mut self, now: Instant) {
        let consortium = &self.reader.pool.identity.consortium;
        if consortium.get_set_number() == self.set_number {
            return;
        }
        let committee = consortium.get_committee();
        self.set_number = committee.get_number();
        self.home = self.reader.pool.get_home();
        self.router = Router::new(self.home.get_validator(), committee.get_size(), now);
        for stream in self.streams.drain(..) {
            self.queue.requeue_validator(stream.validator);
        }
        (self.current, self.token_refusals, self.probes) = Default::default();
        self.home_checks.clear();
    }

    /// Fails every pending request once a quorum refuses the key: it is unknown or revoked.
    pub(super) fn record_token_refusal(
        &mut self,
        validator: ValidatorIndex,
        error: &Error,
        now: Instant,
    ) {
        let (refusers, since) = self.token_refusals.get_or_insert((ValidatorSet::default(), now));
        refusers.insert(validator);
        let quorum = self.reader.pool.identity.consortium.get_committee().get_quorum();
        if refusers.len() >= quorum && now - *since >= MIN_REFUSAL_DURATION {
            self.queue.fail_all_requests(error);
        }
    }
}
