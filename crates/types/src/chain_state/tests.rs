use super::*;
use crate::fixtures::TestConsortium;
use crate::{AbortCertificate, Complaint};

/// K1054.
#[test]
fn the_aborted_sequencer_is_known_until_the_next_abort() {
    let consortium = TestConsortium::new(4, 0);
    let mut state = ChainState::new_genesis(&consortium.committee);
    assert_eq!(state.find_aborted_sequencer(state.epoch), None);
    let aborts = [
        (2, ComplaintCause::SequencerSilent, true),
        (1, ComplaintCause::BatchDelayed, true),
        (0, ComplaintCause::ValidatorStalled(ValidatorIndex(3)), false),
        (3, ComplaintCause::NoProgress, true),
        (0, ComplaintCause::PlannedStop(ValidatorIndex(1)), false),
    ];
    let mut expected = None;
    for (index, cause, is_blamed) in aborts {
        let sequencer = ValidatorIndex(index);
        state.start_epoch(Mode::Optimistic { sequencer });
        assert_eq!(state.find_aborted_sequencer(state.epoch), expected);
        assert_eq!(state.find_aborted_sequencer(state.epoch.next()), Some(sequencer));
        state.header.timestamp.0 += 1;
        let complaint = Complaint { epoch: state.epoch, cause };
        let complaints = consortium.sign_by_many(complaint, 2);
        let abort = AbortCertificate::Complaints(complaints);
        state.apply_handover(&Handover { abort, histories: Vec::new() }).unwrap();
        expected = is_blamed.then_some(sequencer);
        assert_eq!(state.find_aborted_sequencer(state.epoch), expected);
        assert_eq!(state.find_aborted_sequencer(state.epoch.next().next()), None);
    }
}
