//! The conditions of stream updates (R6).

use std::io;

use ahash::AHashMap;
use kiravale_types::governance::{RegistryIndex, RuleVersion};
use kiravale_types::stream::{
    AppliedUpdates, StreamId, StreamOutcome, StreamRejection, StreamState,
};
use kiravale_types::{Committee, MemberId, Position, PublicKey, Registry, Request};

use super::RequestIndex;

/// The last state of each stream that some consecutive entries change.
pub type StreamChanges = AHashMap<StreamId, StreamState>;

/// The streams at the next position of the block under construction.
pub struct StreamEvaluator<'a> {
    committee: &'a Committee,
    rules: RuleVersion,
    /// The changes of the ancestors that the index may lack, the newest first.
    ancestor_changes: Vec<&'a StreamChanges>,
    pub changes: StreamChanges,
    member_ids: AHashMap<RegistryIndex, Option<MemberId>>,
}

impl<'a> StreamEvaluator<'a> {
    pub fn new(
        committee: &'a Committee,
        rules: RuleVersion,
        ancestor_changes: Vec<&'a StreamChanges>,
    ) -> Self {
        let (changes, member_ids) = Default::default();
        Self { committee, rules, ancestor_changes, changes, member_ids }
    }

    /// Returns the id of `member`, which has the key `client`, or `None` for a candidate.
    pub fn find_writer(
        &mut self,
        client: &PublicKey,
        member: RegistryIndex,
        registry: &Registry,
    ) -> Option<MemberId> {
        *self
            .member_ids
            .entry(member)
            .or_insert_with(|| self.committee.find_member_id(registry.find_member_name(client)?))
    }

    /// Decides `request`, which no rule of R1 skips, and returns its entry at `position`.
    pub fn apply_request(
        &mut self,
        request: &Request,
        writer: MemberId,
        position: Position,
        registry: &Registry,
        index: &impl RequestIndex,
    ) -> io::Result<Request> {
        let (mut updates, mut next_states) = (Vec::with_capacity(1), Vec::with_capacity(1));
        for (update_index, mut update) in (0..).zip(request.iter_updates()) {
            // Before protocol 6, every update without an expected version may create its stream (G8).
            update.may_create |= self.rules <= RuleVersion::Fifth;
            let id = update.compute_stream_id(self.committee.get_ledger_id());
            let state = self.find_state(&id, index)?;
            let result = match registry.get_stream_grant(&id) {
                Some(&(grant, approval_position)) => {
                    grant.check_conditions(approval_position, &update, writer, state.as_ref())
                }
                None => update.check_conditions(writer, state.as_ref()),
            };
            match result {
                Ok(effect) => {
                    next_states.push((id, effect.build_state(&update, writer, position)));
                    updates.push(effect);
                }
                Err(reason) => {
                    let rejection = StreamRejection::new(update_index, reason, state.as_ref());
                    return Ok(request.with_outcome(&StreamOutcome::Rejected(rejection)));
                }
            }
        }
        self.changes.extend(next_states);
        Ok(request.with_outcome(&StreamOutcome::Applied(AppliedUpdates { writer, updates })))
    }

    pub fn find_state(
        &self,
        id: &StreamId,
        index: &impl RequestIndex,
    ) -> io::Result<Option<StreamState>> {
        let mut layers =
            std::iter::once(&self.changes).chain(self.ancestor_changes.iter().copied());
        match layers.find_map(|changes| changes.get(id)) {
            Some(state) => Ok(Some(*state)),
            None => index.find_stream(id),
        }
    }
}
