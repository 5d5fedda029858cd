//! The times that derive from the round trips to all live peers. They change once per heartbeat.

use std::cmp::Reverse;
use std::time::Duration;

use kiravale_types::ValidatorIndex;

use super::Peers;
use super::round_trips::{compute_median, select_lowest};
use crate::Config;
use crate::dissemination::flow::{BacklogMeter, Grants};
use crate::policy::{
    BLOCK_CONTROL_BYTES, BLOCK_UPLINK_FRACTION, DEFAULT_ROUND_TRIP, LINK_PACING_DURATION,
    MAX_LINK_INTERVAL, MAX_PACING_INTERVAL, MAX_ROUND_TRIP, NORMAL_QUEUEING_DELAY,
    NORMAL_ROUND_TRIP, NORMAL_SYNC_DURATION, PACING_GAIN, SATURATED_PACING_GAIN,
    SATURATED_QUEUEING_DELAY, SLOW_DISK_MARGIN, SYNCS_PER_COMMIT, TARGET_BACKLOG,
    UNLOADED_ROUND_TRIP_SAMPLE_COUNT, VOTER_MARGIN,
};

pub(crate) struct Timing {
    /// The round trip within which a quorum answers. f liars cannot raise it above the round trip
    /// to the farthest honest validator, so it has no cap. One short sample of a quorum's links ends
    /// the part beyond [`MAX_ROUND_TRIP`].
    pub quorum_round_trip: Duration,
    /// B7: that, or the one that f + 1 validators report if it is longer. A validator whose own
    /// quorum holds near faulty ones would otherwise act before the honest ones can be heard.
    pub common_round_trip: Duration,
    /// L4: the unloaded round trip to f others. It follows only large changes, so that the ranks of
    /// verifiers are stable.
    pub verifier_round_trip: Duration,
    /// B7: the time within which a quorum of voters syncs. It has no cap, because f liars cannot raise
    /// it while a quorum of honest validators is alive, and it falls with the next fast sync.
    quorum_sync_duration: Duration,
    /// B7: the same for builds.
    quorum_build_duration: Duration,
    /// F5: how long work may stay uncommitted.
    pub commit_timeout: Duration,
    /// F8: the time between two batches or announcements. It grows with the queueing
    /// delay, so that saturated processors get fewer and larger messages. No timeout reads it.
    pub pacing_interval: Duration,
    /// F8: the time between two proposals. A block costs every validator the same, so this is the median
    /// of their pacing intervals.
    pub block_interval: Duration,
    /// F8: until when the rate of the uplink limits both intervals, because it has had a queue.
    link_pacing_until: Duration,
    /// O4: until when heartbeats ask for every vote.
    pub needs_all_votes_until: Duration,
}

impl Timing {
    pub fn new(config: &Config) -> Self {
        Self {
            quorum_round_trip: DEFAULT_ROUND_TRIP,
            common_round_trip: DEFAULT_ROUND_TRIP,
            verifier_round_trip: MAX_ROUND_TRIP,
            quorum_sync_duration: Duration::ZERO,
            quorum_build_duration: Duration::ZERO,
            commit_timeout: config.parameters.progress_timeout,
            pacing_interval: config.get_min_pacing_interval(),
            block_interval: config.get_min_pacing_interval(),
            link_pacing_until: Duration::ZERO,
            needs_all_votes_until: Duration::ZERO,
        }
    }

    /// B7: returns what a quorum's slow disks and builds add to each step, beyond the timeouts' margins.
    pub fn get_vote_delay(&self) -> Duration {
        self.get_sync_delay() + self.quorum_build_duration.saturating_sub(TARGET_BACKLOG)
    }

    /// B7: returns the part of `common_round_trip` beyond [`MAX_ROUND_TRIP`].
    pub fn get_excess_round_trip(&self) -> Duration {
        self.common_round_trip.saturating_sub(MAX_ROUND_TRIP)
    }

    /// F5: returns what a quorum's syncs take beyond the normal time.
    pub fn get_sync_delay(&self) -> Duration {
        self.quorum_sync_duration.saturating_sub(NORMAL_SYNC_DURATION)
    }

    /// C10: returns the deadline of BFT mode. Work can also wait for the syncs of the leader's previous view
    /// or of the abort histories, each sync for the running one, and for the builds of the leader and a voter.
    pub fn get_bft_timeout(&self) -> Duration {
        self.commit_timeout.max(3 * self.common_round_trip)
            + SYNCS_PER_COMMIT * self.get_vote_delay()
    }

    /// A1, S5: returns whether a sequencer with `sync_duration` would be slower than BFT mode.
    /// The round trip is the one that a quorum reports, so a candidate and its peers apply one threshold.
    pub fn is_disk_slow(&self, peers: &Peers, sync_duration: Duration) -> bool {
        let round_trip = peers
            .find_common_round_trip(Peers::get_current_quorum_round_trip)
            .unwrap_or(self.quorum_round_trip);
        sync_duration > 2 * self.quorum_sync_duration + round_trip / 2 + SLOW_DISK_MARGIN
    }

    /// Without a quorum, the times that depend on its round trip stay as they are.
    pub fn update_times(
        &mut self,
        config: &Config,
        peers: &Peers,
        backlog: &BacklogMeter,
        grants: &Grants,
        now: Duration,
    ) {
        let Config { committee, parameters, .. } = config;
        let (quorum, weak_quorum) = (committee.get_quorum(), committee.get_weak_quorum());
        let alive = || peers.get_alive().iter();
        let get_durations = |peer| {
            let sync_duration = peers.get_sync_duration(peer);
            let build_duration = peers.get_build_duration(peer);
            (
                sync_duration.unwrap_or(backlog.get_sync_duration(now)),
                build_duration.unwrap_or(backlog.get_build_duration(now)),
            )
        };
        let get_excess = |peer: ValidatorIndex, sample_count| {
            peers.peers[peer.as_usize()].round_trips.get_excess(sample_count)
        };
        // A link that becomes that slow is silent at first. Its median would then make it look fast.
        let get_round_trip = |peer| match get_excess(peer, 1) {
            Duration::ZERO => peers.get_round_trip(peer),
            excess => MAX_ROUND_TRIP + excess,
        };
        let voters = || alive().filter(|&peer| peers.is_voting(peer));
        let get_excesses = |peer| {
            let (sync_duration, build_duration) = get_durations(peer);
            [
                sync_duration.saturating_sub(NORMAL_SYNC_DURATION),
                build_duration.saturating_sub(TARGET_BACKLOG),
                get_round_trip(peer).saturating_sub(NORMAL_ROUND_TRIP),
            ]
        };
        let max_excess = find_uncovered_excess(&Vec::from_iter(voters().map(get_excesses)), quorum);
        let is_measured = |&peer: &_| {
            max_excess.is_none_or(|max| {
                peers.is_voting(peer) && get_excesses(peer).iter().sum::<Duration>() <= max
            })
        };
        let select_duration = |get_duration: &dyn Fn(ValidatorIndex) -> Duration| {
            select_lowest(voters().filter(is_measured).map(get_duration), quorum)
                .unwrap_or_default()
        };
        let select_for_quorum = |get_value: &dyn Fn(ValidatorIndex) -> Duration| {
            select_lowest(alive().filter(is_measured).map(get_value), quorum)
        };
        self.quorum_sync_duration = select_duration(&|peer| get_durations(peer).0);
        self.quorum_build_duration = select_duration(&|peer| get_durations(peer).1);
        let current = select_for_quorum(&get_round_trip);
        let unloaded = select_for_quorum(&|peer| {
            peers.get_unloaded_round_trip(peer) + get_excess(peer, UNLOADED_ROUND_TRIP_SAMPLE_COUNT)
        });
        if let Some((current, unloaded)) = current.zip(unloaded) {
            self.quorum_round_trip = current;
            // F5: no leader could meet a shorter deadline, so it would only add failed terms to a congestion.
            self.commit_timeout = parameters.progress_timeout.max(4 * unloaded).max(3 * current)
                + SYNCS_PER_COMMIT * self.get_sync_delay();
        }
        let heartbeats = alive().filter_map(|peer| peers.get_heartbeat(peer));
        let reports = heartbeats.map(|heartbeat| Reverse(heartbeat.quorum_round_trip_us));
        let Reverse(report_us) = select_lowest(reports, weak_quorum).unwrap_or_default();
        self.common_round_trip =
            Duration::from_micros(report_us.into()).max(self.quorum_round_trip);
        let tolerance = self.verifier_round_trip / 4 + parameters.min_pacing_interval;
        let unloaded_round_trips = alive().map(|peer| peers.get_unloaded_round_trip(peer));
        if let Some(round_trip) = select_lowest(unloaded_round_trips, weak_quorum)
            && round_trip.abs_diff(self.verifier_round_trip) > tolerance
        {
            self.verifier_round_trip = round_trip;
        }
        // D5: a download fills the link of a peer that is behind, and no commit waits for that peer.
        let current = || alive().filter(|&peer| peer == config.own_index || !peers.is_behind(peer));
        let queueing_delay = compute_median(current().map(|peer| peers.get_queueing_delay(peer)));
        let target = config.get_min_pacing_interval()
            + PACING_GAIN * queueing_delay.saturating_sub(NORMAL_QUEUEING_DELAY)
            + SATURATED_PACING_GAIN * queueing_delay.saturating_sub(SATURATED_QUEUEING_DELAY);
        if now < grants.uplink_full_until || queueing_delay > SATURATED_QUEUEING_DELAY {
            self.link_pacing_until = now + LINK_PACING_DURATION;
        }
        let link_interval = compute_link_interval(committee.get_size(), grants.uplink_rate)
            * u32::from(now < self.link_pacing_until);
        self.pacing_interval =
            ((3 * self.pacing_interval + target) / 4).min(MAX_PACING_INTERVAL).max(link_interval);
        let get_interval = |peer| match peers.get_heartbeat(peer) {
            Some(heartbeat) => Duration::from_millis(heartbeat.pacing_interval_ms.into()),
            None => self.pacing_interval,
        };
        self.block_interval =
            compute_median(current().map(get_interval)).clamp(link_interval, MAX_LINK_INTERVAL);
    }
}

/// F8: returns the shortest time between blocks at which their control messages leave room for batches.
/// Those pass the queued batches, so no grant limits them, and only a leader's own uplink shows their queue.
fn compute_link_interval(validator_count: usize, uplink_rate: u64) -> Duration {
    let [fixed_bytes, validator_bytes] = BLOCK_CONTROL_BYTES;
    let byte_count = (validator_count - 1) * (fixed_bytes + validator_count * validator_bytes);
    let rate = BLOCK_UPLINK_FRACTION * uplink_rate.max(1) as f64;
    Duration::from_secs_f64(byte_count as f64 / rate).min(MAX_LINK_INTERVAL)
}

/// B7: returns the total excess of the fastest quorum, if the timeouts would not cover it. `excesses` has
/// what each voter's disk, builder and link take beyond the normal time. Measured separately, one quorum
/// can have fast disks and another fast links while none has both.
fn find_uncovered_excess(excesses: &[[Duration; 3]], quorum: usize) -> Option<Duration> {
    let select_component =
        |index: usize| select_lowest(excesses.iter().map(|it| it[index]), quorum);
    // A vote waits for the running sync and then for its own, so an excess counts twice.
    let covered_excess = (0..3).map(select_component).sum::<Option<Duration>>()? + VOTER_MARGIN;
    select_lowest(excesses.iter().map(|it| it.iter().sum()), quorum)
        .filter(|&it| it > covered_excess)
}
