//! S2, S4: for how long each validator has kept up, and for how long it must.

use std::time::Duration;

use kiravale_types::{ChainState, Committee, ValidatorIndex};

use crate::dissemination::Environment;
use crate::policy::MAX_OBSERVATION_WINDOW;
use crate::reindexing::IndexMap;

/// One late sample outweighs this many timely ones, so that 5% of samples may be late.
const LATE_SAMPLE_WEIGHT: u32 = 19;
/// The lateness at which a window starts again: a stall of a few heartbeats stays below it.
const MAX_LATENESS: u32 = 3 * LATE_SAMPLE_WEIGHT;

pub(crate) struct Observation(Vec<ValidatorObservation>);

#[derive(Default, Clone, Copy)]
struct ValidatorObservation {
    kept_up_since: Option<Duration>,
    lateness: u32,
}

impl Observation {
    pub fn new(committee: &Committee) -> Self {
        Self(vec![ValidatorObservation::default(); committee.get_size()])
    }

    /// Takes one sample of every validator. It runs once per heartbeat.
    pub fn sample_peers(&mut self, env: &Environment) {
        let stall_timeout = env.config.parameters.stall_timeout;
        for (peer, observation) in env.get_committee().iter_validators().zip(&mut self.0) {
            let delay = env.peers.get_delay(peer);
            observation.lateness = if delay > stall_timeout / 2 {
                observation.lateness + LATE_SAMPLE_WEIGHT
            } else {
                observation.lateness.saturating_sub(1)
            };
            if delay > stall_timeout
                || observation.lateness > MAX_LATENESS
                || !env.peers.is_voting(peer)
                || env.peers.is_stopping(peer)
                || env.peers.is_behind(peer)
            {
                *observation = ValidatorObservation::default();
            } else {
                observation.kept_up_since.get_or_insert(env.get_time());
            }
        }
    }

    /// Starts the window of `peer` again.
    pub fn restart_window(&mut self, peer: ValidatorIndex) {
        self.0[peer.as_usize()].kept_up_since = None;
    }

    /// Returns how much longer `peer` must keep up.
    pub fn get_remaining(
        &self,
        env: &Environment,
        committed: &ChainState,
        peer: ValidatorIndex,
    ) -> Duration {
        let record = &committed.validators[peer.as_usize()];
        let backoff = record.abort_backoff;
        let window = backoff.scale_duration(
            env.config.parameters.observation_window,
            MAX_OBSERVATION_WINDOW,
            env.now.wall,
        );
        let since = self.0[peer.as_usize()].kept_up_since.unwrap_or(env.get_time());
        // The window starts after the validator's abort or flag, even if it never lagged.
        let flagged_at = record.conduct.flag.map(|flag| flag.timestamp).unwrap_or_default();
        let since_abort = env.now.wall.duration_since(backoff.get_raised_at().max(flagged_at));
        window.saturating_sub((env.get_time() - since).min(since_abort))
    }

    pub fn get_longest_remaining(&self, env: &Environment, committed: &ChainState) -> Duration {
        let validators = super::iter_unsuspended(committed);
        validators.map(|peer| self.get_remaining(env, committed, peer)).max().unwrap_or_default()
    }

    pub fn reindex(&mut self, indexes: &IndexMap) {
        indexes.move_values(&mut self.0, ValidatorObservation::default);
    }
}
