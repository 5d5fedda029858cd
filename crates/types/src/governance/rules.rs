//! Which governance entries are valid at a position, and what they change (G1 to G5).

use std::sync::Arc;
use std::time::Duration;

use super::encryption_keys::MAX_DAILY_REGISTRATION_COUNT;
use super::member_names::AMBIGUOUS_NAME_RULE;
use super::member_proof::Authorization;
use super::proposals::Subject;
use super::registry::KeyRecord;
use super::{
    AuditorRecord, GovernanceAction, GovernanceEntry, KeyHolder, MemberRecord, MemberStatus,
    ProvenKey, Registry, RuleVersion, SetMember, Suspension, ValidatorKeys,
};
use crate::committee::compute_quorum;
use crate::limits::{
    MAX_KEY_REPLACEMENT_COUNT, MAX_NAME_BYTES, MAX_OPEN_PROPOSAL_COUNT, MAX_REGISTRATION_COUNT,
    MAX_VALIDATOR_COUNT, MIN_VALIDATOR_COUNT,
};
use crate::{Digest, Entry, EntryKind, Height, Position, PublicKey, Request, Timestamp};

/// Each change of addresses costs a seal, so a member makes at most one per interval on its own.
const ADDRESS_CHANGE_INTERVAL: Duration = Duration::from_secs(24 * 3600);

/// Where in which ledger an entry is recorded.
#[derive(Debug, Clone, Copy)]
#[allow(missing_docs)]
pub struct EntryLocation {
    pub ledger_id: Digest,
    pub position: Position,
    pub height: Height,
    pub timestamp: Timestamp,
}

/// Why a governance entry is not recorded at a position.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum GovernanceError {
    #[error("the payload is not a governance entry")]
    Malformed,
    #[error("the signer is not the governance key of an active member")]
    NotMember,
    #[error(
        "the signer has no outstanding Match, or height is not between its approval and the head"
    )]
    UnexpectedMatch,
    #[error(
        "the signer is not the member's validator, or recorded damage less than 10 minutes ago"
    )]
    UnexpectedDamageRecord,
    #[error("no open proposal has this id: it was executed or withdrawn, or has expired")]
    UnknownProposal,
    #[error(
        "the member or auditor that the proposal names was removed after it opened; its proposer can withdraw it"
    )]
    ObsoleteProposal,
    #[error(
        "the addition has no proof of possession of its governance key; propose it again with release 0.4.0 or later"
    )]
    UnprovenAddition,
    #[error("the member has already approved the proposal")]
    AlreadyApproved,
    #[error("the member has not approved the proposal")]
    NotApproved,
    #[error("the member has {MAX_OPEN_PROPOSAL_COUNT} open proposals")]
    ProposalLimit,
    #[error("no active member has this name")]
    UnknownMember,
    #[error("no auditor has this name")]
    UnknownAuditor,
    #[error("the key is not a client key of the member")]
    UnknownClient,
    #[error("the name is taken, or is not 1 to {MAX_NAME_BYTES} bytes without control characters")]
    InvalidName,
    #[error("the label has control characters or more than {MAX_NAME_BYTES} bytes")]
    InvalidLabel,
    #[error("an address is not HOST:PORT or [IPV6]:PORT")]
    InvalidAddress,
    #[error(
        "a key is registered already, was revoked, is reserved for another member, or has small order"
    )]
    InvalidKey,
    #[error("the proof of possession is not the key's signature for this member and ledger")]
    InvalidProof,
    #[error(
        "the proof of possession is not that of `kiravale prove-key --role governance` for this member and ledger"
    )]
    InvalidGovernanceProof,
    #[error(
        "the member has registered {MAX_REGISTRATION_COUNT} keys; another member must propose the next key"
    )]
    RegistrationLimit,
    #[error(
        "the member has replaced its governance key {MAX_KEY_REPLACEMENT_COUNT} times; another member must propose the next key"
    )]
    ReplacementLimit,
    #[error(
        "the member has registered {MAX_DAILY_REGISTRATION_COUNT} encryption keys today; another member must propose the next key"
    )]
    EncryptionKeyLimit,
    #[error(
        "the validator count would be below {MIN_VALIDATOR_COUNT} or above {MAX_VALIDATOR_COUNT}"
    )]
    ValidatorCount,
    #[error("more than f validators would be suspended")]
    SuspensionLimit,
    #[error("the validator or auditor is already suspended")]
    AlreadySuspended,
    #[error("the validator or auditor is not suspended")]
    NotSuspended,
    #[error(
        "the signer is no member's validator, has recorded the same already, or staged a protocol less than 10 s ago"
    )]
    UnexpectedStaging,
    #[error("the protocol is approved already, or is not above the active one")]
    InvalidProtocol,
    #[error("the next seal activates another protocol")]
    ActivationDue,
    #[error("the stream has no record, so it cannot be reassigned")]
    AbsentStream,
    #[error(
        "the stream does not have the expected version of the proposal; its proposer can withdraw it"
    )]
    StaleReassignment,
    #[error("the member name is ambiguous: {AMBIGUOUS_NAME_RULE}")]
    AmbiguousName,
}

impl Registry {
    /// Applies a governance entry. After an error the registry is unchanged.
    pub fn apply_entry(
        &mut self,
        request: &Request,
        location: &EntryLocation,
    ) -> Result<(), GovernanceError> {
        self.execute_entry(request, location).map(|()| self.update_activation())
    }

    fn execute_entry(
        &mut self,
        request: &Request,
        location: &EntryLocation,
    ) -> Result<(), GovernanceError> {
        let entry = GovernanceEntry::decode(request.get_payload());
        let signer = request.get_client();
        let authorization = Authorization { position: location.position, signer };
        match entry.map_err(|_| GovernanceError::Malformed)? {
            GovernanceEntry::Match { height, .. } => self.apply_match(&signer, height, location),
            GovernanceEntry::Damage { member, record } => {
                self.apply_damage_record(&signer, member, &record, location.timestamp)
            }
            GovernanceEntry::Propose(action) => {
                let member = self.find_governing_member(&signer)?;
                let name = member.validator.name.clone();
                if !is_own_action(member, &action, location) {
                    let proposal = self.open_proposal(name.clone(), action, location)?;
                    self.index_approval(&proposal, name, authorization);
                    return Ok(());
                }
                let is_within_limit = !self.exceeds_registration_limit(&action);
                require(is_within_limit, GovernanceError::RegistrationLimit)?;
                if self.encryption_keys.exceeds_daily_limit(&action, location.timestamp) {
                    return Err(GovernanceError::EncryptionKeyLimit);
                }
                self.check_action(&action, location)?;
                self.proof_index.record_action(&action, vec![authorization]);
                self.execute_action(action, location);
                Ok(())
            }
            GovernanceEntry::Approve(id) => {
                let name = self.find_governing_member(&signer)?.validator.name.clone();
                let proposal = self.approve_proposal(name.clone(), &id, location)?;
                self.index_approval(&proposal, name, authorization);
                Ok(())
            }
            GovernanceEntry::Withdraw(id) => {
                let name = self.find_governing_member(&signer)?.validator.name.clone();
                self.withdraw_approval(&name, &id, location.timestamp)
            }
            GovernanceEntry::StageProtocol(protocol) => {
                self.apply_staging(&signer, protocol, location.timestamp)
            }
            GovernanceEntry::Cancel => self.find_governing_member(&signer).map(drop),
        }
    }

    /// Applies a certified entry, and returns whether it is one that can change the registry.
    pub fn replay_entry(&mut self, entry: &Entry, ledger_id: Digest) -> bool {
        let &Entry { position, height, timestamp, ref request } = entry;
        let location = EntryLocation { ledger_id, position, height, timestamp };
        match request.get_kind() {
            EntryKind::Governance => self.apply_entry(request, &location).is_ok(),
            EntryKind::SetChange => {
                self.start_next_set();
                true
            }
            _ => false,
        }
    }

    /// Returns the active member whose governance key is `key`.
    pub(super) fn find_governing_member(
        &self,
        key: &PublicKey,
    ) -> Result<&MemberRecord, GovernanceError> {
        let mut members = self.members.iter();
        members
            .find(|member| member.governance_key == *key && member.status == MemberStatus::Active)
            .ok_or(GovernanceError::NotMember)
    }

    fn apply_match(
        &mut self,
        signer: &PublicKey,
        height: Height,
        location: &EntryLocation,
    ) -> Result<(), GovernanceError> {
        // The signer may lack the binary of the next set.
        require(!self.protocol.is_activation_due, GovernanceError::ActivationDue)?;
        let least_height = self.find_match_height(signer);
        let is_expected =
            least_height.is_some_and(|least| (least..location.height).contains(&height));
        let mut members = self.members.iter_mut();
        let member = members.find(|member| member.validator.keys.public_key == *signer);
        let member = member.filter(|_| is_expected).ok_or(GovernanceError::UnexpectedMatch)?;
        match member.status {
            MemberStatus::Candidate(_) => member.status = MemberStatus::Joining,
            _ => member.suspension = None,
        }
        Ok(())
    }

    /// Returns whether `action` registers a client of a member that has no registration left. A
    /// thief can exhaust them, so the limit does not bind a quorum.
    pub(super) fn exceeds_registration_limit(&self, action: &GovernanceAction) -> bool {
        let (GovernanceAction::RegisterClient { member, .. }
        | GovernanceAction::RegisterReadOnlyClient { member, .. }) = action
        else {
            return false;
        };
        let record = self.find_active_member(member);
        record.is_ok_and(|record| record.registration_count >= MAX_REGISTRATION_COUNT)
    }

    pub(super) fn check_action(
        &self,
        action: &GovernanceAction,
        location: &EntryLocation,
    ) -> Result<(), GovernanceError> {
        use GovernanceAction as Action;
        use GovernanceError as Error;
        match action {
            Action::RegisterClient { member, key }
            | Action::RegisterReadOnlyClient { member, key } => {
                self.find_active_member(member)?;
                self.check_proven_key(member, key, location)
            }
            Action::RevokeClient { member, public_key } => self.check_client(member, public_key),
            Action::LabelClient { member, public_key, label } => {
                require(label.is_empty() || is_name_valid(label), Error::InvalidLabel)?;
                self.check_client(member, public_key)
            }
            Action::ReplaceGovernanceKey { member, key } => {
                self.find_active_member(member)?;
                match key.verify_governance_possession(&location.ledger_id, member) {
                    true => self.check_new_key(&key.public_key),
                    false => self.check_proven_key(member, key, location),
                }
            }
            Action::ChangeAddresses { member, addresses } => {
                self.find_active_member(member)?;
                require(addresses.is_well_formed(), Error::InvalidAddress)
            }
            Action::AddValidator { member, governance_key, keys, addresses, .. }
            | Action::AddValidatorWithoutProof { member, governance_key, keys, addresses } => {
                if let Action::AddValidator { governance_proof, .. } = action {
                    let key = ProvenKey { public_key: *governance_key, proof: *governance_proof };
                    let is_proven = |id| key.verify_governance_possession(id, member);
                    let is_proven = is_proven(&Digest::ZERO) || is_proven(&location.ledger_id);
                    require(is_proven, Error::InvalidGovernanceProof)?;
                }
                let is_new_name = self.find_member_number(member).is_err();
                require(is_new_name && is_name_valid(member), Error::InvalidName)?;
                require(addresses.is_well_formed(), Error::InvalidAddress)?;
                let members = self.members.iter();
                let count = members.filter(|member| member.status != MemberStatus::Removed).count();
                let capacity = match action {
                    Action::AddValidator { .. } => MAX_VALIDATOR_COUNT,
                    _ => self.earlier_capacity.into(),
                };
                require(count < capacity, Error::ValidatorCount)?;
                // Each member that the ledger has ever had needs a `MemberId`.
                require(self.members.len() < u16::MAX.into(), Error::ValidatorCount)?;
                require(*governance_key != keys.public_key, Error::InvalidKey)?;
                self.check_new_key(governance_key)?;
                self.check_validator_keys(keys)
            }
            Action::RemoveValidator { member } => {
                let number = self.find_member_number(member)?;
                match self.members[number].status {
                    MemberStatus::Leaving => Err(Error::UnknownMember),
                    MemberStatus::Active => {
                        let (count, suspended_count) = self.count_other_active_members(member);
                        require(count >= MIN_VALIDATOR_COUNT, Error::ValidatorCount)?;
                        check_suspended_count(count, suspended_count)
                    }
                    _ => Ok(()),
                }
            }
            Action::SuspendValidator { member } => {
                let suspension = self.find_active_member(member)?.suspension;
                require(suspension != Some(Suspension::Suspended), Error::AlreadySuspended)?;
                let (count, suspended_count) = self.count_other_active_members(member);
                check_suspended_count(count + 1, suspended_count + 1)
            }
            Action::ReinstateValidator { member } => {
                let suspension = self.find_active_member(member)?.suspension;
                require(suspension == Some(Suspension::Suspended), Error::NotSuspended)
            }
            Action::RotateValidatorKey { member, keys } => {
                self.find_active_member(member)?;
                self.check_validator_keys(keys)
            }
            Action::AddAuditor { auditor, public_key } => {
                let is_new_name = self.find_auditor(auditor).is_err();
                require(is_new_name && is_name_valid(auditor), Error::InvalidName)?;
                self.check_new_key(public_key)
            }
            Action::ActivateProtocol { protocol } => self.protocol.check_approval(*protocol),
            Action::SetQuota { member, .. } => {
                member.iter().try_for_each(|name| self.find_active_member(name).map(drop))
            }
            Action::RegisterEncryptionKey { holder, encryption_key } => {
                require(encryption_key.is_registrable(), Error::InvalidKey)?;
                match holder {
                    KeyHolder::Member(name) => self.find_active_member(name).map(drop),
                    KeyHolder::Auditor(name) => self.find_auditor(name).map(drop),
                }
            }
            Action::ReassignStream { .. } => Ok(()),
            Action::RemoveAuditor { auditor } => self.find_auditor(auditor).map(drop),
            Action::SuspendAuditor { auditor } => {
                require(!self.find_auditor(auditor)?.is_suspended, Error::AlreadySuspended)
            }
            Action::ReinstateAuditor { auditor } => {
                require(self.find_auditor(auditor)?.is_suspended, Error::NotSuspended)
            }
        }
    }

    fn check_client(&self, member: &str, key: &PublicKey) -> Result<(), GovernanceError> {
        let number = self.find_member_number(member)? as u32;
        let records = [KeyRecord::Client(number), KeyRecord::ReadOnlyClient(number)];
        let is_client = self.keys.get(key).is_some_and(|record| records.contains(record));
        require(is_client, GovernanceError::UnknownClient)
    }

    fn register_client(
        &mut self,
        member: &str,
        key: ProvenKey,
        build_record: fn(u32) -> KeyRecord,
    ) {
        let (number, record) = self.get_checked_member(member);
        record.registration_count += 1;
        self.set_key(key.public_key, build_record(number));
    }

    /// `action` must have passed [`Registry::check_action`].
    pub(super) fn execute_action(&mut self, action: GovernanceAction, location: &EntryLocation) {
        use GovernanceAction as Action;
        let (now, rules) = (location.timestamp, RuleVersion::from_protocol(self.protocol.active));
        match action {
            Action::RegisterClient { member, key } => {
                self.register_client(&member, key, KeyRecord::Client);
            }
            Action::RegisterReadOnlyClient { member, key } => {
                self.register_client(&member, key, KeyRecord::ReadOnlyClient);
            }
            Action::LabelClient { public_key, label, .. } => {
                Arc::make_mut(&mut self.client_labels).insert(public_key, label);
            }
            Action::ReassignStream { stream_id, grant } => {
                Arc::make_mut(&mut self.stream_grants)
                    .insert(stream_id, (grant, location.position));
            }
            Action::RevokeClient { public_key, .. } => self.revoke_key(&public_key),
            Action::ReplaceGovernanceKey { member, key } => {
                let (number, record) = self.get_checked_member(&member);
                record.registration_count += 1;
                let old_key = std::mem::replace(&mut record.governance_key, key.public_key);
                self.revoke_key(&old_key);
                self.set_key(key.public_key, KeyRecord::Governance(number));
                self.discard_approvals(&member);
                self.encryption_keys.revoke_key(member, now, rules);
            }
            Action::ChangeAddresses { member, addresses } => {
                let (_, record) = self.get_checked_member(&member);
                let validator = record.get_next_validator().clone();
                record.next_validator = Some(SetMember { addresses: Some(addresses), ..validator });
                record.addresses_changed_at = Some(location.timestamp);
            }
            Action::AddValidator { member, governance_key, keys, addresses, .. }
            | Action::AddValidatorWithoutProof { member, governance_key, keys, addresses } => {
                let number = self.members.len() as u32;
                let validator = SetMember { name: member, keys, addresses: Some(addresses) };
                let status = MemberStatus::Candidate(location.height);
                self.members.push(MemberRecord::new(validator, governance_key, status));
                self.set_key(governance_key, KeyRecord::Governance(number));
                self.set_key(keys.public_key, KeyRecord::Validator(number));
            }
            Action::RemoveValidator { member } => {
                match self.get_checked_member(&member) {
                    (_, record) if record.index.is_some() => record.status = MemberStatus::Leaving,
                    (number, _) => self.retire_member(number as usize),
                }
                self.discard_approvals(&member);
                self.mark_obsolete_proposals(Subject::Member(&member));
                self.encryption_keys.remove_key(&KeyHolder::Member(member), now, rules);
            }
            Action::SuspendValidator { member } => {
                self.get_checked_member(&member).1.suspension = Some(Suspension::Suspended);
            }
            Action::ReinstateValidator { member } => {
                let suspension = Suspension::Reinstating(location.height);
                self.get_checked_member(&member).1.suspension = Some(suspension);
            }
            Action::RotateValidatorKey { member, keys } => {
                let (number, record) = self.get_checked_member(&member);
                let validator = record.get_next_validator().clone();
                let superseded_key = Some(validator.keys.public_key)
                    .filter(|key| *key != record.validator.keys.public_key);
                record.next_validator = Some(SetMember { keys, ..validator });
                if let Some(key) = superseded_key {
                    self.revoke_key(&key);
                }
                self.set_key(keys.public_key, KeyRecord::Validator(number));
            }
            Action::AddAuditor { auditor, public_key } => {
                let is_suspended = false;
                self.auditors.push(AuditorRecord { name: auditor, public_key, is_suspended });
                self.set_key(public_key, KeyRecord::Auditor { is_suspended });
            }
            Action::RemoveAuditor { auditor } => {
                let public_key = self.get_checked_auditor(&auditor).public_key;
                self.auditors.retain(|record| record.public_key != public_key);
                self.revoke_key(&public_key);
                self.mark_obsolete_proposals(Subject::Auditor(&auditor));
                self.encryption_keys.remove_key(&KeyHolder::Auditor(auditor), now, rules);
            }
            Action::SuspendAuditor { auditor } => self.set_auditor_suspension(&auditor, true),
            Action::ReinstateAuditor { auditor } => self.set_auditor_suspension(&auditor, false),
            Action::ActivateProtocol { protocol } => self.protocol.approve_protocol(protocol),
            Action::SetQuota { member, quota } => self.quotas.set_quota(member, quota, rules),
            Action::RegisterEncryptionKey { holder, encryption_key } => {
                self.encryption_keys.register_key(holder, encryption_key, location, rules);
            }
        }
    }

    fn set_auditor_suspension(&mut self, name: &str, is_suspended: bool) {
        let record = self.get_checked_auditor(name);
        record.is_suspended = is_suspended;
        let public_key = record.public_key;
        self.set_key(public_key, KeyRecord::Auditor { is_suspended });
    }

    fn check_new_key(&self, key: &PublicKey) -> Result<(), GovernanceError> {
        require(key.is_registrable() && !self.keys.contains_key(key), GovernanceError::InvalidKey)
    }

    fn check_proven_key(
        &self,
        member: &str,
        key: &ProvenKey,
        location: &EntryLocation,
    ) -> Result<(), GovernanceError> {
        self.check_new_key(&key.public_key)?;
        require(key.verify_possession(&location.ledger_id, member), GovernanceError::InvalidProof)
    }

    fn check_validator_keys(&self, keys: &ValidatorKeys) -> Result<(), GovernanceError> {
        let is_vrf_key_taken = self.members.iter().any(|member| {
            member.validator.keys.vrf_key == keys.vrf_key
                || member.get_next_validator().keys.vrf_key == keys.vrf_key
        });
        require(keys.vrf_key.is_registrable() && !is_vrf_key_taken, GovernanceError::InvalidKey)?;
        self.check_new_key(&keys.public_key)
    }

    /// Returns the number of active members other than `name`, and how many of them are suspended.
    fn count_other_active_members(&self, name: &str) -> (usize, usize) {
        let members = self.members.iter().filter(|member| {
            member.status == MemberStatus::Active && member.validator.name != name
        });
        (members.clone().count(), members.filter(|member| member.suspension.is_some()).count())
    }

    /// A removed member's name is free again.
    fn find_member_number(&self, name: &str) -> Result<usize, GovernanceError> {
        let is_match = |member: &MemberRecord| {
            member.validator.name == name && member.status != MemberStatus::Removed
        };
        self.members.iter().position(is_match).ok_or(GovernanceError::UnknownMember)
    }

    fn find_active_member(&self, name: &str) -> Result<&MemberRecord, GovernanceError> {
        let member = &self.members[self.find_member_number(name)?];
        require(member.status == MemberStatus::Active, GovernanceError::UnknownMember)?;
        Ok(member)
    }

    fn find_auditor(&self, name: &str) -> Result<&AuditorRecord, GovernanceError> {
        let auditor = self.auditors.iter().find(|auditor| auditor.name == name);
        auditor.ok_or(GovernanceError::UnknownAuditor)
    }

    fn get_checked_member(&mut self, name: &str) -> (u32, &mut MemberRecord) {
        let number = self.find_member_number(name).expect("check_action found the member");
        (number as u32, &mut self.members[number])
    }

    fn get_checked_auditor(&mut self, name: &str) -> &mut AuditorRecord {
        let auditor = self.auditors.iter_mut().find(|auditor| auditor.name == name);
        auditor.expect("check_action found the auditor")
    }
}

/// Returns whether `name` may name a member or an auditor.
pub(crate) fn is_name_valid(name: &str) -> bool {
    !name.trim().is_empty() && name.len() <= MAX_NAME_BYTES && !name.contains(char::is_control)
}

/// Returns whether `signer` may perform `action` without a quorum. Beyond its limits, the action
/// becomes a proposal.
pub(super) fn is_own_action(
    signer: &MemberRecord,
    action: &GovernanceAction,
    location: &EntryLocation,
) -> bool {
    let is_within_limit = match action {
        // A thief can exhaust the registrations, which must not prevent the key's replacement.
        // Stored history has replacements at the limit that became proposals, all with client proofs.
        GovernanceAction::ReplaceGovernanceKey { member, key } => {
            signer.registration_count < MAX_REGISTRATION_COUNT
                || key.verify_governance_possession(&location.ledger_id, member)
        }
        GovernanceAction::ChangeAddresses { .. } => {
            let is_elapsed =
                |time| location.timestamp.duration_since(time) >= ADDRESS_CHANGE_INTERVAL;
            signer.addresses_changed_at.is_none_or(is_elapsed)
        }
        _ => true,
    };
    is_within_limit && action.get_self_governing_member() == Some(&signer.validator.name)
}

/// S3 needs a quorum of Ready statements from validators that are not suspended.
fn check_suspended_count(count: usize, suspended_count: usize) -> Result<(), GovernanceError> {
    require(count - suspended_count >= compute_quorum(count), GovernanceError::SuspensionLimit)
}

pub(super) fn require(condition: bool, error: GovernanceError) -> Result<(), GovernanceError> {
    if condition { Ok(()) } else { Err(error) }
}
