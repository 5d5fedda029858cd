//! Random runs. A seed determines the settings, the load, the faults and the final demands.

mod faults;
mod set_changes;

use std::time::Duration;

use kiravale_consensus::{Parameters, TermLength};
use kiravale_types::ValidatorIndex;
use kiravale_types::limits::{MAX_BATCH_BYTES, MAX_PAYLOAD_BYTES};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use self::set_changes::{FIRST_MAINTENANCE_SEED, FIRST_SET_CHANGE_SEED};
use crate::{Cluster, Disk, NodeId, Settings, Violation};

/// The promise for a stable network with at most f faults.
pub const COMMIT_RESUME_TIMEOUT: Duration = Duration::from_secs(5);
/// The promise for evidence (T2).
const FLAG_TIMEOUT: Duration = Duration::from_secs(30);
/// Clients try the validators in turn, and f of them may each cost a request timeout.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(60);
/// Covers the longest observation window and minimum epoch duration of these settings (S4).
const SWITCH_BACK_TIMEOUT: Duration = Duration::from_secs(120);

/// Fills the smallest quota and the lane windows (L5).
const OVERLOAD_PAYLOAD_BYTES: usize = MAX_PAYLOAD_BYTES / 2;

/// The faults of one run, drawn as it proceeds so that they can aim at its current leader.
pub(crate) struct Scenario<'a> {
    cluster: &'a mut Cluster,
    rng: ChaCha8Rng,
    backups: Vec<(NodeId, Disk)>,
    /// See [`crate::RunReport::overload_wait`].
    pub(crate) overload_wait: Option<Duration>,
}

/// Returns the validator count of `seed`: 31 for one seed in 20, and 4, 5 or 7 for the others.
/// Runs with set changes start with 4, 5 or 8.
pub fn get_validator_count(seed: u64) -> usize {
    match seed % 20 {
        0..=9 if seed >= FIRST_SET_CHANGE_SEED => 5,
        10..=12 if seed >= FIRST_SET_CHANGE_SEED => 8,
        0 => 31,
        1 => 5,
        2..=6 => 7,
        _ => 4,
    }
}

/// Returns whether the requests of `seed` fill the quotas and the lane windows.
pub fn is_seed_overloaded(seed: u64) -> bool {
    draw_settings(get_validator_count(seed), seed).payload_bytes == OVERLOAD_PAYLOAD_BYTES
}

/// Draws the settings of `seed`.
pub(crate) fn draw_settings(validator_count: usize, seed: u64) -> Settings {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream(1);
    let rotation_record_count = *[10, 40, 200].choose(&mut rng).expect("the list is not empty");
    // A pinned cluster reaches high views.
    let pin_bft_mode = rng.random_bool(0.1);
    let proposal_window = *[2, 8, 128].choose(&mut rng).expect("the list is not empty");
    let term_length = *[TermLength::new(3), TermLength::new(8), TermLength::DEFAULT]
        .choose(&mut rng)
        .expect("the list is not empty");

    let is_overloaded = validator_count <= 7 && rng.random_bool(0.02);
    let mut draw_ms =
        |values: &[u64]| Duration::from_millis(values[rng.random_range(0..values.len())]);
    let defaults = Settings::new(validator_count, seed);
    Settings {
        parameters: Parameters {
            observation_window: draw_ms(&[200, 400]),
            proposal_window,
            term_length,
            pin_bft_mode,
            ..defaults.parameters
        },
        max_link_delay: draw_ms(&[1, 10, 10, 40, 150]),
        max_poll_latency: if validator_count > 7 { draw_ms(&[5, 10]) } else { draw_ms(&[0, 1, 5]) },
        max_sync_latency: draw_ms(&[1, 5, 20]),
        max_compute_latency: draw_ms(&[0, 1, 10]),
        max_ledger_sync_latency: draw_ms(&[10, 500, 3000]),
        lane_quota_bytes: MAX_BATCH_BYTES,
        payload_bytes: if is_overloaded { OVERLOAD_PAYLOAD_BYTES } else { defaults.payload_bytes },
        rotation_record_count,
        trace_line_count: 0,
        ..defaults
    }
}

impl<'a> Scenario<'a> {
    pub(crate) fn new(cluster: &'a mut Cluster) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(cluster.world.settings.seed);
        rng.set_stream(2);
        Self { cluster, rng, backups: Vec::new(), overload_wait: None }
    }

    /// Returns the time from healing a quorum to its next commit.
    pub(crate) fn run(&mut self) -> Result<Duration, Violation> {
        if self.cluster.world.settings.seed >= FIRST_SET_CHANGE_SEED {
            return self.run_with_set_changes();
        }
        let is_large = self.get_validator_count() > 7;
        let request_rate =
            if is_large { self.choose(&[1.0, 3.0]) } else { self.choose(&[0.5, 4.0, 4.0, 15.0]) };
        self.cluster.set_request_rate(request_rate);
        let round_count = self.rng.random_range(1..=if is_large { 1 } else { 3 });
        for round in 0..round_count {
            if round > 0 && self.rng.random_bool(0.7) {
                self.heal_all_but_byzantine()?;
            }
            self.run_round()?;
        }
        let resume_time = self.require_progress_of_quorum()?;
        let is_pinned = self.cluster.world.settings.parameters.pin_bft_mode;
        if !is_pinned && self.rng.random_bool(if is_large { 0.2 } else { 0.4 }) {
            self.require_switch_back()?;
        }
        Ok(resume_time)
    }

    /// Usually waits for optimistic mode, then injects a burst of faults.
    fn run_round(&mut self) -> Result<(), Violation> {
        let node = self.choose_node();
        self.backups.push((node, self.cluster.copy_disk(node)));
        if self.rng.random_bool(0.85) {
            self.cluster.try_run_until(Duration::from_secs(4), |cluster| {
                cluster.get_sequencer(node).is_some()
            })?;
        }
        for _ in 0..self.rng.random_range(1..=5) {
            self.wait_for_next_fault()?;
            self.inject_fault()?;
        }
        let duration = self.draw_duration(2500);
        self.cluster.run_for(duration)
    }

    /// Waits a random time, or until just after a node changes its epoch, view or height.
    fn wait_for_next_fault(&mut self) -> Result<(), Violation> {
        let (node, kind) = (self.choose_node(), self.rng.random_range(0..5));
        let observe = |cluster: &Cluster| {
            cluster.get_status(node).map(|status| match kind {
                0 | 1 => status.epoch.0,
                _ => status.view.0 + status.height.0,
            })
        };
        let duration = if kind < 3 {
            let initial = observe(self.cluster);
            self.cluster.try_run_until(Duration::from_millis(1500), |cluster| {
                observe(cluster) != initial
            })?;
            self.draw_duration(4 * self.cluster.world.settings.max_link_delay.as_millis() as u64)
        } else {
            self.draw_duration(600)
        };
        self.cluster.run_for(duration)
    }

    fn heal_all_but_byzantine(&mut self) -> Result<(), Violation> {
        let faulty = self.cluster.world.invariants.faulty;
        let nodes: Vec<_> = self.cluster.iter_nodes().collect();
        let (byzantine, honest): (Vec<_>, Vec<_>) =
            nodes.iter().partition(|&&node| faulty.contains(self.cluster.nodes[node].index));
        self.cluster.set_link_faults(&nodes, &nodes, Default::default());
        self.cluster.heal_nodes(&honest)?;
        byzantine.into_iter().try_for_each(|node| self.cluster.start_node(node))
    }

    /// Heals exactly a quorum of honest validators. The others keep their faults, or crash. It
    /// returns the time that a new request took to commit.
    fn require_progress_of_quorum(&mut self) -> Result<Duration, Violation> {
        let faulty = self.cluster.get_faulty_validators();
        let mut nodes = self.shuffle_nodes();
        nodes.sort_by_key(|&node| faulty.contains(ValidatorIndex(node as u16)));
        let (quorum, others) = nodes.split_at(self.cluster.get_consortium().committee.get_quorum());
        self.cluster.record_fault(|| format!("healing the quorum {quorum:?}"));
        self.cluster.heal_nodes(quorum)?;
        if self.rng.random() {
            let honest_others =
                others.iter().filter(|&&node| !faulty.contains(ValidatorIndex(node as u16)));
            honest_others.for_each(|&node| self.cluster.cut_power(node));
        }
        if self.cluster.world.settings.payload_bytes == OVERLOAD_PAYLOAD_BYTES {
            self.require_backlog_to_commit(quorum)?;
        }
        let started_at = self.cluster.get_now();
        self.cluster.require_commit(quorum, COMMIT_RESUME_TIMEOUT)?;
        let resume_time = self.cluster.get_now() - started_at;
        self.cluster.record_fault(|| format!("resumed after {resume_time:?}"));
        self.drain_clients()?;
        self.cluster.run_until(
            "every offender that the quorum saw is flagged",
            FLAG_TIMEOUT,
            |cluster| quorum.iter().all(|&node| cluster.are_seen_offenders_convicted(node)),
        )?;
        self.cluster.require_equal_ledgers(quorum, COMMIT_RESUME_TIMEOUT)?;
        Ok(resume_time)
    }

    /// Under overload a new request may be refused, or wait behind a window of others (L5). So until
    /// one has committed, the time limit applies to each next request that any validator commits.
    fn require_backlog_to_commit(&mut self, quorum: &[NodeId]) -> Result<(), Violation> {
        self.cluster.set_request_rate(0.0);
        let request = self.cluster.create_request();
        let started_at = self.cluster.get_now();
        let deadline = started_at + DRAIN_TIMEOUT;
        let is_committed = |cluster: &Cluster| {
            quorum.iter().any(|&node| cluster.find_position(node, &request.get_key()).is_some())
        };
        while !is_committed(self.cluster) {
            let request_count = self.cluster.world.invariants.entries.request_count;
            let timeout = COMMIT_RESUME_TIMEOUT.min(deadline - self.cluster.get_now());
            if !self.cluster.submit_until(&request, quorum, timeout, |cluster| {
                cluster.world.invariants.entries.request_count > request_count
                    || is_committed(cluster)
            })? {
                return Err(Violation::Timeout(format!(
                    "the backlog's next request commits ({timeout:?})"
                )));
            }
        }
        self.overload_wait = Some(self.cluster.get_now() - started_at);
        self.drain_clients()
    }

    fn drain_clients(&mut self) -> Result<(), Violation> {
        self.cluster.set_request_rate(0.0);
        self.cluster.run_until("every request is certified", DRAIN_TIMEOUT, |cluster| {
            cluster.get_pending_count() == 0
        })
    }

    /// Repairs every faulty validator as an operator would: from its ledger, without its vote log.
    fn require_switch_back(&mut self) -> Result<(), Violation> {
        self.cluster.record_fault(|| "healing all validators".to_owned());
        let nodes: Vec<_> = (0..self.get_validator_count()).collect();
        for node in self.cluster.iter_nodes() {
            if node >= nodes.len() {
                self.cluster.kill_node(node);
            } else if self.cluster.world.invariants.faulty.contains(ValidatorIndex(node as u16)) {
                self.cluster.replace_disk(node, self.cluster.copy_disk(node).remove_vote_log());
            }
        }
        self.cluster.heal_nodes(&nodes)?;
        self.cluster.run_until(
            "all validators are in optimistic mode, or wait for a key rotation",
            SWITCH_BACK_TIMEOUT,
            |cluster| {
                let is_rotation_required = |node| {
                    let records = cluster.get_chain_state(node).map(|state| &state.validators);
                    records.into_iter().flatten().any(|it| it.conduct.is_rotation_required())
                };
                nodes.iter().all(|&node| {
                    cluster.get_sequencer(node).is_some() || is_rotation_required(node)
                })
            },
        )?;
        self.cluster.require_commit(&nodes, COMMIT_RESUME_TIMEOUT)
    }

    fn get_validator_count(&self) -> usize {
        self.cluster.world.settings.validator_count
    }

    fn choose<T: Clone>(&mut self, values: &[T]) -> T {
        values.choose(&mut self.rng).expect("`values` is not empty").clone()
    }

    fn choose_node(&mut self) -> NodeId {
        self.rng.random_range(0..self.get_validator_count())
    }

    /// Returns the original nodes in random order.
    fn shuffle_nodes(&mut self) -> Vec<NodeId> {
        let mut nodes: Vec<_> = (0..self.get_validator_count()).collect();
        nodes.shuffle(&mut self.rng);
        nodes
    }

    fn draw_duration(&mut self, max_ms: u64) -> Duration {
        Duration::from_micros(self.rng.random_range(0..=max_ms * 1000))
    }
}
