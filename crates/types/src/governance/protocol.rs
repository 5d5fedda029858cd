//! The validator protocol of the ledger, and its replacement (G7).
//!
//! | Event | Reaction |
//! |---|---|
//! | The first block commits | Its protocol is active, or else [`INITIAL_PROTOCOL`] |
//! | A validator stages a protocol, or withdraws it | `staged` records that |
//! | A quorum approves a protocol | `approved` records that |
//! | Each validator of the next set has staged the approved protocol, or is suspended | The activation is due, and final |
//! | The next set starts | A due protocol is active |

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use super::rules::require;
use super::{GovernanceError, MemberRecord, MemberStatus, Registry};
use crate::{PublicKey, Timestamp};

/// The protocol of a ledger that a release before 0.5.0 has founded, until its first activation.
pub const INITIAL_PROTOCOL: u16 = 4;
/// The validator protocol of this binary: its links, messages and block rules. Tests of upgrades build
/// a second binary with `KIRAVALE_NEXT_PROTOCOL` set.
pub const PROTOCOL_VERSION: u16 = 6 + option_env!("KIRAVALE_NEXT_PROTOCOL").is_some() as u16;
/// Bounds the entries that a faulty validator can record.
const STAGING_INTERVAL: Duration = Duration::from_secs(10);

/// The active protocol, and the progress of an upgrade.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ProtocolState {
    /// The protocol of the current validator set.
    pub active: u16,
    /// The higher protocol that a quorum has approved.
    pub approved: Option<u16>,
    /// Whether the next set starts with `approved`.
    pub is_activation_due: bool,
    /// The protocol that each member's validator has staged, by member name.
    pub staged: BTreeMap<String, u16>,
    #[serde(skip)]
    staged_at: BTreeMap<String, Timestamp>,
}

impl Default for ProtocolState {
    fn default() -> Self {
        let (staged, staged_at) = Default::default();
        Self {
            active: INITIAL_PROTOCOL,
            approved: None,
            is_activation_due: false,
            staged,
            staged_at,
        }
    }
}

impl ProtocolState {
    /// Returns the names of the `members` for whose staging the approved protocol waits.
    pub fn list_awaited_members<'a>(&self, members: &'a [MemberRecord]) -> Vec<&'a str> {
        let Some(approved) = self.approved else { return Vec::new() };
        let members = members.iter().filter(|it| it.is_in_next_set() && it.suspension.is_none());
        let names = members.map(|member| member.validator.name.as_str());
        names.filter(|name| self.staged.get(*name) != Some(&approved)).collect()
    }

    /// Returns the protocol of the next validator set.
    pub fn get_next_protocol(&self) -> u16 {
        self.approved.filter(|_| self.is_activation_due).unwrap_or(self.active)
    }

    /// Approving the active protocol cancels an earlier approval.
    pub(super) fn check_approval(&self, protocol: u16) -> Result<(), GovernanceError> {
        require(!self.is_activation_due, GovernanceError::ActivationDue)?;
        let is_change = protocol != self.approved.unwrap_or(self.active);
        require(protocol >= self.active && is_change, GovernanceError::InvalidProtocol)
    }

    pub(super) fn approve_protocol(&mut self, protocol: u16) {
        self.approved = (protocol > self.active).then_some(protocol);
    }

    pub(super) fn start_next_set(&mut self) {
        if self.is_activation_due {
            *self = Self { active: self.get_next_protocol(), ..Self::default() };
        }
    }
}

impl Registry {
    /// Returns the active protocol, and the progress of an upgrade.
    pub fn get_protocol_state(&self) -> &ProtocolState {
        &self.protocol
    }

    /// Sets the protocol of the first validator set, which is that of the ledger's first block.
    pub fn set_founding_protocol(&mut self, protocol: u16) {
        self.protocol.active = protocol;
    }

    pub(super) fn apply_staging(
        &mut self,
        signer: &PublicKey,
        protocol: Option<u16>,
        now: Timestamp,
    ) -> Result<(), GovernanceError> {
        let member = self.members.iter().find(|member| {
            member.validator.keys.public_key == *signer && member.status != MemberStatus::Removed
        });
        let name = &member.ok_or(GovernanceError::UnexpectedStaging)?.validator.name;
        let state = &mut self.protocol;
        require(!state.is_activation_due, GovernanceError::ActivationDue)?;
        require(state.staged.get(name).copied() != protocol, GovernanceError::UnexpectedStaging)?;
        let Some(protocol) = protocol else {
            state.staged.remove(name);
            return Ok(());
        };
        require(protocol > state.active, GovernanceError::InvalidProtocol)?;
        let is_elapsed = |&time| now.duration_since(time) >= STAGING_INTERVAL;
        require(
            state.staged_at.get(name).is_none_or(is_elapsed),
            GovernanceError::UnexpectedStaging,
        )?;
        state.staged.insert(name.clone(), protocol);
        state.staged_at.insert(name.clone(), now);
        Ok(())
    }

    /// With a lower threshold, the validators that lack the binary would be faults in addition to the
    /// f that may have lied about it.
    pub(super) fn update_activation(&mut self) {
        self.protocol.is_activation_due |= self.protocol.approved.is_some()
            && self.protocol.list_awaited_members(&self.members).is_empty();
    }
}
