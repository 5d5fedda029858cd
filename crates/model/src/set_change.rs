//! G4: the governance entry, the seal and the certificate of a set change.

use std::sync::Arc;

use kiravale_kernel::seal::get_seed_input;
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::governance::{GovernanceAction, GovernanceEntry, SetChange};
use kiravale_types::{
    Addresses, Block, BlockInputs, ChainState, CommitCertificate, Committee, Entry, Header,
    Position, Request,
};

use crate::tree::SIGNER;

/// Makes a set change due in `state`, by moving one validator.
pub fn approve_set_change(consortium: &TestConsortium, state: &mut ChainState) {
    let addresses =
        Addresses { peer_address: "moved:1".to_owned(), api_address: "moved:2".to_owned() };
    let member = consortium.genesis.members[0].name.clone();
    let entry = GovernanceEntry::Propose(GovernanceAction::ChangeAddresses { member, addresses });
    let request = consortium.sign_governance_entry(&consortium.governance_keys[0], 0, &entry);
    let block = Block { header: state.header, inputs: BlockInputs::default() };
    *state = state
        .apply_block(&consortium.committee, &block, [&request])
        .expect("a member may move its own validator");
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
