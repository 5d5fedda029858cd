//! Predicts the next leaders from the validators' status.

use std::collections::BTreeSet;

use kiravale_consensus::{TermLength, predict_leaders};
use kiravale_types::{Mode, ValidatorIndex, View};
use kiravale_workload::Leadership;

use super::Injector;

impl Injector<'_> {
    pub(super) fn predict_leadership(&self, faulty: &BTreeSet<ValidatorIndex>) -> Leadership {
        let status = self.setup.monitor.read_view(|view| {
            let statuses = view.iter_voting().filter(|status| !faulty.contains(&status.validator));
            statuses.max_by_key(|status| (status.epoch, status.view)).cloned()
        });
        let Some(status) = status else { return Leadership::default() };
        let (epoch, view) = match status.mode {
            Mode::Optimistic { .. } => (status.epoch.next(), View(1)),
            Mode::Bft => (status.epoch, TermLength::DEFAULT.get_last_view(status.view).next()),
        };
        let cluster = self.setup.environment.get_cluster();
        let committee = &cluster.get_consortium().get_committee();
        let rotation = predict_leaders(committee, &status, (epoch, view));
        Leadership { leader: status.leader, rotation }
    }
}
