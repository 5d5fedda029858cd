//! Converts between the vote log and the validator's state.

use kiravale_kernel::{Verified, Voter};

use super::deferred::DeferredMessages;
use super::retransmission::Retransmission;
use super::{Validator, create_committed_instance};
use crate::chain::{CatchUp, Chain};
use crate::dissemination::Environment;
use crate::dissemination::Uplink;
use crate::dissemination::lane::Lanes;
use crate::evidence::{EvidencePool, VoteHistory};
use crate::instance::Context;
use crate::recovery::{LoggedStarts, Recovery, ReplayProgress, UNKNOWN_START_COUNTER, Witness};
use crate::reindexing::Reindexing;
use crate::switch_policy::SwitchPolicy;
use crate::{Action, Config, Message, Now, Record, RecoveredState, StateRecord, own_votes};

impl Validator {
    /// Restores a validator from its disk. It votes once D3 is complete.
    pub fn new(config: Config, recovered: RecoveredState, now: Now) -> Self {
        let RecoveredState { chain_state, head, records } = recovered;
        let (committee, own_index) = (config.committee.clone(), config.own_index);
        let mut context = Context {
            lanes: Lanes::new(&config, chain_state.cut.clone()),
            voter: Voter::new(
                committee.clone(),
                (own_index, config.key.clone()),
                config.parameters.term_length,
                chain_state.clone(),
            ),
            chain: Chain::new(chain_state, head, now.monotonic),
            switch_policy: SwitchPolicy::new(&committee),
            evidence: EvidencePool::new(&committee),
            env: Environment::new(config, now),
        };
        let records = records.unwrap_or_else(|| {
            // The new log never exists without the record of the loss (D4).
            let records = vec![Record::State(StateRecord::StateLost)];
            context.env.push_action(Action::RotateLog(records.clone()));
            records
        });
        let mut replay = Replay::default();
        let mut witness = Witness::new(&committee, own_index);
        for record in records {
            witness.restore_record(&record);
            replay.apply_record(&mut context, record);
        }
        let tree = &context.chain.tree;
        context.lanes.release_unused_batches(tree.iter_built_tips());
        context.voter.restore_accepted(|hash| tree.get_block(hash).map(|block| block.header));
        let mut validator = Self {
            instance: create_committed_instance(&context),
            pending_abort: None,
            deferred: DeferredMessages::new(own_index),
            uplink: Uplink::new(&context.env),
            heartbeat_timers: Default::default(),
            recovery: Recovery::new(&mut context.env, replay.starts),
            witness,
            vote_history: VoteHistory::default(),
            catch_up: CatchUp::default(),
            replay: ReplayProgress::new(&context),
            retransmission: Retransmission::new(&committee),
            is_rotation_requested: false,
            reindexing: committee.get_previous_set().map(|it| Reindexing::new(it, &committee)),
            early_input: Default::default(),
            stop_announced_at: None,
            context,
        };
        if replay.set_number != committee.get_number() {
            // The marker precedes every vote of this set.
            validator.rotate_log();
        }
        for message in replay.instance_messages {
            validator.route_to_instance(own_index, message);
        }
        validator
    }

    /// Starts a log file that restores everything above the committed head.
    pub(super) fn rotate_log(&mut self) {
        let committee = self.context.env.get_committee();
        let mut records = Vec::from_iter(Record::build_set_marker(committee));
        own_votes::append_records(&self.context.voter, &mut records);
        self.recovery.append_records(&mut records);
        self.witness.append_records(&mut records);
        self.context.evidence.append_records(&mut records);
        self.context.lanes.append_records(&mut records);
        self.context.chain.append_records(&mut records, committee.get_first_epoch());
        records.extend(self.context.chain.build_head_record(&self.context.voter));
        records.extend(
            self.instance.get_retained_messages(&self.context).into_iter().map(Record::from),
        );
        // The old file holds the committed blocks until the ledger is synced.
        let env = &mut self.context.env;
        env.request_sync();
        env.flush_sync();
        env.push_action(Action::RotateLog(records));
    }
}

/// What the log says beyond the [`Context`].
#[derive(Default)]
struct Replay {
    set_number: u64,
    starts: LoggedStarts,
    instance_messages: Vec<Message>,
}

impl Replay {
    fn apply_record(
        &mut self,
        Context { env, lanes, chain, voter, evidence, .. }: &mut Context,
        record: Record,
    ) {
        match record {
            Record::Batch(batch) => {
                if batch.get_id().owner == env.config.own_index {
                    let counter = batch.get_id().incarnation.start_counter;
                    self.starts.batch_counter = self.starts.batch_counter.max(counter);
                }
                lanes.restore_batch(env, batch)
            }
            Record::State(StateRecord::LogIdentity(identity)) => {
                self.starts.log_identity = Some(identity)
            }
            Record::State(StateRecord::Evidence(logged)) => evidence.restore_evidence(logged),
            Record::State(StateRecord::Witnessed { .. } | StateRecord::StoredHead(_)) => {}
            Record::State(StateRecord::Started(counter)) => {
                self.starts.start_counter = self.starts.start_counter.max(Some(counter))
            }
            Record::State(StateRecord::ValidatorSet(number)) => self.set_number = number,
            Record::State(StateRecord::StateLost) => self.starts.is_state_lost = true,
            Record::State(StateRecord::Rejoined(epoch, view)) => {
                self.starts.is_state_lost = false;
                voter.set_rejoin_slot(epoch, view);
            }
            Record::State(StateRecord::RejoinedAtBlock(epoch, height)) => {
                self.starts.is_state_lost = false;
                voter.set_rejoin_block(epoch, height);
            }
            Record::State(StateRecord::Reconstructed { slot, accepted }) => {
                self.starts.start_counter.get_or_insert(UNKNOWN_START_COUNTER);
                voter.set_reconstruction(slot, accepted)
            }
            Record::State(StateRecord::Block(block)) => chain.tree.restore_block(block),
            Record::State(StateRecord::Message(Message::Certificate(certificate)))
                if certificate.is_committing(env.get_committee()) =>
            {
                chain.restore_certificate(Verified::restore(certificate));
            }
            Record::State(StateRecord::Message(message)) => {
                own_votes::restore_vote(voter, &message);
                self.instance_messages.push(message);
            }
        }
    }
}
