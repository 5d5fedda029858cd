//! B1: statements that replace a long run of nullifications.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kiravale_types::{Committee, Epoch, Signable, Signed, View};

use crate::{CertifiedViews, Verified, Voter};

/// The statement that a nullification covers every view above `parent_view` and below `view`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Skip {
    /// The epoch of the views.
    pub epoch: Epoch,
    /// The view before the first covered one.
    pub parent_view: View,
    /// The view after the last covered one.
    pub view: View,
}

/// The statements of f + 1 validators that each imply `skip`. One is honest, so `skip` is true.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SkipCertificate {
    /// What the certificate proves.
    pub skip: Skip,
    /// In increasing order of signer.
    pub statements: Vec<Signed<Skip>>,
}

impl Signable for Skip {
    const DOMAIN: &str = "kiravale/skip/v1";
}

impl Skip {
    fn includes_skip(&self, other: &Self) -> bool {
        self.epoch == other.epoch
            && self.parent_view <= other.parent_view
            && other.view <= self.view
    }
}

impl Verified<SkipCertificate> {
    /// Verifies the signatures of `certificate`, their number and their ranges.
    pub fn verify_skip(committee: &Committee, certificate: Arc<SkipCertificate>) -> Option<Self> {
        let SkipCertificate { skip, statements } = &*certificate;
        let is_valid = statements.len() == committee.get_weak_quorum()
            && statements.is_sorted_by(|first, second| first.signer < second.signer)
            && statements.iter().all(|it| it.body.includes_skip(skip) && committee.verify(it));
        is_valid.then_some(Self(certificate))
    }
}

impl Voter {
    /// Signs the skip from the highest notarized view below `view`, if `views` proves it. It stays
    /// true, so it needs no log record.
    pub fn sign_skip(&self, views: &CertifiedViews, view: View) -> Option<Signed<Skip>> {
        let skip = Skip { epoch: views.epoch, parent_view: views.get_parent_view(view), view };
        let is_proven = views.iter_missing_views((skip.parent_view, view)).next().is_none();
        is_proven
            .then(|| self.key.sign_checked(skip, self.committee.get_ledger_id(), self.own_index))
    }
}
