//! Polls a validator, checks its actions against the invariants, and performs them.

use std::rc::Rc;

use kiravale_consensus::{
    Action, Event, Message, Parameters, Recipient, Record, Route, StateRecord,
};

use super::ledger::LedgerOperation;
use super::log_writer::LogOperation;
use super::process::Process;
use super::{Job, Node};
use crate::Violation;
use crate::invariants::DurableState;
use crate::network::{Packet, Payload};
use crate::scheduler::Task;
use crate::trace::describe_action;
use crate::validator_sets::Membership;
use crate::world::World;

/// The most blocks that a builder may hold: the accept window (O2), and as many again for forks.
const MAX_BUILT_BLOCK_COUNT: usize = 2 * Parameters::ACCEPT_WINDOW as usize;

impl Node {
    pub(super) fn poll_process(&mut self, world: &mut World) -> Result<(), Violation> {
        let Some(mut process) = self.process.take() else { return Ok(()) };
        let result = self.perform_poll(&mut process, world);
        self.process = Some(process);
        if result? {
            world.record(Some(self.id), || Some("loses power before that action".to_owned()));
            self.crash_trigger = None;
            self.lose_power(world);
        }
        Ok(())
    }

    /// Returns whether the crash trigger fired.
    fn perform_poll(
        &mut self,
        process: &mut Process,
        world: &mut World,
    ) -> Result<bool, Violation> {
        let now = self.read_clocks(process, world);
        let Some(actions) = process.poll_validator(now, self.behavior.is_some(), world)? else {
            return Ok(false);
        };
        self.check_process(process, world)?;
        for action in actions {
            world.record(Some(self.id), || describe_action(&action));
            if self.crash_trigger.as_mut().is_some_and(|trigger| trigger(&action)) {
                return Ok(true);
            }
            self.check_action(&action, process, world)?;
            process.seen_offenses.record_action(&action);
            self.perform_action(action, process, world);
        }
        process.schedule_log_write(&self.disk, world);
        Ok(false)
    }

    fn check_process(&self, process: &Process, world: &World) -> Result<(), Violation> {
        let faulty = world.invariants.faulty;
        if faulty.contains(self.index) {
            return Ok(());
        }
        let accused = process.validator.get_diagnostics().faulty_peers;
        let accused = process.membership.set.get_members(accused).difference(faulty);
        if let Some(peer) = accused.iter().next() {
            return Err(Violation::FalseAccusation { observer: self.index, peer });
        }
        let max_item_count =
            world.settings.max_item_count_per_validator * world.settings.validator_count;
        for (count, limit) in [
            (process.count_buffered_items(), max_item_count),
            (process.ledger.get_built_count(), MAX_BUILT_BLOCK_COUNT),
        ] {
            if count > limit {
                return Err(Violation::MemoryBound { validator: self.index, count, limit });
            }
        }
        Ok(())
    }

    fn check_action(
        &mut self,
        action: &Action,
        process: &Process,
        world: &mut World,
    ) -> Result<(), Violation> {
        let ledger_height = self.disk.get_synced_height();
        let durable = DurableState {
            log_files: &process.log.files,
            synced_votes: &self.disk.synced_votes,
            ledger_height,
        };
        let (invariants, membership) = (&mut world.invariants, &process.membership);
        match action {
            Action::Send(Recipient::One(peer), _) | Action::SendBatch(Recipient::One(peer), ..)
                if *peer == membership.own_index =>
            {
                Err(Violation::Contract(format!("validator {peer} sends to itself")))
            }
            Action::Send(_, Message::Match(statement))
                if statement.signer == membership.own_index
                    && process.is_damage_known
                    && !invariants.faulty.contains(self.index) =>
            {
                Err(Violation::MatchWhileDamaged(self.index))
            }
            Action::Send(_, message) => {
                self.is_state_lost &=
                    self.behavior.is_some() || !matches!(message, Message::Vote(_));
                invariants.check_message(membership, message, &durable)
            }
            Action::SendBatch(_, batch, ..) => invariants.check_batch(membership, batch),
            Action::Commit(head) => invariants.check_commit(membership, head, &durable),
            Action::Log(Record::State(StateRecord::StateLost))
                if !self.is_state_lost && !invariants.faulty.contains(self.index) =>
            {
                Err(Violation::FalseStateLoss(self.index))
            }
            _ => Ok(()),
        }
    }

    fn perform_action(&self, action: Action, process: &mut Process, world: &mut World) {
        match action {
            Action::Send(recipient, message) => self.send(
                &process.membership,
                (recipient, Route::Direct),
                Payload::Message(message),
                world,
            ),
            Action::SendBatch(recipient, batch, route, _) => {
                self.send(&process.membership, (recipient, route), Payload::Batch(batch), world)
            }
            Action::Log(record) => {
                process.record_count += 1;
                process.push_log_operation(LogOperation::Append(record));
            }
            Action::Sync(ticket) => process.push_log_operation(LogOperation::Sync(ticket)),
            Action::RotateLog(records) => {
                process.push_log_operation(LogOperation::Rotate(records, process.commit_height));
            }
            Action::VerifyBatch { batch, .. } => {
                let event = Event::BatchVerified {
                    id: *batch.get_id(),
                    is_valid: world.verify_batch(&batch, &process.membership.set.committee),
                };
                let latency = world.scheduler.draw_duration(world.settings.max_compute_latency);
                let due_at = world.scheduler.get_now() + latency + process.verification_delay;
                let task = Task::Run(self.id, self.start_count, Job::Report(Box::new(event)));
                world.scheduler.schedule_at(due_at, task);
            }
            Action::Build(id, draft) => {
                process.push_ledger_operation(LedgerOperation::Build(id, draft), world);
            }
            Action::Commit(head) => {
                process.commit_height = process.commit_height.max(head.header.height);
                process.push_ledger_operation(LedgerOperation::Commit(head), world);
            }
            Action::DiscardBlocks(hashes) => {
                process.push_ledger_operation(LedgerOperation::Discard(hashes), world)
            }
            Action::Refuse(requests, _) => {
                world.refusing_nodes.push(self.id);
                world.refused_keys.extend(requests.iter().map(|request| request.get_key()));
            }
            Action::CatchUp { sources, .. } => {
                if !std::mem::replace(&mut process.is_downloading, true) {
                    let latency = 4 * world.settings.max_link_delay;
                    let members = sources.iter().map(|&it| process.membership.set.get_member(it));
                    process.schedule_job(latency, Job::Download(members.collect()), world);
                }
            }
            Action::CheckLedger { .. } => {
                process.push_ledger_operation(LedgerOperation::Check, world)
            }
        }
    }

    /// Sends to every node that has a recipient's key.
    fn send(
        &self,
        Membership { set, own_index }: &Membership,
        (recipient, route): (Recipient, Route),
        payload: Payload,
        world: &mut World,
    ) {
        let payload = Rc::new(payload);
        for destination in 0..world.network.get_node_count() {
            let Some(peer) = set.find_index(world.network.get_validator(destination)) else {
                continue;
            };
            if peer != *own_index && [Recipient::All, Recipient::One(peer)].contains(&recipient) {
                let packet = Packet {
                    source: self.id,
                    destination,
                    set_number: set.get_number(),
                    route,
                    payload: payload.clone(),
                };
                world.network.send(packet, &mut world.scheduler);
            }
        }
    }
}
