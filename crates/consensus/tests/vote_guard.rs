//! B3 on one core. A cluster cannot test it: there, the notarization that justifies a finalize vote
//! also ends the view.

use std::sync::Arc;
use std::time::Duration;

use kiravale_consensus::{
    Action, Config, Event, Message, Now, Parameters, RecoveredState, Validator,
};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::limits::DEFAULT_LANE_QUOTA_BYTES;
use kiravale_types::{ChainState, Digest, Epoch, Timestamp, ValidatorIndex, Vote, VoteKind};

const NOW: Now = Now { monotonic: Duration::ZERO, wall: Timestamp(1) };
const NONCE: [u8; 16] = [1; 16];

#[test]
fn logged_finalize_vote_prevents_a_nullify_vote_in_its_view() {
    assert!(is_nullify_sent(VoteKind::Notarize));
    assert!(!is_nullify_sent(VoteKind::Finalize));
}

/// Starts validator 0 with only a vote of `logged_kind` for view 1 in its log, and gives it f + 1
/// nullify votes for that view.
fn is_nullify_sent(logged_kind: VoteKind) -> bool {
    let consortium = TestConsortium::new(4, 0);
    let sign_vote = |kind, signer| {
        let vote = Vote { kind, epoch: Epoch(0), round: 1, digest: Digest::ZERO };
        Message::Vote(consortium.sign(vote, signer))
    };
    let config = Config {
        committee: consortium.committee.clone(),
        own_index: ValidatorIndex(0),
        key: consortium.validator_keys[0].clone().into(),
        lane_quota_bytes: DEFAULT_LANE_QUOTA_BYTES as usize,
        start_nonce: NONCE,
        parameters: Parameters::default(),
    };
    let recovered = RecoveredState {
        chain_state: Arc::new(ChainState::new_genesis(&consortium.committee)),
        head: None,
        records: Some(vec![sign_vote(logged_kind, config.own_index).into()]),
    };
    let mut validator = Validator::new(config, recovered, NOW);
    for peer in [1, 2].map(ValidatorIndex) {
        let answer = Message::RecoveryAnswer {
            nonce: NONCE,
            head: None,
            votes: Vec::new(),
            log_identity: None,
            barrier_vote: None,
        };
        validator.handle_event(Event::Message(peer, answer), NOW);
        validator.handle_event(Event::Message(peer, sign_vote(VoteKind::Nullify, peer)), NOW);
    }
    let nullify = sign_vote(VoteKind::Nullify, ValidatorIndex(0));
    // One poll each syncs the start, casts the vote and sends it.
    for _ in 0..3 {
        for action in validator.poll_actions(NOW) {
            match action {
                Action::Sync(ticket) => validator.handle_event(Event::Synced(ticket), NOW),
                Action::Send(_, message) if message == nullify => return true,
                _ => {}
            }
        }
    }
    false
}
