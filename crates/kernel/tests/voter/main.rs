//! The requests that a correct policy never makes, and that the kernel must refuse.

mod header_votes;

use std::sync::Arc;

use kiravale_kernel::readiness::NotReady;
use kiravale_kernel::{
    AbortedEpoch, CertifiedViews, Parent, SignedHistory, Skip, SkipCertificate, SyncTicket,
    TermLength, Verified, ViewCertificate, VoteLog, VoteMessage, Voter,
};
use kiravale_types::VoteKind::{Accept, Commit, Finalize, Notarize};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{
    AbortCertificate, Block, BlockInputs, ChainState, Digest, Epoch, FaultReport, Handover, Header,
    Height, Mode, Request, Timestamp, ValidatorIndex, View, Vote, VoteCertificate, VoteKind,
};

const OWN_INDEX: ValidatorIndex = ValidatorIndex(0);
const EPOCH: Epoch = Epoch(1);
const OPTIMISTIC: Mode = Mode::Optimistic { sequencer: OWN_INDEX };
const HEAD: Digest = Digest([7; 32]);

/// Each record is its own sync, and its ticket is the record count.
#[derive(Default)]
struct TestLog {
    kinds: Vec<VoteKind>,
    synced_count: u64,
}

/// An enabled voter at the start of [`EPOCH`], with terms of four views.
struct Fixture {
    consortium: TestConsortium,
    root: Arc<ChainState>,
    voter: Voter,
    log: TestLog,
}

#[test]
fn vote_is_released_and_resent_only_after_its_sync() {
    let Fixture { mut voter, mut log, .. } = Fixture::new(Mode::Bft);
    assert!(voter.vote_nullify(&mut log, EPOCH, View(1)));
    assert_eq!((voter.release_synced(&log), voter.iter_resendable().count()), (None, 0));
    log.synced_count = 1;
    let released = voter.release_synced(&log).unwrap();
    assert_eq!(Vec::from_iter(voter.iter_resendable()), [&released]);
}

#[test]
fn disabled_voter_drops_its_unreleased_votes_and_casts_none() {
    let Fixture { mut voter, mut log, .. } = Fixture::new(Mode::Bft);
    assert!(voter.vote_nullify(&mut log, EPOCH, View(1)));
    voter.set_enabled(false);
    log.synced_count = 1;
    assert_eq!(voter.release_synced(&log), None);
    assert!(!voter.vote_nullify(&mut log, EPOCH, View(2)));
}

#[test]
fn accept_vote_needs_the_built_state_of_its_own_block() {
    let mut fixture = Fixture::new(OPTIMISTIC);
    let [(block, state), (_, other_state)] =
        [0, 1].map(|time| fixture.build_child(&fixture.root, time));
    assert!(!fixture.voter.sequence_block(&mut fixture.log, block.clone(), &other_state));
    assert!(fixture.voter.sequence_block(&mut fixture.log, block, &state));
}

#[test]
fn block_of_another_epoch_gets_no_accept_vote() {
    let mut fixture = Fixture::new(OPTIMISTIC);
    let parent = ChainState { epoch: Epoch(3), ..(*fixture.root).clone() };
    let (block, state) = fixture.build_child(&parent, 0);
    assert!(!fixture.voter.sequence_block(&mut fixture.log, block, &state));
}

#[test]
fn commit_vote_follows_its_prepare_certificate_in_the_log() {
    let mut fixture = Fixture::new(OPTIMISTIC);
    for (kind, is_expected) in [(Notarize, false), (Accept, true)] {
        let certificate = fixture.certify_vote(kind, 1, HEAD);
        fixture.voter.insert_prepare(&mut fixture.log, certificate);
        assert_eq!(fixture.voter.vote_commit(&mut fixture.log), is_expected);
    }
    assert_eq!(fixture.log.kinds, [Accept, Commit]);
}

#[test]
fn commit_needs_a_commit_certificate_for_that_block() {
    let mut fixture = Fixture::new(OPTIMISTIC);
    let (_, state) = fixture.build_child(&fixture.root, 0);
    for (kind, digest, is_expected) in
        [(Accept, state.head, false), (Commit, HEAD, false), (Commit, state.head, true)]
    {
        let certificate = fixture.certify_vote(kind, 1, digest);
        assert_eq!(fixture.voter.commit_block(&state, &certificate).is_some(), is_expected);
    }
}

#[test]
fn next_epoch_needs_the_abort_certificate_of_the_current_one() {
    let mut fixture = Fixture::new(OPTIMISTIC);
    let (block, state) = fixture.build_child(&fixture.root, 0);
    assert!(fixture.abort_epoch(Epoch(3)).is_none());
    assert!(!fixture.voter.vote_nullify(&mut fixture.log, EPOCH.next(), View(1)));
    assert!(fixture.abort_epoch(EPOCH).is_some());
    assert!(fixture.voter.vote_nullify(&mut fixture.log, EPOCH.next(), View(1)));
    assert!(!fixture.voter.sequence_block(&mut fixture.log, block, &state));
}

#[test]
fn retired_set_casts_no_vote() {
    let mut fixture = Fixture::new(Mode::Bft);
    let (_, state) = fixture.build_child(&fixture.root, 0);
    let state = Arc::new(ChainState { is_set_retired: true, epoch: Epoch(3), ..(*state).clone() });
    let finalization = fixture.certify_vote(Finalize, 1, state.head);
    assert!(fixture.voter.commit_block(&state, &finalization).is_some());
    for epoch in [EPOCH, state.epoch] {
        assert!(!fixture.voter.vote_nullify(&mut fixture.log, epoch, View(2)));
    }
}

#[test]
fn abort_history_needs_the_commit_certificate_of_its_pruned_blocks() {
    let mut fixture = Fixture::new(OPTIMISTIC);
    let (first_block, first_state) = fixture.build_child(&fixture.root, 0);
    let (second_block, second_state) = fixture.build_child(&first_state, 0);
    let commit = fixture.certify_vote(Commit, 1, first_state.head);
    assert!(fixture.voter.sequence_block(&mut fixture.log, first_block, &first_state));
    assert!(fixture.voter.sequence_block(&mut fixture.log, second_block, &second_state));
    assert!(fixture.voter.commit_block(&first_state, &commit).is_some());
    let aborted = fixture.abort_epoch(EPOCH).unwrap();

    assert!(!fixture.voter.sign_abort_history(&mut fixture.log, &aborted, None));
    assert!(fixture.voter.sign_abort_history(&mut fixture.log, &aborted, Some(&commit)));
    assert_eq!(fixture.get_own_history().history.accepted, [second_state.header]);
}

#[test]
fn abort_history_is_refused_unless_it_covers_the_restored_votes() {
    for (kind, epoch) in [(Accept, EPOCH), (Commit, EPOCH), (Accept, Epoch(3)), (Commit, Epoch(3))]
    {
        let mut fixture = Fixture::new(OPTIMISTIC);
        fixture.restore_vote(Vote { kind, epoch, round: 1, digest: HEAD });
        let aborted = fixture.abort_epoch(EPOCH).unwrap();
        let is_signed = fixture.voter.sign_abort_history(&mut fixture.log, &aborted, None);
        assert!(!is_signed, "the history omits a {kind:?} vote of epoch {epoch}");
    }
}

#[test]
fn one_history_does_not_count_for_several_signers() {
    let mut fixture = Fixture::new(OPTIMISTIC);
    let aborted = fixture.abort_epoch(EPOCH).unwrap();
    assert!(fixture.voter.sign_abort_history(&mut fixture.log, &aborted, None));
    let history = aborted.verify_history(fixture.get_own_history()).unwrap();
    let handover = Handover {
        abort: (**aborted.get_certificate()).clone(),
        histories: (0..3)
            .map(|signer| (ValidatorIndex(signer), history.vote.body.digest))
            .collect(),
    };
    let result = aborted.compute_init_history(&handover, |_| Some(&history));
    assert_eq!(result.err(), Some(NotReady::Invalid));
}

#[test]
fn own_vote_justifies_only_the_next_view_of_its_term() {
    let pending = Err(NotReady::Pending);
    for (voted_view, parent_view, view, expected) in [
        (1, 1, 2, Ok(Parent::Block(HEAD))),
        (1, 1, 3, pending),
        (1, 2, 3, pending),
        (4, 4, 5, pending),
    ] {
        let mut fixture = Fixture::new(Mode::Bft);
        fixture.restore_vote(Vote {
            kind: Notarize,
            epoch: EPOCH,
            round: voted_view,
            digest: HEAD,
        });
        let views = CertifiedViews::new(&fixture.voter, EPOCH);
        assert_eq!(fixture.voter.find_parent(&views, (View(parent_view), View(view))), expected);
    }
}

#[test]
fn later_finalization_permits_no_finalize_vote_in_a_nullified_view() {
    let fixture = Fixture::new(Mode::Bft);
    let notarizations = [1, 3].map(|round| fixture.certify_vote(Notarize, round, HEAD));
    let finalization = fixture.certify_vote(Finalize, 2, HEAD);
    let Fixture { mut voter, mut log, .. } = fixture;
    let mut views = CertifiedViews::new(&voter, EPOCH);
    for notarization in notarizations {
        views.insert_certificate(&mut log, notarization.into());
    }
    assert!(voter.vote_nullify(&mut log, EPOCH, View(1)));
    assert!(!voter.vote_finalize(&mut log, &views, View(3)));

    assert!(views.clone().insert_finalization(&mut voter, &finalization));
    assert!(!voter.vote_finalize(&mut log, &views, View(1)));
    assert!(voter.vote_finalize(&mut log, &views, View(3)));
}

impl VoteLog for TestLog {
    fn append_certificate(&mut self, certificate: &ViewCertificate) {
        self.kinds.push(certificate.get_vote().kind);
    }

    fn append_vote(&mut self, message: &VoteMessage) -> SyncTicket {
        self.kinds.push(message.get_vote().body.kind);
        SyncTicket(self.kinds.len() as u64)
    }

    fn request_sync(&mut self) -> SyncTicket {
        SyncTicket(self.kinds.len() as u64)
    }

    fn is_synced(&self, ticket: SyncTicket) -> bool {
        ticket.0 <= self.synced_count
    }
}

#[test]
fn rejoin_in_an_optimistic_epoch_leaves_only_its_abort_history_and_a_nullify_vote() {
    let mut fixture = Fixture::new(OPTIMISTIC);
    fixture.voter.set_rejoin_block(EPOCH, Height(7));
    for kind in [Accept, Commit] {
        assert!(!fixture.voter.can_cast(kind, EPOCH, 1000));
        assert!(!fixture.voter.is_above_mark(kind, (EPOCH, 1000)));
        assert!(fixture.voter.can_cast(kind, Epoch(3), 9));
    }
    for kind in [VoteKind::Propose, Notarize, Finalize] {
        assert!(!fixture.voter.can_cast(kind, EPOCH.next(), 4));
        assert!(fixture.voter.can_cast(kind, EPOCH.next(), 5));
    }
    let aborted = fixture.abort_epoch(EPOCH).unwrap();
    for (height, is_expected) in [(6, false), (7, true), (8, false)] {
        let commit = fixture.certify_vote(Commit, height, HEAD);
        let is_signed = fixture.voter.sign_abort_history(&mut fixture.log, &aborted, Some(&commit));
        assert_eq!(is_signed, is_expected);
    }
    let signed = fixture.get_own_history();
    assert_eq!(signed.vote.body.round, 7);
    for (round, is_valid) in [(7, true), (8, false)] {
        let vote = fixture.consortium.sign(Vote { round, ..signed.vote.body }, OWN_INDEX);
        let history = SignedHistory { history: signed.history.clone(), vote };
        assert_eq!(aborted.verify_history(Arc::new(history)).is_some(), is_valid);
    }
    assert!(fixture.voter.vote_nullify(&mut fixture.log, EPOCH.next(), View(1)));
}

impl Fixture {
    fn new(mode: Mode) -> Self {
        Self::with_validators(4, mode)
    }

    fn with_validators(validator_count: usize, mode: Mode) -> Self {
        let consortium = TestConsortium::new(validator_count, 0);
        let (committee, key) = (consortium.committee.clone(), consortium.validator_keys[0].clone());
        let root =
            Arc::new(ChainState { epoch: EPOCH, mode, ..ChainState::new_genesis(&committee) });
        let mut voter =
            Voter::new(committee, (OWN_INDEX, key.into()), TermLength::new(4), root.clone());
        voter.set_enabled(true);
        Self { consortium, root, voter, log: TestLog::default() }
    }

    fn build_child(&self, parent: &ChainState, time_ms: u64) -> (Arc<Block>, Arc<ChainState>) {
        self.build_block(parent, time_ms, None)
    }

    fn build_block(
        &self,
        parent: &ChainState,
        time_ms: u64,
        system_entry: Option<Request>,
    ) -> (Arc<Block>, Arc<ChainState>) {
        let inputs = BlockInputs { system_entry, ..BlockInputs::default() };
        let header = Header {
            height: parent.header.height.next(),
            parent: parent.head,
            epoch: parent.epoch,
            timestamp: Timestamp(time_ms),
            inputs_digest: inputs.compute_digest(),
            ..parent.header
        };
        let block = Block { header, inputs };
        let state = parent
            .apply_block(&self.consortium.committee, &block, &block.inputs.system_entry)
            .unwrap();
        (Arc::new(block), Arc::new(state))
    }

    fn certify_vote(
        &self,
        kind: VoteKind,
        round: u64,
        digest: Digest,
    ) -> Verified<VoteCertificate> {
        let (vote, quorum) =
            (Vote { kind, epoch: EPOCH, round, digest }, self.consortium.committee.get_quorum());
        let votes = self.consortium.sign_by_many(vote, quorum);
        Verified::verify_certificate(&self.consortium.committee, Arc::new(votes)).unwrap()
    }

    fn restore_vote(&mut self, vote: Vote) {
        self.voter.restore_vote(VoteMessage::Vote(self.consortium.sign(vote, OWN_INDEX)));
    }

    fn abort_epoch(&mut self, epoch: Epoch) -> Option<AbortedEpoch> {
        let report = self.consortium.sign(FaultReport { epoch }, ValidatorIndex(1));
        let certificate = Arc::new(AbortCertificate::FaultReport(report));
        self.voter
            .abort_epoch(Verified::verify_abort(&self.consortium.committee, certificate).unwrap())
    }

    fn get_own_history(&self) -> Arc<SignedHistory> {
        let history = self.voter.iter_retained_votes().find_map(|message| match message {
            VoteMessage::AbortHistory(history) => Some(history.clone()),
            _ => None,
        });
        history.unwrap()
    }
}

#[test]
fn skip_needs_every_nullification_or_the_statements_of_f_plus_one_validators() {
    let mut fixture = Fixture::new(Mode::Bft);
    let mut views = CertifiedViews::new(&fixture.voter, EPOCH);
    let nullification = fixture.certify_vote(VoteKind::Nullify, 1, Digest::ZERO);
    views.insert_certificate(&mut fixture.log, nullification.into());
    assert!(fixture.voter.sign_skip(&views, View(5)).is_some());
    assert!(fixture.voter.sign_skip(&views, View(9)).is_none());

    let skip = Skip { epoch: EPOCH, parent_view: View(0), view: View(9) };
    let verify_statements = |statements: &[(u16, Skip)]| {
        let sign = |&(signer, body)| fixture.consortium.sign(body, ValidatorIndex(signer));
        let certificate =
            SkipCertificate { skip, statements: statements.iter().map(sign).collect() };
        Verified::verify_skip(&fixture.consortium.committee, Arc::new(certificate))
    };
    assert!(verify_statements(&[(1, skip)]).is_none());
    for second in [
        (1, skip),
        (2, Skip { view: View(5), ..skip }),
        (2, Skip { parent_view: View(1), ..skip }),
        (2, Skip { epoch: Epoch(3), ..skip }),
    ] {
        assert!(verify_statements(&[(1, skip), second]).is_none());
    }
    let certificate =
        verify_statements(&[(1, skip), (2, Skip { view: View(13), ..skip })]).unwrap();
    let mut forged = SkipCertificate::clone(&certificate);
    forged.statements[1].signer = ValidatorIndex(3);
    assert!(Verified::verify_skip(&fixture.consortium.committee, Arc::new(forged)).is_none());
    assert!(views.insert_skip(certificate, 0));
    assert_eq!(views.iter_nullifications().count(), 0);
    assert_eq!(Vec::from_iter(views.iter_missing_views((View(0), View(13)))), [View(9)]);
}
