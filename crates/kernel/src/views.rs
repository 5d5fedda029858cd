//! The certificates of a BFT epoch since its last finalization, which justify its votes (B1 to B4).

use std::collections::BTreeMap;
use std::ops::RangeBounds;

use kiravale_types::{Epoch, View, Vote, VoteCertificate, VoteKind};

use crate::{Skip, SkipCertificate, TermLength, Verified, ViewCertificate, VoteLog, Voter};

/// Every certificate is of one epoch, and is logged before any vote that it justifies (B2).
#[derive(Debug, Clone)]
pub struct CertifiedViews {
    pub(crate) epoch: Epoch,
    terms: TermLength,
    /// The highest finalized view, or 0.
    finalized_view: View,
    /// The finalization stands in for the notarization of `finalized_view`. Nothing older is kept.
    notarizations: BTreeMap<View, ViewCertificate>,
    /// Each covers its view and the rest of that term (B3).
    nullifications: BTreeMap<View, ViewCertificate>,
    /// The latest one. It stands in for the nullifications of its views.
    skip_certificate: Option<Verified<SkipCertificate>>,
}

impl CertifiedViews {
    /// Returns the start of `epoch`, with the term length of `voter`.
    pub fn new(voter: &Voter, epoch: Epoch) -> Self {
        Self {
            epoch,
            terms: voter.terms,
            finalized_view: View(0),
            notarizations: BTreeMap::new(),
            nullifications: BTreeMap::new(),
            skip_certificate: None,
        }
    }

    /// Returns whether a certificate for `vote` would be a new notarization or nullification.
    pub fn is_new(&self, vote: &Vote) -> bool {
        let view = View(vote.round);
        let is_absent = match vote.kind {
            VoteKind::Notarize => !self.notarizations.contains_key(&view),
            VoteKind::Nullify => !self.nullifications.contains_key(&view),
            _ => false,
        };
        is_absent && vote.epoch == self.epoch && view > self.finalized_view
    }

    /// Logs and keeps `certificate` if [`CertifiedViews::is_new`] holds.
    pub fn insert_certificate(&mut self, log: &mut impl VoteLog, certificate: ViewCertificate) {
        let vote = certificate.get_vote();
        if self.is_new(&vote) {
            log.append_certificate(&certificate);
            let certificates = match vote.kind {
                VoteKind::Notarize => &mut self.notarizations,
                _ => &mut self.nullifications,
            };
            certificates.insert(View(vote.round), certificate);
        }
    }

    /// Returns whether `certificate` is a new highest finalization. If so, the older certificates
    /// are dropped, and the nullify votes of `voter` up to its view no longer bind (B2).
    pub fn insert_finalization(
        &mut self,
        voter: &mut Voter,
        certificate: &Verified<VoteCertificate>,
    ) -> bool {
        let Vote { kind, epoch, round, .. } = certificate.body;
        let view = View(round);
        if (kind, epoch) != (VoteKind::Finalize, self.epoch) || view <= self.finalized_view {
            return false;
        }
        self.finalized_view = view;
        self.notarizations = self.notarizations.split_off(&view);
        self.notarizations.insert(view, certificate.clone().into());
        self.nullifications = self.nullifications.split_off(&view);
        self.skip_certificate.take_if(|certificate| certificate.skip.view <= view);
        voter.finalized_slot = voter.finalized_slot.max((epoch, round));
        true
    }

    /// Returns whether `skip` leads from a held notarization, or view 0, beyond the last skip.
    pub fn is_new_skip(&self, skip: &Skip) -> bool {
        skip.epoch == self.epoch
            && skip.view > self.get_compacted_view()
            && skip.parent_view <= self.get_parent_view(skip.view)
    }

    /// Keeps `certificate` if [`CertifiedViews::is_new_skip`] holds, and returns whether it did. Of the
    /// certificates before its last `term_count` terms, only its parent and the finalization then stay.
    pub fn insert_skip(&mut self, certificate: Verified<SkipCertificate>, term_count: u64) -> bool {
        if !self.is_new_skip(&certificate.skip) {
            return false;
        }
        let (terms, view) = (self.terms, certificate.skip.view);
        let first_term = terms.get_term(view).saturating_sub(term_count);
        let parents = [self.finalized_view, self.get_parent_view(view)];
        self.notarizations
            .retain(|it, _| terms.get_term(*it) >= first_term || parents.contains(it));
        self.nullifications.retain(|it, _| terms.get_term(*it) >= first_term);
        self.skip_certificate = Some(certificate);
        true
    }

    /// Returns the latest skip certificate above the finalized view.
    pub fn get_skip_certificate(&self) -> Option<&Verified<SkipCertificate>> {
        self.skip_certificate.as_ref()
    }

    /// Returns the view that the skip certificate leads to, or with none, the finalized view.
    pub fn get_compacted_view(&self) -> View {
        self.skip_certificate.as_ref().map_or(self.finalized_view, |it| it.skip.view)
    }

    /// Returns the highest notarized view below `view`, or 0.
    pub fn get_parent_view(&self, view: View) -> View {
        self.notarizations.range(..view).next_back().map_or(View(0), |(&view, _)| view)
    }

    /// Returns the highest finalized view, or 0.
    pub fn get_finalized_view(&self) -> View {
        self.finalized_view
    }

    /// Returns the notarization of `view`, or its finalization.
    pub fn get_notarization(&self, view: View) -> Option<&ViewCertificate> {
        self.notarizations.get(&view)
    }

    /// Returns the lowest nullification that covers `view`.
    pub fn get_nullification(&self, view: View) -> Option<&ViewCertificate> {
        let mut covering = self.nullifications.range(self.terms.get_first_view(view)..=view);
        covering.next().map(|(_, certificate)| certificate)
    }

    /// Iterates in increasing order over the notarizations of `views`, the finalization included.
    pub fn iter_notarizations(
        &self,
        views: impl RangeBounds<View>,
    ) -> impl DoubleEndedIterator<Item = &ViewCertificate> {
        self.notarizations.range(views).map(|(_, certificate)| certificate)
    }

    /// Iterates in increasing order over the nullifications.
    pub fn iter_nullifications(&self) -> impl DoubleEndedIterator<Item = &ViewCertificate> {
        self.nullifications.values()
    }

    /// B1: iterates over the views whose certificates a proposal for `view` on `parent_view` lacks:
    /// the parent unless it is notarized, and in each term the first skipped view unless it is covered.
    pub fn iter_missing_views(
        &self,
        (parent_view, view): (View, View),
    ) -> impl Iterator<Item = View> {
        let is_parent_missing =
            parent_view != View(0) && !self.notarizations.contains_key(&parent_view);
        let skip = self.skip_certificate.as_ref().map(|certificate| certificate.skip);
        let apply_skip = move |view: View| {
            skip.filter(|skip| skip.parent_view < view).map_or(view, |skip| skip.view.max(view))
        };
        let get_next_term =
            move |&view: &View| Some(apply_skip(self.terms.get_last_view(view).next()));
        let skipped_views =
            std::iter::successors(Some(apply_skip(parent_view.next())), get_next_term)
                .take_while(move |&skipped_view| skipped_view < view);
        let missing_views = skipped_views.filter(|&view| self.get_nullification(view).is_none());
        is_parent_missing.then_some(parent_view).into_iter().chain(missing_views)
    }
}
