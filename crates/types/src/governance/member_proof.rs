//! The offline proof that a key belongs to a member (G6).
//!
//! A recorded registration alone proves nothing: it may be another member's proposal that was
//! never approved. So a proof holds the entries that authorized the key, and those that authorized
//! their signers, back to the genesis file.

mod verification;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::verification::verify_member_proof;
use super::{
    GovernanceAction, GovernanceEntry, GovernanceError, Proposal, Registry, RuleVersion, SetMember,
};
use crate::committee::compute_quorum;
use crate::limits::MAX_KEY_REPLACEMENT_COUNT;
use crate::{Position, PublicKey, Request};

/// What a registry keeps to find the entries of each proof.
///
/// A set's hash covers only its keys, so a verifier that lacks later set changes accepts a head of
/// any set with the same keys, and judges all entries up to it by the earlier set. The *base set* is
/// the earliest for which that can happen: none of its validator keys is revoked.
#[derive(Debug, Default, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct ProofIndex {
    /// The entries that authorized each client and governance key that is not in the genesis file.
    keys: Arc<BTreeMap<PublicKey, Vec<Authorization>>>,
    /// By position, each open proposal's own entry and every member's last approval of it, even if
    /// that is withdrawn.
    proposals: BTreeMap<Position, (Authorization, BTreeMap<String, Authorization>)>,
    /// The entries that removed members of the current set, and so lowered the quorum.
    removals: Vec<Authorization>,
    /// The keys that a quorum has approved for a member, counting withdrawn approvals.
    reservations: Arc<BTreeMap<PublicKey, String>>,
    /// The members that a proof can show as removed during the current set, executed or not.
    provable_removals: BTreeSet<String>,
    /// The same for a proof that omits the set changes after the base set.
    base_set_removals: BTreeSet<String>,
    /// The members of the current set that are not in the base set.
    added_members: BTreeSet<String>,
    /// Like `reservations`, for approvals that are a quorum only without the members of those sets.
    /// [`RuleVersion::Second`] ignores them.
    reduced_quorum_reservations: Arc<BTreeMap<PublicKey, String>>,
}

/// A governance entry that proposes or approves an action.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Authorization {
    pub position: Position,
    pub signer: PublicKey,
}

impl Registry {
    /// Returns the positions of the entries that [`verify_member_proof`] needs for `key`.
    pub fn list_proof_positions(&self, key: &PublicKey) -> BTreeSet<Position> {
        let (mut positions, mut unproven_keys) = (BTreeSet::new(), vec![*key]);
        while let Some(key) = unproven_keys.pop() {
            let entries = self.proof_index.keys.get(&key).into_iter().flatten();
            let new_entries = entries.filter(|entry| positions.insert(entry.position));
            unproven_keys.extend(new_entries.map(|entry| entry.signer));
        }
        positions
    }

    /// Refuses an entry that would make a proof too long, or give one key proofs for two members. A
    /// proof cannot show that no approval was withdrawn, so a key that a quorum has ever approved
    /// for a member is reserved.
    pub(super) fn check_provability(
        &self,
        request: &Request,
        rules: RuleVersion,
    ) -> Result<(), GovernanceError> {
        let entry = GovernanceEntry::decode(request.get_payload());
        let signer = request.get_client();
        if let Ok(GovernanceEntry::Propose(GovernanceAction::ReplaceGovernanceKey {
            member, ..
        })) = &entry
            && self.find_member_name(&signer) == Some(member)
            && self.proof_index.count_replacements(signer) >= MAX_KEY_REPLACEMENT_COUNT
        {
            return Err(GovernanceError::ReplacementLimit);
        }
        let action = match &entry {
            Ok(GovernanceEntry::Propose(action)) => Some(action),
            Ok(GovernanceEntry::Approve(id)) => {
                self.proposals.iter().find(|open| open.get_id() == *id).map(|open| &open.action)
            }
            _ => None,
        };
        if matches!(action, Some(GovernanceAction::AddValidatorWithoutProof { .. }))
            && rules > RuleVersion::Third
        {
            return Err(GovernanceError::UnprovenAddition);
        }
        if let Some(
            GovernanceAction::AddValidator { member, keys, .. }
            | GovernanceAction::AddValidatorWithoutProof { member, keys, .. }
            | GovernanceAction::RotateValidatorKey { member, keys },
        ) = action
            && rules >= RuleVersion::Third
            && self.proof_index.is_reserved_for_other(&keys.public_key, member, rules)
        {
            return Err(GovernanceError::InvalidKey);
        }
        let is_taken = action.and_then(get_granted_key).is_some_and(|(key, member)| {
            self.proof_index.is_reserved_for_other(&key, member, rules)
                || (matches!(entry, Ok(GovernanceEntry::Approve(_)))
                    && self.keys.contains_key(&key))
        });
        if is_taken { Err(GovernanceError::InvalidKey) } else { Ok(()) }
    }

    /// Records `entry`, with which `member` has opened or approved `proposal`.
    pub(super) fn index_approval(
        &mut self,
        proposal: &Proposal,
        member: String,
        entry: Authorization,
    ) {
        let ProofIndex { provable_removals, base_set_removals, added_members, .. } =
            &self.proof_index;
        let quorum = self.get_approval_quorum();
        let proof_quorum = self.compute_quorum_without(provable_removals);
        let base_set_quorum = self.compute_quorum_without(&(base_set_removals | added_members));
        let is_open = |position| self.proposals.iter().any(|open| open.position == position);
        let index = &mut self.proof_index;
        let (opening, approvals) =
            index.proposals.entry(proposal.position).or_insert((entry, BTreeMap::new()));
        approvals.insert(member, entry);
        let is_provable = approvals.len() >= proof_quorum;
        let is_provable_in_base_set = approvals.len() >= base_set_quorum;
        if let GovernanceAction::RemoveValidator { member } = &proposal.action {
            index.provable_removals.extend(is_provable.then(|| member.clone()));
            index.base_set_removals.extend(is_provable_in_base_set.then(|| member.clone()));
        }
        // f members can be a quorum of the base set, so it reserves only a key whose holder has signed
        // a proof of possession for that member.
        let reserves_key = match proposal.action {
            GovernanceAction::AddValidatorWithoutProof { .. } => is_provable,
            _ => is_provable_in_base_set,
        };
        if !is_open(proposal.position) {
            let entries =
                approvals.values().chain([&*opening]).chain(&index.removals).copied().collect();
            index.record_action(&proposal.action, entries);
        } else if reserves_key && let Some((key, member)) = get_granted_key(&proposal.action) {
            let reservations = match approvals.len() >= quorum {
                true => &mut index.reservations,
                false => &mut index.reduced_quorum_reservations,
            };
            Arc::make_mut(reservations).insert(key, member.clone());
        }
        index.proposals.retain(|&position, _| is_open(position));
    }

    /// Returns the quorum of the current set without the members in `names`.
    fn compute_quorum_without(&self, names: &BTreeSet<String>) -> usize {
        let members = self
            .members
            .iter()
            .filter(|member| member.index.is_some() && !names.contains(&member.validator.name));
        compute_quorum(members.count().max(1))
    }
}

impl ProofIndex {
    /// Records a seal at which the members of `previous_set` were replaced by those of `next_set`.
    pub(super) fn start_next_set(&mut self, previous_set: &[SetMember], next_set: &[SetMember]) {
        self.removals.clear();
        self.provable_removals.clear();
        let is_added = |member: &&SetMember| self.added_members.contains(&member.name);
        let base_keys: BTreeSet<_> =
            previous_set.iter().filter(|it| !is_added(it)).map(|it| it.keys.public_key).collect();
        let added = next_set.iter().filter(|it| !base_keys.contains(&it.keys.public_key));
        self.added_members = added.map(|member| member.name.clone()).collect();
        if next_set.len() - self.added_members.len() < base_keys.len() {
            self.added_members.clear();
            self.base_set_removals.clear();
        }
    }

    /// Returns whether `rules` reserve `key` for a member other than `member`.
    fn is_reserved_for_other(&self, key: &PublicKey, member: &str, rules: RuleVersion) -> bool {
        let reduced_quorum_holder =
            self.reduced_quorum_reservations.get(key).filter(|_| rules >= RuleVersion::Third);
        self.reservations.get(key).into_iter().chain(reduced_quorum_holder).any(|it| it != member)
    }

    /// Counts the replacements without a quorum that led to the governance key `key`.
    fn count_replacements(&self, key: PublicKey) -> usize {
        let get_previous = |key: &PublicKey| match self.keys.get(key)?[..] {
            [entry] => Some(entry.signer),
            _ => None,
        };
        std::iter::successors(get_previous(&key), get_previous).count()
    }

    /// Records that `entries` executed `action`. For a proposal they include `removals`.
    pub(super) fn record_action(&mut self, action: &GovernanceAction, entries: Vec<Authorization>) {
        if let Some((key, _)) = get_granted_key(action) {
            Arc::make_mut(&mut self.keys).insert(key, entries);
        } else if matches!(action, GovernanceAction::RemoveValidator { .. }) {
            self.removals = entries;
        }
    }
}

/// Returns the client or governance key that `action` registers, with its member.
fn get_granted_key(action: &GovernanceAction) -> Option<(PublicKey, &String)> {
    match action {
        GovernanceAction::RegisterClient { member, key }
        | GovernanceAction::RegisterReadOnlyClient { member, key }
        | GovernanceAction::ReplaceGovernanceKey { member, key } => Some((key.public_key, member)),
        GovernanceAction::AddValidator { member, governance_key, .. }
        | GovernanceAction::AddValidatorWithoutProof { member, governance_key, .. } => {
            Some((*governance_key, member))
        }
        _ => None,
    }
}
