//! D6: the donor logs that a reconstruction refuses. The simulator tests the logs that it yields.

use kiravale_consensus::{Message, ReconstructionError, Record, StateRecord, reconstruct_log};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{Digest, Epoch, ValidatorIndex, Vote, VoteKind};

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
