//! D6: the donor logs that a reconstruction refuses. The simulator tests the logs that it yields.

use std::sync::Arc;

use kiravale_consensus::{
    Attestation, LogIdentity, Message, Notarization, ReconstructionError, Record, StateRecord,
    reconstruct_log,
};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{
    Block, BlockInputs, Digest, Epoch, Header, Height, ValidatorIndex, View, Vote, VoteKind,
};

#[test]
fn log_needs_f_plus_one_distinct_intact_donors() {
    let consortium = TestConsortium::new(4, 0);
    let vote = Vote { kind: VoteKind::Nullify, epoch: Epoch(0), round: 1, digest: Digest::ZERO };
    let sign = |signer| consortium.sign(vote, ValidatorIndex(signer));
    let build_log = |vote| vec![Record::from(Message::Vote(vote))];
    let reconstruct = |second_log| {
        let own = (ValidatorIndex(0), &consortium.validator_keys[0]);
        reconstruct_log(&consortium.committee, own, &[build_log(sign(1)), second_log]).err()
    };
    let mut forged_vote = sign(3);
    forged_vote.signer = ValidatorIndex(2);
    let lost_log = [build_log(sign(2)), vec![Record::State(StateRecord::StateLost)]].concat();

    assert_eq!(reconstruct(build_log(sign(2))), None);
    let too_few = ReconstructionError::TooFewDonors { found: 1, expected: 2 };
    assert_eq!(reconstruct(build_log(sign(1))), Some(too_few));
    assert_eq!(reconstruct(build_log(sign(0))), Some(ReconstructionError::OwnLog(1)));
    assert_eq!(reconstruct(build_log(forged_vote)), Some(ReconstructionError::InvalidSignature(1)));
    assert_eq!(reconstruct(lost_log), Some(ReconstructionError::DonorLostState(1)));
}

#[test]
fn donor_must_have_started_and_must_hold_its_witnessed_votes() {
    let consortium = TestConsortium::new(4, 0);
    let sign_vote = |signer, round| {
        let vote = Vote { kind: VoteKind::Nullify, epoch: Epoch(3), round, digest: Digest::ZERO };
        consortium.sign(vote, ValidatorIndex(signer))
    };
    let build_log = |signer, records: Vec<StateRecord>| {
        let identity = LogIdentity { set_number: 0, nonce: [1; 16] };
        let identity = StateRecord::LogIdentity(consortium.sign(identity, ValidatorIndex(signer)));
        Vec::from_iter([identity].into_iter().chain(records).map(Record::State))
    };
    let find_error = |votes, second_log| {
        let witnessed = StateRecord::Witnessed { votes, log_identities: Vec::new() };
        let logs =
            [build_log(1, vec![StateRecord::Started(1), witnessed]), build_log(2, second_log)];
        let own = (ValidatorIndex(0), &consortium.validator_keys[0]);
        reconstruct_log(&consortium.committee, own, &logs).err()
    };
    assert_eq!(find_error(vec![], vec![]), Some(ReconstructionError::DonorNeverStarted(1)));
    let mut forged_vote = sign_vote(3, 5);
    forged_vote.signer = ValidatorIndex(2);
    assert_eq!(find_error(vec![forged_vote], vec![StateRecord::Started(1)]), None);
    for (record, is_outdated) in [
        (StateRecord::Started(2), true),
        (StateRecord::Message(Message::Vote(sign_vote(2, 4))), true),
        (StateRecord::Message(Message::Vote(sign_vote(2, 5))), false),
        (StateRecord::Rejoined(Epoch(1), View(9)), true),
        (StateRecord::Rejoined(Epoch(3), View(4)), false),
        (StateRecord::Reconstructed { slot: (Epoch(2), 9), accepted: None }, false),
    ] {
        let error =
            find_error(vec![sign_vote(2, 5)], vec![StateRecord::Started(1), record.clone()]);
        assert_eq!(
            error,
            is_outdated.then_some(ReconstructionError::OutdatedDonor(1)),
            "{record:?}"
        );
    }
}

/// C6: 11 of 31 validators have voted for a header, and 16 others have stored its block.
#[test]
fn donors_must_store_their_highest_notarized_block() {
    let consortium = TestConsortium::new(31, 0);
    let genesis = Header::new_genesis(&consortium.committee);
    let header = Header { height: Height(1), parent: genesis.compute_hash(), ..genesis };
    let block = Arc::new(Block { header, inputs: BlockInputs::default() });
    let subject = Attestation { epoch: Epoch(0), view: View(2), head: header.compute_hash() };
    let finalize_vote = subject.to_vote(VoteKind::Finalize);
    let mut attestations = consortium.sign_by_many(subject, 27);
    attestations.signatures.drain(..11);
    let notarization = Message::Notarization(Arc::new(Notarization {
        attestations,
        notarize_signatures: Vec::new(),
        header_signatures: consortium
            .sign_by_many(subject.to_vote(VoteKind::Header), 21)
            .signatures,
    }));
    let finalization = Message::Certificate(Arc::new(consortium.sign_by_many(finalize_vote, 21)));
    let find_error = |vote_kind, certificate: &Message, record: Option<StateRecord>| {
        let mut logs = Vec::from_iter((0..11).map(|donor| {
            let vote = consortium.sign(subject.to_vote(vote_kind), ValidatorIndex(donor));
            vec![Record::from(Message::Vote(vote)), certificate.clone().into()]
        }));
        logs[10].extend(record.map(Record::State));
        let own = (ValidatorIndex(30), &consortium.validator_keys[30]);
        reconstruct_log(&consortium.committee, own, &logs).err()
    };
    let missing = ReconstructionError::MissingBlock { epoch: Epoch(0), view: View(2) };
    let build_head =
        |round, digest| Some(StateRecord::StoredHead(Vote { round, digest, ..finalize_vote }));
    for certificate in [&notarization, &finalization] {
        for (record, is_stored) in [
            (None, false),
            (build_head(1, header.parent), false),
            (build_head(1, subject.head), true),
            (build_head(3, Digest([1; 32])), true),
            (Some(StateRecord::Block(block.clone())), true),
        ] {
            let error = find_error(VoteKind::Header, certificate, record.clone());
            assert_eq!(error, (!is_stored).then(|| missing.clone()), "{record:?}");
        }
    }
    // The log of a set without header votes names no stored head.
    assert_eq!(find_error(VoteKind::Notarize, &finalization, None), None);
}
