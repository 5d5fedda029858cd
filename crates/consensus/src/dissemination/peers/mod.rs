//! What a validator observes of the others: silence, lag, round trips and faults.

mod round_trips;
mod slowness;
mod timing;

use std::time::Duration;

use kiravale_types::{Height, Timestamp, ValidatorIndex, ValidatorSet};

use self::round_trips::RoundTrips;
pub(crate) use self::round_trips::{compute_median, select_lowest};
pub(crate) use self::slowness::{
    find_slow_candidacy_delay, find_slow_peer_delay, is_round_trip_slow,
};
pub(crate) use self::timing::Timing;
use crate::policy::{
    DEFAULT_ROUND_TRIP, DOWNLOAD_SILENCE_TIMEOUT, PACED_VALIDATOR_COUNT, ROUND_TRIP_REPORT_INTERVAL,
};
use crate::reindexing::Reindexing;
use crate::{Config, FlowReport, Heartbeat, Parameters};

/// D5: how a validator follows the ledger.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub(crate) enum SyncStage {
    #[default]
    Live,
    /// It is behind, so it admits no client and leads nothing. It stores new batches while it downloads
    /// the blocks before them.
    Subscribed,
    /// It is far behind, and neither receives, fetches nor announces batches.
    Downloading,
}

pub(crate) struct Peers {
    own_index: ValidatorIndex,
    quorum: usize,
    parameters: Parameters,
    peers: Vec<Peer>,
    started_at: Duration,
    refreshed_at: Duration,
    /// The lag from which a peer is unhealthy: the stall timeout plus a quorum's excess round trip (B7).
    max_lag: Duration,
    /// Connected, and heard within the silence timeout. Includes this validator.
    alive: ValidatorSet,
    /// Alive, voting, and not behind, lagging or faulty. Includes this validator.
    healthy: ValidatorSet,
    /// The validators whose keys the due set change retires.
    retiring: ValidatorSet,
    /// Since when a quorum has been alive.
    quorum_since: Option<Duration>,
    /// When [`Heartbeat::is_download_only`] last held for this validator.
    download_only_at: Option<Duration>,
    own_stage: SyncStage,
}

#[derive(Default, Clone)]
struct Peer {
    heard_at: Option<Duration>,
    /// Whether its connection has closed since then.
    is_disconnected: bool,
    /// The last heartbeat and its arrival time.
    heartbeat: Option<(Heartbeat, Duration)>,
    /// The lag at that arrival.
    lag: Duration,
    /// When a heartbeat last showed a higher height than the one before.
    advanced_at: Duration,
    /// The highest known block that it has accepted or attested.
    voted_height: Height,
    round_trips: RoundTrips,
    faulty_until: Duration,
    /// [`Heartbeat::is_stopping`] of its last heartbeat as a voter, so it lasts through its restart.
    is_stopping: bool,
}

impl Peers {
    pub fn new(config: &Config, now: Duration) -> Self {
        let mut peers = vec![Peer::default(); config.committee.get_size()];
        peers[config.own_index.as_usize()].round_trips.add_sample(Duration::ZERO);
        let only_self = ValidatorSet::from_iter([config.own_index]);
        Self {
            own_index: config.own_index,
            quorum: config.committee.get_quorum(),
            parameters: config.parameters.clone(),
            peers,
            started_at: now,
            refreshed_at: now,
            max_lag: config.parameters.stall_timeout,
            alive: only_self,
            healthy: only_self,
            retiring: ValidatorSet::default(),
            quorum_since: None,
            download_only_at: None,
            own_stage: SyncStage::Live,
        }
    }

    pub fn set_heard(&mut self, peer: ValidatorIndex, now: Duration) {
        let peer = &mut self.peers[peer.as_usize()];
        (peer.heard_at, peer.is_disconnected) = (Some(now), false);
    }

    pub fn set_disconnected(&mut self, peer: ValidatorIndex) {
        self.peers[peer.as_usize()].is_disconnected = true;
    }

    pub fn set_faulty(&mut self, peer: ValidatorIndex, now: Duration) {
        self.peers[peer.as_usize()].faulty_until = now + self.parameters.fault_penalty;
    }

    pub fn set_download_only(&mut self, now: Duration) {
        self.download_only_at = Some(now);
    }

    pub fn record_vote(&mut self, peer: ValidatorIndex, height: Height) {
        let peer = &mut self.peers[peer.as_usize()];
        peer.voted_height = peer.voted_height.max(height);
    }

    pub fn get_voted_height(&self, peer: ValidatorIndex) -> Height {
        self.peers[peer.as_usize()].voted_height
    }

    pub fn record_round_trips(&mut self, from: ValidatorIndex, round_trips_ms: Vec<u16>) {
        self.peers[from.as_usize()].round_trips.reported_ms = round_trips_ms;
    }

    pub fn record_heartbeat(
        &mut self,
        from: ValidatorIndex,
        heartbeat: Heartbeat,
        lag: Duration,
        now: Duration,
    ) {
        let peer = &mut self.peers[from.as_usize()];
        if heartbeat.is_voting {
            peer.is_stopping = heartbeat.is_stopping;
        }
        let previous = peer.heartbeat.replace((heartbeat, now));
        if previous.is_none_or(|(previous, _)| previous.height < heartbeat.height) {
            peer.advanced_at = now;
        }
        peer.lag = lag;
        // An echo from before this process started belongs to another clock.
        let echo = heartbeat.echo_us.map(Duration::from_micros);
        if let Some(echo) = echo.filter(|echo| (self.started_at..=now).contains(echo)) {
            peer.round_trips.add_sample(now - echo);
        }
    }

    /// Recomputes who is alive. It runs at the start of each poll. A reported height is up to one
    /// round trip old, so `excess_round_trip` of a peer's lag does not count against its health.
    pub fn refresh_liveness(&mut self, excess_round_trip: Duration, now: Duration) {
        (self.refreshed_at, self.max_lag) =
            (now, self.parameters.stall_timeout + excess_round_trip);
        self.alive = ValidatorSet::from_iter([self.own_index]);
        self.healthy = self.alive;
        for (index, peer) in (0..).map(ValidatorIndex).zip(&self.peers) {
            // Such a peer is not healthy, and its claim does not postpone a complaint (A1).
            let is_download_live = self.is_download_only(index)
                && !peer.is_disconnected
                && now < self.get_heard_at(index) + DOWNLOAD_SILENCE_TIMEOUT;
            if peer.heard_at.is_none() || (self.get_silent_at(index) <= now && !is_download_live) {
                continue;
            }
            self.alive.insert(index);
            if peer.is_voting(now) && !self.is_behind(index) && !self.is_lagging(index) {
                self.healthy.insert(index);
            }
        }
        self.quorum_since = self.has_quorum().then(|| self.quorum_since.unwrap_or(now));
    }

    /// Returns when `peer` counts as failed unless it is heard again.
    pub fn get_silent_at(&self, peer: ValidatorIndex) -> Duration {
        let (heard_at, timeout) = (self.get_heard_at(peer), self.parameters.silence_timeout);
        if self.peers[peer.as_usize()].is_disconnected {
            return heard_at;
        }
        // D5: frequent heartbeats resume one round trip after this validator's download.
        let download_deadline = self.download_only_at.map(|time| {
            (time + self.get_round_trip(peer) + timeout).min(heard_at + DOWNLOAD_SILENCE_TIMEOUT)
        });
        download_deadline.unwrap_or_default().max(self.get_silence_start(peer) + timeout)
    }

    /// F8: returns whether the set is so large that heartbeats between all pairs dominate its cost.
    pub fn are_quiet_links_permitted(&self) -> bool {
        self.peers.len() > PACED_VALIDATOR_COUNT as usize
    }

    /// Returns the time from which the silence of `peer` counts. It is later on a quiet link.
    fn get_silence_start(&self, peer: ValidatorIndex) -> Duration {
        let pause = ROUND_TRIP_REPORT_INTERVAL.saturating_sub(self.parameters.heartbeat_interval);
        match &self.peers[peer.as_usize()].heartbeat {
            Some((last, received_at)) if last.is_link_quiet && self.are_quiet_links_permitted() => {
                self.get_heard_at(peer).max(*received_at + pause)
            }
            _ => self.get_heard_at(peer),
        }
    }

    pub fn set_own_stage(&mut self, stage: SyncStage) {
        self.own_stage = stage;
    }

    /// Returns the stage of this validator, or the last one that a peer has reported.
    pub fn get_stage(&self, validator: ValidatorIndex) -> SyncStage {
        if validator == self.own_index {
            return self.own_stage;
        }
        self.get_heartbeat(validator).map(Heartbeat::get_stage).unwrap_or_default()
    }

    pub fn is_behind(&self, validator: ValidatorIndex) -> bool {
        self.get_stage(validator) != SyncStage::Live
    }

    pub fn is_far_behind(&self, validator: ValidatorIndex) -> bool {
        self.get_stage(validator) == SyncStage::Downloading
    }

    /// Returns whether the lag of `peer` makes it unhealthy. On a slow link it may not know that itself.
    pub fn is_lagging(&self, peer: ValidatorIndex) -> bool {
        self.get_lag(peer) >= self.max_lag
    }

    /// Returns [`Heartbeat::is_download_only`] of `peer`.
    pub fn is_download_only(&self, peer: ValidatorIndex) -> bool {
        self.get_heartbeat(peer).is_some_and(Heartbeat::is_download_only)
    }

    /// A1: returns whether `peer` has been silent for the stall timeout, or behind without advancing
    /// for `max_lag`.
    pub fn is_stalled(&self, peer: ValidatorIndex) -> bool {
        let Peer { lag, advanced_at, .. } = self.peers[peer.as_usize()];
        let get_age = |time| self.refreshed_at.saturating_sub(time);
        lag.min(get_age(advanced_at)) > self.max_lag
            || get_age(self.get_silence_start(peer)) > self.parameters.stall_timeout
    }

    pub fn get_round_trip(&self, peer: ValidatorIndex) -> Duration {
        self.get_measured_round_trip(peer).unwrap_or(DEFAULT_ROUND_TRIP)
    }

    pub fn get_measured_round_trip(&self, peer: ValidatorIndex) -> Option<Duration> {
        self.peers[peer.as_usize()].round_trips.current
    }

    pub fn get_unloaded_round_trip(&self, peer: ValidatorIndex) -> Duration {
        self.peers[peer.as_usize()].round_trips.unloaded.unwrap_or(DEFAULT_ROUND_TRIP)
    }

    /// R5: returns the excess round trip (B7) that a quorum has had within its last heartbeats.
    pub fn get_past_excess_round_trip(&self) -> Duration {
        let peers = self.alive.iter().map(|peer| &self.peers[peer.as_usize()]);
        select_lowest(peers.map(|it| it.round_trips.get_past_excess()), self.quorum)
            .unwrap_or_default()
    }

    fn get_queueing_delay(&self, peer: ValidatorIndex) -> Duration {
        self.peers[peer.as_usize()].round_trips.get_queueing_delay()
    }

    /// Returns the content of [`crate::Message::RoundTrips`].
    pub fn list_round_trips_ms(&self) -> Vec<u16> {
        let peers = (0..self.peers.len() as u16).map(ValidatorIndex);
        peers.map(|peer| self.get_unloaded_round_trip(peer).as_millis() as u16).collect()
    }

    /// F7: returns the unloaded one-way delay between two validators. A link of two peers counts with the
    /// larger of their reports, so a false one lengthens only its own links.
    pub fn get_link_delay(&self, from: ValidatorIndex, to: ValidatorIndex) -> Duration {
        let get_report =
            |from: ValidatorIndex, to| self.peers[from.as_usize()].round_trips.get_reported(to);
        let round_trip = match [from, to] {
            _ if from == to => Duration::ZERO,
            [own, peer] | [peer, own] if own == self.own_index => {
                self.get_unloaded_round_trip(peer)
            }
            _ => get_report(from, to).max(get_report(to, from)),
        };
        round_trip / 2
    }

    /// F7: returns how much later a batch of `owner` reaches `member` through `relay` than directly.
    pub fn get_detour(&self, [owner, relay, member]: [ValidatorIndex; 3]) -> Duration {
        (self.get_link_delay(owner, relay) + self.get_link_delay(relay, member))
            .saturating_sub(self.get_link_delay(owner, member))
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

    /// Returns the nearest live peer but `excluded`, as a set that is empty beyond `max_round_trip`.
    pub fn find_neighbor(
        &self,
        excluded: ValidatorIndex,
        max_round_trip: Duration,
    ) -> ValidatorSet {
        let peers = self.alive.iter().filter(|&peer| peer != self.own_index && peer != excluded);
        peers
            .min_by_key(|&peer| self.get_round_trip(peer))
            .filter(|&peer| self.get_unloaded_round_trip(peer) <= max_round_trip)
            .into_iter()
            .collect()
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

    /// D5: returns whether so many heartbeats are old that the own lag is unknown, as after a partition.
    pub fn is_lag_unknown(&self) -> bool {
        let arrivals = self.peers.iter().filter_map(|peer| Some(peer.heartbeat.as_ref()?.1));
        let old_arrivals =
            arrivals.filter(|&time| time + DOWNLOAD_SILENCE_TIMEOUT < self.refreshed_at);
        self.peers.len() - old_arrivals.count() < self.quorum
    }

    pub fn get_quorum_since(&self) -> Option<Duration> {
        self.quorum_since
    }

    /// Returns whether to ignore the signed messages of `peer`: it is faulty, and a quorum is
    /// healthy without it.
    pub fn is_ignored(&self, peer: ValidatorIndex) -> bool {
        self.is_penalized(peer) && self.healthy.len() >= self.quorum
    }

    /// Returns whether `peer` has recently sent what no honest validator sends.
    pub fn is_penalized(&self, peer: ValidatorIndex) -> bool {
        peer != self.own_index && self.peers[peer.as_usize()].faulty_until > self.refreshed_at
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

    /// Returns [`Heartbeat::sync_duration_ms`] of `peer`.
    pub fn get_sync_duration(&self, peer: ValidatorIndex) -> Option<Duration> {
        Some(Duration::from_millis(self.get_heartbeat(peer)?.sync_duration_ms.into()))
    }

    /// Returns [`Heartbeat::build_duration_ms`] of `peer`.
    pub fn get_build_duration(&self, peer: ValidatorIndex) -> Option<Duration> {
        Some(Duration::from_millis(self.get_heartbeat(peer)?.build_duration_ms.into()))
    }

    /// Returns the last report of `peer`, unless it is silent.
    pub fn get_flow_report(&self, peer: ValidatorIndex) -> Option<&FlowReport> {
        self.get_heartbeat(peer).filter(|_| self.alive.contains(peer)).map(|it| &it.flow)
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

    /// Returns the larger of the lag and the silence of `peer`, which S2 limits.
    pub fn get_delay(&self, peer: ValidatorIndex) -> Duration {
        self.get_lag(peer).max(self.refreshed_at.saturating_sub(self.get_silence_start(peer)))
    }

    /// A4: returns whether `validator` has announced a planned stop, and has not voted since.
    pub fn is_stopping(&self, validator: ValidatorIndex) -> bool {
        self.peers[validator.as_usize()].is_stopping
    }

    pub fn set_own_stop(&mut self) {
        self.peers[self.own_index.as_usize()].is_stopping = true;
    }

    pub fn set_retiring(&mut self, retiring: ValidatorSet) {
        self.retiring = retiring;
    }

    /// Returns whether the due set change retires the key of `peer` or of this validator.
    pub fn is_link_retiring(&self, peer: ValidatorIndex) -> bool {
        self.retiring.contains(peer) || self.retiring.contains(self.own_index)
    }

    /// Returns whether the links of `peer` close at a due seal, or it is stopping or behind.
    pub fn is_leaving(&self, peer: ValidatorIndex) -> bool {
        self.retiring.contains(peer) || self.is_stopping(peer) || self.is_behind(peer)
    }

    /// G4: of a retired key, only this validator's own measurements of its member's link stay.
    pub fn enter_next_set(
        &mut self,
        config: &Config,
        Reindexing { by_key, by_member }: &Reindexing,
    ) {
        for (index, peer) in (0..).map(ValidatorIndex).zip(&mut self.peers) {
            if by_key.map_index(index).is_none() {
                let Peer { heard_at, mut round_trips, .. } = std::mem::take(peer);
                round_trips.reported_ms.clear();
                *peer = Peer { heard_at, round_trips, ..Peer::default() };
            }
            peer.heartbeat.iter_mut().for_each(|(heartbeat, _)| heartbeat.reindex(by_key));
            by_member.move_values(&mut peer.round_trips.reported_ms, || {
                DEFAULT_ROUND_TRIP.as_millis() as u16
            });
        }
        by_member.move_values(&mut self.peers, Peer::default);
        (self.own_index, self.quorum) = (config.own_index, config.committee.get_quorum());
        self.retiring = ValidatorSet::default();
    }
}

impl Peer {
    fn is_voting(&self, now: Duration) -> bool {
        self.heartbeat.is_some_and(|(heartbeat, _)| heartbeat.is_voting) && self.faulty_until <= now
    }
}
