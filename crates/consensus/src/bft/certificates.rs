//! The votes and certificates of the views since the last finalization.

use std::collections::BTreeMap;
use std::sync::Arc;

use kiravale_types::{
    Digest, Epoch, Signed, ValidatorIndex, ValidatorSet, View, Vote, VoteCertificate, VoteKind,
};

use super::TermLength;
use crate::chain::Chain;
use crate::environment::Environment;
use crate::instance::Context;
use crate::readiness::{NotReady, Readiness};
use crate::tally::Tally;
use crate::{FetchItem, Message, Recipient};

pub(super) struct ViewCertificates {
    epoch: Epoch,
    terms: TermLength,
    /// The highest finalized view, or 0.
    finalized_view: View,
    /// Every certificate is verified and logged. The finalization stands in for the notarization of
    /// `finalized_view`, and nothing older is kept.
    notarizations: BTreeMap<View, Arc<VoteCertificate>>,
    /// Each covers its view and the rest of that term (B3).
    nullifications: BTreeMap<View, Arc<VoteCertificate>>,
    notarize_votes: Tally,
    nullify_votes: Tally,
    finalize_votes: Tally,
}

impl ViewCertificates {
    pub fn new(epoch: Epoch, terms: TermLength) -> Self {
        Self {
            epoch,
            terms,
            finalized_view: View(0),
            notarizations: BTreeMap::new(),
            nullifications: BTreeMap::new(),
            notarize_votes: Tally::default(),
            nullify_votes: Tally::default(),
            finalize_votes: Tally::default(),
        }
    }

    pub fn get_finalized_view(&self) -> View {
        self.finalized_view
    }

    pub fn get_notarization(&self, view: View) -> Option<&Arc<VoteCertificate>> {
        self.notarizations.get(&view)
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

    /// Returns the lowest nullification that covers `view`.
    pub fn get_nullification(&self, view: View) -> Option<&Arc<VoteCertificate>> {
        let mut covering = self.nullifications.range(self.terms.get_first_view(view)..=view);
        covering.next().map(|(_, certificate)| certificate)
    }

    /// Returns the highest view that a certificate ends, and its head if it is notarized.
    pub fn get_last_ended_view(&self) -> (View, Option<Digest>) {
        let notarized = self.notarizations.last_key_value();
        let notarized = notarized.map(|(&view, certificate)| (view, Some(certificate.body.digest)));
        let nullified = self.nullifications.last_key_value();
        let nullified = nullified.map(|(&view, _)| (self.terms.get_last_view(view), None));
        notarized.max(nullified).unwrap_or_default()
    }

    pub fn iter_unfinalized(&self) -> impl DoubleEndedIterator<Item = &Arc<VoteCertificate>> {
        self.notarizations.range(self.finalized_view.next()..).map(|(_, certificate)| certificate)
    }

    pub fn has_unfinalized_block(&self, chain: &Chain) -> bool {
        let finalization = self.notarizations.get(&self.finalized_view);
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
        let view = View(certificate.body.round);
        let certificates = match certificate.body.kind {
            VoteKind::Notarize => &mut self.notarizations,
            VoteKind::Nullify => &mut self.nullifications,
            _ => return env.report_faulty(from),
        };
        if view > self.finalized_view
            && !certificates.contains_key(&view)
            && env.verify_certificate(from, &certificate)
        {
            store_certificate(env, certificates, certificate);
        }
    }

    /// Combines votes into certificates, and broadcasts those that begin or end a term.
    pub fn certify_votes(&mut self, Context { env, chain, .. }: &mut Context) {
        let quorum = env.get_committee().get_quorum();
        let kinds = [
            (&mut self.notarize_votes, &mut self.notarizations),
            (&mut self.nullify_votes, &mut self.nullifications),
        ];
        for (tally, certificates) in kinds {
            let rounds = tally.iter_rounds_above(self.finalized_view.0, quorum);
            let rounds: Vec<_> =
                rounds.filter(|&round| !certificates.contains_key(&View(round))).collect();
            for round in rounds {
                if let Some(certificate) = tally.certify(env, round, quorum) {
                    // Peers that a faulty voter or a stalled link left short of a quorum follow at
                    // once. Within a term they vote on without the certificate (B9).
                    let view = View(round);
                    if certificate.body.kind == VoteKind::Nullify
                        || view == self.terms.get_first_view(view)
                        || view == self.terms.get_last_view(view)
                    {
                        env.send(Recipient::All, Message::Certificate(certificate.clone()));
                    }
                    store_certificate(env, certificates, certificate);
                }
            }
        }
        if let Some(certificate) =
            self.finalize_votes.certify_highest(env, self.finalized_view.0, quorum)
        {
            env.count_branch("commit_finalized");
            chain.insert_certificate(env, certificate);
        }
    }

    /// Takes the chain's highest finalization, and returns whether it is new.
    pub fn adopt_finalization(&mut self, chain: &Chain) -> bool {
        let finalization = chain.get_highest_certificate(self.epoch);
        let Some(finalization) =
            finalization.filter(|highest| highest.body.round > self.finalized_view.0)
        else {
            return false;
        };
        let view = View(finalization.body.round);
        self.finalized_view = view;
        self.notarizations = self.notarizations.split_off(&view);
        self.notarizations.insert(view, Arc::new(finalization.clone()));
        self.nullifications = self.nullifications.split_off(&view);
        for tally in [&mut self.notarize_votes, &mut self.nullify_votes, &mut self.finalize_votes] {
            tally.prune(view.0);
        }
        true
    }

    /// B1: returns the view that this validator's proposal for `view` extends.
    pub fn find_parent_view(&self, env: &mut Environment, view: View) -> Readiness<View> {
        let parent_view =
            self.notarizations.range(..view).next_back().map_or(View(0), |(&view, _)| view);
        self.check_parent_view(env, parent_view, view, env.peers.get_healthy())
            .map(|()| parent_view)
    }

    /// B1: checks that `parent_view` is notarized and that every view from it to `view` is
    /// nullified. It fetches missing certificates from `holders`.
    pub fn check_parent_view(
        &self,
        env: &mut Environment,
        parent_view: View,
        view: View,
        holders: ValidatorSet,
    ) -> Readiness<()> {
        if !(self.finalized_view..view).contains(&parent_view) {
            return Err(NotReady::Invalid);
        }
        let is_parent_missing =
            parent_view != View(0) && !self.notarizations.contains_key(&parent_view);
        let get_next_term = |&view: &View| Some(self.terms.get_last_view(view).next());
        let skipped_views = std::iter::successors(Some(parent_view.next()), get_next_term)
            .take_while(|&skipped_view| skipped_view < view);
        let missing_views = skipped_views.filter(|&view| self.get_nullification(view).is_none());
        let mut result = Ok(());
        for view in
            is_parent_missing.then_some(parent_view).into_iter().chain(missing_views).take(64)
        {
            env.fetch(FetchItem::ViewCertificates(self.epoch, view), holders);
            result = Err(NotReady::Pending);
        }
        result
    }

    /// Returns the certificates of `view`, or the finalization that has replaced them, and those
    /// that take a peer from there to the end of its term.
    pub fn get_view_messages(&self, view: View) -> impl Iterator<Item = Message> {
        let view = view.max(self.finalized_view);
        let last_view = self.terms.get_last_view(view);
        let mut notarizations = self.notarizations.range(view..=last_view);
        let certificates = [notarizations.next(), notarizations.next_back()].into_iter().flatten();
        let certificates = certificates.map(|(_, certificate)| certificate);
        certificates.chain(self.get_nullification(last_view)).cloned().map(Message::Certificate)
    }

    pub fn count_items(&self) -> usize {
        let tallies = [&self.notarize_votes, &self.nullify_votes, &self.finalize_votes];
        self.notarizations.len()
            + self.nullifications.len()
            + tallies.map(Tally::count_items).iter().sum::<usize>()
    }

    pub fn iter_messages(&self) -> impl Iterator<Item = Message> {
        self.notarizations
            .values()
            .chain(self.nullifications.values())
            .cloned()
            .map(Message::Certificate)
    }
}

/// B2: a certificate is logged before any vote that it justifies.
fn store_certificate(
    env: &mut Environment,
    certificates: &mut BTreeMap<View, Arc<VoteCertificate>>,
    certificate: Arc<VoteCertificate>,
) {
    let Vote { kind, epoch, round, .. } = certificate.body;
    let view = View(round);
    let last_view = env.config.parameters.term_length.get_last_view(view);
    for round in round..=if kind == VoteKind::Nullify { last_view.0 } else { round } {
        env.fetcher.complete(&FetchItem::ViewCertificates(epoch, View(round)));
    }
    env.log(Message::Certificate(certificate.clone()));
    certificates.insert(view, certificate);
}
