//! The return to optimistic mode.
//!
//! - A BFT epoch begins: re-read the whole ledger (S1).
//! - Every validator has kept up for its observation window: extend that read to the head (S1).
//! - The ledger is intact: sign Match, or Ready (S2).
//! - A flag, damage or a failed challenge: sign no Ready until its range is served correctly (S2).
//! - Every validator has a recent Match, and q of them are Ready: a seal is permitted (S3).

mod blockers;
mod observation;
mod own_ledger;
mod seal;
mod sequencer_choice;
mod set_change;
mod suspicion;

use std::time::Duration;

use kiravale_kernel::Voter;
use kiravale_kernel::seal::{
    are_matches_sufficient, get_seed_input, is_match_recent, iter_unsuspended,
};
use kiravale_types::{
    ChainState, Committee, Digest, Height, LedgerMatch, Mode, PositionRange, Seal, Signed,
    ValidatorIndex, ValidatorSet,
};

pub(crate) use self::blockers::list_blockers;
pub(crate) use self::observation::Observation;
use self::own_ledger::{OwnLedger, RereadCauses};
use self::seal::is_min_duration_over;
pub(crate) use self::seal::is_seal_acceptable;
use self::sequencer_choice::choose_sequencer;
pub(crate) use self::sequencer_choice::{can_replace_slow_sequencer, find_elected_delay};
pub(crate) use self::set_change::build_set_change;
use self::suspicion::Suspicions;
use crate::chain::Chain;
use crate::dissemination::Environment;
use crate::dissemination::peers::find_slow_candidacy_delay;
use crate::policy::CHECK_LEAD_TIME;
use crate::reindexing::IndexMap;
use crate::{DamageReport, Message, Recipient};

pub(crate) struct SwitchPolicy {
    pub observation: Observation,
    pub own_ledger: OwnLedger,
    pub suspicions: Suspicions,
    /// The validators that uncommitted evidence accuses.
    accused: ValidatorSet,
    /// Per validator, its latest statement about a block that is not known to have committed.
    unconfirmed: Vec<Option<Signed<LedgerMatch>>>,
    /// Per validator, its latest statement about a committed block.
    confirmed: Vec<Option<Signed<LedgerMatch>>>,
    /// The result of a check. It is signed at the next poll, unless damage is found first.
    unsigned_match: Option<LedgerMatch>,
    own_match: Option<LedgerMatch>,
    /// Whether S3 and S4 permit this validator to propose a seal on its committed state.
    pub can_seal: bool,
    seal_due_since: Option<Duration>,
}

impl SwitchPolicy {
    pub fn new(committee: &Committee) -> Self {
        Self {
            observation: Observation::new(committee),
            own_ledger: OwnLedger::default(),
            suspicions: Suspicions::new(committee),
            accused: ValidatorSet::default(),
            unconfirmed: vec![None; committee.get_size()],
            confirmed: vec![None; committee.get_size()],
            unsigned_match: None,
            own_match: None,
            can_seal: false,
            seal_due_since: None,
        }
    }

    /// S3: returns since when a seal has been pending work, which a leader must not leave undone.
    pub fn get_seal_due_since(&self) -> Option<Duration> {
        self.seal_due_since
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
            self.suspicions.record_match(from);
            self.unconfirmed[from.as_usize()] = Some(statement);
        }
    }

    /// T3: a report withdraws its sender's earlier statements.
    pub fn handle_damage_report(
        &mut self,
        chain: &Chain,
        from: ValidatorIndex,
        report: &DamageReport,
    ) {
        if self.suspicions.record_report(from, report, chain.get_committed()) {
            self.withdraw_matches(from);
        }
    }

    pub fn handle_own_damage(&mut self, env: &mut Environment, range: PositionRange) {
        env.count_branch("damage_found");
        self.own_ledger.record_damage(env, range);
        self.withdraw_own_matches(env);
    }

    /// T4.
    pub fn handle_challenge(
        &mut self,
        chain: &Chain,
        peer: ValidatorIndex,
        range: PositionRange,
        is_passed: bool,
    ) {
        self.suspicions.record_challenge(peer, range, is_passed, chain.get_committed());
        if !is_passed {
            self.observation.restart_window(peer);
        }
    }

    /// `checked` is the block up to which the ledger is intact, or `None` if the check failed.
    pub fn handle_ledger_checked(
        &mut self,
        env: &mut Environment,
        chain: &Chain,
        voter: &Voter,
        checked: Option<(Height, Digest)>,
    ) {
        let causes = get_reread_causes(&self.own_ledger, env, chain, voter);
        let height = checked.map(|(height, _)| height);
        let check = self.own_ledger.finish_check(height, chain.get_committed(), causes);
        let Some(((epoch, started_at), (height, head))) = check.zip(checked) else {
            env.count_branch("ledger_check_yields_no_match");
            return self.withdraw_own_matches(env);
        };
        let statement = LedgerMatch {
            epoch,
            height,
            head,
            checked_at: started_at,
            is_ready: false,
            round_trips_ms: Vec::new(),
        };
        self.unsigned_match = Some(statement);
    }

    pub fn poll(
        &mut self,
        env: &mut Environment,
        chain: &Chain,
        voter: &Voter,
        accused: ValidatorSet,
        leader: ValidatorIndex,
    ) {
        let committed = chain.get_committed();
        self.accused = accused;
        self.own_ledger.poll_report(env);
        if let Some(statement) = self.unsigned_match.take() {
            self.send_match(env, committed, statement);
        }
        self.suspicions.record_flags(committed, env.config.own_index);
        if committed.mode != Mode::Bft || !voter.is_enabled() {
            (self.can_seal, self.seal_due_since) = (false, None);
            return;
        }
        self.confirm_matches(env, chain);
        self.can_seal = self.is_seal_permitted(env, committed);
        let since = self.seal_due_since.unwrap_or(env.get_time());
        // S3: a faulty validator can withhold its Match from the leader alone. A false report of a faulty
        // leader achieves no more than withholding its own Match.
        let is_due =
            committed.registry.is_set_change_due() || (self.can_seal && can_peer_seal(env, leader));
        self.seal_due_since = is_due.then_some(since);
        // S1: a read of this epoch would not count in the next set, and would delay the one that does.
        if env.config.parameters.pin_bft_mode || committed.registry.is_set_change_due() {
            return;
        }
        let remaining = self.observation.get_longest_remaining(env, committed);
        let is_ready = remaining.is_zero() && !self.has_objection(committed);
        if let Some(statement) = self.own_match.take_if(|statement| statement.is_ready != is_ready)
        {
            self.send_match(env, committed, statement);
        }
        let is_check_useful =
            is_min_duration_over(committed, env.now.wall.saturating_add(CHECK_LEAD_TIME))
                && (remaining <= CHECK_LEAD_TIME
                    || self.count_ready_peers(env, committed)
                        >= env.get_committee().get_weak_quorum());
        let is_seal_possible = iter_unsuspended(committed).all(|validator| {
            !committed.validators[validator.as_usize()].conduct.is_rotation_required()
        });
        let causes = get_reread_causes(&self.own_ledger, env, chain, voter);
        self.own_ledger.poll_check(env, causes, is_check_useful && is_seal_possible);
    }

    /// Returns a seal for a block on `parent`, if S3 and S4 permit one.
    pub fn build_seal(&self, env: &Environment, parent: &ChainState) -> Option<Seal> {
        self.is_seal_permitted(env, parent).then(|| {
            let matches: Vec<_> = self.iter_matches(parent).cloned().collect();
            Seal {
                sequencer: choose_sequencer(env.get_committee(), parent, &matches),
                seed_proof: env.prove_vrf(&get_seed_input(parent)),
                matches,
            }
        })
    }

    /// S3: a validator that restarted or caught up does not know every recent head. A false one would
    /// end its term, so it takes an unknown head only if any successor could seal.
    fn confirm_matches(&mut self, env: &Environment, chain: &Chain) {
        let is_last_blocker = !self.can_seal
            && iter_unsuspended(chain.get_committed()).all(|peer| can_peer_seal(env, peer));
        for (unconfirmed, confirmed) in self.unconfirmed.iter_mut().zip(&mut self.confirmed) {
            let Some(Signed { body, .. }) = unconfirmed else { continue };
            let is_confirmed = match chain.get_recent_head(body.height) {
                Some(head) => head == body.head,
                None => is_last_blocker && body.height <= chain.get_height(),
            };
            if is_confirmed {
                *confirmed = unconfirmed.take();
            }
        }
    }

    fn is_seal_permitted(&self, env: &Environment, parent: &ChainState) -> bool {
        let timestamp = env.choose_timestamp(parent.header.timestamp);
        // A flag would abort the new epoch at once.
        self.accused.is_empty()
            && is_min_duration_over(parent, timestamp)
            && are_matches_sufficient(
                env.get_committee(),
                parent,
                timestamp,
                self.iter_matches(parent),
            )
            // The Matches may be older than a partition or a crash, which would abort the new epoch.
            && self.observation.get_longest_remaining(env, parent).is_zero()
    }

    fn iter_matches(
        &self,
        state: &ChainState,
    ) -> impl Iterator<Item = &Signed<LedgerMatch>> + Clone {
        iter_unsuspended(state)
            .filter_map(|validator| self.confirmed[validator.as_usize()].as_ref())
    }

    fn has_objection(&self, committed: &ChainState) -> bool {
        iter_unsuspended(committed).any(|peer| self.find_objection(peer).is_some())
    }

    fn withdraw_matches(&mut self, signer: ValidatorIndex) {
        self.unconfirmed[signer.as_usize()] = None;
        self.confirmed[signer.as_usize()] = None;
    }

    fn withdraw_own_matches(&mut self, env: &Environment) {
        (self.unsigned_match, self.own_match) = (None, None);
        self.withdraw_matches(env.config.own_index);
    }

    fn count_ready_peers(&self, env: &Environment, committed: &ChainState) -> usize {
        let statements = self.confirmed.iter().flatten().map(|statement| &statement.body);
        statements
            .filter(|body| body.is_ready && is_match_recent(body, committed.epoch, env.now.wall))
            .count()
    }

    /// Signs `statement` with the current readiness and round trips.
    fn send_match(
        &mut self,
        env: &mut Environment,
        committed: &ChainState,
        mut statement: LedgerMatch,
    ) {
        if !is_match_recent(&statement, committed.epoch, env.now.wall) {
            return;
        }
        statement.is_ready = self.observation.get_longest_remaining(env, committed).is_zero()
            && !self.has_objection(committed);
        // S5: a slow disk delays every vote as a long link does.
        let sync_duration = env.backlog.get_sync_duration(env.get_time());
        let disk_delay =
            sync_duration * u32::from(env.timing.is_disk_slow(&env.peers, sync_duration));
        let round_trips = env
            .get_committee()
            .iter_validators()
            .map(|peer| env.peers.get_round_trip(peer) + disk_delay);
        let saturate_ms = |time: Duration| time.as_millis().try_into().unwrap_or(u16::MAX);
        statement.round_trips_ms = round_trips.map(saturate_ms).collect();
        statement.round_trips_ms[env.config.own_index.as_usize()] =
            find_slow_candidacy_delay(env).map_or(0, saturate_ms);
        self.own_match = Some(statement.clone());
        let signed = env.sign(statement);
        env.send(Recipient::All, Message::Match(signed.clone()));
        self.unconfirmed[env.config.own_index.as_usize()] = Some(signed);
        env.request_poll();
    }

    /// G4: drops the Matches, and keeps what is known of the own ledger and of continuing keys.
    pub fn enter_next_set(&mut self, committee: &Committee, by_key: &IndexMap) {
        let Self { observation, own_ledger, suspicions, .. } =
            std::mem::replace(self, Self::new(committee));
        (self.observation, self.own_ledger, self.suspicions) =
            (observation, own_ledger, suspicions);
        self.observation.reindex(by_key);
        self.suspicions.reindex(by_key);
    }
}

/// Returns the last report of `peer`, or `true` for this validator.
fn can_peer_seal(env: &Environment, peer: ValidatorIndex) -> bool {
    peer == env.config.own_index || env.peers.get_heartbeat(peer).is_some_and(|it| it.can_seal)
}

fn get_reread_causes(
    own_ledger: &OwnLedger,
    env: &Environment,
    chain: &Chain,
    voter: &Voter,
) -> RereadCauses {
    own_ledger.get_causes(
        env,
        chain.get_committed(),
        voter.get_rejoin_slot().map(|(epoch, _)| epoch),
    )
}
