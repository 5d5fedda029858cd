//! Proposals and their approvals.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use super::{EntryLocation, GovernanceAction, GovernanceError, MemberStatus, Registry};
use crate::committee::compute_quorum;
use crate::limits::MAX_OPEN_PROPOSAL_COUNT;
use crate::{Digest, Position, Timestamp};

const PROPOSAL_LIFETIME: Duration = Duration::from_secs(30 * 24 * 3600);

/// An action that waits for the approval of a quorum of members.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Proposal {
    /// The position of the entry that opened it.
    pub position: Position,
    /// What it does.
    #[serde(flatten)]
    pub action: GovernanceAction,
    /// The name of the member that opened it.
    pub proposer: String,
    /// The names of the members that approve it.
    pub approvals: Vec<String>,
    /// No block with a later timestamp records an approval.
    pub expires_at: Timestamp,
}

/// The existing member or auditor that an action changes, by name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Subject<'a> {
    Member(&'a str),
    Auditor(&'a str),
}

impl GovernanceAction {
    /// An addition has no subject: it states the keys that get the name.
    fn get_subject(&self) -> Option<Subject<'_>> {
        match self {
            Self::RegisterClient { member, .. }
            | Self::RegisterReadOnlyClient { member, .. }
            | Self::LabelClient { member, .. }
            | Self::RevokeClient { member, .. }
            | Self::ReplaceGovernanceKey { member, .. }
            | Self::ChangeAddresses { member, .. }
            | Self::RemoveValidator { member }
            | Self::SuspendValidator { member }
            | Self::ReinstateValidator { member }
            | Self::RotateValidatorKey { member, .. } => Some(Subject::Member(member)),
            Self::SetQuota { member, .. } => member.as_deref().map(Subject::Member),
            Self::RegisterEncryptionKey { holder, .. } => Some(holder.get_subject()),
            Self::RemoveAuditor { auditor }
            | Self::SuspendAuditor { auditor }
            | Self::ReinstateAuditor { auditor } => Some(Subject::Auditor(auditor)),
            Self::AddValidator { .. }
            | Self::AddValidatorWithoutProof { .. }
            | Self::ActivateProtocol { .. }
            | Self::ReassignStream { .. }
            | Self::AddAuditor { .. } => None,
        }
    }
}

impl Proposal {
    /// Computes the id that an approval names. It covers the action, so a validator that misreports
    /// a proposal cannot obtain an approval of something else.
    pub fn compute_id(position: Position, action: &GovernanceAction) -> Digest {
        Digest::hash_value("kiravale/governance-proposal/v1", &(position, action))
    }

    /// Returns [`Proposal::compute_id`] of this proposal.
    pub fn get_id(&self) -> Digest {
        Self::compute_id(self.position, &self.action)
    }

    /// Returns whether this result of [`Registry::report_proposals`] can only be withdrawn, because
    /// its subject was removed. Any other proposal has its proposer's approval.
    pub fn is_obsolete(&self) -> bool {
        self.approvals.is_empty()
    }
}

impl Registry {
    /// Iterates over the proposals that are open at time `now`.
    pub fn iter_proposals(&self, now: Timestamp) -> impl Iterator<Item = &Proposal> {
        self.proposals.iter().filter(move |proposal| now <= proposal.expires_at)
    }

    /// Returns the proposals that are open at time `now`, with the approvals that still count.
    pub fn report_proposals(&self, now: Timestamp) -> Vec<Proposal> {
        let mut proposals: Vec<_> = self.iter_proposals(now).cloned().collect();
        for proposal in &mut proposals {
            if self.obsolete_positions.contains(&proposal.position) {
                proposal.approvals.clear();
            }
        }
        proposals
    }

    /// Returns the number of approvals that a proposal needs: n - f of the active members.
    pub fn get_approval_quorum(&self) -> usize {
        let members = self.members.iter();
        compute_quorum(members.filter(|member| member.status == MemberStatus::Active).count())
    }

    pub(super) fn open_proposal(
        &mut self,
        proposer: String,
        action: GovernanceAction,
        location: &EntryLocation,
    ) -> Result<Proposal, GovernanceError> {
        let open_proposals = || self.iter_proposals(location.timestamp);
        if open_proposals().filter(|open| open.proposer == proposer).count()
            >= MAX_OPEN_PROPOSAL_COUNT
        {
            return Err(GovernanceError::ProposalLimit);
        }
        self.check_action(&action, location)?;
        self.proposals.retain(|proposal| location.timestamp <= proposal.expires_at);
        let proposal = Proposal {
            position: location.position,
            action,
            approvals: vec![proposer.clone()],
            proposer,
            expires_at: location.timestamp.saturating_add(PROPOSAL_LIFETIME),
        };
        self.proposals.push(proposal.clone());
        Ok(proposal)
    }

    /// The approval that completes the quorum executes the action, and is refused if the action is
    /// no longer possible. It returns the proposal as it was before.
    pub(super) fn approve_proposal(
        &mut self,
        member: String,
        id: &Digest,
        location: &EntryLocation,
    ) -> Result<Proposal, GovernanceError> {
        let index = self.find_proposal(id, location.timestamp)?;
        let proposal = self.proposals[index].clone();
        let is_new = !proposal.approvals.contains(&member);
        if self.completes_quorum(&proposal, &member) {
            self.check_action(&proposal.action, location)?;
            let action = self.proposals.remove(index).action;
            self.execute_action(action, location);
        } else if is_new {
            self.proposals[index].approvals.push(member);
        } else {
            return Err(GovernanceError::AlreadyApproved);
        }
        Ok(proposal)
    }

    /// A removal can lower the quorum to the approvals that `proposal` has. A repeated approval of
    /// `member` then completes it.
    pub(super) fn completes_quorum(&self, proposal: &Proposal, member: &str) -> bool {
        let other_count = proposal.approvals.iter().filter(|name| *name != member).count();
        other_count + 1 >= self.get_approval_quorum()
    }

    /// The proposer's withdrawal closes the proposal.
    pub(super) fn withdraw_approval(
        &mut self,
        member: &str,
        id: &Digest,
        now: Timestamp,
    ) -> Result<(), GovernanceError> {
        let index = self.find_proposal(id, now)?;
        let Proposal { proposer, approvals, .. } = &mut self.proposals[index];
        let approval = approvals.iter().position(|name| name == member);
        approvals.remove(approval.ok_or(GovernanceError::NotApproved)?);
        if proposer == member {
            self.proposals.remove(index);
        }
        Ok(())
    }

    /// Discards the proposals and approvals of a member whose governance key no longer counts.
    pub(super) fn discard_approvals(&mut self, member: &str) {
        self.proposals.retain(|proposal| proposal.proposer != member);
        for proposal in &mut self.proposals {
            proposal.approvals.retain(|name| name != member);
        }
    }

    /// Keeps the proposals about `subject`, which is removed, from applying to a later one of its name.
    pub(super) fn mark_obsolete_proposals(&mut self, subject: Subject) {
        let obsolete = self.proposals.iter().filter(|proposal| {
            proposal.action.get_subject() == Some(subject)
                || self.obsolete_positions.contains(&proposal.position)
        });
        self.obsolete_positions = obsolete.map(|proposal| proposal.position).collect();
    }

    pub(super) fn find_proposal(
        &self,
        id: &Digest,
        now: Timestamp,
    ) -> Result<usize, GovernanceError> {
        let is_match = |proposal: &Proposal| now <= proposal.expires_at && proposal.get_id() == *id;
        self.proposals.iter().position(is_match).ok_or(GovernanceError::UnknownProposal)
    }
}
