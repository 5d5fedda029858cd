//! B1: bounds the certificates of an epoch in which nothing finalizes.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use kiravale_kernel::{CertifiedViews, Skip, SkipCertificate};
use kiravale_types::{Signed, ValidatorIndex, View};

use crate::dissemination::Environment;
use crate::instance::Context;
use crate::policy::SKIP_TERM_COUNT;
use crate::{Message, Recipient};

/// The last verified skip statement of each validator.
#[derive(Default)]
pub(super) struct SkipStatements(BTreeMap<ValidatorIndex, Signed<Skip>>);

impl SkipStatements {
    pub fn insert_statement(
        &mut self,
        env: &mut Environment,
        from: ValidatorIndex,
        statement: Signed<Skip>,
    ) {
        let is_valid = statement.signer == from && env.get_committee().verify(&statement);
        if env.require_valid(from, is_valid) {
            self.0.insert(from, statement);
        }
    }

    /// Broadcasts the skip to the term of `view`, once per term while a certificate is due.
    pub fn send_own_statement(
        &mut self,
        context: &mut Context,
        views: &CertifiedViews,
        view: View,
    ) {
        let Context { env, voter, .. } = context;
        let terms = env.config.parameters.term_length;
        let view = terms.get_first_view(view);
        if terms.get_term(view) >= terms.get_term(views.get_compacted_view()) + SKIP_TERM_COUNT
            && self.0.get(&env.config.own_index).is_none_or(|own| own.body.view < view)
            && let Some(statement) = voter.sign_skip(views, view)
        {
            env.send(Recipient::All, Message::Skip(statement));
            self.0.insert(statement.signer, statement);
        }
    }

    /// Combines the `threshold` statements that lead furthest, if that many are new to `views`.
    pub fn build_certificate(
        &self,
        views: &CertifiedViews,
        threshold: usize,
    ) -> Option<Arc<SkipCertificate>> {
        let statements = self.0.values().filter(|statement| views.is_new_skip(&statement.body));
        let mut statements: Vec<_> = statements.copied().collect();
        statements.sort_by_key(|statement| Reverse(statement.body.view));
        let Skip { epoch, view, .. } = statements.get(threshold - 1)?.body;
        statements.truncate(threshold);
        statements.sort_by_key(|statement| statement.signer);
        let parent_view = statements.iter().map(|statement| statement.body.parent_view).max()?;
        Some(Arc::new(SkipCertificate { skip: Skip { epoch, parent_view, view }, statements }))
    }
}
