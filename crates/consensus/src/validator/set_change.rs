//! G4: the step into the next validator set. G5: the input of the sets before and after this one.

use std::sync::Arc;

use kiravale_types::{Batch, Committee, PublicKey, ValidatorIndex, ValidatorSet};

use super::deferred::DeferredMessages;
use super::retransmission::Retransmission;
use super::{Validator, create_committed_instance};
use crate::instance::Context;
use crate::reindexing::Reindexing;
use crate::{
    Announcement, Config, Event, FetchItem, LinkEvent, Message, Now, Recipient, Record,
    RelayHeader, Route, StateRecord, ValidatorKey,
};

impl Validator {
    /// Continues in `committee` under `key`, on the same vote log. The seal must be synced in the
    /// ledger, and the driver must still report the results of all earlier actions. It must drop each
    /// queued event that names a peer by its old index.
    ///
    /// It returns false and changes nothing unless the committed head is the seal that opens
    /// `committee`, and `key` is in that set.
    pub fn enter_next_set(
        &mut self,
        committee: Arc<Committee>,
        key: ValidatorKey,
        now: Now,
    ) -> bool {
        let Context { env, lanes, chain, voter, switch_policy, evidence } = &mut self.context;
        let Some(own_index) = committee.find_validator(&key.get_public_key()) else { return false };
        let Some(state) = voter.enter_next_set(committee.clone(), (own_index, key.clone())) else {
            return false;
        };
        let previous = env.config.committee.clone();
        let reindexing = &*self.reindexing.insert(Reindexing::new(&previous, &committee));
        let by_key = &reindexing.by_key;
        env.advance_time(now);
        env.count_branch("set_entered");
        env.log(Record::State(StateRecord::ValidatorSet(committee.get_number())));

        let config = Config { committee: committee.clone(), own_index, key, ..env.config.clone() };
        env.enter_next_set(config, reindexing);
        self.uplink.enter_next_set(env, lanes, reindexing);
        lanes.enter_next_set(env, (&previous, by_key), state.cut.clone());
        self.uplink.resend_to_rotated_peers(env, lanes, reindexing);

        chain.enter_next_set(state);
        switch_policy.enter_next_set(&committee, by_key);
        evidence.enter_next_set(&committee, by_key);
        self.witness.enter_next_set(own_index, by_key);
        self.recovery.enter_next_set(env, by_key);
        self.replay.enter_next_set(self.recovery.has_passed_check());
        voter.set_enabled(voter.is_enabled() && self.recovery.is_identity_known(env));
        (self.pending_abort, self.vote_history, self.catch_up) = Default::default();
        self.deferred = DeferredMessages::new(own_index);
        self.retransmission = Retransmission::new(&committee);
        self.heartbeat_timers = Default::default();
        self.start_instance(create_committed_instance(&self.context));

        for (sender, event) in self.early_input.take_events(self.context.env.get_time()) {
            self.handle_event(Event::Link(sender, event), now);
        }
        true
    }

    /// Converts an [`Event::Link`] of the current set into the event that names its peer by index, and
    /// returns any other event unchanged.
    pub fn resolve_event(&self, event: Event) -> Event {
        let Event::Link(sender, input) = event else { return event };
        let committee = self.context.env.get_committee();
        let is_current = input.get_set_number().is_none_or(|it| it == committee.get_number());
        match committee.find_validator(&sender).filter(|_| is_current) {
            Some(peer) => input.into_event(peer),
            None => Event::Link(sender, input),
        }
    }

    /// Runs after each commit. A key that is about to retire relays no batch (F7).
    pub(super) fn prepare_set_change(&mut self) {
        let Context { env, chain, .. } = &mut self.context;
        let committed = chain.get_committed();
        if !committed.registry.is_set_change_due() {
            return env.peers.set_retiring(Default::default());
        }
        let (committee, next_set) =
            (env.config.committee.clone(), committed.registry.compute_next_set());
        let continuing =
            next_set.iter().filter_map(|it| committee.find_validator(&it.keys.public_key));
        let validators = ValidatorSet::from_iter(committee.iter_validators());
        env.peers.set_retiring(validators.difference(continuing.collect()));
        if let Some(head) = chain.get_head().filter(|_| committed.is_set_retired) {
            env.count_branch("set_retired");
            env.send(Recipient::All, Message::Head(head.clone()));
            let own_name = &committee.get_validators()[env.config.own_index.as_usize()].name;
            if next_set.iter().all(|member| member.name != *own_name) {
                self.uplink.own_lane.reset(env, None);
            }
        }
    }

    /// Handles what [`Validator::resolve_event`] leaves: input of another set, or of a key outside this one.
    pub(super) fn handle_other_set_input(&mut self, sender: PublicKey, input: LinkEvent) {
        let Context { env, chain, .. } = &mut self.context;
        let (committee, set_number) = (env.get_committee(), input.get_set_number());
        let (peer, own_number) = (committee.find_validator(&sender), committee.get_number());
        match (peer, set_number) {
            (None, _) if committee.find_member(&sender).is_some() => {
                env.count_branch("retired_key_ignored")
            }
            (Some(peer), Some(number)) if number < own_number => {
                if number + 1 == own_number {
                    self.handle_previous_set_input(peer, input);
                }
            }
            _ if set_number > Some(own_number + 1) => {}
            _ => {
                // Before the seal the peer must seem silent, which starts the set exchange (G5).
                if let Some(peer) = peer.filter(|_| chain.get_committed().is_set_retired) {
                    env.peers.set_heard(peer, env.get_time());
                }
                self.early_input.insert(env, sender, input);
            }
        }
    }

    /// Takes what dissemination needs from a peer that has not entered this set. It returns `None`
    /// for any other input.
    fn handle_previous_set_input(&mut self, from: ValidatorIndex, input: LinkEvent) -> Option<()> {
        let (env, by_key) = (&mut self.context.env, &self.reindexing.as_ref()?.by_key);
        let message = match input {
            LinkEvent::Batch(batch, Route::Relay(header)) => {
                return self.handle_previous_set_relay(from, &batch, header);
            }
            LinkEvent::Message(_, Message::Heartbeat(mut heartbeat)) => {
                heartbeat.reindex(by_key);
                Message::Heartbeat(heartbeat)
            }
            LinkEvent::Message(_, Message::Announcements(announcements)) => {
                let reindex =
                    |it: Announcement| Some(Announcement { id: by_key.map_batch_id(it.id)?, ..it });
                Message::Announcements(announcements.into_iter().filter_map(reindex).collect())
            }
            // Committed batches are cached under the ids that their blocks have.
            LinkEvent::Message(_, Message::Fetch(mut items)) => {
                by_key.find_previous_index(env.config.own_index)?;
                items.retain(|item| matches!(item, FetchItem::Chain(..) | FetchItem::Block(_)));
                Message::Fetch(items)
            }
            _ => return None,
        };
        env.count_branch("previous_set_input_used");
        env.peers.set_heard(from, env.get_time());
        self.handle_peer_message(from, message);
        Some(())
    }

    /// F7: an assignment is verified and forwarded with the indexes under which it was signed.
    fn handle_previous_set_relay(
        &mut self,
        from: ValidatorIndex,
        batch: &Batch,
        header: RelayHeader,
    ) -> Option<()> {
        let (env, by_member) = (&mut self.context.env, &self.reindexing.as_ref()?.by_member);
        let previous = env.get_committee().get_previous_set()?;
        let link = (
            by_member.find_previous_index(from)?,
            by_member.find_previous_index(env.config.own_index)?,
        );
        let signed = batch.bind_to_set(previous)?;
        let batch = signed.carry_to_set(previous, env.get_committee())?;
        if env.require_valid(from, header.verify_assignment(previous, *signed.get_id(), link)) {
            env.count_branch("previous_set_relay_used");
            let recipients = by_member.map_set(header.recipients);
            self.handle_assigned_batch(from, &batch, header, recipients);
        }
        Some(())
    }
}
