//! Everything in a cluster that is outside its nodes.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{Batch, BatchId, Committee, RequestKey, SecretKey};

use crate::invariants::Invariants;
use crate::network::Network;
use crate::scheduler::Scheduler;
use crate::trace::Trace;
use crate::{NodeId, Settings};

/// How often each named branch, of the core or of the simulator, was reached.
pub type BranchCounts = BTreeMap<&'static str, u64>;

pub(crate) struct World {
    pub(crate) settings: Settings,
    pub(crate) consortium: Arc<TestConsortium>,
    pub(crate) scheduler: Scheduler,
    pub(crate) network: Network,
    pub(crate) invariants: Invariants,
    pub(crate) trace: Trace,
    /// Of the simulator and of the processes that have ended.
    pub(crate) branch_counts: BranchCounts,
    /// The nodes that have refused a request since the clients last looked.
    pub(crate) refusing_nodes: Vec<NodeId>,
    /// The requests that any node has ever refused.
    pub(crate) refused_keys: HashSet<RequestKey>,
    /// By member number, the keys that its validator has had or will have.
    pub(crate) validator_keys: Vec<Vec<SecretKey>>,
    /// By member number.
    pub(crate) governance_keys: Vec<SecretKey>,
    /// Whether any governance entry has been signed.
    pub(crate) has_governance: bool,
    /// By set number and id.
    batch_validity: HashMap<(u64, BatchId), bool>,
}

impl World {
    pub(crate) fn new(settings: Settings, consortium: Arc<TestConsortium>) -> Self {
        Self {
            scheduler: Scheduler::new(settings.seed),
            network: Network::default(),
            invariants: Invariants::new(
                consortium.committee.clone(),
                settings.parameters.term_length,
            ),
            trace: Trace::new(settings.trace_line_count),
            branch_counts: BranchCounts::new(),
            refusing_nodes: Vec::new(),
            refused_keys: HashSet::new(),
            validator_keys: consortium.validator_keys.iter().map(|key| vec![key.clone()]).collect(),
            governance_keys: consortium.governance_keys.clone(),
            has_governance: false,
            batch_validity: HashMap::new(),
            settings,
            consortium,
        }
    }

    pub(crate) fn record(
        &mut self,
        node: Option<NodeId>,
        describe: impl FnOnce() -> Option<String>,
    ) {
        self.trace.record(self.scheduler.get_now(), node, describe);
    }

    /// Validity is a function of the id and the set (L4), so one verification serves all nodes.
    pub(crate) fn verify_batch(&mut self, batch: &Batch, committee: &Committee) -> bool {
        let verify = || Batch::verify_each(std::slice::from_ref(batch), committee)[0];
        *self.batch_validity.entry((committee.get_number(), *batch.get_id())).or_insert_with(verify)
    }
}

/// Adds `counts` to `totals`.
pub(crate) fn add_branch_counts(totals: &mut BranchCounts, counts: &BranchCounts) {
    for (name, count) in counts {
        *totals.entry(name).or_default() += count;
    }
}

/// Runs on one thread share a consortium, because deriving keys costs more than a short run, and
/// because the committee's cache then spares repeated verifications. No result depends on it.
pub(crate) fn get_consortium(validator_count: usize, client_count: usize) -> Arc<TestConsortium> {
    thread_local! {
        static CONSORTIUMS: RefCell<BTreeMap<[usize; 2], Arc<TestConsortium>>> = RefCell::default();
    }
    let create = || Arc::new(TestConsortium::new(validator_count, client_count));
    CONSORTIUMS.with_borrow_mut(|cache| {
        cache.entry([validator_count, client_count]).or_insert_with(create).clone()
    })
}
