//! G4: key rotations. The links of a next key are open before its seal.

use std::rc::Rc;
use std::time::Duration;

use kiravale_consensus::{Event, LinkEvent, Now, ValidatorKey};
use kiravale_types::governance::{GovernanceAction, GovernanceEntry, ValidatorKeys};
use kiravale_types::{Committee, SecretKey, ValidatorIndex};
use rand::RngExt;

use super::faults::FaultTask;
use super::item::Item;
use super::validator::Process;
use super::{Environment, Simulation, Task};
use crate::validator_sets::format_member_name;

/// How often the members look for the proposal.
const APPROVAL_INTERVAL: Duration = Duration::from_millis(500);
/// From the append of a seal until it and the history of sets are synced.
const SEAL_SYNC_DURATION: Duration = Duration::from_millis(20);

impl Simulation {
    pub(super) fn propose_rotation(&mut self, validator: ValidatorIndex) {
        let key = SecretKey::from_seed(self.env.scheduler.rng.random());
        let (member, keys) = (format_member_name(validator), ValidatorKeys::derive(&key));
        let action = GovernanceAction::RotateValidatorKey { member, keys };
        self.env.rotated_keys.push(key);
        self.submit_entries(0..1, &GovernanceEntry::Propose(action.clone()));
        self.approve_proposal(Box::new(action));
    }

    pub(super) fn approve_proposal(&mut self, action: Box<GovernanceAction>) {
        let state = self.env.ledger.get_state();
        let proposal =
            state.registry.iter_proposals(state.header.timestamp).find(|it| it.action == *action);
        if let Some(id) = proposal.map(|proposal| proposal.get_id()) {
            return self.submit_entries(1..self.processes.len(), &GovernanceEntry::Approve(id));
        }
        let time = self.env.get_now() + APPROVAL_INTERVAL;
        self.env.scheduler.schedule_at(time, Task::Fault(FaultTask::Approve(action)));
    }

    fn submit_entries(&mut self, members: std::ops::Range<usize>, entry: &GovernanceEntry) {
        let Environment { consortium, scheduler, .. } = &mut self.env;
        let keys = consortium.governance_keys[members].iter();
        let requests =
            keys.map(|key| consortium.sign_governance_entry(key, scheduler.rng.random(), entry));
        if let Some(process) = self.processes.iter_mut().flatten().next() {
            process.push_event(Event::Requests(requests.collect()), &mut self.env);
        }
    }
}

impl Environment {
    pub(super) fn get_validator_key(
        &self,
        committee: &Committee,
        validator: ValidatorIndex,
    ) -> ValidatorKey {
        let mut keys = self.rotated_keys.iter();
        let rotated =
            keys.find(|key| committee.get_public_key(validator) == Some(&key.get_public_key()));
        rotated.unwrap_or(&self.consortium.validator_keys[validator.as_usize()]).clone().into()
    }
}

impl Process {
    /// Runs after each round's poll.
    pub(super) fn enter_next_set(&mut self, now: Now, env: &mut Environment) {
        let core = &mut self.core;
        let next =
            env.ledger.sets.get(core.validator.get_config().committee.get_number() as usize + 1);
        let Some(next) = next.filter(|it| it.get_first_height().0 <= self.ledger.height as u64 + 1)
        else {
            return;
        };
        let synced_at = *core.seal_synced_at.get_or_insert(env.get_now() + SEAL_SYNC_DURATION);
        if synced_at <= env.get_now() {
            if !core.validator.enter_next_set(
                next.clone(),
                env.get_validator_key(next, self.id.validator),
                now,
            ) {
                return;
            }
            core.adversary.enter_next_set(core.validator.get_config());
            core.seal_synced_at = None;
        }
        self.schedule_round(synced_at, env);
    }

    /// Returns the event for `item`, which `peer` sent in `set`, unless the own key of that set is retired.
    pub(super) fn resolve_item(
        &self,
        peer: ValidatorIndex,
        set: &Committee,
        item: Item,
    ) -> Option<Event> {
        let (own_set, own_index) = (&self.core.validator.get_config().committee, self.id.validator);
        if set.get_number() < own_set.get_number()
            && set.get_public_key(own_index) != own_set.get_public_key(own_index)
        {
            return None;
        }
        let input = match item {
            Item::Message(message) => {
                LinkEvent::Message(message.get_set_number(set), Rc::unwrap_or_clone(message))
            }
            Item::Batch(batch, route, _) => LinkEvent::Batch(batch, route),
        };
        Some(self.core.validator.resolve_event(Event::Link(*set.get_public_key(peer)?, input)))
    }
}
