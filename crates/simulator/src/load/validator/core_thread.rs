//! The rounds of the consensus core, timed as in the validator process.

use std::time::Duration;

use kiravale_consensus::{
    Action, Adversary, Backlogs, Config, Event, Message, Now, Recipient, Record, RecoveredState,
    Route, Status, Validator,
};
use kiravale_flow::download::CatchUpGoal;
use kiravale_types::{GenerationalCache, Timestamp, ValidatorIndex};

use super::ledger_thread::LedgerWork;
use super::{Process, Work};
use crate::Violation;
use crate::load::item::Item;
use crate::load::processors::Thread;
use crate::load::{Environment, costs};
use crate::node::WALL_CLOCK_ORIGIN;

/// The shortest time between the starts of two rounds, unless an event is on a vote's critical path.
const ROUND_INTERVAL: Duration = Duration::from_millis(2);
/// On saturated processors the rounds lengthen with the pacing interval, to this many in each.
const ROUNDS_PER_PACING_INTERVAL: u32 = 14;
/// The shortest time between two `Event::Backlog`.
const BACKLOG_INTERVAL: Duration = Duration::from_millis(20);
/// Of a committee's cache of verified signatures.
const CACHE_GENERATION_SIZE: usize = 8192;

pub(in crate::load) struct CoreThread {
    pub(in crate::load) validator: Validator,
    pub(in crate::load) adversary: Adversary,
    /// As of the last round.
    pub(in crate::load) status: Status,
    pub(in crate::load) clock_offset_ms: i64,
    /// When the stored seal of its set is durable.
    pub(in crate::load) seal_synced_at: Option<Duration>,
    /// The origin of the monotonic clock.
    started_at: Duration,
    /// With the arrival of each.
    events: Vec<(Event, Duration)>,
    /// The earliest start that the queued events ask for.
    requested_at: Duration,
    /// The time of the one `Work::StartRound` that is valid.
    round_at: Option<Duration>,
    last_round_at: Duration,
    next_backlog_at: Duration,
    /// The longest wait of a frame for the transport thread or the core since the last report.
    pub(super) input_backlog: Duration,
    /// `None` during a round.
    idle_since: Option<Duration>,
    /// What its own committee would have cached. The simulated validators share one.
    verified: GenerationalCache<()>,
}

impl CoreThread {
    pub(super) fn new(config: Config, recovered: RecoveredState, time: Duration) -> Self {
        let adversary = Adversary::new(&config);
        let now = Now { monotonic: Duration::ZERO, wall: WALL_CLOCK_ORIGIN.saturating_add(time) };
        let validator = Validator::new(config, recovered, now);
        Self {
            status: validator.get_status(),
            validator,
            adversary,
            clock_offset_ms: 0,
            seal_synced_at: None,
            started_at: time,
            events: Vec::new(),
            requested_at: Duration::MAX,
            round_at: None,
            last_round_at: time,
            next_backlog_at: time,
            input_backlog: Duration::ZERO,
            idle_since: Some(time),
            verified: GenerationalCache::new(CACHE_GENERATION_SIZE),
        }
    }

    fn get_next_round_time(&self) -> Duration {
        let paced_interval = self.validator.get_pacing_interval() / ROUNDS_PER_PACING_INTERVAL;
        self.last_round_at + ROUND_INTERVAL.max(paced_interval)
    }

    /// Counts the logged signatures that this validator has not verified before, and clears the log.
    fn count_new_checks(&mut self, env: &Environment) -> usize {
        let mut count = 0;
        for digest in env.check_log.lock().drain(..) {
            if self.verified.get(&digest).is_none() {
                self.verified.insert(digest, ());
                count += 1;
            }
        }
        count
    }

    fn read_clocks(&self, time: Duration) -> Now {
        let origin = Timestamp(WALL_CLOCK_ORIGIN.0.saturating_add_signed(self.clock_offset_ms));
        Now { monotonic: time - self.started_at, wall: origin.saturating_add(time) }
    }
}

impl Process {
    pub(in crate::load) fn push_event(&mut self, event: Event, env: &mut Environment) {
        let now = env.get_now();
        match event {
            Event::Message(_, Message::Heartbeat(_)) => {}
            Event::BlockBuilt(..)
            | Event::Synced(_)
            | Event::Message(_, Message::OptimisticProposal(_) | Message::BftProposal(_)) => {
                self.schedule_round(now, env)
            }
            _ => self.schedule_round(self.core.get_next_round_time(), env),
        }
        self.core.events.push((event, now));
    }

    /// Starts a round at `time`, or when the running one ends.
    pub(in crate::load) fn schedule_round(&mut self, time: Duration, env: &mut Environment) {
        let core = &mut self.core;
        core.requested_at = core.requested_at.min(time);
        let time = core.requested_at.max(env.get_now());
        if core.idle_since.is_some() && core.round_at.is_none_or(|round_at| time < round_at) {
            core.round_at = Some(time);
            self.set_timer(time, Work::StartRound, env);
        }
    }

    pub(super) fn start_round(&mut self, env: &mut Environment) {
        let (core, time) = (&mut self.core, env.get_now());
        if core.round_at.take_if(|round_at| *round_at <= time).is_none() {
            return;
        }
        let mut event_time = core.idle_since.take().expect("no round is scheduled during one");
        (core.last_round_at, core.requested_at) = (time, Duration::MAX);
        self.transport.set_number = core.validator.get_config().committee.get_number();
        let now = core.read_clocks(time);
        if time >= core.next_backlog_at {
            core.next_backlog_at = time + BACKLOG_INTERVAL;
            let uplink_mbit_s = core.validator.get_config().parameters.uplink_mbit_s;
            let configured_rate = u64::from(uplink_mbit_s.map_or(u32::MAX, u32::from)) * 125_000;
            let backlog = Backlogs {
                processor: std::mem::take(&mut core.input_backlog),
                uplink: env.links.get_batch_backlog(self.id.validator, time),
                link_rates: Some(env.links.estimate_rates(
                    self.id.validator,
                    configured_rate,
                    time,
                )),
            };
            core.events.push((Event::Backlog(backlog), time));
        }
        env.check_log.lock().clear();
        let vote_count = core.events.iter().filter(|(event, _)| is_original_vote(event)).count();
        let mut cost = costs::CORE_ROUND.compute_time(core.events.len(), 0);
        for (event, arrived_at) in std::mem::take(&mut core.events) {
            if matches!(event, Event::Batch(..) | Event::RelayedBatch(..)) {
                core.input_backlog = core.input_backlog.max(time - arrived_at);
            }
            cost += compute_verification_time(&event);
            // Round trips include the wait for a busy core, but not that for an idle one.
            let is_deferred = matches!(event, Event::Message(_, Message::Heartbeat(_)));
            event_time = event_time.max(if is_deferred { arrived_at } else { time });
            if let Some(event) = core.adversary.filter_event(event, now) {
                core.validator.handle_event(event, core.read_clocks(event_time));
            }
        }
        let actions = core.validator.poll_actions(now);
        let check_count = core.count_new_checks(env);
        env.recorder.check_counts[self.id.validator.as_usize()] += check_count as u64;
        cost += env.settings.processor.get_vote_cost().compute_time(vote_count.max(check_count), 0);
        let previous = std::mem::replace(&mut core.status, core.validator.get_status());
        env.record_round(self.id.validator, [&previous, &core.status], &actions);
        cost += actions.iter().map(|it| compute_signing_time(it, self.id.validator)).sum();
        let actions = core.adversary.filter_actions(actions, &core.status, now);
        self.push_work(Thread::Core, cost, Work::FinishRound(actions), env);
        self.handle_new_status(env);
        self.enter_next_set(now, env);
    }

    pub(super) fn finish_round(
        &mut self,
        actions: Vec<Action>,
        env: &mut Environment,
    ) -> Result<(), Violation> {
        for action in actions {
            match action {
                Action::Send(recipient, message) => {
                    self.send_item(recipient, Item::Message(message.into()), env)
                }
                Action::SendBatch(recipient, batch, route, slack) => {
                    self.send_item(recipient, Item::Batch(batch, route, slack), env)
                }
                Action::Log(record) => self.log.append_record(record),
                Action::Sync(ticket) => self.log.request_sync(ticket),
                Action::RotateLog(records) => self.log.rotate_file(records),
                Action::VerifyBatch { batch, is_urgent } => {
                    self.verification.push_batch(batch, is_urgent)
                }
                Action::Build(id, draft) => {
                    self.push_ledger_work(LedgerWork::Build(id, draft), env)
                }
                Action::Commit(head) => {
                    env.ledger.commit_head(&head)?;
                    self.push_ledger_work(LedgerWork::Commit(head.header.height.0 as usize), env);
                }
                // The builder is shared, and another validator may still need the blocks.
                Action::DiscardBlocks(_) => {}
                Action::CheckLedger { .. } => self.push_ledger_work(LedgerWork::Check, env),
                Action::CatchUp { target_height, is_target_final, sources } => self
                    .set_catch_up_goal(
                        CatchUpGoal { target_height, is_target_final, sources },
                        env,
                    ),
                Action::Refuse(requests, _) => self.refuse_requests(&requests, env),
            }
        }
        self.flush_outbox(env);
        self.write_log(env);
        self.start_verification(env);
        let core = &mut self.core;
        core.idle_since = Some(env.get_now());
        let deadline = core.validator.get_deadline();
        let deadline = deadline.min(core.adversary.get_deadline().unwrap_or(deadline));
        let time = (core.started_at + deadline).max(core.get_next_round_time());
        self.schedule_round(time, env);
        Ok(())
    }
}

/// Returns whether `event` is a vote or an attestation of its sender. A relayed copy is in the cache of
/// verified signatures.
fn is_original_vote(event: &Event) -> bool {
    match event {
        Event::Message(_, Message::Attestation(_)) => true,
        Event::Message(sender, message) => {
            message.get_vote().is_some_and(|it| it.signer == *sender)
        }
        _ => false,
    }
}

fn compute_verification_time(event: &Event) -> Duration {
    match event {
        Event::Batch(sender, batch) if *sender != batch.get_id().owner => costs::VERIFY_SINGLE,
        Event::RelayedBatch(..) => costs::VERIFY_SINGLE,
        _ => Duration::ZERO,
    }
}

fn compute_signing_time(action: &Action, own_index: ValidatorIndex) -> Duration {
    match action {
        Action::Send(Recipient::All, message)
            if message.get_vote().is_some() || matches!(message, Message::Attestation(_)) =>
        {
            costs::SIGN.compute_time(1, 0)
        }
        Action::Log(Record::Batch(batch)) if batch.get_id().owner == own_index => {
            costs::SIGN.compute_time(1, batch.as_bytes().len())
        }
        Action::SendBatch(_, batch, Route::Relay(_), _) if batch.get_id().owner == own_index => {
            costs::SIGN.compute_time(1, 0)
        }
        _ => Duration::ZERO,
    }
}
