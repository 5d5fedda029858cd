//! Predicts the next leaders from the validators' keys, as no real adversary can.

use std::collections::BTreeSet;

use anyhow::Result;
use kiravale_consensus::{TermLength, predict_leaders};
use kiravale_types::{Mode, ValidatorIndex, View, VrfInput};
use kiravale_workload::Leadership;

use super::Injector;

impl Injector<'_> {
    pub(super) fn predict_leadership(
        &self,
        faulty: &BTreeSet<ValidatorIndex>,
    ) -> Result<Leadership> {
        let status = self.setup.monitor.read_view(|view| {
            let statuses = view.iter_voting().filter(|status| !faulty.contains(&status.validator));
            statuses.max_by_key(|status| (status.epoch, status.view)).cloned()
        });
        let Some(status) = status else { return Ok(Leadership::default()) };
        let (epoch, view) = match status.mode {
            Mode::Optimistic { .. } => (status.epoch.next(), View(1)),
            Mode::Bft => (status.epoch, TermLength::DEFAULT.get_last_view(status.view).next()),
        };
        let cluster = self.setup.environment.get_cluster();
        let committee = &cluster.get_consortium().get_committee();
        let input = VrfInput { epoch, view, seed: status.seed };
        let mut outputs = Vec::new();
        for validator in committee.iter_validators() {
            let key = cluster.get_directory().read_validator_key(validator)?;
            outputs
                .push((key.prove_vrf(committee.get_ledger_id(), &input).get_output(), validator));
        }
        outputs.sort();
        let rotation = predict_leaders(committee, &status, (epoch, view));
        let vrf_order = outputs.into_iter().map(|(_, validator)| validator).collect();
        Ok(Leadership { leader: status.leader, vrf_order, rotation })
    }
}
