//! Byzantine behaviors, for the simulator and for benchmarks with injected faults.
//!
//! An [`Adversary`] sits between an unmodified validator and its driver. The driver passes every
//! event through [`Adversary::filter_event`], and the result of every poll, even an empty one,
//! through [`Adversary::filter_actions`].

mod censor;
mod context;
mod delay_below_timeout;
mod equivocate_lane;
mod false_accusation;
mod false_heights;
mod falsify_handover;
mod invalid_batches;
mod propose_empty;
mod rebuilder;
mod replay;
mod request_switches;
mod skip_recovery;
mod split_vote;
mod stall_when_leader;
mod vote_for_everything;
mod withhold;

use std::time::Duration;

use kiravale_types::ValidatorIndex;
use serde::{Deserialize, Serialize};

use self::context::Context;
use crate::{Action, Config, Event, Now, Status};

/// A way in which a validator deviates from the protocol.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(tag = "behavior", rename_all = "snake_case", deny_unknown_fields)]
pub enum Behavior {
    /// Sends proposals and batches to some validators only.
    Withhold {
        /// The validators that receive them.
        served_validators: Vec<ValidatorIndex>,
    },
    /// Sends no proposal, but keeps sending heartbeats and votes.
    StallWhenLeader,
    /// Proposes two valid blocks, each to half of the validators.
    SplitVote,
    /// Proposes no batch of another validator.
    ProposeEmpty,
    /// Signs false abort histories, and proposes handovers that drop the init history.
    FalsifyHandover,
    /// Omits some lanes from its proposals.
    Censor {
        /// The owners of those lanes.
        censored_validators: Vec<ValidatorIndex>,
    },
    /// Delays its proposals and votes.
    DelayBelowTimeout {
        /// The delay as a fraction, from 0 to 1, of the shortest timeout.
        timeout_fraction: f64,
    },
    /// Sends groundless complaints and fault reports in optimistic mode.
    RequestSwitches {
        /// Messages per second, at most 1,000.
        rate: f64,
    },
    /// Fabricates evidence against honest validators, and replays old evidence.
    FalseAccusation {
        /// The validators that it accuses.
        accused: Vec<ValidatorIndex>,
    },
    /// As [`Behavior::SplitVote`], and also signs every vote that it sees.
    VoteForEverything,
    /// Signs two batches for each sequence number, each for half of the validators.
    EquivocateLane,
    /// Puts forged requests on its lane, and states that every batch is valid.
    InvalidBatches,
    /// Reports a height, epoch and view far above its own.
    FalseHeights,
    /// Sends old messages again, and answers recovery queries with old votes.
    Replay,
    /// Votes after a start without a quorum of recovery answers (D3), and ignores the proof that its
    /// state is old (D4). A second instance of a key needs this to run beside the first.
    SkipRecovery,
}

/// Rewrites the events and actions of one validator according to a [`Behavior`].
pub struct Adversary {
    context: Context,
    active: Option<(Behavior, Box<dyn Strategy>)>,
}

/// The implementation of one [`Behavior`]. The defaults change nothing.
trait Strategy: Send {
    /// Returns the event that the validator receives instead of `event`.
    fn filter_event(&mut self, event: Event, _context: &mut Context) -> Option<Event> {
        Some(event)
    }

    /// Emits the actions that replace `action`.
    fn filter_action(&mut self, action: Action, context: &mut Context) {
        context.emit(action);
    }

    /// Emits the actions that depend on time or on earlier events.
    fn poll(&mut self, _status: &Status, _context: &mut Context) {}

    /// Returns when [`Strategy::poll`] next has work.
    fn get_deadline(&self) -> Option<Duration> {
        None
    }
}

impl Adversary {
    /// Returns an adversary without a behavior, which changes nothing.
    pub fn new(config: &Config) -> Self {
        Self { context: Context::new(config.clone()), active: None }
    }

    /// Replaces the behavior. Setting the current one again has no effect.
    pub fn set_behavior(&mut self, behavior: Option<Behavior>) {
        if self.active.as_ref().map(|(current, _)| current) != behavior.as_ref() {
            self.active = behavior.map(|behavior| {
                let strategy = create_strategy(&behavior, &self.context.config);
                (behavior, strategy)
            });
        }
    }

    /// Follows `Validator::enter_next_set`. The behavior starts again, with the indexes of the new set.
    pub fn enter_next_set(&mut self, config: &Config) {
        self.context.config = config.clone();
        let behavior = self.active.take().map(|(behavior, _)| behavior);
        self.set_behavior(behavior);
    }

    /// Returns the event that the validator receives instead of `event`.
    pub fn filter_event(&mut self, event: Event, now: Now) -> Option<Event> {
        self.context.now = now.monotonic;
        let event = match &mut self.active {
            Some((_, strategy)) => strategy.filter_event(event, &mut self.context)?,
            None => event,
        };
        let is_own_build = matches!(&event, Event::BlockBuilt(id, _) if self.context.owns(*id));
        (!is_own_build).then_some(event)
    }

    /// Returns the actions that the driver performs instead of `actions`.
    pub fn filter_actions(
        &mut self,
        actions: Vec<Action>,
        status: &Status,
        now: Now,
    ) -> Vec<Action> {
        let Some((_, strategy)) = &mut self.active else { return actions };
        self.context.now = now.monotonic;
        for action in actions {
            strategy.filter_action(action, &mut self.context);
        }
        strategy.poll(status, &mut self.context);
        self.context.take_actions()
    }

    /// Returns the monotonic time at which the driver must poll again, even without an event.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.active.as_ref()?.1.get_deadline()
    }
}

fn create_strategy(behavior: &Behavior, config: &Config) -> Box<dyn Strategy> {
    match behavior {
        Behavior::Withhold { served_validators } => {
            Box::new(withhold::Withhold::new(served_validators.clone()))
        }
        Behavior::StallWhenLeader => Box::new(stall_when_leader::StallWhenLeader),
        Behavior::SplitVote => Box::<split_vote::SplitVote>::default(),
        Behavior::ProposeEmpty => Box::new(propose_empty::ProposeEmpty::new(config)),
        Behavior::FalsifyHandover => Box::<falsify_handover::FalsifyHandover>::default(),
        Behavior::Censor { censored_validators } => {
            Box::new(censor::Censor::new(censored_validators.clone()))
        }
        Behavior::DelayBelowTimeout { timeout_fraction } => {
            Box::new(delay_below_timeout::DelayBelowTimeout::new(*timeout_fraction, config))
        }
        Behavior::RequestSwitches { rate } => {
            Box::new(request_switches::RequestSwitches::new(*rate))
        }
        Behavior::FalseAccusation { accused } => {
            Box::new(false_accusation::FalseAccusation::new(accused))
        }
        Behavior::VoteForEverything => Box::<vote_for_everything::VoteForEverything>::default(),
        Behavior::EquivocateLane => Box::<equivocate_lane::EquivocateLane>::default(),
        Behavior::InvalidBatches => Box::new(invalid_batches::InvalidBatches),
        Behavior::FalseHeights => Box::new(false_heights::FalseHeights),
        Behavior::Replay => Box::<replay::Replay>::default(),
        Behavior::SkipRecovery => Box::new(skip_recovery::SkipRecovery::new(config)),
    }
}
