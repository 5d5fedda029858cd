//! A load whose requests are submitted once, so that no client's retry hides a lost batch.

use std::time::Duration;

use kiravale_simulator::NodeId;
use kiravale_types::RequestKey;

use crate::script::{Outcome, Script};

const INTERVAL_MS: u64 = 20;
const TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct SingleSubmissions {
    /// The nodes that get a request in each interval.
    pub nodes: Vec<NodeId>,
    pub max_latency: Duration,
    /// Each with its node and the time of its submission.
    pending: Vec<(NodeId, RequestKey, Duration)>,
}

impl SingleSubmissions {
    pub fn new(nodes: Vec<NodeId>) -> Self {
        Self { nodes, ..Self::default() }
    }

    pub fn run_until(
        &mut self,
        script: &mut Script,
        condition: impl Fn(&Script) -> bool,
    ) -> Outcome {
        let deadline = script.get_now() + TIMEOUT;
        while !condition(script) {
            assert!(script.get_now() < deadline, "`condition` is false after {TIMEOUT:?}");
            self.run_interval(script)?;
        }
        Ok(())
    }

    pub fn run_for_ms(&mut self, script: &mut Script, duration_ms: u64) -> Outcome {
        (0..duration_ms / INTERVAL_MS).try_for_each(|_| self.run_interval(script))
    }

    /// Awaits the requests of `stopped` at `observer`.
    pub fn move_pending(&mut self, stopped: NodeId, observer: NodeId) {
        for (node, ..) in self.pending.iter_mut().filter(|(node, ..)| *node == stopped) {
            *node = observer;
        }
    }

    /// Stops the load, and requires that every request commits.
    pub fn require_all_commits(&mut self, script: &mut Script) -> Outcome {
        self.nodes.clear();
        let pending = self.pending.clone();
        self.run_until(script, |it| {
            pending.iter().all(|(node, key, _)| it.find_position(*node, key).is_some())
        })
    }

    fn run_interval(&mut self, script: &mut Script) -> Outcome {
        for &node in &self.nodes {
            self.pending.push((node, script.submit_new_request(node).get_key(), script.get_now()));
        }
        script.run_for_ms(INTERVAL_MS)?;
        self.pending.retain(|(node, key, submitted_at)| {
            assert!(!script.is_refused(key), "node {node} refused a request");
            self.max_latency = self.max_latency.max(script.get_now() - *submitted_at);
            script.find_position(*node, key).is_none()
        });
        Ok(())
    }
}
