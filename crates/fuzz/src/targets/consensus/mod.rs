//! A simulated cluster in which one validator edits what it sends, and signs the result. The
//! simulator's invariants must hold, and the other validators must commit afterwards.

mod forger;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use arbitrary::Arbitrary;
use kiravale_consensus::Message;
use kiravale_simulator::{
    COMMIT_RESUME_TIMEOUT, Cluster, NodeId, Packet, Payload, Settings, Verdict, Violation,
};
use kiravale_types::encoding::encode;
use kiravale_types::{AbortCertificate, FaultReport, ValidatorIndex};

use self::forger::{Forger, Forgery};
use crate::Target;
use crate::mutation::{generate_programs, parse_program};
use crate::samples;

const VALIDATOR_COUNT: usize = 4;
const MAX_STEP_COUNT: usize = 32;
/// How long [`Step::Intercept`] waits for a packet.
const INTERCEPT_TIMEOUT: Duration = Duration::from_millis(400);

pub struct ConsensusTarget;

#[derive(Debug, Arbitrary)]
enum Step {
    /// Replaces the next packet of one variant that the faulty validator sends.
    Intercept(u8, Forgery),
    /// Replaces its next proposal. It can propose in most views that follow an abort.
    InterceptProposal { is_after_abort: bool, forgery: Forgery },
    /// Sends an edited copy of the last packet of one variant that any validator sent.
    Replay(u8, Forgery),
    /// The same, while a validator replays its log after a power loss.
    ReplayAtRestart(u8, Forgery),
}

/// Packets by the tag of their message. Batches have the tag `None`.
#[derive(Default)]
struct Traffic {
    latest: BTreeMap<Option<u8>, Payload>,
    /// The tags that the faulty validator does not send unedited.
    intercepted_tags: Vec<Option<u8>>,
    intercepted: Option<Payload>,
}

struct Run {
    cluster: Cluster,
    faulty_node: NodeId,
    honest_nodes: Vec<NodeId>,
    traffic: Rc<RefCell<Traffic>>,
}

impl Target for ConsensusTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        generate_programs(40, 400)
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        let Some((&seed, program)) = input.split_first() else { return false };
        let mut run = Run::start(seed);
        if let Err(violation) = run.execute_program(parse_program(program)) {
            panic!("{}{violation}", run.cluster.format_trace());
        }
        true
    }
}

impl Run {
    fn start(seed: u8) -> Self {
        let mut settings = Settings::new(VALIDATOR_COUNT, seed.into());
        settings.parameters.observation_window = Duration::from_millis(100);
        // The peers would otherwise ignore everything after the first invalid message.
        settings.parameters.fault_penalty = Duration::ZERO;
        let mut cluster = Cluster::new(settings).unwrap();
        let faulty_node = usize::from(seed) % VALIDATOR_COUNT;
        let samples = samples::build_messages(1).into_iter().map(Payload::Message);
        let samples = samples.chain([Payload::Batch(samples::sign_batch(0, &[]))]);
        let latest = samples.map(|payload| (get_tag(&payload), payload)).collect();
        let traffic = Rc::new(RefCell::new(Traffic { latest, ..Traffic::default() }));
        let observed = traffic.clone();
        cluster.set_filter(move |packet| observed.borrow_mut().filter_packet(packet, faulty_node));
        cluster.mark_faulty(faulty_node);
        cluster.set_request_rate(10.0);
        let honest_nodes = cluster.iter_nodes().filter(|&node| node != faulty_node).collect();
        Self { cluster, faulty_node, honest_nodes, traffic }
    }

    fn execute_program(&mut self, steps: Vec<Step>) -> Result<(), Violation> {
        for step in steps.iter().take(MAX_STEP_COUNT) {
            self.execute_step(step)?;
            self.cluster.run_for(Duration::from_millis(5))?;
        }
        self.cluster.kill_node(self.faulty_node);
        self.cluster.remove_filter();
        self.cluster.require_commit(&self.honest_nodes, COMMIT_RESUME_TIMEOUT)
    }

    fn execute_step(&mut self, step: &Step) -> Result<(), Violation> {
        let (payload, forgery) = match step {
            Step::Intercept(variant, forgery) => {
                (self.intercept_packet(vec![get_tag(&self.select_latest(*variant))])?, forgery)
            }
            Step::InterceptProposal { is_after_abort, forgery } => {
                if *is_after_abort {
                    self.abort_epoch();
                }
                let is_proposal = |payload: &&Payload| {
                    use Message::{BftProposal, OptimisticProposal};
                    matches!(payload, Payload::Message(BftProposal(_) | OptimisticProposal(_)))
                };
                let tags = self
                    .traffic
                    .borrow()
                    .latest
                    .values()
                    .filter(is_proposal)
                    .map(get_tag)
                    .collect();
                (self.intercept_packet(tags)?, forgery)
            }
            Step::Replay(variant, forgery) => (Some(self.select_latest(*variant)), forgery),
            Step::ReplayAtRestart(variant, forgery) => {
                let node = self.honest_nodes[usize::from(*variant) % self.honest_nodes.len()];
                self.cluster.cut_power(node);
                self.cluster.start_node(node)?;
                (Some(self.select_latest(*variant)), forgery)
            }
        };
        let consortium = self.cluster.get_consortium().clone();
        let forger = Forger { consortium: &consortium, signer: self.get_signer(), forgery };
        if let Some(payload) = payload.and_then(|payload| forger.forge_payload(payload)) {
            self.cluster.inject_payload(self.faulty_node, &self.honest_nodes, payload);
        }
        Ok(())
    }

    fn intercept_packet(&mut self, tags: Vec<Option<u8>>) -> Result<Option<Payload>, Violation> {
        self.traffic.borrow_mut().intercepted_tags = tags;
        let is_intercepted = |_: &Cluster| self.traffic.borrow().intercepted.is_some();
        self.cluster.try_run_until(INTERCEPT_TIMEOUT, is_intercepted)?;
        let mut traffic = self.traffic.borrow_mut();
        traffic.intercepted_tags.clear();
        Ok(traffic.intercepted.take())
    }

    fn abort_epoch(&mut self) {
        let Some(status) = self.cluster.get_status(self.faulty_node) else { return };
        let report = FaultReport { epoch: status.epoch };
        let report = self.cluster.get_consortium().sign(report, self.get_signer());
        let message = Message::Abort(Arc::new(AbortCertificate::FaultReport(report)));
        self.cluster.inject_payload(
            self.faulty_node,
            &self.honest_nodes,
            Payload::Message(message),
        );
    }

    fn select_latest(&self, variant: u8) -> Payload {
        self.traffic.borrow().latest.values().cycle().nth(variant.into()).unwrap().clone()
    }

    fn get_signer(&self) -> ValidatorIndex {
        ValidatorIndex(self.faulty_node as u16)
    }
}

impl Traffic {
    fn filter_packet(&mut self, packet: &Packet, faulty_node: NodeId) -> Verdict {
        let tag = get_tag(&packet.payload);
        self.latest.insert(tag, Payload::clone(&packet.payload));
        if packet.source != faulty_node || !self.intercepted_tags.contains(&tag) {
            return Verdict::Deliver;
        }
        self.intercepted = Some(Payload::clone(&packet.payload));
        Verdict::Drop
    }
}

fn get_tag(payload: &Payload) -> Option<u8> {
    match payload {
        Payload::Message(message) => Some(encode(message)[0]),
        Payload::Batch(_) => None,
    }
}
