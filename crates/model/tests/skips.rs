//! B1: skip certificates justify no proposal that the nullifications do not. The model check, in which
//! every validator has every nullification, therefore covers the executions with skip certificates.

use std::collections::BTreeMap;

use itertools::{Itertools, iproduct};
use kiravale_kernel::{
    CertifiedViews, Skip, SkipCertificate, SyncTicket, TermLength, Verified, ViewCertificate,
    VoteLog, VoteMessage, Voter,
};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{
    ChainState, Digest, Epoch, ValidatorIndex, View, Vote, VoteCertificate, VoteKind,
};

const VIEW_COUNT: u64 = 4;
const EPOCH: Epoch = Epoch(0);

struct DiscardingLog;

impl VoteLog for DiscardingLog {
    fn append_certificate(&mut self, _: &ViewCertificate) {}

    fn append_vote(&mut self, _: &VoteMessage) -> SyncTicket {
        SyncTicket(0)
    }

    fn request_sync(&mut self) -> SyncTicket {
        SyncTicket(0)
    }

    fn is_synced(&self, _: SyncTicket) -> bool {
        true
    }
}

/// An honest validator signs from any notarizations and any earlier skip certificate. A Byzantine one
/// signs every skip, and claims every range.
#[test]
fn skip_certificates_cover_exactly_the_nullified_views() {
    let consortium = TestConsortium::new(4, 0);
    let committee = &consortium.committee;
    let [nullifications, notarizations] = [VoteKind::Nullify, VoteKind::Notarize].map(|kind| {
        Vec::from_iter((1..=VIEW_COUNT).map(|round| {
            let vote = Vote { kind, epoch: EPOCH, round, digest: Digest::ZERO };
            Verified::verify_certificate(committee, consortium.sign_by_many(vote, 3).into())
                .unwrap()
        }))
    });
    let ranges =
        iproduct!(0..=VIEW_COUNT, 1..=VIEW_COUNT + 1).filter(|(parent, view)| parent < view);
    let ranges = Vec::from_iter(ranges.map(|(parent, view)| (View(parent), View(view))));
    for (term_length, nullified) in iproduct!(1..=3, nullifications.iter().powerset()) {
        let key = (ValidatorIndex(0), consortium.validator_keys[0].clone().into());
        let genesis = ChainState::new_genesis(committee).into();
        let voter = Voter::new(committee.clone(), key, TermLength::new(term_length), genesis);
        let is_justified =
            |views: &CertifiedViews, range| views.iter_missing_views(range).count() == 0;
        let complete = collect_views(&voter, nullified.iter().copied().chain(&notarizations));
        let (mut statements, mut certificates) = (Vec::new(), BTreeMap::new());
        let mut unexplored = vec![None];
        while let Some(held_skip) = unexplored.pop() {
            for notarized in notarizations.iter().powerset() {
                let mut views = collect_views(&voter, nullified.iter().copied().chain(notarized));
                held_skip.clone().map(|certificate| views.insert_skip(certificate, 0));
                for &range in &ranges {
                    assert!(
                        !is_justified(&views, range) || is_justified(&complete, range),
                        "{range:?}"
                    );
                }
                for honest in
                    (1..=VIEW_COUNT + 1).filter_map(|view| voter.sign_skip(&views, View(view)))
                {
                    if statements.contains(&honest) {
                        continue;
                    }
                    statements.push(honest);
                    for &(parent_view, view) in &ranges {
                        let skip = Skip { epoch: EPOCH, parent_view, view };
                        let statements = vec![honest, consortium.sign(skip, ValidatorIndex(3))];
                        let certificate = SkipCertificate { skip, statements }.into();
                        if let Some(verified) = Verified::verify_skip(committee, certificate)
                            && certificates.insert((parent_view, view), verified.clone()).is_none()
                        {
                            unexplored.push(Some(verified));
                        }
                    }
                }
            }
        }
        for range in &ranges {
            assert_eq!(
                certificates.contains_key(range),
                is_justified(&complete, *range),
                "{range:?}"
            );
        }
    }
}

fn collect_views<'a>(
    voter: &Voter,
    certificates: impl Iterator<Item = &'a Verified<VoteCertificate>>,
) -> CertifiedViews {
    let mut views = CertifiedViews::new(voter, EPOCH);
    certificates.for_each(|it| views.insert_certificate(&mut DiscardingLog, it.clone().into()));
    views
}
