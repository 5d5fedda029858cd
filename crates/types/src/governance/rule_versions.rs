//! The rules that differ between releases. They only decide which entries a new block records:
//! [`Registry::apply_entry`] accepts every entry that any release has recorded.

use super::rules::is_own_action;
use super::{EntryLocation, GovernanceAction, GovernanceEntry, GovernanceError, Registry};
use crate::Request;

/// The rules by which a block's entries are chosen.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RuleVersion {
    /// Validator protocol 1: an id is unique per key, no key is reserved (G6), a label is an ordinary
    /// `after`, and a damage record is malformed.
    First,
    /// Validator protocol 2: a proof of possession names no role (G1), and only an executed removal
    /// lowers the quorum that reserves a key (G6).
    Second,
    /// The rules of every new block.
    Current,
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
        let action = match GovernanceEntry::decode(request.get_payload()) {
            Ok(GovernanceEntry::Propose(action)) => action,
            Ok(GovernanceEntry::Damage { .. }) if rules == RuleVersion::First => {
                return Err(GovernanceError::Malformed);
            }
            _ => return Ok(()),
        };
        let GovernanceAction::ReplaceGovernanceKey { member, key } = &action else { return Ok(()) };
        match (rules, key.verify_governance_possession(&location.ledger_id, member)) {
            (RuleVersion::First | RuleVersion::Second, true) => Err(GovernanceError::InvalidProof),
            // An open proposal is public, so its proof must not register the key as a client key.
            (RuleVersion::Current, false) => {
                let signer = self.find_governing_member(&request.get_client())?;
                let is_executed = is_own_action(signer, &action, location);
                is_executed.then_some(()).ok_or(GovernanceError::InvalidGovernanceProof)
            }
            _ => Ok(()),
        }
    }
}
