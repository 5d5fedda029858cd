//! What the submitter does when the validator set changes, or the validators refuse its key.

use tokio::time::Instant;

use super::Submitter;
use super::router::Router;
use crate::Error;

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
        (self.current, self.probes) = Default::default();
        self.home_checks.clear();
    }

    /// Fails every pending request once a quorum refuses the key: it is unknown or revoked.
    pub(super) fn record_token_refusal(&mut self, error: &Error, now: Instant) {
        let committee = self.reader.pool.identity.consortium.get_committee();
        if self.token_refusals.record_error(error, &committee, now) {
            self.queue.fail_all_requests(error);
        }
    }
}
