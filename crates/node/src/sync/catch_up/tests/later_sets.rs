//! A source that has entered a validator set which the client does not know.

use kiravale_types::governance::{GovernanceAction, Proposal, SetChange};
use kiravale_types::{EntryKind, RequestContent, VrfProof};

use super::*;

/// Commits the removal of the last of five validators, and the first block of the next set.
fn commit_set_change(fixture: &TestConsortium, ledger: &mut Ledger) {
    let (ledger_id, key) = (fixture.committee.get_ledger_id(), &fixture.validator_keys[0]);
    let member = fixture.committee.get_validators()[4].name.clone();
    let action = GovernanceAction::RemoveValidator { member };
    let approval = GovernanceEntry::Approve(Proposal::compute_id(Position(0), &action));
    let entries = [&GovernanceEntry::Propose(action), &approval, &approval, &approval];
    let requests: Vec<_> = (fixture.governance_keys.iter().zip(entries))
        .map(|(key, entry)| fixture.sign_governance_entry(key, 0, entry))
        .collect();
    let mut draft = build_draft(fixture, ledger, 1, 0);
    let (incarnation, parent, clearance_head) =
        (Incarnation::default(), Digest::ZERO, Digest::ZERO);
    let header =
        BatchHeader { owner: MemberId(0), incarnation, sequence: 0, parent, clearance_head };
    let batch = Batch::sign(header, &requests, ledger_id, key);
    (draft.inputs.tips, draft.batches) = (vec![*batch.get_id()], vec![batch]);
    commit_draft(fixture, ledger, &draft);

    let validators = ledger.get_chain_state().registry.compute_next_set();
    let change = SetChange { number: 1, validators, seed_proof: VrfProof([0; 48]) };
    let content = TestConsortium::build_content(0, &encode(&change));
    let content = RequestContent { kind: EntryKind::SetChange, ..content };
    let system_entry = Some(kiravale_types::Request::sign(*ledger_id, key, &content).unwrap());
    let inputs = BlockInputs { system_entry, ..BlockInputs::default() };
    let draft = BlockDraft { inputs, batches: Vec::new(), ..build_draft(fixture, ledger, 1, 0) };
    commit_draft(fixture, ledger, &draft);

    let committee = ledger.find_next_set().unwrap().unwrap();
    ledger.adopt_committee(committee.clone()).unwrap();
    let validator_keys = fixture.validator_keys[..4].to_vec();
    let incoming = TestConsortium { committee, validator_keys, ..fixture.clone() };
    let epoch = ledger.get_chain_state().epoch;
    let draft = BlockDraft { epoch, ..build_draft(&incoming, ledger, 1, 10) };
    commit_draft(&incoming, ledger, &draft);
}

#[test]
fn a_client_in_the_previous_set_can_verify_each_chunk_of_that_set() {
    let fixture = TestConsortium::new(5, 1);
    let (mut ledger, _directory) = open_temporary_ledger(&fixture);
    commit_set_change(&fixture, &mut ledger);
    let judge_chunk = |set_number| {
        let request = (set_number, Digest::ZERO);
        let content = ChunkContent::read(&ledger.get_reader(), Position(1), 2, request).unwrap();
        let chunk = content.sign(fixture.committee.get_ledger_id(), &fixture.validator_keys[0]);
        let chunk = chunk.decode(SOURCES[0], Position(1)..Position(3), None).unwrap();
        chunk.judge_source(&fixture.committee)
    };
    assert!(matches!(judge_chunk(0), ChunkVerdict::Certified));
    assert!(matches!(judge_chunk(1), ChunkVerdict::Undecided));
}
