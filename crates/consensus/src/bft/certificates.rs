//! Collects the votes of the views since the last finalization into certificates.

use std::ops::Deref;
use std::sync::Arc;

use kiravale_kernel::{CertifiedViews, SkipCertificate, Verified};
use kiravale_types::{
    Digest, Epoch, Signed, ValidatorIndex, ValidatorSet, View, Vote, VoteCertificate, VoteKind,
};

use crate::chain::Chain;
use crate::dissemination::Environment;
use crate::instance::Context;
use crate::policy::SKIP_TERM_COUNT;
use crate::readiness::{NotReady, Readiness};
use crate::tally::Tally;
use crate::{FetchItem, Message, Recipient, TermLength};

pub(super) struct ViewCertificates {
    epoch: Epoch,
    terms: TermLength,
    certified: CertifiedViews,
    notarize_votes: Tally,
    nullify_votes: Tally,
    finalize_votes: Tally,
}

impl Deref for ViewCertificates {
    type Target = CertifiedViews;

    fn deref(&self) -> &CertifiedViews {
        &self.certified
    }
}

impl ViewCertificates {
    pub fn new(context: &Context, epoch: Epoch) -> Self {
        Self {
            epoch,
            terms: context.env.config.parameters.term_length,
            certified: CertifiedViews::new(&context.voter, epoch),
            notarize_votes: Tally::default(),
            nullify_votes: Tally::default(),
            finalize_votes: Tally::default(),
        }
    }

    pub fn get_notarize_votes(&self) -> &Tally {
        &self.notarize_votes
    }

    /// Returns the validators with a nullify vote that covers `view`, and that no finalization has
    /// superseded.
    pub fn get_nullify_voters(&self, view: View) -> ValidatorSet {
        let rounds = self.nullify_votes.iter_rounds_above(self.terms.get_first_view(view).0 - 1, 1);
        let rounds = rounds.take_while(|&round| round <= view.0);
        rounds.flat_map(|round| self.nullify_votes.get_voters(round).iter()).collect()
    }

    /// Returns the highest view that a certificate ends, and its head if it is notarized.
    pub fn get_last_ended_view(&self) -> (View, Option<Digest>) {
        let notarized = self.iter_notarizations(..).next_back();
        let notarized = notarized.map(|votes| (View(votes.body.round), Some(votes.body.digest)));
        let nullified = self.iter_nullifications().next_back();
        let nullified =
            nullified.map(|votes| (self.terms.get_last_view(View(votes.body.round)), None));
        notarized.max(nullified).unwrap_or_default()
    }

    pub fn iter_unfinalized(&self) -> impl DoubleEndedIterator<Item = &Verified<VoteCertificate>> {
        self.iter_notarizations(self.get_finalized_view().next()..)
    }

    pub fn has_unfinalized_block(&self, chain: &Chain) -> bool {
        let finalization = self.get_notarization(self.get_finalized_view());
        let finalized_head =
            finalization.map_or(chain.get_committed().head, |certificate| certificate.body.digest);
        self.iter_unfinalized()
            .next_back()
            .is_some_and(|highest| highest.body.digest != finalized_head)
    }

    /// Returns whether the vote is the signer's first of its kind in its view.
    pub fn insert_vote(&mut self, env: &mut Environment, vote: &Signed<Vote>) -> bool {
        match vote.body.kind {
            VoteKind::Notarize => self.notarize_votes.insert(vote),
            VoteKind::Nullify => self.nullify_votes.insert(vote),
            VoteKind::Finalize => self.finalize_votes.insert(vote),
            _ => env.require_valid(vote.signer, false),
        }
    }

    /// Takes a notarization or a nullification. Finalizations go to the chain.
    pub fn handle_certificate(
        &mut self,
        env: &mut Environment,
        from: ValidatorIndex,
        certificate: Arc<VoteCertificate>,
    ) {
        if !matches!(certificate.body.kind, VoteKind::Notarize | VoteKind::Nullify) {
            return env.report_faulty(from);
        }
        if self.is_new(&certificate.body)
            && let Some(certificate) = env.verify_certificate(from, certificate)
        {
            store_certificate(env, &mut self.certified, certificate);
        }
    }

    /// Takes a skip certificate, and drops the certificates and votes that it replaces.
    pub fn handle_skip_certificate(
        &mut self,
        env: &mut Environment,
        from: ValidatorIndex,
        certificate: Arc<SkipCertificate>,
    ) {
        if self.is_new_skip(&certificate.skip)
            && let verified = Verified::verify_skip(env.get_committee(), certificate.clone())
            && let Some(verified) = env.require_verified(from, verified)
            && self.certified.insert_skip(verified, SKIP_TERM_COUNT)
        {
            env.count_branch("views_compacted");
            let view_count = SKIP_TERM_COUNT * self.terms.get_last_view(View(1)).0;
            self.prune_votes(View(certificate.skip.view.0.saturating_sub(view_count)));
            env.log(Message::SkipCertificate(certificate));
        }
    }

    /// Combines votes into certificates, and broadcasts those that begin or end a term.
    pub fn certify_votes(&mut self, Context { env, chain, .. }: &mut Context) {
        let (quorum, finalized_view) =
            (env.get_committee().get_quorum(), self.get_finalized_view());
        let tallies = [
            (VoteKind::Notarize, &mut self.notarize_votes),
            (VoteKind::Nullify, &mut self.nullify_votes),
        ];
        for (kind, tally) in tallies {
            let is_new = |&round: &u64| {
                self.certified.is_new(&Vote {
                    kind,
                    epoch: self.epoch,
                    round,
                    digest: Digest::ZERO,
                })
            };
            let rounds: Vec<_> =
                tally.iter_rounds_above(finalized_view.0, quorum).filter(is_new).collect();
            for round in rounds {
                if let Some(certificate) = tally.certify(env, round, quorum) {
                    // Peers that a faulty voter or a stalled link left short of a quorum follow at
                    // once. Within a term they vote on without the certificate (B9).
                    let view = View(round);
                    if certificate.body.kind == VoteKind::Nullify
                        || view == self.terms.get_first_view(view)
                        || view == self.terms.get_last_view(view)
                    {
                        env.send(Recipient::All, Message::from(&certificate));
                    }
                    store_certificate(env, &mut self.certified, certificate);
                }
            }
        }
        if let Some(certificate) =
            self.finalize_votes.certify_highest(env, finalized_view.0, quorum)
        {
            env.count_branch("commit_finalized");
            chain.insert_certificate(env, certificate);
        }
    }

    /// Takes the chain's highest finalization, and returns whether it is new.
    pub fn adopt_finalization(&mut self, Context { chain, voter, .. }: &mut Context) -> bool {
        let finalization = chain.get_highest_certificate(self.epoch);
        if !finalization.is_some_and(|votes| self.certified.insert_finalization(voter, votes)) {
            return false;
        }
        self.prune_votes(self.get_finalized_view());
        true
    }

    /// Forgets the votes up to and including `view`.
    fn prune_votes(&mut self, view: View) {
        for tally in [&mut self.notarize_votes, &mut self.nullify_votes, &mut self.finalize_votes] {
            tally.prune(view.0);
        }
    }

    /// B1: returns the view that this validator's proposal for `view` extends.
    pub fn find_parent_view(&self, context: &mut Context, view: View) -> Readiness<View> {
        let parent_view = self.get_parent_view(view);
        let holders = context.env.peers.get_healthy();
        self.check_parent_view(context, (parent_view, view), holders).map(|()| parent_view)
    }

    /// Asks the kernel whether a proposal for the second of `views` may extend the first, and
    /// fetches missing certificates from `holders`.
    pub fn check_parent_view(
        &self,
        Context { env, voter, .. }: &mut Context,
        views: (View, View),
        holders: ValidatorSet,
    ) -> Readiness<()> {
        let result = voter.find_parent(self, views).map(|_| ());
        if result == Err(NotReady::Pending) {
            for view in self.iter_missing_views(views).take(64) {
                env.fetch(FetchItem::ViewCertificates(self.epoch, view), holders);
            }
        }
        result
    }

    /// Returns the certificates of `view`, or the finalization that has replaced them, and those
    /// that take a peer from there to the end of its term, or past the compacted views.
    pub fn get_view_messages(&self, view: View) -> impl Iterator<Item = Message> {
        let view = view.max(self.get_finalized_view());
        let last_view = self.terms.get_last_view(view);
        let mut notarizations = self.iter_notarizations(view..=last_view);
        let certificates = [notarizations.next(), notarizations.next_back()].into_iter().flatten();
        let skip = self.get_skip_certificate().filter(|it| view < it.skip.view);
        let parent = skip.and_then(|it| self.get_notarization(self.get_parent_view(it.skip.view)));
        let certificates = certificates.chain(self.get_nullification(last_view)).chain(parent);
        certificates.map(Message::from).chain(skip.map(Message::from))
    }

    pub fn count_items(&self) -> usize {
        let tallies = [&self.notarize_votes, &self.nullify_votes, &self.finalize_votes];
        self.iter_notarizations(..).chain(self.iter_nullifications()).count()
            + tallies.map(Tally::count_items).iter().sum::<usize>()
    }

    pub fn iter_messages(&self) -> impl Iterator<Item = Message> {
        let certificates = self.iter_notarizations(..).chain(self.iter_nullifications());
        certificates.map(Message::from).chain(self.get_skip_certificate().map(Message::from))
    }
}

impl From<&Verified<SkipCertificate>> for Message {
    fn from(certificate: &Verified<SkipCertificate>) -> Self {
        Self::SkipCertificate(certificate.to_shared())
    }
}

/// Ends the fetches that `certificate` answers, and passes it to the kernel.
fn store_certificate(
    env: &mut Environment,
    certified: &mut CertifiedViews,
    certificate: Verified<VoteCertificate>,
) {
    let Vote { kind, epoch, round, .. } = certificate.body;
    let view = View(round);
    let last_view = env.config.parameters.term_length.get_last_view(view);
    for round in round..=if kind == VoteKind::Nullify { last_view.0 } else { round } {
        env.fetcher.complete(&FetchItem::ViewCertificates(epoch, View(round)));
    }
    certified.insert_certificate(env, certificate);
}
