//! C1 to C4, with five validators: a quorum is four, and a majority three.

use std::sync::Arc;

use kiravale_kernel::readiness::NotReady;
use kiravale_kernel::seal::get_seed_input;
use kiravale_kernel::{
    AbortHistory, Attestation, BftProposal, CertifiedViews, InitHistory, JustifiedProposal,
    Notarization, SignedHistory, TermLength, Verified, Voter,
};
use kiravale_types::VoteKind::{Abort, Header, Notarize, Propose};
use kiravale_types::encoding::encode;
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{
    Block, ChainState, EntryKind, Epoch, Handover, Height, LedgerMatch, Mode, Request,
    RequestContent, Seal, Timestamp, ValidatorIndex, View, Vote,
};

use crate::{EPOCH, Fixture, HEAD, OPTIMISTIC, OWN_INDEX};

const LEADER: ValidatorIndex = ValidatorIndex(1);

/// A proposal, the state that it extends, and the state at its head.
struct Candidate {
    proposal: Verified<BftProposal>,
    parent: Arc<ChainState>,
    built: Arc<ChainState>,
    init_history: Option<InitHistory>,
}

/// The handover names four histories with an accepted block, and extends that block's parent.
#[test]
fn handover_that_omits_a_committed_block_gets_no_vote_and_no_attestation() {
    for is_omitted in [true, false] {
        let mut fixture = Fixture::with_validators(5, OPTIMISTIC);
        let (block, committed) = fixture.build_child(&fixture.root, 0);
        let aborted = fixture.abort_epoch(EPOCH).unwrap();
        let history = AbortHistory { commit: None, prepare: None, accepted: vec![block.header] };
        let vote = Vote { kind: Abort, epoch: EPOCH, round: 0, digest: history.compute_digest() };
        let signers = (1..5).map(ValidatorIndex);
        let histories = Vec::from_iter(signers.clone().map(|signer| {
            let vote = fixture.consortium.sign(vote, signer);
            aborted.verify_history(SignedHistory { history: history.clone(), vote }.into()).unwrap()
        }));
        let handover = Handover {
            abort: (**aborted.get_certificate()).clone(),
            histories: signers.map(|signer| (signer, vote.digest)).collect(),
        };
        let init_history = aborted
            .compute_init_history(&handover, |(signer, _)| histories.get(signer.as_usize() - 1));
        let parent = if is_omitted { fixture.root.clone() } else { committed };
        let parent = Arc::new(ChainState { epoch: EPOCH.next(), ..(*parent).clone() });
        let entry = fixture.sign_entry(EntryKind::Handover, &encode(&handover));
        let first = fixture.propose_block(1, &parent, Some(entry));
        let first = Candidate { init_history: Some(init_history.unwrap()), ..first };
        let second = fixture.propose_empty(2, &first);
        for candidate in [first, second] {
            assert_eq!(fixture.vote_header(&candidate), !is_omitted);
            assert_eq!(fixture.attest_candidate(&candidate), !is_omitted);
        }
    }
}

#[test]
fn seal_gets_no_header_vote_and_without_a_match_no_attestation() {
    for (match_count, is_valid) in [(4, false), (5, true)] {
        let mut fixture = Fixture::with_validators(5, Mode::Bft);
        let seal = fixture.propose_seal(match_count);
        let empty = fixture.propose_empty(2, &seal);
        assert!(!fixture.vote_header(&seal));
        assert_eq!(fixture.vote_notarize(&seal), is_valid);
        assert_eq!(fixture.vote_header(&empty), is_valid);
        assert_eq!(fixture.attest_candidate(&empty), is_valid);
    }
}

/// B8: only the parent's state shows that it is a seal.
#[test]
fn header_vote_for_a_child_of_a_seal_justifies_only_header_votes() {
    let mut fixture = Fixture::with_validators(5, Mode::Bft);
    let seal = fixture.propose_seal(5);
    let in_sealed_epoch = Arc::new(ChainState { epoch: EPOCH, ..(*seal.built).clone() });
    let child = fixture.propose_block(2, &in_sealed_epoch, None);
    let child = Candidate { parent: seal.built.clone(), ..child };
    let empty = fixture.propose_empty(3, &child);
    assert!(fixture.vote_notarize(&seal));
    assert!(fixture.vote_header(&child));
    for is_restarted in [false, true] {
        if is_restarted {
            fixture.restart_voter();
        }
        assert!(!fixture.attest_candidate(&child));
        assert!(!fixture.attest_candidate(&empty) && !fixture.vote_notarize(&empty));
    }
    assert!(fixture.vote_header(&empty));
}

#[test]
fn equivocating_leader_gets_one_vote_of_either_kind() {
    let casts = [Fixture::vote_header, Fixture::vote_notarize];
    for (cast_first, cast_second) in casts.into_iter().flat_map(|it| casts.map(|other| (it, other)))
    {
        let mut fixture = Fixture::with_validators(5, Mode::Bft);
        let [first, second] = fixture.propose_siblings();
        assert!(cast_first(&mut fixture, &first));
        assert!(!cast_second(&mut fixture, &second));
        fixture.restart_voter();
        assert!(!cast_second(&mut fixture, &second));
    }
}

#[test]
fn pipelined_notarize_vote_needs_the_vote_and_the_attestation_of_one_parent() {
    let mut fixture = Fixture::with_validators(5, Mode::Bft);
    let parents = fixture.propose_siblings();
    let children = [0, 1].map(|index| fixture.propose_block(2, &parents[index].built, None));
    assert!(fixture.vote_header(&parents[0]));
    assert!(fixture.attest_candidate(&parents[1]));
    assert!(children.iter().all(|child| !fixture.vote_notarize(child)));
    assert!(!fixture.vote_header(&children[1]));
    assert!(fixture.attest_candidate(&parents[0]));
    assert!(fixture.vote_notarize(&children[0]));
}

#[test]
fn attestation_is_released_only_after_its_sync_and_while_the_voter_is_enabled() {
    let mut fixture = Fixture::with_validators(5, Mode::Bft);
    let [candidate, _] = fixture.propose_siblings();
    assert!(fixture.vote_header(&candidate));
    assert!(fixture.attest_candidate(&candidate) && fixture.attest_candidate(&candidate));
    assert_eq!(fixture.voter.release_attestation(&fixture.log), None);
    fixture.log.synced_count = 1;
    let attestation = fixture.voter.release_attestation(&fixture.log).unwrap();
    assert_eq!(attestation.body.head, candidate.built.head);

    fixture.voter.set_enabled(false);
    assert!(!fixture.attest_candidate(&candidate));
    assert_eq!(fixture.voter.release_attestation(&fixture.log), None);
}

/// D4, D6: a lost log may have held pipelined header votes up to the end of the term.
#[test]
fn state_loss_forbids_header_votes_for_the_rest_of_the_term() {
    let losses: [fn(&mut Voter); 3] = [
        |voter| voter.set_rejoin_slot(EPOCH, View(2)),
        |voter| voter.set_reconstruction((EPOCH, 2), None),
        |voter| voter.set_rejoin_block(Epoch(EPOCH.0 - 1), Height(7)),
    ];
    for (index, lose_state) in losses.into_iter().enumerate() {
        let Fixture { mut voter, .. } = Fixture::with_validators(5, Mode::Bft);
        lose_state(&mut voter);
        assert_eq!([4, 5].map(|view| voter.can_cast(Header, EPOCH, view)), [false, true]);
        assert_eq!(voter.is_above_mark(Header, (EPOCH, 4)), index == 2);
    }
}

#[test]
fn set_of_protocol_5_casts_no_header_vote() {
    for (protocol, is_expected) in [(5, false), (6, true)] {
        let mut fixture = Fixture::with_validators(5, Mode::Bft);
        let root = Arc::make_mut(&mut fixture.root);
        root.header.height = Height(9);
        Arc::make_mut(&mut root.registry).set_founding_protocol(protocol);
        fixture.restart_voter();
        let [candidate, _] = fixture.propose_siblings();
        assert_eq!(fixture.vote_header(&candidate), is_expected);
    }
}

#[test]
fn notarization_needs_four_distinct_voters_and_three_distinct_attesters() {
    let consortium = TestConsortium::new(5, 0);
    let verify = |notarization| {
        Verified::verify_notarization(&consortium.committee, Arc::new(notarization)).is_some()
    };
    for (signers, is_valid) in [
        ([&[0][..], &[1, 2, 3], &[1, 4]], true),
        ([&[], &[0, 1, 2, 3], &[2, 3, 4]], true),
        ([&[0], &[1, 2, 3], &[4]], false),
        ([&[0], &[1, 2], &[3, 4]], false),
        ([&[0], &[0, 1, 2], &[1, 2]], false),
        ([&[0], &[1, 2, 3], &[0, 4]], false),
    ] {
        assert_eq!(verify(sign_notarization(&consortium, signers)), is_valid, "{signers:?}");
    }
    // Each list has a signature of its signer for the statement of another list.
    let valid = sign_notarization(&consortium, [&[0], &[1, 2, 3], &[1, 4]]);
    let other = sign_notarization(&consortium, [&[1], &[0], &[]]);
    let mut forged = [(); 3].map(|()| valid.clone());
    forged[0].notarize_signatures[0] = other.header_signatures[0];
    forged[1].header_signatures[0] = valid.attestations.signatures[0];
    forged[2].attestations.signatures[0] = valid.header_signatures[0];
    assert_eq!(forged.map(verify), [false; 3]);
}

#[test]
fn quorum_of_header_votes_certifies_nothing() {
    let mut fixture = Fixture::with_validators(5, Mode::Bft);
    let (_, state) = fixture.build_child(&fixture.root, 0);
    let votes = fixture.certify_vote(Header, 1, state.head);
    let mut views = CertifiedViews::new(&fixture.voter, EPOCH);
    views.insert_certificate(&mut fixture.log, votes.clone().into());
    assert!(!views.insert_finalization(&mut fixture.voter, &votes));
    assert!(!fixture.voter.vote_finalize(&mut fixture.log, &views, View(1)));
    for slots in [(View(1), View(2)), (View(0), View(2))] {
        assert_eq!(fixture.voter.find_parent(&views, slots), Err(NotReady::Pending));
    }
    assert_eq!(fixture.voter.commit_block(&state, &votes), None);
}

/// `signers` lists those of the notarize votes, of the header votes and of the attestations.
fn sign_notarization(consortium: &TestConsortium, signers: [&[u16]; 3]) -> Notarization {
    let subject = Attestation { epoch: EPOCH, view: View(1), head: HEAD };
    let [mut notarize, mut header] =
        [Notarize, Header].map(|kind| consortium.sign_by_many(subject.to_vote(kind), 5).signatures);
    let mut attestations = consortium.sign_by_many(subject, 5);
    let lists = [&mut notarize, &mut header, &mut attestations.signatures];
    for (signatures, signers) in lists.into_iter().zip(signers) {
        signatures.retain(|(signer, _)| signers.contains(&signer.0));
    }
    Notarization { attestations, notarize_signatures: notarize, header_signatures: header }
}

/// Each proposal extends the previous view, and the voter holds no certificate.
impl Fixture {
    fn vote_header(&mut self, Candidate { proposal, init_history, .. }: &Candidate) -> bool {
        let views = CertifiedViews::new(&self.voter, proposal.vote.body.epoch);
        let justified = self.voter.check_header(&views, proposal, init_history.as_ref());
        justified.is_ok_and(|justified| self.voter.vote_header(&mut self.log, justified))
    }

    fn vote_notarize(&mut self, candidate: &Candidate) -> bool {
        let justified = self.check_candidate(candidate);
        justified.is_some_and(|it| self.voter.vote_notarize(&mut self.log, it, &candidate.built))
    }

    fn attest_candidate(&mut self, candidate: &Candidate) -> bool {
        let justified = self.check_candidate(candidate);
        justified.is_some_and(|it| self.voter.attest_proposal(&mut self.log, it, &candidate.built))
    }

    fn check_candidate(&self, candidate: &Candidate) -> Option<JustifiedProposal> {
        let Candidate { proposal, parent, init_history, .. } = candidate;
        let views = CertifiedViews::new(&self.voter, proposal.vote.body.epoch);
        self.voter.check_proposal(&views, proposal, parent, init_history.as_ref()).ok()
    }

    fn restart_voter(&mut self) {
        let identity = (OWN_INDEX, self.consortium.validator_keys[0].clone().into());
        let committee = self.consortium.committee.clone();
        let mut voter = Voter::new(committee, identity, TermLength::new(4), self.root.clone());
        self.voter.iter_retained_votes().for_each(|vote| voter.restore_vote(vote.clone()));
        voter.set_enabled(true);
        self.voter = voter;
    }

    fn propose_siblings(&self) -> [Candidate; 2] {
        [0, 1].map(|time_ms| {
            let (block, built) = self.build_child(&self.root, time_ms);
            self.sign_candidate((block.header.epoch, 1), Some(block), self.root.clone(), built)
        })
    }

    fn propose_block(
        &self,
        view: u64,
        parent: &Arc<ChainState>,
        entry: Option<Request>,
    ) -> Candidate {
        let (block, built) = self.build_block(parent, 0, entry);
        self.sign_candidate((block.header.epoch, view), Some(block), parent.clone(), built)
    }

    fn propose_empty(&self, view: u64, Candidate { proposal, built, .. }: &Candidate) -> Candidate {
        self.sign_candidate((proposal.vote.body.epoch, view), None, built.clone(), built.clone())
    }

    fn propose_seal(&self, match_count: u16) -> Candidate {
        let TestConsortium { committee, validator_keys, .. } = &self.consortium;
        let statement = LedgerMatch {
            epoch: EPOCH,
            height: self.root.header.height,
            head: self.root.head,
            checked_at: Timestamp(0),
            is_ready: true,
            round_trips_ms: vec![0; committee.get_size()],
        };
        let sign_match = |signer| self.consortium.sign(statement.clone(), ValidatorIndex(signer));
        let seal = Seal {
            sequencer: LEADER,
            seed_proof: validator_keys[LEADER.as_usize()]
                .prove_vrf(committee.get_ledger_id(), &get_seed_input(&self.root)),
            matches: (0..match_count).map(sign_match).collect(),
        };
        self.propose_block(1, &self.root, Some(self.sign_entry(EntryKind::Seal, &encode(&seal))))
    }

    fn sign_candidate(
        &self,
        (epoch, round): (Epoch, u64),
        block: Option<Arc<Block>>,
        parent: Arc<ChainState>,
        built: Arc<ChainState>,
    ) -> Candidate {
        let (parent_view, head) = (View(round - 1), built.head);
        let digest = BftProposal::compute_digest(parent_view, head, block.is_some(), None);
        let vote = self.consortium.sign(Vote { kind: Propose, epoch, round, digest }, LEADER);
        let proposal = Arc::new(BftProposal { parent_view, head, block, vrf_proof: None, vote });
        let proposal = Verified::verify_proposal(&self.consortium.committee, proposal).unwrap();
        Candidate { proposal, parent, built, init_history: None }
    }

    fn sign_entry(&self, kind: EntryKind, payload: &[u8]) -> Request {
        let TestConsortium { committee, validator_keys, .. } = &self.consortium;
        let content = RequestContent { kind, ..TestConsortium::build_content(0, payload) };
        Request::sign(*committee.get_ledger_id(), &validator_keys[LEADER.as_usize()], &content)
            .unwrap()
    }
}
