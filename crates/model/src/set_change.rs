//! G4: the governance entry, the seal and the certificate of a set change.

use std::sync::Arc;

use itertools::{Itertools, iproduct};
use kiravale_kernel::Verified;
use kiravale_kernel::seal::get_seed_input;
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::governance::{
    EntryLocation, GovernanceAction, GovernanceEntry, Proposal, SetChange, ValidatorKeys,
};
use kiravale_types::{
    Addresses, ChainState, CommitCertificate, Committee, Entry, Header, Height, Position, Request,
    SecretKey, SignedByMany, Timestamp, ValidatorIndex, Vote,
};

use crate::tree::SIGNER;

const BYZANTINE_INDEX: ValidatorIndex = ValidatorIndex(0);

/// Makes a set change due in `state`, by moving one validator or rotating its key.
pub fn approve_set_change(consortium: &TestConsortium, state: &mut ChainState, rotates_key: bool) {
    let addresses =
        Addresses { peer_address: "moved:1".to_owned(), api_address: "moved:2".to_owned() };
    let member = consortium.genesis.members[BYZANTINE_INDEX.as_usize()].name.clone();
    let ledger_id = *consortium.committee.get_ledger_id();
    let mut entry_count = 0;
    let mut record_entry = |key: &SecretKey, entry| {
        entry_count += 1;
        let (position, height) = (Position(entry_count), Height(entry_count));
        let location = EntryLocation { ledger_id, position, height, timestamp: Timestamp(0) };
        let request = consortium.sign_governance_entry(key, entry_count.into(), &entry);
        let registry = Arc::make_mut(&mut state.registry);
        registry.apply_entry(&request, &location).expect("`entry` is valid");
        position
    };
    let governance_keys = &consortium.governance_keys;
    if !rotates_key {
        let action = GovernanceAction::ChangeAddresses { member, addresses };
        record_entry(
            &governance_keys[BYZANTINE_INDEX.as_usize()],
            GovernanceEntry::Propose(action),
        );
        return;
    }
    let keys = ValidatorKeys::derive(&derive_next_key());
    let action = GovernanceAction::RotateValidatorKey { member, keys };
    let position = record_entry(&governance_keys[0], GovernanceEntry::Propose(action.clone()));
    for key in &governance_keys[1..consortium.committee.get_quorum()] {
        record_entry(key, GovernanceEntry::Approve(Proposal::compute_id(position, &action)));
    }
}

/// Returns `consortium` with the validators of `committee`, the set after the change.
pub fn build_next_consortium(
    consortium: &TestConsortium,
    committee: Arc<Committee>,
) -> TestConsortium {
    let mut next = TestConsortium { committee, ..consortium.clone() };
    if next.committee.find_validator(&derive_next_key().get_public_key()).is_some() {
        next.validator_keys[BYZANTINE_INDEX.as_usize()] = derive_next_key();
    }
    next
}

/// Returns whether the new set accepts a certificate of q - 1 votes of its own members, and that of the
/// retired key under any index.
pub fn can_retired_key_vote(previous: &TestConsortium, next: &TestConsortium, vote: Vote) -> bool {
    let retired_signature = previous.sign(vote, BYZANTINE_INDEX).signature;
    let committee = &next.committee;
    let signers = committee.iter_validators().combinations(committee.get_quorum() - 1);
    iproduct!(signers, 0..=committee.get_size() as u16).any(|(signers, claimed_index)| {
        let sign_vote = |signer| (signer, next.sign(vote, signer).signature);
        let mut signatures = Vec::from_iter(signers.into_iter().map(sign_vote));
        signatures.push((ValidatorIndex(claimed_index), retired_signature));
        signatures.sort_by_key(|&(index, _)| index);
        let votes = SignedByMany { signatures: signatures.into_iter().collect(), body: vote };
        Verified::verify_certificate(committee, votes.into()).is_some()
    })
}

fn derive_next_key() -> SecretKey {
    SecretKey::from_seed([2; 32])
}

pub fn build_set_change(consortium: &TestConsortium, parent: &ChainState) -> SetChange {
    let key = &consortium.validator_keys[SIGNER.as_usize()];
    SetChange {
        number: 1,
        validators: parent.registry.compute_next_set(),
        seed_proof: key.prove_vrf(consortium.committee.get_ledger_id(), &get_seed_input(parent)),
    }
}

/// Makes the seal `request` the only leaf under `header`, and returns the set that it opens.
pub fn certify_set_change(
    consortium: &TestConsortium,
    header: &mut Header,
    request: Request,
) -> Arc<Committee> {
    let Header { height, timestamp, .. } = *header;
    let entry = Entry { position: Position(0), height, timestamp, request };
    (header.entry_count, header.tree_root) = (1, entry.compute_leaf_hash());
    let head = Arc::new(consortium.certify_header(*header));
    let certificate = CommitCertificate::new(entry, Vec::new(), head);
    consortium.committee.apply_change(&certificate).expect("a quorum signed `header`")
}
