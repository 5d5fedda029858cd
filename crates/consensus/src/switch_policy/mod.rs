//! The return to optimistic mode.
//!
//! - Every validator has kept up for its observation window: re-read the ledger (S1).
//! - The ledger is intact: sign Match, or Ready (S2).
//! - Every validator has a recent Match, and q of them are Ready: a seal is permitted (S3).

mod observation;
mod seal;
mod sequencer_choice;

use std::time::Duration;

use kiravale_types::{
    ChainState, Committee, Digest, Epoch, Height, LedgerMatch, Mode, Seal, Signed, Timestamp,
    ValidatorIndex, View, VrfInput,
};

pub(crate) use self::observation::Observation;
pub(crate) use self::seal::is_seal_valid;
use self::seal::{are_matches_sufficient, is_min_duration_over};
use self::sequencer_choice::choose_sequencer;
use crate::chain::Chain;
use crate::environment::Environment;
use crate::voter::Voter;
use crate::{Action, Message, Recipient};

/// The time between two checks of the ledger, and between two statements.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A check starts this long before the last observation window ends.
const CHECK_LEAD_TIME: Duration = Duration::from_millis(500);

pub(crate) struct SwitchPolicy {
    pub observation: Observation,
    /// Per validator, its latest statement about a block that this validator has not committed.
    unconfirmed: Vec<Option<Signed<LedgerMatch>>>,
    /// Per validator, its latest statement about a committed block.
    confirmed: Vec<Option<Signed<LedgerMatch>>>,
    running_check: Option<RunningCheck>,
    check_at: Duration,
    /// The epoch in which the whole ledger was last re-read.
    fully_checked_epoch: Option<Epoch>,
    own_match: Option<LedgerMatch>,
    seal_permitted_since: Option<Duration>,
}

struct RunningCheck {
    epoch: Epoch,
    started_at: Timestamp,
    is_full: bool,
}

impl SwitchPolicy {
    pub fn new(committee: &Committee) -> Self {
        Self {
            observation: Observation::new(committee),
            unconfirmed: vec![None; committee.get_size()],
            confirmed: vec![None; committee.get_size()],
            running_check: None,
            check_at: Duration::ZERO,
            fully_checked_epoch: None,
            own_match: None,
            seal_permitted_since: None,
        }
    }

    pub fn get_seal_permitted_since(&self) -> Option<Duration> {
        self.seal_permitted_since
    }

    pub fn handle_match(
        &mut self,
        env: &mut Environment,
        from: ValidatorIndex,
        statement: Signed<LedgerMatch>,
    ) {
        let committee = env.get_committee();
        let is_valid = statement.signer == from
            && statement.body.round_trips_ms.len() == committee.get_size()
            && committee.verify(&statement);
        if env.require_valid(from, is_valid) {
            self.unconfirmed[from.as_usize()] = Some(statement);
        }
    }

    pub fn handle_ledger_checked(
        &mut self,
        env: &mut Environment,
        chain: &Chain,
        height: Height,
        head: Digest,
    ) {
        let Some(RunningCheck { epoch, started_at, is_full }) = self.running_check.take() else {
            return;
        };
        if is_full {
            self.fully_checked_epoch = Some(epoch);
        }
        let statement = LedgerMatch {
            epoch,
            height,
            head,
            checked_at: started_at,
            is_ready: false,
            round_trips_ms: Vec::new(),
        };
        self.send_match(env, chain.get_committed(), statement);
    }

    pub fn poll(&mut self, env: &mut Environment, chain: &Chain, voter: &Voter) {
        let committed = chain.get_committed();
        if committed.mode != Mode::Bft || !voter.is_enabled() {
            self.seal_permitted_since = None;
            return;
        }
        for (unconfirmed, confirmed) in self.unconfirmed.iter_mut().zip(&mut self.confirmed) {
            if let Some(statement) =
                unconfirmed.take_if(|statement| statement.body.height <= chain.get_height())
                && chain.get_recent_head(statement.body.height) == Some(statement.body.head)
            {
                *confirmed = Some(statement);
            }
        }
        let since = self.seal_permitted_since.unwrap_or(env.get_time());
        self.seal_permitted_since = self.is_seal_permitted(env, committed).then_some(since);
        if env.config.parameters.pin_bft_mode {
            return;
        }
        let remaining = self.observation.get_longest_remaining(env, committed);
        if let Some(statement) =
            self.own_match.take_if(|statement| statement.is_ready != remaining.is_zero())
        {
            self.send_match(env, committed, statement);
        }
        let is_check_useful =
            is_min_duration_over(committed, env.now.wall.saturating_add(CHECK_LEAD_TIME))
                && (remaining <= CHECK_LEAD_TIME
                    || self.count_ready_peers(env, committed)
                        >= env.get_committee().get_weak_quorum());
        if is_check_useful
            && self.running_check.is_none()
            && env.is_interval_due(&mut self.check_at, CHECK_INTERVAL)
        {
            let epoch = Some(committed.epoch);
            let is_full = voter.get_rejoin_epoch() == epoch && self.fully_checked_epoch != epoch;
            self.running_check =
                Some(RunningCheck { epoch: committed.epoch, started_at: env.now.wall, is_full });
            env.push_action(Action::CheckLedger { is_full });
        }
    }

    /// Returns a seal for a block on `parent`, if S3 and S4 permit one.
    pub fn build_seal(&self, env: &Environment, parent: &ChainState) -> Option<Seal> {
        self.is_seal_permitted(env, parent).then(|| {
            let matches: Vec<_> = self.confirmed.iter().flatten().cloned().collect();
            Seal {
                sequencer: choose_sequencer(env.get_committee(), parent, &matches),
                seed_proof: env.prove_vrf(&get_seed_input(parent)),
                matches,
            }
        })
    }

    fn is_seal_permitted(&self, env: &Environment, parent: &ChainState) -> bool {
        let timestamp = env.now.wall.max(parent.header.timestamp);
        is_min_duration_over(parent, timestamp)
            && are_matches_sufficient(
                env.get_committee(),
                parent,
                timestamp,
                self.confirmed.iter().flatten(),
            )
    }

    fn count_ready_peers(&self, env: &Environment, committed: &ChainState) -> usize {
        let statements = self.confirmed.iter().flatten().map(|statement| &statement.body);
        statements
            .filter(|body| {
                body.is_ready && seal::is_match_recent(body, committed.epoch, env.now.wall)
            })
            .count()
    }

    /// Signs `statement` with the current readiness and round trips.
    fn send_match(
        &mut self,
        env: &mut Environment,
        committed: &ChainState,
        mut statement: LedgerMatch,
    ) {
        if !seal::is_match_recent(&statement, committed.epoch, env.now.wall) {
            return;
        }
        statement.is_ready = self.observation.get_longest_remaining(env, committed).is_zero();
        let round_trips =
            env.get_committee().iter_validators().map(|peer| env.peers.get_round_trip(peer));
        statement.round_trips_ms =
            round_trips.map(|time| time.as_millis().try_into().unwrap_or(u16::MAX)).collect();
        self.own_match = Some(statement.clone());
        let signed = env.sign(statement);
        env.send(Recipient::All, Message::Match(signed.clone()));
        self.unconfirmed[env.config.own_index.as_usize()] = Some(signed);
        env.request_poll();
    }
}

/// B6: the proposer of a seal cannot grind the seed, because the input is fixed.
fn get_seed_input(parent: &ChainState) -> VrfInput {
    VrfInput { epoch: parent.epoch, view: View(0), seed: parent.seed }
}
