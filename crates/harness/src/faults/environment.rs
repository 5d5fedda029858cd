//! The combined effect of all active faults on the processes, their settings and the links.
//! Faults may overlap on one validator, so each adds and later removes only its own part.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use kiravale_client::Connector;
use kiravale_cluster::{LocalCluster, Signal};
use kiravale_network::emulation::NetworkConditions;
use kiravale_node::FaultSettings;
use kiravale_types::{MemberId, ValidatorIndex};
use parking_lot::Mutex;

use super::links::{ClientLinks, Endpoint, LinkFault, compute_conditions};
use crate::workload::{Topology, Workload};

/// A local cluster with a workload's links, and the faults that are active on it.
pub struct Environment<'a> {
    cluster: &'a LocalCluster,
    topology: &'a Topology,
    link_mbit_s: Option<f64>,
    client_links: ClientLinks,
    state: Mutex<State>,
}

/// The part of a fault that lies in the links and in the validators' settings.
pub(super) enum Effect {
    Links(LinkFault),
    Settings(SettingsEdit),
}

/// Edits the settings of any validator.
type SettingsEdit = Box<dyn Fn(ValidatorIndex, &mut FaultSettings) + Send>;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct EffectId(u64);

struct State {
    effects: BTreeMap<EffectId, Effect>,
    next_effect_id: u64,
    validators: Vec<ValidatorState>,
}

#[derive(Default, Clone)]
struct ValidatorState {
    /// The number of faults that keep it stopped.
    stop_count: u32,
    /// The number of faults that keep it paused.
    pause_count: u32,
    /// The content of its settings file.
    settings: FaultSettings,
}

impl<'a> Environment<'a> {
    /// Writes the topology's links into the settings of the validators, before they start.
    pub fn new(cluster: &'a LocalCluster, workload: &'a Workload) -> Result<Self> {
        let topology = &workload.topology;
        let validators = vec![ValidatorState::default(); topology.get_validator_count()];
        let state = Mutex::new(State { effects: BTreeMap::new(), next_effect_id: 0, validators });
        let (link_mbit_s, client_links) = (workload.get_link_mbit_s(), ClientLinks::new(workload));
        let environment = Self { cluster, topology, link_mbit_s, client_links, state };
        environment.apply_effects(&mut environment.state.lock())?;
        Ok(environment)
    }

    /// Returns the cluster.
    pub fn get_cluster(&self) -> &'a LocalCluster {
        self.cluster
    }

    /// Returns a connector with the links of `member`. All of its connections together download at
    /// most `read_mbit_s`.
    pub fn create_connector(
        &self,
        member: ValidatorIndex,
        read_mbit_s: Option<f64>,
    ) -> Arc<dyn Connector> {
        self.client_links.create_connector(member, read_mbit_s)
    }

    pub(super) fn add_effect(&self, effect: Effect) -> Result<EffectId> {
        let mut state = self.state.lock();
        let id = EffectId(state.next_effect_id);
        state.next_effect_id += 1;
        state.effects.insert(id, effect);
        self.apply_effects(&mut state)?;
        Ok(id)
    }

    /// Replaces an effect or, with `None`, removes it.
    pub(super) fn replace_effect(&self, id: EffectId, effect: Option<Effect>) -> Result<()> {
        let mut state = self.state.lock();
        state.effects.remove(&id);
        state.effects.extend(effect.map(|effect| (id, effect)));
        self.apply_effects(&mut state)
    }

    pub(super) fn get_settings(&self, validator: ValidatorIndex) -> FaultSettings {
        self.state.lock().validators[validator.as_usize()].settings.clone()
    }

    /// Kills `validators`. Each stays stopped until [`Environment::restart_validator`].
    pub(super) async fn kill_validators(&self, validators: &[ValidatorIndex]) -> Result<()> {
        self.count_stops(validators);
        self.cluster.kill_validators(validators).await
    }

    /// Like [`Environment::kill_validators`], but they shut down in order.
    pub(super) async fn stop_validators(&self, validators: &[ValidatorIndex]) -> Result<()> {
        self.count_stops(validators);
        self.cluster.stop_validators(validators).await
    }

    pub(super) fn restart_validator(&self, validator: ValidatorIndex) -> Result<()> {
        let state = &mut self.state.lock().validators[validator.as_usize()];
        state.stop_count -= 1;
        if state.stop_count == 0 {
            self.cluster.start_validator(validator)?;
            if state.pause_count > 0 {
                self.cluster.pause_validators(&[validator])?;
            }
        }
        Ok(())
    }

    /// Keeps `validators` paused while `wait` runs.
    pub(super) async fn pause_during<T>(
        &self,
        validators: &[ValidatorIndex],
        wait: impl Future<Output = T>,
    ) -> Result<T> {
        for validator in validators {
            self.state.lock().validators[validator.as_usize()].pause_count += 1;
        }
        self.cluster.pause_validators(validators)?;
        let output = wait.await;
        for &validator in validators {
            let state = &mut self.state.lock().validators[validator.as_usize()];
            state.pause_count -= 1;
            if state.pause_count == 0 {
                self.cluster.resume_validators(&[validator])?;
            }
        }
        Ok(output)
    }

    fn count_stops(&self, validators: &[ValidatorIndex]) {
        for validator in validators {
            self.state.lock().validators[validator.as_usize()].stop_count += 1;
        }
    }

    fn apply_effects(&self, state: &mut State) -> Result<()> {
        let (mut link_faults, mut edits) = (Vec::new(), Vec::new());
        for effect in state.effects.values() {
            match effect {
                Effect::Links(fault) => link_faults.push(fault),
                Effect::Settings(edit) => edits.push(edit),
            }
        }
        self.client_links.apply_faults(self.topology, &link_faults);
        for (validator, current) in self.topology.iter_validators().zip(&mut state.validators) {
            let network = self.compute_network(validator, &link_faults);
            let mut settings = FaultSettings { network, ..FaultSettings::default() };
            edits.iter().for_each(|edit| edit(validator, &mut settings));
            if settings != current.settings {
                self.send_settings(validator, &settings)?;
                current.settings = settings;
            }
        }
        Ok(())
    }

    fn compute_network(&self, sender: ValidatorIndex, faults: &[&LinkFault]) -> NetworkConditions {
        let peers = self.topology.iter_validators().filter(|&peer| peer != sender);
        let links = peers.map(|peer| {
            let (sender, receiver) = (Endpoint::Validator(sender), Endpoint::Validator(peer));
            (MemberId(peer.0), compute_conditions(self.topology, faults, sender, receiver))
        });
        NetworkConditions { links: links.collect(), bandwidth_mbit_s: self.link_mbit_s }
    }

    fn send_settings(&self, validator: ValidatorIndex, settings: &FaultSettings) -> Result<()> {
        let data_directory = self.cluster.get_directory().get_data_directory(validator);
        let context = || format!("cannot write the fault settings in {data_directory:?}");
        settings.write_file(&data_directory).with_context(context)?;
        // A validator installs its handler before it first reads the file. Until then it needs no
        // signal, and the signal would end it.
        if self.cluster.get_process_id(validator).is_some_and(has_reload_handler) {
            self.cluster.signal_validators(&[validator], Signal::USR1)?;
        }
        Ok(())
    }
}

fn has_reload_handler(process_id: u32) -> bool {
    let status = procfs::process::Process::new(process_id as i32).and_then(|it| it.status());
    status.is_ok_and(|status| status.sigcgt & (1 << (Signal::USR1.as_raw() - 1)) != 0)
}
