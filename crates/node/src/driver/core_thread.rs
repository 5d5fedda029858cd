//! The thread of the consensus core.
//!
//! Each round passes all queued events to the core, polls it once and dispatches its actions.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kiravale_consensus::{
    Action, Backlogs, Config, Event, LinkRates, Now, Phase, Recipient, Record, RecoveredState,
    Route, Status, Validator,
};
use kiravale_network::{Channel, Priority, Transport};
use kiravale_types::{Batch, Committee, Height, SecretKey, ValidatorIndex};
use tokio::sync::watch;

use super::stage_trace::StageTrace;
use super::stall_detector::{Sample, StallDetector, StallEvent};
use crate::api::Api;
use crate::common::clock::WallClock;
use crate::common::core_handle::{CoreHandle, QueuedEvent};
#[cfg(feature = "fault-injection")]
use crate::common::faults::CoreFaults;
use crate::common::metrics::Stage;
use crate::common::verification::VerificationPool;
use crate::storage::ledger_thread::{LedgerCommand, LedgerQueue};
use crate::storage::log_thread::{LogCommand, LogQueue};
use crate::sync::catch_up::CatchUpGoal;

/// The shortest time between the starts of two rounds. Under load the thread then wakes once for
/// many messages; an event that finds it idle is handled at once.
const ROUND_INTERVAL: Duration = Duration::from_millis(2);
/// On saturated processors the rounds lengthen with the pacing interval (F8), to this many in each.
const ROUNDS_PER_PACING_INTERVAL: u32 = 14;
/// The shortest time between two reports of the backlog (F3). A report starts no round.
const BACKLOG_REPORT_INTERVAL: Duration = Duration::from_millis(20);

/// The core with its clocks.
pub struct CoreThread {
    validator: Validator,
    clock_origin: Instant,
    wall_clock: Arc<WallClock>,
    stall_detector: StallDetector,
    #[cfg(feature = "fault-injection")]
    faults: CoreFaults,
}

/// The destinations of the core's actions.
pub struct Dispatcher {
    /// The set whose indexes the actions use.
    pub committee: Arc<Committee>,
    pub transport: Transport,
    pub log_queue: Arc<LogQueue>,
    pub ledger_queue: Arc<LedgerQueue>,
    pub verification_pool: VerificationPool,
    pub catch_up_goal: watch::Sender<CatchUpGoal>,
    pub api: Api,
}

impl CoreThread {
    pub fn new(
        config: Config,
        recovered: RecoveredState,
        wall_clock: Arc<WallClock>,
        #[cfg(feature = "fault-injection")] faults: CoreFaults,
    ) -> Self {
        let now = Now { monotonic: Duration::ZERO, wall: wall_clock.read_block_time() };
        Self {
            validator: Validator::new(config, recovered, now),
            clock_origin: Instant::now(),
            wall_clock,
            stall_detector: StallDetector::default(),
            #[cfg(feature = "fault-injection")]
            faults,
        }
    }

    pub fn get_status(&self) -> Status {
        self.validator.get_status()
    }

    /// Steps to `committee` in memory. It returns `false` unless the core is at that set's seal.
    pub fn enter_next_set(&mut self, committee: &Arc<Committee>, key: &SecretKey) -> bool {
        let is_entered = self.validator.enter_next_set(
            committee.clone(),
            key.clone().into(),
            self.read_clocks(),
        );
        #[cfg(feature = "fault-injection")]
        if is_entered {
            self.faults.adversary.enter_next_set(self.validator.get_config());
        }
        is_entered
    }

    /// Runs rounds until the inbox of `handle` is closed, or stops its consumer.
    pub fn run(&mut self, handle: &CoreHandle, dispatcher: Dispatcher) {
        let mut deadline = Some(self.clock_origin);
        let mut idle_since = Instant::now();
        let mut reported_at = self.clock_origin;
        let mut serving_height = None;
        if handle.is_stopping() {
            handle.push_event(Event::StopRequested);
        }
        let own_index = self.validator.get_config().own_index;
        let mut trace = StageTrace::new(&handle.metrics.stages, own_index);
        while let Some(events) = handle.inbox.take_all(deadline) {
            let started_at = Instant::now();
            let resolve_event = |it: QueuedEvent| QueuedEvent {
                event: self.validator.resolve_event(it.event),
                ..it
            };
            let mut events: Vec<_> = events.into_iter().map(resolve_event).collect();
            trace.observe_events(&events, started_at);
            if started_at >= reported_at + BACKLOG_REPORT_INTERVAL {
                reported_at = started_at;
                *handle.metrics.core.lock() = self.validator.collect_metrics();
                let event = Event::Backlog(dispatcher.measure_backlog(handle));
                events.push(QueuedEvent {
                    event,
                    queued_at: started_at,
                    is_deferred: false,
                    _permit: None,
                });
            }
            if dispatcher.log_queue.take_rotation_request() {
                self.validator.request_log_rotation();
            }
            let (actions, mut status) = self.run_round(events, idle_since);
            if handle.inbox.is_closed() {
                return;
            }
            trace.observe_actions(&actions, started_at, Instant::now());
            dispatcher.dispatch_actions(actions);
            dispatcher.transport.set_leading(status.leader == Some(own_index));
            // D3: reads use the stored ledger, whose appends follow the core's commits.
            if status.phase != Phase::Starting
                && dispatcher.get_stored_height() < *serving_height.get_or_insert(status.height)
            {
                status.phase = Phase::Starting;
            }
            log_status_change(&handle.get_status(), &status);
            *handle.durably_accused.lock() = self.validator.get_durably_accused();
            handle.publish_status(Arc::new(status));
            handle.is_ready_to_stop.store(
                handle.is_stopping() && self.validator.is_ready_to_stop(),
                Ordering::Relaxed,
            );
            self.log_stall(&dispatcher);
            handle.metrics.stages.record_stage(Stage::CoreRound, started_at.elapsed());
            let paced_interval = self.validator.get_pacing_interval() / ROUNDS_PER_PACING_INTERVAL;
            handle.inbox.pause_until(started_at + ROUND_INTERVAL.max(paced_interval));
            while dispatcher.log_queue.is_full() && !handle.inbox.is_closed() {
                thread::sleep(ROUND_INTERVAL);
                self.log_stall(&dispatcher);
            }
            idle_since = Instant::now();
            deadline = self.clock_origin.checked_add(self.get_deadline());
        }
    }

    /// The core has waited for `events` since `idle_since`.
    fn run_round(
        &mut self,
        events: Vec<QueuedEvent>,
        idle_since: Instant,
    ) -> (Vec<Action>, Status) {
        #[cfg(feature = "fault-injection")]
        self.faults.reload_settings();
        let now = self.read_clocks();
        let mut monotonic = idle_since - self.clock_origin;
        for QueuedEvent { event, queued_at, is_deferred, .. } in events {
            // Round trips include the wait for a busy core, but not that for an idle one.
            let arrival = if is_deferred { queued_at - self.clock_origin } else { now.monotonic };
            monotonic = monotonic.max(arrival);
            #[cfg(feature = "fault-injection")]
            let Some(event) = self.faults.adversary.filter_event(event, now) else { continue };
            self.validator.handle_event(event, Now { monotonic, ..now });
        }
        let actions = self.validator.poll_actions(now);
        let status = self.validator.get_status();
        #[cfg(feature = "fault-injection")]
        let actions = self.faults.adversary.filter_actions(actions, &status, now);
        (actions, status)
    }

    fn log_stall(&mut self, dispatcher: &Dispatcher) {
        let (validator, height) = (&self.validator, dispatcher.get_stored_height());
        let is_appending = height < validator.get_height();
        let is_commit_expected = is_appending || validator.is_commit_expected();
        let sample =
            Sample { height, is_commit_expected, is_downloading: validator.is_downloading() };
        match self.stall_detector.handle_sample(sample, Instant::now()) {
            Some(StallEvent::Detected(duration)) => {
                let waiting_for = if dispatcher.log_queue.is_full() {
                    "the writes of its vote log".to_owned()
                } else if is_appending {
                    "the append to its ledger".to_owned()
                } else {
                    validator.describe_wait()
                };
                let Status { epoch, view, peers, .. } = validator.get_status();
                let silent: Vec<_> = (0..peers.len()).filter(|&it| !peers[it].is_alive).collect();
                tracing::warn!(
                    waiting_for,
                    duration_ms = duration.as_millis() as u64,
                    %height,
                    %epoch,
                    %view,
                    ?silent,
                    uplink_backlog_ms = dispatcher.transport.get_uplink_backlog().as_millis() as u64,
                    "commits have stalled"
                );
            }
            Some(StallEvent::Ended(duration)) => {
                let duration_ms = duration.as_millis() as u64;
                tracing::info!(duration_ms, %height, "the stall has ended");
            }
            None => {}
        }
    }

    fn get_deadline(&self) -> Duration {
        let deadline = self.validator.get_deadline();
        #[cfg(feature = "fault-injection")]
        let deadline = deadline.min(self.faults.adversary.get_deadline().unwrap_or(deadline));
        deadline
    }

    fn read_clocks(&self) -> Now {
        Now { monotonic: self.clock_origin.elapsed(), wall: self.wall_clock.read_block_time() }
    }
}

impl Dispatcher {
    fn get_stored_height(&self) -> Height {
        self.api.get_context().ledger.get_chain_state().header.height
    }

    /// The core itself times the verification of batches, builds and syncs.
    fn measure_backlog(&self, core: &CoreHandle) -> Backlogs {
        let processor = core.take_input_backlog().max(self.transport.get_thread_backlog());
        let rates = self.transport.get_uplink().get_link_rates();
        let link_rates = Some(LinkRates {
            uplink: rates.uplink,
            downlink: rates.downlink,
            replies: rates.replies,
        });
        Backlogs { processor, uplink: self.transport.get_uplink_backlog(), link_rates }
    }

    fn dispatch_actions(&self, actions: Vec<Action>) {
        let mut outbox = self.transport.create_outbox();
        let get_member = |peer: ValidatorIndex| self.committee.get_validators()[peer.as_usize()].id;
        let mut send_frame = |recipient, channel, frame: Bytes, priority| match recipient {
            Recipient::All => outbox.broadcast(channel, frame),
            // F6: a peer repeats its fetch while the answer waits for a slow link.
            Recipient::One(peer) if channel == Channel::Lane => {
                outbox.send_deduplicated(get_member(peer), channel, frame, priority)
            }
            Recipient::One(peer) => {
                outbox.send_with_priority(get_member(peer), channel, frame, priority)
            }
        };
        let (mut log_commands, mut ledger_commands) = (Vec::new(), Vec::new());
        let (mut unverified_batches, mut is_verification_urgent) = (Vec::new(), false);
        for action in actions {
            match action {
                Action::Send(recipient, message) => {
                    send_frame(
                        recipient,
                        Channel::Control,
                        message.encode_frame(&self.committee),
                        Priority::NORMAL,
                    );
                }
                Action::SendBatch(recipient, batch, route, slack) => {
                    let priority = if route == Route::Answer {
                        Priority::Urgent
                    } else {
                        Priority::Slack(slack)
                    };
                    send_frame(recipient, Channel::Lane, route.encode_frame(&batch), priority);
                }
                Action::Log(record) => {
                    // The core logs each batch that it accepts, its own too.
                    if let Record::Batch(batch) = &record {
                        self.api.get_context().ledger.prefetch_batch(batch);
                    }
                    log_commands.push(LogCommand::Append(record.encode()));
                }
                Action::Sync(ticket) => log_commands.push(LogCommand::Sync(ticket)),
                Action::RotateLog(records) => {
                    let records = records.iter().map(|record| record.encode()).collect();
                    log_commands.push(LogCommand::Rotate(records));
                }
                Action::VerifyBatch { batch, is_urgent } => {
                    unverified_batches.push(batch);
                    is_verification_urgent |= is_urgent;
                }
                Action::Build(id, draft) => ledger_commands.push(LedgerCommand::Build(id, draft)),
                Action::Commit(head) => {
                    ledger_commands.push(LedgerCommand::Commit(head, Instant::now()))
                }
                Action::DiscardBlocks(hashes) => {
                    ledger_commands.push(LedgerCommand::Discard(hashes))
                }
                Action::CheckLedger(request) => ledger_commands.push(LedgerCommand::Check(request)),
                Action::Refuse(requests, reason) => self.api.notify_refused(requests, reason),
                Action::CatchUp { target_height, is_target_final, sources } => {
                    let goal = CatchUpGoal { target_height, is_target_final, sources };
                    self.catch_up_goal.send_replace(goal);
                }
            }
        }
        drop(outbox);
        // The ledger's commands go first: the log's thread queues a rotation's pruning behind them.
        self.ledger_queue.extend(ledger_commands, true);
        self.log_queue.push_commands(log_commands);
        self.verify_after_lookups(unverified_batches, is_verification_urgent);
    }

    /// A leader orders only verified batches, so its block holds only those whose look-ups are done, however
    /// slow the disk is. The wait counts as a verification backlog, which lowers the lanes' grants (F3).
    fn verify_after_lookups(&self, mut batches: Vec<Batch>, is_urgent: bool) {
        batches.retain(|batch| {
            let Some(lookups) = self.api.get_context().ledger.find_pending_lookups(batch) else {
                return true;
            };
            let (pool, batch) = (self.verification_pool.clone(), batch.clone());
            lookups.add_callback(move || pool.verify_batches([batch], is_urgent));
            false
        });
        self.verification_pool.verify_batches(batches, is_urgent);
    }
}

fn log_status_change(previous: &Status, status: &Status) {
    let Status { phase, epoch, mode, height, last_abort, .. } = status;
    if previous.phase != *phase {
        tracing::info!(?phase, %epoch, ?mode, %height, "phase changed");
    }
    if previous.epoch != *epoch {
        tracing::info!(%epoch, ?mode, %height, ?last_abort, "epoch changed");
    }
}
