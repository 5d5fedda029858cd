//! Collects the votes of the views since the last finalization into certificates.

use std::ops::Deref;
use std::sync::Arc;

use kiravale_kernel::{
    Attestation, CertifiedViews, Notarization, Parent, SkipCertificate, Verified, ViewCertificate,
};
use kiravale_types::{
    Digest, Epoch, Signed, ValidatorIndex, ValidatorSet, View, Vote, VoteCertificate, VoteKind,
};

use super::view_votes::ViewVotes;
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
    view_votes: ViewVotes,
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
            view_votes: ViewVotes::default(),
            nullify_votes: Tally::default(),
            finalize_votes: Tally::default(),
        }
    }

    pub fn get_view_votes(&self) -> &ViewVotes {
        &self.view_votes
    }

    /// Returns the validators with a nullify vote that covers `view`, and that no finalization has
    /// superseded.
    pub fn get_nullify_voters(&self, view: View) -> ValidatorSet {
        let rounds = self.nullify_votes.iter_rounds_above(self.terms.get_first_view(view).0 - 1, 1);
        let rounds = rounds.take_while(|&round| round <= view.0);
        rounds.flat_map(|round| self.nullify_votes.get_voters(round).iter()).collect()
    }

    /// Returns the highest view that a certificate ends.
    pub fn get_last_ended_view(&self) -> View {
        let nullified = self.iter_nullifications().next_back();
        let nullified = nullified.map(|it| self.terms.get_last_view(View(it.get_vote().round)));
        let notarized = self.get_highest_notarization().map(|it| View(it.get_vote().round));
        notarized.max(nullified).unwrap_or_default()
    }

    /// The finalization counts as one.
    pub fn get_highest_notarization(&self) -> Option<&ViewCertificate> {
        self.iter_notarizations(..).next_back()
    }

    pub fn iter_unfinalized(&self) -> impl DoubleEndedIterator<Item = Vote> {
        self.iter_notarizations(self.get_finalized_view().next()..).map(ViewCertificate::get_vote)
    }

    pub fn has_unfinalized_block(&self, chain: &Chain) -> bool {
        let finalization = self.get_notarization(self.get_finalized_view());
        let finalized_head =
            finalization.map_or(chain.get_committed().head, |it| it.get_vote().digest);
        self.iter_unfinalized().next_back().is_some_and(|highest| highest.digest != finalized_head)
    }

    /// Returns whether the vote is the signer's first with its mark in its view.
    pub fn insert_vote(&mut self, env: &mut Environment, vote: &Signed<Vote>) -> bool {
        match vote.body.kind {
            VoteKind::Notarize | VoteKind::Header => self.view_votes.insert_vote(vote),
            VoteKind::Nullify => self.nullify_votes.insert(vote),
            VoteKind::Finalize => self.finalize_votes.insert(vote),
            _ => env.require_valid(vote.signer, false),
        }
    }

    pub fn insert_attestation(&mut self, attestation: &Signed<Attestation>) {
        self.view_votes.insert_attestation(attestation);
    }

    /// Takes a notarization with header votes. If `from` is this validator, it comes from its log.
    pub fn handle_notarization(
        &mut self,
        env: &mut Environment,
        from: ValidatorIndex,
        notarization: Arc<Notarization>,
    ) {
        if !self.is_new(&notarization.attestations.body.to_vote(VoteKind::Notarize)) {
            return;
        }
        let verified = match from == env.config.own_index {
            true => Some(Verified::restore_notarization(notarization)),
            false => Verified::verify_notarization(env.get_committee(), notarization),
        };
        if let Some(notarization) = env.require_verified(from, verified) {
            store_certificate(env, &mut self.certified, notarization.into());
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
            store_certificate(env, &mut self.certified, certificate.into());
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
        let is_new = |kind, round| {
            self.certified.is_new(&Vote { kind, epoch: self.epoch, round, digest: Digest::ZERO })
        };
        let views = self.view_votes.iter_complete_views(env.get_committee(), finalized_view);
        let views = Vec::from_iter(views.filter(|view| is_new(VoteKind::Notarize, view.0)));
        let rounds = self.nullify_votes.iter_rounds_above(finalized_view.0, quorum);
        let rounds = Vec::from_iter(rounds.filter(|&round| is_new(VoteKind::Nullify, round)));
        let mut certificates = Vec::from_iter(
            views.into_iter().filter_map(|it| self.view_votes.certify_view(env, it)),
        );
        let nullifications =
            rounds.into_iter().filter_map(|round| self.nullify_votes.certify(env, round, quorum));
        certificates.extend(nullifications.map(ViewCertificate::from));
        for certificate in certificates {
            // Peers that a faulty voter or a stalled link left short of a quorum follow at once.
            // Within a term they vote on without the certificate (B9).
            let Vote { kind, round, .. } = certificate.get_vote();
            let term_ends =
                [self.terms.get_first_view(View(round)), self.terms.get_last_view(View(round))];
            if kind == VoteKind::Nullify || term_ends.contains(&View(round)) {
                env.send(Recipient::All, Message::from(&certificate));
            }
            store_certificate(env, &mut self.certified, certificate);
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
        self.view_votes.prune_views(view);
        self.nullify_votes.prune(view.0);
        self.finalize_votes.prune(view.0);
    }

    /// B1: returns the view that this validator's proposal for `view` extends.
    pub fn find_parent_view(&self, context: &mut Context, view: View) -> Readiness<View> {
        let parent_view = self.get_parent_view(view);
        let holders = context.env.peers.get_healthy();
        self.check_parent_view(context, (parent_view, view), holders).map(|_| parent_view)
    }

    /// Asks the kernel whether a proposal for the second of `views` may extend the first, and
    /// fetches missing certificates from `holders`.
    pub fn check_parent_view(
        &self,
        Context { env, voter, .. }: &mut Context,
        views: (View, View),
        holders: ValidatorSet,
    ) -> Readiness<Parent> {
        let result = voter.find_parent(self, views);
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
        let tallies = [&self.nullify_votes, &self.finalize_votes];
        self.iter_notarizations(..).chain(self.iter_nullifications()).count()
            + self.view_votes.count_items()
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
    certificate: ViewCertificate,
) {
    let Vote { kind, epoch, round, .. } = certificate.get_vote();
    let view = View(round);
    let last_view = env.config.parameters.term_length.get_last_view(view);
    for round in round..=if kind == VoteKind::Nullify { last_view.0 } else { round } {
        env.fetcher.complete(&FetchItem::ViewCertificates(epoch, View(round)));
    }
    certified.insert_certificate(env, certificate);
}
