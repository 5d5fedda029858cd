//! What a validator observes of the others: silence, lag, round trips and faults.

use std::collections::VecDeque;
use std::time::Duration;

use kiravale_types::{Timestamp, ValidatorIndex, ValidatorSet};

use crate::{Config, Heartbeat, Parameters};

const ROUND_TRIP_SAMPLE_COUNT: usize = 7;
/// Assumed for a peer that has not been measured.
const DEFAULT_ROUND_TRIP: Duration = Duration::from_millis(300);
/// Caps every timeout that is derived from round trips (B7).
const MAX_ROUND_TRIP: Duration = Duration::from_secs(1);
/// How much the estimate of the unloaded round trip rises per sample, so that it follows a route
/// change.
const BASE_ROUND_TRIP_DRIFT: Duration = Duration::from_micros(500);
/// L7: about what a client pays for a detour through another validator.
const SLOW_LINK_MARGIN: Duration = Duration::from_millis(200);
const MAX_PACING_INTERVAL: Duration = Duration::from_millis(150);

pub(crate) struct Peers {
    own_index: ValidatorIndex,
    quorum: usize,
    fault_limit: usize,
    parameters: Parameters,
    peers: Vec<Peer>,
    started_at: Duration,
    refreshed_at: Duration,
    /// Heard within the silence timeout. Includes this validator.
    alive: ValidatorSet,
    /// Alive, voting, neither lagging nor faulty. Includes this validator.
    healthy: ValidatorSet,
    quorum_round_trip: Duration,
    /// The quorum round trip that f + 1 live validators report or exceed.
    reported_round_trip: Duration,
    /// The median, over the live validators, of the last round trip minus the unloaded one.
    queueing_delay: Duration,
    pacing_interval: Duration,
    /// It follows only large changes, so that the ranks of verifiers are stable.
    verifier_round_trip: Duration,
}

#[derive(Default, Clone)]
struct Peer {
    heard_at: Option<Duration>,
    /// The last heartbeat and its arrival time.
    heartbeat: Option<(Heartbeat, Duration)>,
    /// The lag at that arrival.
    lag: Duration,
    round_trip_samples: VecDeque<Duration>,
    /// The median of the samples, which ignores a retransmission stall.
    round_trip: Option<Duration>,
    base_round_trip: Option<Duration>,
    faulty_until: Duration,
}

impl Peers {
    pub fn new(config: &Config, now: Duration) -> Self {
        let mut peers = vec![Peer::default(); config.committee.get_size()];
        peers[config.own_index.as_usize()].round_trip = Some(Duration::ZERO);
        let only_self = ValidatorSet::from_iter([config.own_index]);
        Self {
            own_index: config.own_index,
            quorum: config.committee.get_quorum(),
            fault_limit: config.committee.get_fault_limit(),
            parameters: config.parameters.clone(),
            peers,
            started_at: now,
            refreshed_at: now,
            alive: only_self,
            healthy: only_self,
            quorum_round_trip: DEFAULT_ROUND_TRIP,
            reported_round_trip: Duration::ZERO,
            queueing_delay: Duration::ZERO,
            pacing_interval: config.parameters.min_pacing_interval,
            verifier_round_trip: MAX_ROUND_TRIP,
        }
    }

    pub fn set_heard(&mut self, peer: ValidatorIndex, now: Duration) {
        self.peers[peer.as_usize()].heard_at = Some(now);
    }

    pub fn set_faulty(&mut self, peer: ValidatorIndex, now: Duration) {
        self.peers[peer.as_usize()].faulty_until = now + self.parameters.fault_penalty;
    }

    /// Returns [`Heartbeat::verifier_round_trip_us`] of `validator`.
    pub fn get_verifier_round_trip_us(&self, validator: ValidatorIndex) -> u32 {
        if validator == self.own_index {
            return self.verifier_round_trip.as_micros() as u32;
        }
        self.get_heartbeat(validator).map_or(u32::MAX, |heartbeat| heartbeat.verifier_round_trip_us)
    }

    pub fn record_heartbeat(
        &mut self,
        from: ValidatorIndex,
        heartbeat: Heartbeat,
        lag: Duration,
        now: Duration,
    ) {
        let peer = &mut self.peers[from.as_usize()];
        peer.heartbeat = Some((heartbeat, now));
        peer.lag = lag;
        // An echo from before this process started belongs to another clock.
        let echo = heartbeat.echo_us.map(Duration::from_micros);
        if let Some(echo) = echo.filter(|echo| (self.started_at..=now).contains(echo)) {
            peer.add_round_trip_sample((now - echo).min(MAX_ROUND_TRIP));
        }
    }

    /// Recomputes who is alive. It runs at the start of each poll.
    pub fn refresh_liveness(&mut self, now: Duration) {
        self.refreshed_at = now;
        self.alive = ValidatorSet::from_iter([self.own_index]);
        self.healthy = self.alive;
        for (index, peer) in (0..).map(ValidatorIndex).zip(&self.peers) {
            if peer.heard_at.is_none_or(|time| now - time >= self.parameters.silence_timeout) {
                continue;
            }
            self.alive.insert(index);
            if peer.is_voting(now) && peer.lag < self.parameters.stall_timeout {
                self.healthy.insert(index);
            }
        }
    }

    /// Recomputes the figures that are derived from round trips. It runs once per heartbeat.
    pub fn refresh_timing(&mut self) {
        let mut round_trips: Vec<_> =
            self.alive.iter().map(|peer| self.get_round_trip(peer)).collect();
        round_trips.sort_unstable();
        if let Some(&round_trip) = round_trips.get(self.quorum - 1) {
            self.quorum_round_trip = round_trip;
        }
        let heartbeats = self.alive.iter().filter_map(|peer| self.get_heartbeat(peer));
        let mut reports: Vec<_> = heartbeats.map(|it| it.quorum_round_trip_us).collect();
        reports.sort_unstable();
        let report_us = reports.iter().nth_back(self.fault_limit).copied().unwrap_or(0);
        self.reported_round_trip = Duration::from_micros(report_us.into()).min(MAX_ROUND_TRIP);
        let mut base_round_trips: Vec<_> = self
            .alive
            .iter()
            .filter_map(|peer| self.peers[peer.as_usize()].base_round_trip)
            .collect();
        base_round_trips.sort_unstable();
        if let Some(&round_trip) = base_round_trips.get(self.fault_limit - 1)
            && round_trip.abs_diff(self.verifier_round_trip)
                > self.verifier_round_trip / 4 + self.parameters.min_pacing_interval
        {
            self.verifier_round_trip = round_trip;
        }
        let alive_peers = self.alive.iter().map(|peer| &self.peers[peer.as_usize()]);
        let queueing_delays = alive_peers.map(|peer| peer.get_queueing_delay().unwrap_or_default());
        self.queueing_delay = compute_median(queueing_delays.collect());
        let target = self.parameters.min_pacing_interval + 2 * self.queueing_delay;
        self.pacing_interval = ((self.pacing_interval + target) / 2).min(MAX_PACING_INTERVAL);
    }

    /// Returns the round trip within which a quorum answers. f liars cannot raise it above the
    /// round trip to the farthest honest validator.
    pub fn get_quorum_round_trip(&self) -> Duration {
        self.quorum_round_trip
    }

    /// B7: returns the round trip from which the timeouts of a view derive. A validator whose own
    /// quorum holds near faulty ones would otherwise act before the honest ones can be heard.
    pub fn get_common_round_trip(&self) -> Duration {
        self.quorum_round_trip.max(self.reported_round_trip)
    }

    /// Returns the time between this validator's batches, announcements or proposals. It grows with
    /// queueing delay, so that saturated processors get fewer and larger messages.
    pub fn get_pacing_interval(&self) -> Duration {
        self.pacing_interval
    }

    /// A1, B6: returns how long pending work may wait. Long links and queueing extend it.
    pub fn get_progress_timeout(&self) -> Duration {
        self.parameters.progress_timeout.max(4 * self.quorum_round_trip)
            + self.get_overload_margin()
    }

    /// A1: returns how long a validator may be silent or lag. Queueing extends it.
    pub fn get_stall_timeout(&self) -> Duration {
        self.parameters.stall_timeout + 2 * self.get_overload_margin()
    }

    /// L7: returns whether this validator's links have become much slower than those of the others.
    /// A validator that is merely distant has no queueing delay.
    pub fn is_own_link_slow(&self) -> bool {
        self.queueing_delay > SLOW_LINK_MARGIN
            && self.quorum_round_trip > self.reported_round_trip + SLOW_LINK_MARGIN
    }

    /// Returns whether most links queue, so that fewer packets are worth a short delay.
    pub fn is_congested(&self) -> bool {
        !self.get_queueing_margin().is_zero()
    }

    /// Returns by how much the pacing interval exceeds that of links without congestion.
    pub fn get_queueing_margin(&self) -> Duration {
        self.pacing_interval.saturating_sub(self.parameters.min_pacing_interval * 5 / 4)
    }

    /// L5: overload must not look like a fault. f liars cannot move the median that this follows.
    fn get_overload_margin(&self) -> Duration {
        8 * self.pacing_interval.saturating_sub(self.parameters.min_pacing_interval)
    }

    pub fn get_round_trip(&self, peer: ValidatorIndex) -> Duration {
        self.get_measured_round_trip(peer).unwrap_or(DEFAULT_ROUND_TRIP)
    }

    pub fn get_measured_round_trip(&self, peer: ValidatorIndex) -> Option<Duration> {
        self.peers[peer.as_usize()].round_trip
    }

    /// Returns the other validators among `candidates`: the live ones that are not ignored first,
    /// the nearest first.
    pub fn sort_by_distance(&self, candidates: ValidatorSet) -> Vec<ValidatorIndex> {
        let mut peers: Vec<_> = candidates.iter().filter(|&peer| peer != self.own_index).collect();
        peers.sort_by_key(|&peer| {
            (!self.alive.contains(peer), self.is_ignored(peer), self.get_round_trip(peer))
        });
        peers
    }

    /// Returns the nearest live peer, as a set that is empty if there is none.
    pub fn get_nearest(&self) -> ValidatorSet {
        let peers = self.alive.iter().filter(|&peer| peer != self.own_index);
        peers.min_by_key(|&peer| self.get_round_trip(peer)).into_iter().collect()
    }

    pub fn get_alive(&self) -> ValidatorSet {
        self.alive
    }

    pub fn get_healthy(&self) -> ValidatorSet {
        self.healthy
    }

    /// Returns whether `peer` last reported that it votes, and has not been faulty since.
    pub fn is_voting(&self, peer: ValidatorIndex) -> bool {
        peer == self.own_index || self.peers[peer.as_usize()].is_voting(self.refreshed_at)
    }

    pub fn has_quorum(&self) -> bool {
        self.alive.len() >= self.quorum
    }

    /// Returns whether to ignore the signed messages of `peer`: it is faulty, and a quorum is
    /// healthy without it.
    pub fn is_ignored(&self, peer: ValidatorIndex) -> bool {
        peer != self.own_index
            && self.peers[peer.as_usize()].faulty_until > self.refreshed_at
            && self.healthy.len() >= self.quorum
    }

    /// Returns when `peer` was last heard, or when this validator started.
    pub fn get_heard_at(&self, peer: ValidatorIndex) -> Duration {
        if peer == self.own_index {
            return self.refreshed_at;
        }
        self.peers[peer.as_usize()].heard_at.unwrap_or(self.started_at)
    }

    pub fn get_heartbeat(&self, peer: ValidatorIndex) -> Option<&Heartbeat> {
        self.peers[peer.as_usize()].heartbeat.as_ref().map(|(heartbeat, _)| heartbeat)
    }

    /// Returns the wall clock of `peer`, from its last heartbeat.
    pub fn estimate_clock(&self, peer: ValidatorIndex, now: Duration) -> Option<Timestamp> {
        let (heartbeat, received_at) = self.peers[peer.as_usize()].heartbeat?;
        Some(heartbeat.wall_clock.saturating_add(now - received_at))
    }

    /// Returns [`Heartbeat::echo_us`] for `peer`.
    pub fn get_echo_us(&self, peer: ValidatorIndex, now: Duration) -> Option<u64> {
        let (heartbeat, received_at) = self.peers[peer.as_usize()].heartbeat?;
        heartbeat.sent_at_us.checked_add((now - received_at).as_micros() as u64)
    }

    pub fn get_lag(&self, peer: ValidatorIndex) -> Duration {
        self.peers[peer.as_usize()].lag
    }

    /// Returns the larger of the lag and the silence of `peer`, which A1 and S2 limit.
    pub fn get_delay(&self, peer: ValidatorIndex) -> Duration {
        self.get_lag(peer).max(self.refreshed_at.saturating_sub(self.get_heard_at(peer)))
    }
}

impl Peer {
    fn is_voting(&self, now: Duration) -> bool {
        self.heartbeat.is_some_and(|(heartbeat, _)| heartbeat.is_voting) && self.faulty_until <= now
    }

    fn add_round_trip_sample(&mut self, sample: Duration) {
        if self.round_trip_samples.len() == ROUND_TRIP_SAMPLE_COUNT {
            self.round_trip_samples.pop_front();
        }
        self.round_trip_samples.push_back(sample);
        self.round_trip = Some(compute_median(self.round_trip_samples.iter().copied().collect()));
        let drifted_base = self.base_round_trip.map_or(sample, |base| base + BASE_ROUND_TRIP_DRIFT);
        self.base_round_trip = Some(drifted_base.min(sample));
    }

    fn get_queueing_delay(&self) -> Option<Duration> {
        self.round_trip_samples.back()?.checked_sub(self.base_round_trip?)
    }
}

fn compute_median(mut values: Vec<Duration>) -> Duration {
    values.sort_unstable();
    values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or_default()
}
