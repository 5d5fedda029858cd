//! The rules of governance entries, and verification across validator-set changes.

mod client_attributes;
mod encryption_keys;
mod key_replacement;
mod member_proof;
mod protocol;
mod reused_names;

use std::sync::Arc;

use kiravale_types::encoding::{format_json, parse_json};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::governance::{
    DamageRecord, EntryLocation, GovernanceAction as Action, GovernanceEntry as Entry,
    GovernanceError as Error, Proposal, ProvenKey, RuleVersion, SetChangeError, ValidatorKeys,
};
use kiravale_types::limits::MAX_VALIDATOR_COUNT;
use kiravale_types::{
    Addresses, CertificateError, CommitCertificate, Digest, EntryKind, Height, MemberId, Position,
    Registry, Role, SecretKey, Timestamp, ValidatorIndex, ValidatorSetHistory,
};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

const DAY_MS: u64 = 24 * 3600 * 1000;

/// A registry with the location of its next entry. Each entry has a block of its own.
struct Ledger {
    consortium: TestConsortium,
    registry: Registry,
    location: EntryLocation,
    rules: RuleVersion,
    /// Every entry, refused ones included, by position.
    entries: Vec<kiravale_types::Entry>,
}

impl Ledger {
    fn new(validator_count: usize) -> Self {
        let consortium = TestConsortium::new(validator_count, 2);
        let location = EntryLocation {
            ledger_id: *consortium.committee.get_ledger_id(),
            position: Position(0),
            height: Height(1),
            timestamp: Timestamp(DAY_MS),
        };
        Self {
            registry: Registry::new(&consortium.genesis),
            consortium,
            location,
            rules: RuleVersion::Current,
            entries: Vec::new(),
        }
    }

    fn apply_signed(&mut self, key: &SecretKey, entry: Entry) -> Result<(), Error> {
        let request = self.consortium.sign_governance_entry(key, 0, &entry);
        let before = self.registry.clone();
        let result = self.registry.check_versioned_rules(&request, &self.location, self.rules);
        let result = result.and_then(|()| self.registry.apply_entry(&request, &self.location));
        let EntryLocation { position, height, timestamp, .. } = self.location;
        self.entries.push(kiravale_types::Entry { position, height, timestamp, request });
        assert!(result.is_ok() || self.registry == before, "a refused entry changed the registry");
        self.location.position = self.location.position.next();
        self.location.height = self.location.height.next();
        result
    }

    fn apply_entry(&mut self, member: usize, entry: Entry) -> Result<(), Error> {
        self.apply_signed(&self.consortium.governance_keys[member].clone(), entry)
    }

    fn propose_action(&mut self, member: usize, action: Action) -> Result<Digest, Error> {
        let id = Proposal::compute_id(self.location.position, &action);
        self.apply_entry(member, Entry::Propose(action)).map(|()| id)
    }

    /// The first members approve.
    fn pass_action(&mut self, action: Action) -> Result<(), Error> {
        let id = self.propose_action(0, action)?;
        (1..self.registry.get_approval_quorum())
            .try_for_each(|member| self.apply_entry(member, Entry::Approve(id)))
    }

    fn prove_key(&self, key: &SecretKey, member: usize) -> ProvenKey {
        ProvenKey::prove_possession(key, &self.location.ledger_id, &format_name(member))
    }

    fn prove_governance_key(&self, key: &SecretKey, member: usize) -> ProvenKey {
        ProvenKey::prove_governance_possession(key, &self.location.ledger_id, &format_name(member))
    }

    fn submit_match(&mut self, key: &SecretKey, height: Height) -> Result<(), Error> {
        self.apply_signed(key, Entry::Match { height, head: Digest::ZERO })
    }

    fn get_role(&self, key: &SecretKey) -> Option<Role> {
        self.registry.get_role(&key.get_public_key())
    }
}

fn format_name(member: usize) -> String {
    format!("member-{member}")
}

fn derive_key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

fn build_addresses() -> Addresses {
    Addresses { peer_address: "bank.example:1".into(), api_address: "bank.example:2".into() }
}

fn build_addition(validator_key: &SecretKey) -> Action {
    let keys = ValidatorKeys::derive(validator_key);
    Action::new_addition("new member".into(), &derive_key(99), keys, build_addresses())
}

#[test]
fn member_registers_and_revokes_only_its_own_clients() {
    let (mut ledger, key) = (Ledger::new(4), derive_key(1));
    let register = |key| Action::RegisterClient { member: format_name(1), key };
    let foreign_proof = ledger.prove_key(&key, 2);
    assert_eq!(ledger.propose_action(1, register(foreign_proof)), Err(Error::InvalidProof));
    let proof = ledger.prove_key(&key, 1);
    ledger.propose_action(1, register(proof)).unwrap();
    assert_eq!(ledger.get_role(&key), Some(Role::Client { member: ValidatorIndex(1) }));

    let public_key = key.get_public_key();
    let revoke = |member| Action::RevokeClient { member: format_name(member), public_key };
    assert_eq!(ledger.propose_action(2, revoke(2)), Err(Error::UnknownClient));
    ledger.propose_action(2, revoke(1)).unwrap();
    assert!(ledger.get_role(&key).is_some(), "another member's revocation is only a proposal");
    assert_eq!(ledger.apply_signed(&key, Entry::Propose(revoke(1))), Err(Error::NotMember));
    ledger.propose_action(1, revoke(1)).unwrap();
    assert_eq!(ledger.get_role(&key), None);
    assert_eq!(ledger.propose_action(1, register(proof)), Err(Error::InvalidKey));
}

#[test]
fn proposal_needs_a_quorum_of_distinct_members_before_it_expires() {
    let (mut ledger, key) = (Ledger::new(7), derive_key(1));
    let action = Action::AddAuditor { auditor: "a".into(), public_key: key.get_public_key() };
    let expired_id = ledger.propose_action(0, action.clone()).unwrap();
    ledger.location.timestamp.0 += 31 * DAY_MS;
    assert_eq!(ledger.apply_entry(1, Entry::Approve(expired_id)), Err(Error::UnknownProposal));

    let id = ledger.propose_action(0, action).unwrap();
    (1..4).for_each(|member| ledger.apply_entry(member, Entry::Approve(id)).unwrap());
    assert_eq!(ledger.apply_entry(3, Entry::Approve(id)), Err(Error::AlreadyApproved));
    ledger.apply_entry(3, Entry::Withdraw(id)).unwrap();
    ledger.apply_entry(4, Entry::Approve(id)).unwrap();
    assert_eq!(ledger.get_role(&key), None);
    ledger.apply_entry(5, Entry::Approve(id)).unwrap();
    assert_eq!(ledger.get_role(&key), Some(Role::Auditor));
    assert_eq!(ledger.apply_entry(6, Entry::Approve(id)), Err(Error::UnknownProposal));

    ledger.pass_action(Action::SuspendAuditor { auditor: "a".into() }).unwrap();
    assert_eq!(ledger.get_role(&key), None);
    ledger.pass_action(Action::ReinstateAuditor { auditor: "a".into() }).unwrap();
    assert_eq!(ledger.get_role(&key), Some(Role::Auditor));
    ledger.pass_action(Action::RemoveAuditor { auditor: "a".into() }).unwrap();
    assert_eq!(ledger.get_role(&key), None);
}

#[test]
fn replacing_a_governance_key_discards_its_approvals() {
    let (mut ledger, new_key) = (Ledger::new(4), derive_key(1));
    let id = ledger.propose_action(0, Action::SuspendValidator { member: format_name(2) }).unwrap();
    ledger.apply_entry(3, Entry::Approve(id)).unwrap();
    let key = ledger.prove_governance_key(&new_key, 3);
    ledger.pass_action(Action::ReplaceGovernanceKey { member: format_name(3), key }).unwrap();
    ledger.apply_entry(1, Entry::Approve(id)).unwrap();
    assert!(ledger.registry.get_suspended().is_empty());
    assert_eq!(ledger.apply_entry(3, Entry::Approve(id)), Err(Error::NotMember));
    ledger.apply_signed(&new_key, Entry::Approve(id)).unwrap();
    assert!(ledger.registry.get_suspended().contains(ValidatorIndex(2)));
}

#[test]
fn added_validator_enters_the_next_set_only_after_its_match() {
    let (mut ledger, key) = (Ledger::new(4), derive_key(1));
    ledger.pass_action(build_addition(&key)).unwrap();
    assert_eq!(ledger.get_role(&key), Some(Role::Candidate));
    assert!(!ledger.registry.is_set_change_due());
    let approval_height = Height(3);
    for height in [Height(2), Height(100)] {
        assert_eq!(ledger.submit_match(&key, height), Err(Error::UnexpectedMatch));
    }
    ledger.submit_match(&key, approval_height).unwrap();
    assert_eq!(ledger.registry.compute_next_set().len(), 5);

    ledger.registry.start_next_set();
    assert_eq!(ledger.get_role(&key), Some(Role::Validator(ValidatorIndex(4))));
    assert_eq!(ledger.registry.get_approval_quorum(), 4);
    assert!(!ledger.registry.is_set_change_due());
}

#[test]
fn removal_and_rotation_take_effect_at_the_seal() {
    let (mut ledger, new_key) = (Ledger::new(5), derive_key(1));
    let keys = ValidatorKeys::derive(&new_key);
    ledger.pass_action(Action::RotateValidatorKey { member: format_name(2), keys }).unwrap();
    let id = ledger.propose_action(1, Action::RemoveValidator { member: format_name(0) }).unwrap();
    (2..5).for_each(|member| ledger.apply_entry(member, Entry::Approve(id)).unwrap());
    let removal = Action::RemoveValidator { member: format_name(4) };
    assert_eq!(ledger.propose_action(1, removal), Err(Error::ValidatorCount));
    let TestConsortium { validator_keys, client_keys, .. } = ledger.consortium.clone();
    assert_eq!(ledger.get_role(&validator_keys[2]), Some(Role::Validator(ValidatorIndex(2))));

    let previous_indexes = ledger.registry.start_next_set();
    assert_eq!(
        previous_indexes,
        [Some(1), None, Some(3), Some(4)].map(|it| it.map(ValidatorIndex))
    );
    assert_eq!(ledger.get_role(&new_key), Some(Role::Validator(ValidatorIndex(1))));
    assert_eq!(ledger.get_role(&client_keys[1]), Some(Role::Client { member: ValidatorIndex(0) }));
    for key in [&validator_keys[0], &validator_keys[2], &client_keys[0]] {
        assert_eq!(ledger.get_role(key), None);
    }
}

#[test]
fn at_most_f_validators_are_suspended_and_reinstatement_needs_a_match() {
    let mut ledger = Ledger::new(4);
    let suspend = |member| Action::SuspendValidator { member: format_name(member) };
    ledger.pass_action(suspend(3)).unwrap();
    assert_eq!(ledger.pass_action(suspend(2)), Err(Error::SuspensionLimit));
    let key = ledger.consortium.validator_keys[3].clone();
    assert_eq!(ledger.submit_match(&key, Height(3)), Err(Error::UnexpectedMatch));
    ledger.pass_action(Action::ReinstateValidator { member: format_name(3) }).unwrap();
    assert_eq!(ledger.registry.get_suspended().len(), 1);
    ledger.submit_match(&key, Height(8)).unwrap();
    assert!(ledger.registry.get_suspended().is_empty());
}

#[test]
fn one_member_cannot_force_repeated_seals_or_unbounded_state() {
    let mut ledger = Ledger::new(4);
    let action = Action::ChangeAddresses { member: format_name(0), addresses: build_addresses() };
    ledger.propose_action(0, action.clone()).unwrap();
    assert!(ledger.registry.is_set_change_due());
    ledger.registry.start_next_set();
    for _ in 0..16 {
        ledger.propose_action(0, action.clone()).unwrap();
    }
    assert!(!ledger.registry.is_set_change_due());
    assert_eq!(ledger.propose_action(0, action), Err(Error::ProposalLimit));
}

/// Returns the consortium before and after the removal of member 0 at height 5, and the seal.
fn build_removal() -> (TestConsortium, TestConsortium, CommitCertificate) {
    let outgoing = TestConsortium::new(5, 1);
    let (incoming, seal) = outgoing.change_validator_set(Height(5), &[1, 2, 3, 4]);
    (outgoing, incoming, seal)
}

#[test]
fn each_set_certifies_only_its_own_heights() {
    let (outgoing, incoming, _) = build_removal();
    let certify = |signers: &TestConsortium, height| {
        let request = outgoing.sign_request(0, &TestConsortium::build_content(1, b"x"));
        signers.certify_single_entry(Height(height), request)
    };
    let history = format_json(&ValidatorSetHistory::from_committee(&incoming.committee));
    let history: ValidatorSetHistory = parse_json(&history).unwrap();
    let committee = history.build_committee(&outgoing.genesis).unwrap();
    assert_eq!(certify(&outgoing, 4).verify(&committee), Ok(()));
    assert_eq!(certify(&incoming, 6).verify(&committee), Ok(()));
    assert!(certify(&outgoing, 6).verify(&committee).is_err());
    let error = CertificateError::RetiredValidatorSet(Height(5));
    assert_eq!(certify(&incoming, 5).verify(&committee), Err(error));
    let undecided = CertificateError::ValidatorSet(committee.get_hash());
    assert_eq!(certify(&incoming, 6).verify(&outgoing.committee), Err(undecided));
}

#[test]
fn change_needs_the_outgoing_quorum_the_seal_kind_and_the_next_number() {
    let (outgoing, incoming, seal) = build_removal();
    let mut unsigned = seal.clone();
    Arc::make_mut(&mut unsigned.head).votes.signatures.pop();
    let result = outgoing.committee.apply_change(&unsigned);
    assert!(matches!(result, Err(SetChangeError::Certificate(1, _))));

    let content = TestConsortium::build_content(1, seal.entry.request.get_payload());
    assert_ne!(content.kind, EntryKind::SetChange);
    let record = outgoing.certify_single_entry(Height(5), outgoing.sign_request(0, &content));
    assert_eq!(outgoing.committee.apply_change(&record).err(), Some(SetChangeError::NotNextSet(1)));
    assert_eq!(incoming.committee.apply_change(&seal).err(), Some(SetChangeError::NotNextSet(2)));
}

#[test]
fn only_a_members_own_validator_records_damage_and_at_most_once_in_ten_minutes() {
    let mut ledger = Ledger::new(4);
    let member = ledger.consortium.genesis.members[1].name.clone();
    let build_entry = |file_count| {
        let files = vec!["head".to_owned(); file_count];
        let record = DamageRecord { found_at: Timestamp(0), files, positions: None };
        Entry::Damage { member: member.clone(), record }
    };
    let (keys, refusal) =
        (ledger.consortium.validator_keys.clone(), Err(Error::UnexpectedDamageRecord));
    assert_eq!(ledger.apply_entry(1, build_entry(1)), refusal);
    assert_eq!(ledger.apply_signed(&keys[2], build_entry(1)), refusal);
    assert_eq!(ledger.apply_signed(&keys[1], build_entry(33)), Err(Error::Malformed));
    ledger.apply_signed(&keys[1], build_entry(32)).unwrap();
    ledger.location.timestamp.0 += 599_999;
    assert_eq!(ledger.apply_signed(&keys[1], build_entry(1)), refusal);
    ledger.location.timestamp.0 += 1;
    ledger.apply_signed(&keys[1], build_entry(1)).unwrap();
    assert_eq!(ledger.registry.get_damage_summary(&member).unwrap().record_count, 2);
}

#[test]
fn member_ids_survive_random_removals_and_additions() {
    let mut random = SmallRng::seed_from_u64(4);
    let mut consortium = TestConsortium::new(4, 0);
    let mut seated: Vec<usize> = (0..4).collect();
    for height in 1..20 {
        let mut members: Vec<usize> = (0..9).collect();
        members.shuffle(&mut random);
        members.truncate(random.random_range(4..7));
        let validators = members.iter().map(|&it| (format_name(it), derive_key(it as u8)));
        let addresses = Some(build_addresses());
        consortium =
            consortium.replace_validators(Height(height), validators.collect(), addresses).0;
        seated.extend(members.iter().filter(|it| !seated.contains(it)).collect::<Vec<_>>());
        let committee = &consortium.committee;
        assert_eq!(committee.get_member_id_count(), seated.len());
        for (id, member) in (0..).map(MemberId).zip(&seated) {
            let index = members.iter().position(|it| it == member);
            assert_eq!(committee.find_member_id(&format_name(*member)), Some(id));
            assert_eq!(committee.find_member_index(id).map(ValidatorIndex::as_usize), index);
        }
    }
}

#[test]
fn four_founders_can_add_members_up_to_the_largest_set() {
    let mut ledger = Ledger::new(4);
    for count in 5..=MAX_VALIDATOR_COUNT + 1 {
        let (name, keys) = (format_name(count), ValidatorKeys::derive(&SecretKey::generate()));
        let addition = Action::new_addition(name, &SecretKey::generate(), keys, build_addresses());
        let expected = (count > MAX_VALIDATOR_COUNT).then_some(Error::ValidatorCount);
        assert_eq!(ledger.pass_action(addition).err(), expected);
    }
}
