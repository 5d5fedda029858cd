//! The constants of every timer, budget and choice of peer. Safety depends on none of them.
//!
//! The few that tests or operators vary are in [`crate::Parameters`].

use std::time::Duration;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

// Round trips and intervals (F8).

/// The current round trip is the median of this many samples, which ignores a retransmission.
pub const CURRENT_ROUND_TRIP_SAMPLE_COUNT: usize = 7;
/// The unloaded round trip is the minimum of this many samples, so it follows a route change.
pub const UNLOADED_ROUND_TRIP_SAMPLE_COUNT: usize = 48;
/// Assumed for a link that has not been measured.
pub const DEFAULT_ROUND_TRIP: Duration = ms(300);
/// B7: the longest round trip between continents. The step timeout's margin covers one such link.
pub const NORMAL_ROUND_TRIP: Duration = ms(350);
/// Caps the round trip to one peer, which that peer can inflate. That of a quorum has no cap (B7).
pub const MAX_ROUND_TRIP: Duration = ms(1000);
/// The time between two reports of a validator's round trips (F7).
pub const ROUND_TRIP_REPORT_INTERVAL: Duration = ms(1000);
/// The queueing delay that jitter and idle processors cause.
pub const NORMAL_QUEUEING_DELAY: Duration = ms(3);
/// The pacing interval grows by this multiple of the queueing delay beyond the normal one.
pub const PACING_GAIN: u32 = 2;
/// The queueing delay above which processors are saturated.
pub const SATURATED_QUEUEING_DELAY: Duration = ms(11);
/// The pacing interval also grows by this multiple of the queueing delay beyond that.
pub const SATURATED_PACING_GAIN: u32 = 6;
/// With more validators, the shortest pacing interval grows in proportion.
pub const PACED_VALIDATOR_COUNT: u32 = 31;
/// The longest pacing interval that queueing delays cause.
pub const MAX_PACING_INTERVAL: Duration = ms(100);
/// What a leader sends to each peer for a block, with packet headers and parity: a fixed length, and a
/// signature or a tip for each validator.
pub const BLOCK_CONTROL_BYTES: [usize; 2] = [1500, 60];
/// The part of the batches' uplink that those bytes may take.
pub const BLOCK_UPLINK_FRACTION: f64 = 0.6;
/// The longest pacing interval that this part causes. The deadline has room for two.
pub const MAX_LINK_INTERVAL: Duration = ms(200);
/// How long that part is enforced after the last queue.
pub const LINK_PACING_DURATION: Duration = ms(60_000);
/// Above this total rate of the lanes, heartbeats are twice as frequent, because they carry grants.
pub const BUSY_BYTES_PER_S: u64 = 1_000_000;
/// Below this one, the links of a larger set than [`PACED_VALIDATOR_COUNT`] may be quiet.
pub const QUIET_BYTES_PER_S: u64 = RESERVED_BYTES_PER_S / 8;

// Grants (F3).

/// The sum of all reservations: 1.25 times 40,000 requests of 680 bytes per second.
pub const RESERVED_BYTES_PER_S: u64 = 34_000_000;
/// The lowest estimate of the capacity.
pub const MIN_CAPACITY_BYTES_PER_S: u64 = 200_000;
/// A signature counts as at least this many bytes, for its verification.
pub const SIGNATURE_COST_BYTES: usize = 512;
/// The backlog at which the grants neither grow nor shrink.
pub const TARGET_BACKLOG: Duration = ms(100);
/// The backlog of a lane above which its send window shrinks.
pub const SEND_WINDOW_BACKLOG: Duration = ms(150);
/// What relays, verification and statements add to a lane's delay with no backlog.
pub const NORMAL_LANE_DELAY: Duration = ms(70);
/// The range of the factor by which a send window changes in the time of one acknowledgement.
pub const SEND_WINDOW_FACTORS: [f64; 2] = [0.5, 4.0];
/// The smallest send window.
pub const MIN_SEND_WINDOW_BYTES: usize = 16 << 10;
/// The time in which the grants drain the backlog above the target.
pub const BACKLOG_DRAIN_TIME: Duration = ms(800);
/// The lowest fraction of the capacity that is granted while a backlog drains.
pub const MIN_GRANTED_FRACTION: f64 = 0.25;
/// The time over which the capacity's estimate averages the rate of a congested validator.
pub const CAPACITY_AVERAGING_TIME: Duration = ms(2000);
/// Each period of this length without a backlog adds the estimate's initial speed of growth again.
pub const PROBING_TIME: Duration = ms(500);
/// The time without a backlog after which that speed is highest.
pub const MAX_CALM_DURATION: Duration = ms(8000);
/// The estimate grows to this multiple of the lanes' total rate.
pub const CAPACITY_HEADROOM: f64 = 2.0;
/// A lane's declared demand counts until what it has failed to send equals its grant for this long.
pub const UNMET_DEMAND_DURATION: Duration = ms(500);
/// The time constant with which that is forgotten.
pub const UNMET_DEMAND_MEMORY: Duration = ms(10_000);
/// This many lanes can start a burst at the same time without exceeding the spare capacity.
pub const BURSTING_LANE_COUNT: u64 = 3;
/// The duration of an fsync that is the disk's latency, and no backlog.
pub const NORMAL_SYNC_DURATION: Duration = ms(150);
/// B7: how long one slow sync or build is reported. The sync is then repeated.
pub const SLOW_JOB_RETENTION: Duration = ms(1000);
/// B7: a duration that two successive builds have reached is reported for this multiple of itself, which
/// covers the wait for a slow leader's build after a failed view.
pub const SLOW_BUILD_RETENTION_FACTOR: u32 = 4;
/// The fsyncs that a commit waits for in series: of the proposal and of both votes.
pub const SYNCS_PER_COMMIT: u32 = 3;
/// The part of the uplink for batches. The remainder is for parity, headers, votes and replies.
pub const BATCH_UPLINK_FRACTION: f64 = 0.8;
/// The part of the batches' uplink that all lanes together may use. No scheduler gives votes priority on
/// a downlink, so it needs more slack.
pub const DOWNLINK_FRACTION: f64 = 0.95;
/// Those two while a peer is penalized. It may send beyond its grant, and make voters fetch its batches.
pub const FAULTY_PEER_LINK_FRACTIONS: [f64; 2] = [0.7, 0.8];
/// How far an owner may send ahead of its rate.
pub const SEND_BURST: Duration = ms(50);
/// How far a lane may be ahead of its rate at a receiver, whose link may have stalled.
pub const RECEIVE_BURST: Duration = ms(750);

// The own lane (L5).

/// The queue before the lane, as a time at the lane's rate.
pub const QUEUE_DURATION: Duration = ms(100);
/// The most uncommitted batches.
pub const WINDOW_BATCH_COUNT: usize = 512;
/// C9: a lane stops when its oldest uncommitted batch is this many deadlines old.
pub const MAX_UNCOMMITTED_DEADLINES: f64 = 1.5;
/// A batch is full when a copy for each peer would occupy the uplink for this long.
pub const BATCH_SEND_DURATION: Duration = ms(20);
/// No smaller batch is full.
pub const MIN_FULL_BATCH_BYTES: usize = 32 << 10;
/// The shortest time between two empty batches (R3).
pub const EMPTY_BATCH_INTERVAL: Duration = ms(1000);

// Relays (F7).

/// The part of the batches' uplink for the own lane's copies. Beyond it the lane uses relays.
pub const COPY_FRACTION: f64 = 0.5;
/// One thread encrypts all copies, so in that part an uplink counts as at most this multiple of the
/// lanes' total rate, which is what the average validator sends.
pub const MAX_UPLINK_FACTOR: u64 = 4;
/// A lane that is not busy sends direct copies up to this fraction of the lanes' total rate.
pub const AVERAGE_COPY_FRACTION: f64 = 0.95;
/// A relay forwards at most this multiple of that total rate, or of the reservations. Higher quotas
/// would only let faulty owners fill the downlinks.
pub const MAX_RELAY_FACTOR: f64 = 1.25;
/// How far the copies may run ahead of those rates.
pub const COPY_BURST: Duration = ms(30);
/// The fewest relays of a batch, if one group could hold all recipients but the leader, and otherwise.
pub const MIN_RELAY_COUNTS: [usize; 2] = [2, 3];
/// A detour up to this long is hidden by the leader's verification, interval, build and fsync.
pub const HIDDEN_DETOUR: Duration = ms(8);
/// A recipient with less slack gets a direct copy, if the owner has enough for all of those.
pub const MIN_RELAYED_SLACK: Duration = ms(20);
/// The most slack that a vote adds. Below [`NEEDED_BATCH_FETCH_DELAY`], it causes no fetch.
pub const MAX_VOTE_SLACK: Duration = ms(25);
/// The most slack. Below [`RELAY_LOSS_DELAY`], it does not look like a loss.
pub const MAX_SLACK: Duration = ms(60);
/// A relay serves a group of up to this size, unless the owner has too few copies for that.
pub const RELAY_GROUP_SIZE: usize = 8;
/// The relays whose groups are compared for each copy.
pub const RELAY_CANDIDATE_COUNT: usize = 8;
/// How far an owner runs ahead of a relay's quota.
pub const RELAY_BURST: Duration = ms(100);
/// A relay forwards nothing while its uplink has a longer backlog, which its own lane would wait for.
/// The recipient fetches a copy that is this late in any case.
pub const MAX_RELAY_BACKLOG: Duration = BATCH_FETCH_DELAY;
/// The most batches below [`MIN_FULL_BATCH_BYTES`] that a relay forwards for one owner. F8 permits 100.
pub const MAX_SMALL_BATCHES_PER_S: u64 = 150;
/// The quota that a relay enforces falls at most by this factor per heartbeat.
pub const RELAY_QUOTA_DECAY: f64 = 0.93;
/// A batch is lost if it reaches a peer this much later than its route explains.
pub const RELAY_LOSS_DELAY: Duration = ms(100);
/// How long an owner remembers the routes of a batch.
pub const ROUTE_LIFETIME: Duration = ms(2000);
/// How long a relay is avoided for the peer that lost a batch.
pub const RELAY_PENALTY_DURATION: Duration = ms(10_000);

// Other lanes (L3, L4, F6).

/// The most batches of one lane in an honest proposal, and in the answer to one fetch.
pub const MAX_CHAIN_LENGTH: usize = 64;
/// The most bytes of one lane in such an answer. A voter may lack all that a full lane holds.
pub const MAX_CHAIN_BYTES: usize = 2 << 20;
/// The ordered batches that are not yet available, unless one round trip of traffic is more.
pub const UNAVAILABLE_BYTES: usize = 4 << 20;
/// What verification, pacing and queues add to an exchange of one round trip.
pub const PROCESSING_MARGIN: Duration = ms(100);
/// How long leaders order only available batches, after a missed deadline.
pub const AVAILABLE_ONLY_DURATION: Duration = ms(5000);
/// The live path closes no gap of more blocks, even if a quorum needs the validator (D5).
pub const SUBSCRIBED_BLOCK_COUNT: u64 = 128;
/// How long a batch that nothing uses is safe from eviction out of a full lane.
pub const EVICTION_AGE: Duration = ms(1000);
/// A batch that stays missing or invalid for this long is forgotten.
pub const MISSING_BATCH_LIFETIME: Duration = ms(10_000);
/// The time between repeated announcements of batches that stay uncommitted.
pub const REANNOUNCE_INTERVAL: Duration = ms(1000);
/// The part of the batches' uplink for each of these: announcements of new batches, besides those to
/// leaders; announcements of earlier batches; and resent messages (D1).
pub const CONTROL_UPLINK_FRACTION: f64 = 0.1;
/// The limit of each of those rates on a faster link, or on one whose rate is unknown.
pub const MAX_CONTROL_BYTES_PER_S: u64 = 12_500_000;
/// How far each may run ahead of its rate.
pub const CONTROL_BURST: Duration = ms(2000);
/// A validator verifies every batch on receipt while its processor backlog plus twice the pacing
/// interval's growth is at most this.
pub const IDLE_BACKLOG: Duration = ms(40);
/// A verifier that loses its designation continues for this long, until its successor has started.
pub const VERIFIER_OVERLAP: Duration = ms(500);
/// A batch with late statements waits in the core while the driver verifies this many signatures.
pub const MAX_OVERDUE_SIGNATURE_COUNT: usize = 512;
/// The multiples of the mean rate below which a lane stops being dominant, and above which it starts.
pub const DOMINANT_LANE_FACTORS: [f64; 2] = [1.7, 2.2];

// Fetches (L3, F6).

/// How long a proposal, block or certificate may be overtaken by a message that names it.
pub const FETCH_DELAY: Duration = ms(10);
/// The same for a batch that a proposal names, or that a leader lacks.
pub const NEEDED_BATCH_FETCH_DELAY: Duration = ms(40);
/// The same for any other batch.
pub const BATCH_FETCH_DELAY: Duration = ms(150);
/// The same for a batch that only its owner has announced. A fetch would duplicate its own copy.
pub const OWNER_FETCH_DELAY: Duration = ms(400);
/// The arrival of a lane's earlier batches postpones a fetch to at most this multiple of its delay.
pub const MAX_FETCH_DELAY_FACTOR: u32 = 6;
/// The wait for an answer, beyond the holder's round trip.
pub const FETCH_MARGIN: Duration = ms(50);
/// The most that queues on narrow links add to that wait, and to the delay of a batch's first fetch.
pub const MAX_LINK_BACKLOG: Duration = ms(1000);
/// The penalty of a holder that did not answer decays in this multiple of its length.
pub const HOLDER_PENALTY_DECAY_FACTOR: u32 = 50;
/// How many holders are asked for a chain at once, after the nearest one and the leader.
pub const CHAIN_FAN_OUT: usize = 3;
/// The pause before holders that did not answer are asked again.
pub const FETCH_RETRY_DELAY: Duration = ms(200);
/// How long heartbeats report a lane after a fetch has delivered one of its batches.
pub const FETCH_REPORT_DURATION: Duration = ms(1000);
/// A fetch that no rule requests again within this time is dropped.
pub const FETCH_LIFETIME: Duration = ms(2000);
/// The part of the batches' uplink that f peers together can use by fetching.
pub const ANSWER_UPLINK_FRACTION: f64 = 0.5;
/// The most that one peer may fetch. It repairs all lanes at peak load.
pub const MAX_ANSWER_BYTES_PER_S: u64 = 32 << 20;
/// How far a peer may fetch ahead of that rate.
pub const ANSWER_BURST: Duration = ms(1000);
/// The least that an answer costs, for its processing.
pub const MIN_ANSWER_BYTES: usize = 4096;

// Votes in optimistic mode (O4).

/// By how much n accept votes may be later than q commit votes, for a block to do without the latter.
pub const UNANIMITY_MARGIN: Duration = ms(50);
/// The longest one-way delay within a site, whose validators share a collector.
pub const MAX_SITE_DELAY: Duration = ms(5);
/// How long all votes go to all validators after n accept votes were late.
pub const VOTE_BROADCAST_DURATION: Duration = ms(10_000);

// Complaints (A1, A2).

/// The time between two complaints of one cause.
pub const COMPLAINT_INTERVAL: Duration = ms(500);
/// A complaint counts for this long after it arrives, so that separate incidents do not add up.
pub const COMPLAINT_LIFETIME: Duration = ms(1200);
/// The most that a validator's own overload postpones its complaint about a missed deadline.
pub const MAX_COMPLAINT_DELAY: Duration = ms(1500);
/// What one request adds to a build at most, unless the processors are overloaded.
pub const MAX_REQUEST_BUILD_TIME: Duration = Duration::from_micros(10);
/// The builds that a batch waits for in series: two of the sequencer, and one of the voters.
pub const BUILDS_PER_COMMIT: u32 = 3;
/// What a sequencer's sync may take beyond twice a quorum's and half a round trip.
pub const SLOW_DISK_MARGIN: Duration = ms(30);
/// A sequencer is replaced once its disk or its links have been slow for this long, and for this many blocks.
pub const SLOW_DISK_TIMEOUT: Duration = ms(3000);
/// See [`SLOW_DISK_TIMEOUT`]. An idle sequencer keeps reporting its last sync.
pub const SLOW_DISK_BLOCK_COUNT: u64 = 4;

// Views (B7, C1, C9, C10).

/// C1: how long a validator waits for its build before it votes for the header alone.
pub const HEADER_VOTE_DELAY: Duration = ms(20);
/// C7: how many blocks a header vote may be above the stored head. A linearizable read can wait that long.
pub const MAX_HEADER_VOTE_LEAD: u64 = 512;
/// C7: the share of lost processor time below which a validator is fast, and from which it is slow.
pub const SLOW_LOST_PERCENTS: [u8; 2] = [25, 55];
/// The time constant of that share.
pub const LOST_TIME_MEMORY: Duration = ms(700);
/// C9: a block holds at most what its leader estimates that it can process in this time.
pub const MAX_BLOCK_DURATION: Duration = ms(250);
/// What the deadline leaves to one voter's slow disk, builder and link together.
pub const VOTER_MARGIN: Duration = ms(260);
/// The most that doubling adds to the deadline. The term that is under way when the network recovers
/// can last that long, and the next must commit within 5 s.
pub const MAX_DEADLINE_GROWTH: Duration = ms(600);
/// The same after premature timeouts, which show that a quorum needs the time.
pub const MAX_PREMATURE_GROWTH: Duration = ms(2600);
/// While nothing finalizes, a skip certificate replaces the older certificates once per this many
/// terms (B1). That many stay.
pub const SKIP_TERM_COUNT: u64 = 16;
/// After this many terms beyond f without a finalization, proposals add no block (B7).
pub const MAX_FAILING_TERM_COUNT: u64 = 32;
/// The wait before a proposal while views keep failing (B7).
pub const FAILING_VIEW_DELAY: Duration = ms(250);
/// How long one premature timeout keeps the timeouts doubled.
pub const PREMATURE_TIMEOUT_MEMORY: Duration = ms(20_000);

// Switching back (S1 to S4).

/// The time between two checks of the ledger, and between two statements.
pub const CHECK_INTERVAL: Duration = ms(2000);
/// A report is repeated, so that a peer that missed it or restarted learns of it.
pub const DAMAGE_REPORT_INTERVAL: Duration = ms(1000);
/// A check starts this long before the last observation window ends.
pub const CHECK_LEAD_TIME: Duration = ms(500);
/// The longest time for which a validator must keep up.
pub const MAX_OBSERVATION_WINDOW: Duration = ms(600_000);
/// S5: a candidate multiplies its own delays by this before it applies the thresholds of A1, so that
/// jitter near a threshold does not replace it after its election.
pub const CANDIDATE_DELAY_FACTOR: f64 = 1.25;
/// S4: the minimum duration of a BFT epoch, doubled by each recent abort.
pub const BASE_EPOCH_DURATION: Duration = ms(500);
/// The limit of that doubling.
pub const MAX_EPOCH_DURATION: Duration = ms(60_000);

// Evidence and recovery (T2, D1, D3 to D5).

/// How long evidence may stay uncommitted before this validator publishes it, or does so again.
/// The delay doubles each time, up to the maximum.
pub const PUBLISH_DELAY: Duration = ms(2000);
/// That maximum.
pub const MAX_PUBLISH_DELAY: Duration = ms(16_000);
/// After invalid evidence from a peer, its next evidence is dropped unverified for this long. The
/// peer is not counted as faulty, because it may know other validator sets.
pub const INVALID_EVIDENCE_PENALTY: Duration = ms(1000);
/// How long a validator, or a peer behind it, makes no progress before messages are resent. The
/// quorum round trip is added.
pub const RESEND_TIMEOUT: Duration = ms(400);
/// The longest time between two heads for a peer that is behind, and may have lost the last one.
pub const MAX_ASSIST_INTERVAL: Duration = ms(1600);
/// The same for a peer that downloads blocks (D5) or has unsubscribed (F4), and so knows that it is behind.
pub const MAX_DOWNLOAD_ASSIST_INTERVAL: Duration = ms(25_600);
/// The shortest time between two Rejoin entries that a lane carries for one peer.
pub const MIN_REJOIN_INTERVAL: Duration = ms(500);
/// The peers' votes are logged with the next sync, or once the log has been idle for this long.
pub const WITNESS_SYNC_DELAY: Duration = ms(200);
/// D1: the most bytes of its own uncommitted batches that a validator resends to a peer that a quorum needs.
pub const MAX_RESENT_BATCH_BYTES: usize = 16 << 10;
/// The time between two start-up queries.
pub const QUERY_INTERVAL: Duration = ms(500);
/// The time between two submissions of the own Rejoin entry.
pub const REJOIN_INTERVAL: Duration = ms(1000);
/// How long the live path gets to reach a certified height.
pub const LIVE_PATH_TIMEOUT: Duration = ms(300);
/// A validator unsubscribes from batches at this multiple of the lag at which it subscribes again.
pub const UNSUBSCRIBE_LAG_FACTOR: u32 = 2;
/// It subscribes at that higher lag too, once its download has not lowered the lag for this long.
pub const STEADY_LAG_DURATION: Duration = ms(8000);
/// Above this growth of the pacing interval (F8), most links have a queue. f peers cannot feign that.
pub const MAX_CALM_CONGESTION: Duration = ms(20);
/// For this long after a download on such links, a late batch counts as queued and not as lost.
pub const CONGESTION_MEMORY: Duration = ms(10_000);
/// While the ledger commits without a validator, that waits this long for the answer to a fetch.
pub const BYPASSED_FETCH_TIMEOUT: Duration = ms(1000);
/// It fetches the newest batches of a lane only after this long without a batch of that lane or a commit.
pub const QUEUED_BATCH_TIMEOUT: Duration = ms(800);
/// The first pause of batch fetches during a download. It doubles after each round of requests.
pub const CATCH_UP_FETCH_DELAY: Duration = ms(10_000);
/// The silence timeout of a link that carries one heartbeat per [`ROUND_TRIP_REPORT_INTERVAL`].
pub const DOWNLOAD_SILENCE_TIMEOUT: Duration = ms(2500);
/// The silence after which such a link has missed a heartbeat, and its peer is no source.
pub const LATE_SOURCE_AGE: Duration = ms(1300);
/// The time between two requests for a download.
pub const CATCH_UP_INTERVAL: Duration = ms(200);
/// A4: each planned stop raises the validator's leader backoff, which falls by one per 10 minutes. From
/// this level on a stop counts as a stall, so a faulty validator cannot force switches for free.
pub const MAX_PLANNED_STOP_COUNT: u8 = 3;
