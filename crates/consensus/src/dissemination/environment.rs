//! What every part of the core uses: the configuration, the time, the peers and the output.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshSerialize;
use bytes::Bytes;
use kiravale_kernel::{UnloggedStatement, Verified};
use kiravale_types::encoding::encode;
use kiravale_types::{
    Committee, Digest, EntryKind, Epoch, Request, RequestContent, RequestId, Signed, Timestamp,
    ValidatorIndex, ValidatorSet, VoteCertificate, VrfInput, VrfProof,
};

use crate::dissemination::fetcher::Fetcher;
use crate::dissemination::flow::{BacklogMeter, Grants, Job, Slack};
use crate::dissemination::peers::{Peers, Timing};
use crate::policy::{
    CONTROL_UPLINK_FRACTION, FETCH_DELAY, FETCH_MARGIN, LOST_TIME_MEMORY, MAX_CHAIN_BYTES,
    MAX_CONTROL_BYTES_PER_S, MAX_LINK_BACKLOG, PROCESSING_MARGIN,
};
use crate::reindexing::Reindexing;
use crate::{Action, Config, FetchItem, Message, Now, Recipient, Record, Route, SyncTicket};

/// Counters for tests and operators. No rule reads them.
#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct Diagnostics {
    /// The peers that sent something that no honest validator sends.
    pub faulty_peers: ValidatorSet,
    /// How often each rare branch was reached.
    pub branch_counts: BTreeMap<&'static str, u64>,
}

pub(crate) struct Environment {
    pub config: Config,
    /// Its monotonic time excludes `suspended_duration`.
    pub now: Now,
    pub peers: Peers,
    pub timing: Timing,
    pub backlog: BacklogMeter,
    pub grants: Grants,
    pub slack: Slack,
    pub fetcher: Fetcher,
    pub diagnostics: Diagnostics,
    /// A4: whether the driver has requested a planned stop.
    pub is_stopping: bool,
    actions: Vec<Action>,
    deadline: Duration,
    /// The total time for which the core should have run and did not.
    suspended_duration: Duration,
    /// C7: the recent fraction of the time by which polls were late, and the time of the last poll.
    lost_fraction: (f64, Duration),
    is_poll_requested: bool,
    /// The ticket of the next [`Action::Sync`].
    next_ticket: SyncTicket,
    is_sync_requested: bool,
    synced_ticket: Option<SyncTicket>,
}

impl Environment {
    pub fn new(config: Config, now: Now) -> Self {
        let peers = Peers::new(&config, now.monotonic);
        Self {
            timing: Timing::new(&config),
            backlog: BacklogMeter::default(),
            grants: Grants::new(&config, &peers, now.monotonic),
            slack: Slack::new(&config, &peers, config.own_index),
            fetcher: Fetcher::new(&config),
            peers,
            config,
            now,
            diagnostics: Diagnostics::default(),
            is_stopping: false,
            actions: Vec::new(),
            deadline: now.monotonic,
            suspended_duration: Duration::ZERO,
            lost_fraction: (0.0, now.monotonic),
            is_poll_requested: false,
            next_ticket: SyncTicket(0),
            is_sync_requested: false,
            synced_ticket: None,
        }
    }

    pub fn get_committee(&self) -> &Committee {
        &self.config.committee
    }

    /// Advances the clocks. The monotonic one stops while a poll is more than a heartbeat interval
    /// overdue, so that no timeout blames a peer for this validator's pause or starvation.
    /// It never decreases, whatever `now` is.
    pub fn advance_time(&mut self, now: Now) {
        let limit = self.deadline.saturating_add(self.config.parameters.heartbeat_interval);
        let monotonic = now.monotonic.saturating_sub(self.suspended_duration);
        let [limit, monotonic] = [limit, monotonic].map(|time| time.max(self.get_time()));
        let excess = monotonic.saturating_sub(limit);
        self.suspended_duration += excess;
        self.backlog.record_interval(self.get_time(), monotonic - excess);
        self.now = Now { monotonic: monotonic - excess, ..now };
    }

    /// Returns by how much [`Environment::get_time`] is behind the driver's monotonic clock.
    pub fn get_suspended_duration(&self) -> Duration {
        self.suspended_duration
    }

    pub fn get_time(&self) -> Duration {
        self.now.monotonic
    }

    /// F5: returns when work that has been pending `since` is overdue, or `None` without a quorum.
    pub fn get_commit_deadline(&self, since: Duration) -> Option<Duration> {
        Some(since.max(self.peers.get_quorum_since()?) + self.timing.commit_timeout)
    }

    /// Returns by how much saturated processors have lengthened the pacing interval.
    pub fn get_congestion(&self) -> Duration {
        self.timing.pacing_interval.saturating_sub(self.config.get_min_pacing_interval())
    }

    /// F6: returns how long batches wait on their way to most peers, as far as a narrow link can be the cause.
    /// A fetch within that time would duplicate a queued copy, and so lengthen the queues.
    pub fn get_link_backlog(&self) -> Duration {
        let transfer_s = MAX_CHAIN_BYTES as f64 / self.grants.downlink_rate.max(1) as f64;
        let limit = Duration::from_secs_f64(transfer_s).saturating_sub(FETCH_MARGIN);
        self.backlog.lane_backlog.min(limit).min(MAX_LINK_BACKLOG)
    }

    /// Returns what verification, pacing and queues add to an exchange of one round trip. It grows with
    /// the pacing interval, and so with congestion and with the validator count.
    pub fn get_processing_margin(&self) -> Duration {
        let min_interval = self.config.parameters.min_pacing_interval;
        PROCESSING_MARGIN + 3 * self.timing.pacing_interval.saturating_sub(min_interval)
    }

    /// L3, D1: returns the bytes per second of one peer's budget for a kind of control message. Equal
    /// shares also limit what a validator receives.
    pub fn compute_control_rate(&self) -> u64 {
        let total_rate = (self.grants.uplink_rate as f64 * CONTROL_UPLINK_FRACTION) as u64;
        total_rate.min(MAX_CONTROL_BYTES_PER_S) / self.get_committee().get_size() as u64
    }

    /// Returns whether the link to `peer` has closed, which makes it silent with no timeout.
    pub fn is_disconnected(&self, peer: ValidatorIndex) -> bool {
        self.peers.get_silent_at(peer) == self.peers.get_heard_at(peer)
    }

    pub fn push_action(&mut self, action: Action) {
        if let Action::SendBatch(recipient, batch, Route::Direct | Route::Relay(_), _) = &action {
            let peer_count = self.get_committee().get_size() - 1;
            let copy_count = match *recipient {
                Recipient::All => peer_count,
                Recipient::One(peer) => usize::from(!self.is_disconnected(peer)),
            };
            let is_own = batch.get_id().owner == self.config.own_index;
            self.grants.record_sent_copies(
                copy_count * batch.get_packed_bytes().len(),
                is_own,
                self.get_time(),
            );
        }
        self.actions.push(action);
    }

    pub fn send(&mut self, recipient: Recipient, message: Message) {
        if recipient != Recipient::One(self.config.own_index) {
            self.actions.push(Action::Send(recipient, message));
        }
    }

    pub fn log(&mut self, record: impl Into<Record>) {
        self.actions.push(Action::Log(record.into()));
    }

    /// Returns a ticket that covers every record logged before the end of this poll.
    pub fn request_sync(&mut self) -> SyncTicket {
        self.is_sync_requested = true;
        self.next_ticket
    }

    pub fn is_sync_requested(&self) -> bool {
        self.is_sync_requested
    }

    pub fn is_sync_running(&self) -> bool {
        self.synced_ticket.map_or(0, |ticket| ticket.0 + 1) < self.next_ticket.0
    }

    pub fn set_synced(&mut self, ticket: SyncTicket) {
        self.backlog.finish_sync(ticket, self.get_time());
        self.synced_ticket = self.synced_ticket.max(Some(ticket));
    }

    pub fn is_synced(&self, ticket: SyncTicket) -> bool {
        Some(ticket) <= self.synced_ticket
    }

    /// Returns whether `deadline` has passed, and otherwise schedules a poll for it. Deadlines are
    /// forgotten at each poll, so a rule that still waits asks again.
    pub fn is_due(&mut self, deadline: Duration) -> bool {
        if deadline > self.get_time() {
            self.deadline = self.deadline.min(deadline);
        }
        deadline <= self.get_time()
    }

    /// Returns true at most once per `interval`. `next_at` is the caller's state.
    pub fn is_interval_due(&mut self, next_at: &mut Duration, interval: Duration) -> bool {
        let is_due = self.is_due(*next_at);
        if is_due {
            *next_at = self.get_time() + interval;
            self.is_due(*next_at);
        }
        is_due
    }

    /// Runs the rules again before this poll returns, because one rule has enabled an earlier one.
    pub fn request_poll(&mut self) {
        self.is_poll_requested = true;
    }

    pub fn take_poll_request(&mut self) -> bool {
        std::mem::take(&mut self.is_poll_requested)
    }

    /// Returns the time of the next poll on the driver's clock.
    pub fn get_deadline(&self) -> Duration {
        self.deadline.saturating_add(self.suspended_duration)
    }

    /// C7: returns the recent share of the time in which the core should have run and did not. One long pause
    /// counts little, because the clock stops during it.
    pub fn get_lost_percent(&self) -> u8 {
        (100.0 * self.lost_fraction.0) as u8
    }

    pub fn begin_poll(&mut self) {
        let (fraction, polled_at) = self.lost_fraction;
        let [elapsed, lost] = [polled_at, self.deadline.max(polled_at)]
            .map(|since| self.get_time().saturating_sub(since).div_duration_f64(LOST_TIME_MEMORY));
        self.lost_fraction = ((fraction + lost) / (1.0 + elapsed), self.get_time());
        self.deadline = Duration::MAX;
    }

    /// Sends the fetches that are due, and returns the poll's actions.
    pub fn finish_poll(&mut self) -> Vec<Action> {
        let (round_trip, now) = (self.timing.quorum_round_trip, self.get_time());
        let rate = self.grants.downlink_rate;
        self.fetcher.selector.link_backlog = self.get_link_backlog();
        for (peer, items) in self.fetcher.take_due_requests(&self.peers, round_trip, rate, now) {
            self.send(Recipient::One(peer), Message::Fetch(items));
        }
        self.is_due(self.fetcher.get_deadline());
        if self.take_poll_request() {
            self.count_branch("rule_passes_exhausted");
            self.deadline = now;
        }
        self.flush_sync();
        std::mem::take(&mut self.actions)
    }

    pub fn flush_sync(&mut self) {
        if std::mem::take(&mut self.is_sync_requested) {
            self.backlog.start_job(Job::Sync(self.next_ticket), self.get_time());
            self.actions.push(Action::Sync(self.next_ticket));
            self.next_ticket.0 += 1;
        }
    }

    /// Fetches `item` from `holders` unless it arrives within a short delay (L3).
    pub fn fetch(&mut self, item: FetchItem, holders: ValidatorSet) {
        self.fetcher.request(item, holders, FETCH_DELAY, self.get_time());
    }

    /// Signs a statement that needs no log record. Votes go through `Voter`.
    pub fn sign<T: UnloggedStatement>(&self, body: T) -> Signed<T> {
        let Config { committee, own_index, key, .. } = &self.config;
        key.sign_statement(body, committee.get_ledger_id(), *own_index)
    }

    pub fn prove_vrf(&self, input: &VrfInput) -> VrfProof {
        self.config.key.prove_vrf(self.get_committee().get_ledger_id(), input)
    }

    /// Signs the handover or the seal of `epoch`.
    pub fn sign_epoch_entry(
        &self,
        kind: EntryKind,
        epoch: Epoch,
        payload: &impl BorshSerialize,
    ) -> Request {
        let digest = Digest::hash_value("kiravale/epoch-entry/v1", &(kind as u8, epoch));
        self.config.sign_system_entry(kind, RequestId::from_digest(&digest), encode(payload).into())
    }

    /// Returns `is_valid`, and if it is false, records `peer` as faulty.
    pub fn require_valid(&mut self, peer: ValidatorIndex, is_valid: bool) -> bool {
        if !is_valid {
            self.report_faulty(peer);
        }
        is_valid
    }

    /// Verifies that `certificate`, which `peer` sent, has the signatures of a quorum. If `peer` is
    /// this validator, the certificate comes from its log.
    pub fn verify_certificate(
        &mut self,
        peer: ValidatorIndex,
        certificate: Arc<VoteCertificate>,
    ) -> Option<Verified<VoteCertificate>> {
        if peer == self.config.own_index {
            return Some(Verified::restore(certificate));
        }
        self.require_verified(peer, Verified::verify_certificate(self.get_committee(), certificate))
    }

    /// Returns `verified`, and if it is `None`, records `peer` as faulty.
    pub fn require_verified<T>(&mut self, peer: ValidatorIndex, verified: Option<T>) -> Option<T> {
        self.require_valid(peer, verified.is_some());
        verified
    }

    pub fn report_faulty(&mut self, peer: ValidatorIndex) {
        self.diagnostics.faulty_peers.insert(peer);
        self.peers.set_faulty(peer, self.get_time());
    }

    pub fn count_branch(&mut self, name: &'static str) {
        *self.diagnostics.branch_counts.entry(name).or_default() += 1;
    }

    /// G4. Tickets and outstanding jobs continue. The actions that name a peer by index may be lost anyway.
    pub fn enter_next_set(&mut self, config: Config, reindexing: &Reindexing) {
        self.actions.retain(|it| {
            !matches!(it, Action::Send(..) | Action::SendBatch(..) | Action::CatchUp { .. })
        });
        self.peers.enter_next_set(&config, reindexing);
        self.peers.refresh_liveness(self.timing.get_excess_round_trip(), self.get_time());
        self.grants.reindex(&reindexing.by_member);
        self.fetcher.enter_next_set(&config, &reindexing.by_key);
        let leader = reindexing.by_member.map_index(self.slack.leader);
        self.slack = Slack::new(&config, &self.peers, leader.unwrap_or(config.own_index));
        self.diagnostics.faulty_peers = reindexing.by_key.map_set(self.diagnostics.faulty_peers);
        self.config = config;
    }
}

impl Config {
    pub(crate) fn sign_system_entry(
        &self,
        kind: EntryKind,
        request_id: RequestId,
        payload: Bytes,
    ) -> Request {
        let expires_at = Timestamp(u64::MAX);
        let content = RequestContent {
            request_id,
            expires_at,
            after: None,
            kind,
            trade_id: String::new(),
            payload,
        };
        self.key
            .sign_request(*self.committee.get_ledger_id(), &content)
            .expect("a system entry fits a payload at the largest validator count")
    }
}

#[cfg(test)]
mod tests {
    use kiravale_types::fixtures::TestConsortium;
    use kiravale_types::limits::DEFAULT_LANE_QUOTA_BYTES;

    use super::*;
    use crate::Parameters;

    #[test]
    fn time_never_decreases_whatever_the_driver_passes() {
        let consortium = TestConsortium::new(4, 0);
        let config = Config {
            parameters: Parameters::default(),
            start_nonce: [1; 16],
            own_index: ValidatorIndex(0),
            key: consortium.validator_keys[0].clone().into(),
            committee: consortium.committee.clone(),
            lane_quota_bytes: DEFAULT_LANE_QUOTA_BYTES as usize,
        };
        let build_time =
            |time_ms| Now { monotonic: Duration::from_millis(time_ms), wall: Timestamp(1) };
        let mut env = Environment::new(config, build_time(0));
        // A suspension precedes the events that arrived during it.
        for time_ms in [10, 5000, 20, 4900, 5000, 0, 9000, 5001] {
            let previous_time = env.get_time();
            env.advance_time(build_time(time_ms));
            assert!(env.get_time() >= previous_time, "the time decreases at time_ms {time_ms}");
        }
    }
}
