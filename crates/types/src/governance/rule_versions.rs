//! The rules that differ between releases. They decide which entries a new block records:
//! [`Registry::apply_entry`] accepts every entry that any release has recorded.

use super::member_names::list_ambiguous_names;
use super::rules::{is_own_action, require};
use super::{
    EntryLocation, GovernanceAction, GovernanceEntry, GovernanceError, INITIAL_PROTOCOL,
    PROTOCOL_VERSION, Registry,
};
use crate::Request;
use crate::stream::{StreamGrant, StreamId};

/// The rules by which a block's entries are chosen.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum RuleVersion {
    /// Validator protocol 1: an id is unique per key, no key is reserved (G6), a label is an ordinary
    /// `after`, and a damage record is malformed.
    First,
    /// Validator protocol 2: a proof of possession names no role, the registration limit binds a
    /// quorum (G1), a proposal outlasts the removal of its subject (G2), and only the true quorum
    /// reserves a key (G6).
    Second,
    /// Validator protocol 3: an exclusion can hold, an addition has no proof of possession, and
    /// evidence names neither a member nor a replica.
    Third,
    /// Validator protocol 4: a reassignment can have no effect, a quota that equals the default is
    /// dropped, a member's name can be ambiguous, and a trade id can be any text.
    Fourth,
    /// Validator protocol 5 (G8).
    Fifth,
    /// The rules from validator protocol 6 on (G8).
    Current,
}

impl RuleVersion {
    /// Returns the rules of the new blocks of `protocol`, which is at least [`INITIAL_PROTOCOL`].
    pub fn from_protocol(protocol: u16) -> Self {
        match protocol {
            ..=INITIAL_PROTOCOL => Self::Fourth,
            5 => Self::Fifth,
            _ => Self::Current,
        }
    }

    /// Returns the protocol that the header of a block with these rules names. A ledger has at least
    /// [`INITIAL_PROTOCOL`].
    pub fn get_protocol(self) -> u16 {
        match self {
            Self::First | Self::Second | Self::Third | Self::Fourth => INITIAL_PROTOCOL,
            Self::Fifth => 5,
            Self::Current => PROTOCOL_VERSION,
        }
    }
}

impl Registry {
    /// Refuses a governance entry that `rules` skip even if [`Registry::apply_entry`] accepts it.
    pub fn check_versioned_rules(
        &self,
        request: &Request,
        location: &EntryLocation,
        rules: RuleVersion,
    ) -> Result<(), GovernanceError> {
        if rules != RuleVersion::First {
            self.check_provability(request, rules)?;
        }
        if rules >= RuleVersion::Fifth {
            self.check_added_name(request, location)?;
        }
        let find_signer = || self.find_governing_member(&request.get_client());
        let is_current = rules >= RuleVersion::Third;
        match GovernanceEntry::decode(request.get_payload()) {
            Ok(GovernanceEntry::Damage { .. }) if rules == RuleVersion::First => {
                Err(GovernanceError::Malformed)
            }
            Ok(
                GovernanceEntry::StageProtocol(_)
                | GovernanceEntry::Propose(
                    GovernanceAction::ActivateProtocol { .. }
                    | GovernanceAction::SetQuota { .. }
                    | GovernanceAction::RegisterReadOnlyClient { .. }
                    | GovernanceAction::LabelClient { .. }
                    | GovernanceAction::RegisterEncryptionKey { .. },
                ),
            ) if rules <= RuleVersion::Third => Err(GovernanceError::Malformed),
            Ok(GovernanceEntry::Propose(GovernanceAction::ReassignStream { .. }))
                if rules <= RuleVersion::Third =>
            {
                Err(GovernanceError::Malformed)
            }
            Ok(GovernanceEntry::Propose(action)) if !is_current => {
                self.check_earlier_rules(&action, location)
            }
            Ok(GovernanceEntry::Approve(id)) if !is_current => {
                let signer = find_signer()?;
                let proposal = &self.proposals[self.find_proposal(&id, location.timestamp)?];
                match self.completes_quorum(proposal, &signer.validator.name) {
                    true => self.check_earlier_rules(&proposal.action, location),
                    false => Ok(()),
                }
            }
            Ok(GovernanceEntry::Approve(id))
                if let Ok(index) = self.find_proposal(&id, location.timestamp)
                    && self.obsolete_positions.contains(&self.proposals[index].position) =>
            {
                find_signer().and(Err(GovernanceError::ObsoleteProposal))
            }
            // An open proposal is public, so its proof must not register the key as a client key.
            Ok(GovernanceEntry::Propose(action))
                if let GovernanceAction::ReplaceGovernanceKey { member, key } = &action
                    && !key.verify_governance_possession(&location.ledger_id, member) =>
            {
                let is_executed = is_own_action(find_signer()?, &action, location);
                is_executed.then_some(()).ok_or(GovernanceError::InvalidGovernanceProof)
            }
            _ => Ok(()),
        }
    }

    /// Returns the reassignment that `request` would execute as the last approval.
    pub fn find_executed_grant(
        &self,
        request: &Request,
        location: &EntryLocation,
    ) -> Option<(StreamId, StreamGrant)> {
        match self.find_executed_action(request, location)? {
            &GovernanceAction::ReassignStream { stream_id, grant } => Some((stream_id, grant)),
            _ => None,
        }
    }

    /// Returns the action of the proposal whose quorum `request` would complete.
    fn find_executed_action(
        &self,
        request: &Request,
        location: &EntryLocation,
    ) -> Option<&GovernanceAction> {
        let Ok(GovernanceEntry::Approve(id)) = GovernanceEntry::decode(request.get_payload())
        else {
            return None;
        };
        let signer = self.find_governing_member(&request.get_client()).ok()?;
        let proposal = &self.proposals[self.find_proposal(&id, location.timestamp).ok()?];
        self.completes_quorum(proposal, &signer.validator.name).then_some(&proposal.action)
    }

    /// Refuses the proposal and the last approval of an addition that makes a member's name ambiguous.
    /// A removed member still owns its streams, so its name counts.
    fn check_added_name(
        &self,
        request: &Request,
        location: &EntryLocation,
    ) -> Result<(), GovernanceError> {
        let entry = GovernanceEntry::decode(request.get_payload());
        let action = match &entry {
            Ok(GovernanceEntry::Propose(action)) => Some(action),
            _ => self.find_executed_action(request, location),
        };
        let Some(GovernanceAction::AddValidator { member, .. }) = action else { return Ok(()) };
        let names = self.members.iter().map(|it| it.validator.name.as_str());
        let earlier_count = list_ambiguous_names(names.clone()).len();
        let count = list_ambiguous_names(names.chain([member.as_str()])).len();
        require(count == earlier_count, GovernanceError::AmbiguousName)
    }

    /// Refuses an `action` that no rules before [`RuleVersion::Third`] propose or execute.
    fn check_earlier_rules(
        &self,
        action: &GovernanceAction,
        location: &EntryLocation,
    ) -> Result<(), GovernanceError> {
        match action {
            GovernanceAction::ReplaceGovernanceKey { member, key }
                if key.verify_governance_possession(&location.ledger_id, member) =>
            {
                Err(GovernanceError::InvalidProof)
            }
            _ if self.exceeds_registration_limit(action) => Err(GovernanceError::RegistrationLimit),
            _ => Ok(()),
        }
    }
}
