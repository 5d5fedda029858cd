//! The conditions of every link: the topology plus the active link faults.

use std::io;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use kiravale_client::{Connector, Transport};
use kiravale_network::emulation::{BandwidthLimit, EmulatedLink, EmulatedStream, LinkConditions};
use kiravale_network::socket::connect_stream;
use kiravale_types::ValidatorIndex;
use rand::RngExt;

use crate::workload::{Topology, Workload};

/// The emulated links between each member's clients and each validator.
pub(super) struct ClientLinks {
    /// By member and validator: the links to and from the validator.
    links: Vec<Vec<[EmulatedLink; 2]>>,
}

/// One end of a link.
#[derive(Debug, Clone, Copy)]
pub(super) enum Endpoint {
    Validator(ValidatorIndex),
    /// The clients and auditors that are located with this validator.
    Clients(ValidatorIndex),
}

/// An active fault of some links.
#[derive(Debug, Clone)]
pub(super) struct LinkFault {
    pub validators: Vec<ValidatorIndex>,
    /// The sites whose clients count as targets.
    pub client_sites: Vec<usize>,
    pub change: LinkChange,
}

#[derive(Debug, Clone)]
pub(super) enum LinkChange {
    /// Applies to what the targets send.
    SlowSending {
        delay_ms: f64,
        loss_percent: f64,
    },
    /// Applies both ways between the targets and `peer_sites`. `delay_ms` is one way.
    Degrade {
        peer_sites: Vec<usize>,
        delay_ms: f64,
        loss_percent: f64,
    },
    Partition {
        is_one_way: bool,
    },
    /// Drops the datagrams from and to the targets.
    BlockUdp,
}

struct EmulatedConnector(Vec<[EmulatedLink; 2]>);

impl ClientLinks {
    /// Creates the links of the workload's topology.
    pub fn new(workload: &Workload) -> Self {
        let mut rng = workload.derive_rng("client links", 0);
        let mut create_link = || EmulatedLink::new(LinkConditions::default(), rng.random());
        let validators = workload.topology.iter_validators();
        let create_row = |_| validators.clone().map(|_| [create_link(), create_link()]).collect();
        let links = Self { links: validators.clone().map(create_row).collect() };
        links.apply_faults(&workload.topology, &[]);
        links
    }

    pub fn create_connector(
        &self,
        member: ValidatorIndex,
        read_mbit_s: Option<f64>,
    ) -> Arc<dyn Connector> {
        let bandwidth = BandwidthLimit::new(read_mbit_s);
        let links = self.links[member.as_usize()].iter().cloned();
        let links =
            links.map(|[outbound, inbound]| [outbound, inbound.with_bandwidth(bandwidth.clone())]);
        Arc::new(EmulatedConnector(links.collect()))
    }

    pub(super) fn apply_faults(&self, topology: &Topology, faults: &[&LinkFault]) {
        for (member, row) in topology.iter_validators().zip(&self.links) {
            for (validator, [outbound, inbound]) in topology.iter_validators().zip(row) {
                let (clients, server) = (Endpoint::Clients(member), Endpoint::Validator(validator));
                outbound.set_conditions(compute_conditions(topology, faults, clients, server));
                inbound.set_conditions(compute_conditions(topology, faults, server, clients));
            }
        }
    }
}

/// Returns a connector for real links, which only limits the download rate.
pub fn create_limited_connector(validator_count: usize, read_mbit_s: f64) -> Arc<dyn Connector> {
    let inbound = EmulatedLink::default().with_bandwidth(BandwidthLimit::new(Some(read_mbit_s)));
    Arc::new(EmulatedConnector(vec![[EmulatedLink::default(), inbound]; validator_count]))
}

impl Connector for EmulatedConnector {
    fn connect<'a>(
        &'a self,
        validator: ValidatorIndex,
        address: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn Transport>>> {
        let [outbound, inbound] = self.0[validator.as_usize()].clone();
        let connect = async move {
            let stream = EmulatedStream::new(connect_stream(address).await?, outbound, inbound);
            Ok(Box::new(stream) as Box<dyn Transport>)
        };
        connect.boxed()
    }
}

impl Endpoint {
    fn get_member(self) -> ValidatorIndex {
        let (Self::Validator(member) | Self::Clients(member)) = self;
        member
    }
}

/// Computes the conditions of the direction from `sender` to `receiver`.
pub(super) fn compute_conditions(
    topology: &Topology,
    faults: &[&LinkFault],
    sender: Endpoint,
    receiver: Endpoint,
) -> LinkConditions {
    let get_site = |endpoint: Endpoint| topology.get_site(endpoint.get_member());
    let is_within_member = sender.get_member() == receiver.get_member();
    let round_trip = topology.get_round_trip(sender.get_member(), receiver.get_member());
    let is_within_site = get_site(sender) == get_site(receiver);
    let mut link = LinkConditions {
        delay_ms: round_trip.as_secs_f64() * 1e3 / 2.0,
        jitter_ms: if is_within_member { 0.0 } else { topology.jitter_ms.0 / 2.0 },
        loss_percent: if is_within_site { 0.0 } else { topology.loss_percent.0 },
        loss_burst_length: topology.loss_burst_length.0,
        is_udp_blocked: topology.is_udp_blocked,
        ..LinkConditions::default()
    };
    for fault in faults {
        let is_target = |endpoint| match endpoint {
            Endpoint::Validator(validator) => fault.validators.contains(&validator),
            Endpoint::Clients(_) => fault.client_sites.contains(&get_site(endpoint)),
        };
        let (is_applied, delay_ms, loss_percent) = match &fault.change {
            LinkChange::SlowSending { delay_ms, loss_percent } => {
                let is_validator = matches!(sender, Endpoint::Validator(_));
                (is_validator && is_target(sender), delay_ms, loss_percent)
            }
            LinkChange::Degrade { peer_sites, delay_ms, loss_percent } => {
                let connects = |near, far| is_target(near) && peer_sites.contains(&get_site(far));
                let is_applied = connects(sender, receiver) || connects(receiver, sender);
                (is_applied && !is_within_member, delay_ms, loss_percent)
            }
            LinkChange::BlockUdp => {
                link.is_udp_blocked |= is_target(sender) || is_target(receiver);
                continue;
            }
            LinkChange::Partition { is_one_way } => {
                let is_crossing = is_target(sender) != is_target(receiver);
                link.is_blocked |= is_crossing && (is_target(sender) || !is_one_way);
                continue;
            }
        };
        if is_applied {
            link.delay_ms += delay_ms;
            link.loss_percent += loss_percent * (1.0 - link.loss_percent / 100.0);
        }
    }
    link
}

#[cfg(test)]
mod tests {
    use super::Endpoint::{Clients, Validator};
    use super::*;

    const EAST: ValidatorIndex = ValidatorIndex(0);
    const OTHER_EAST: ValidatorIndex = ValidatorIndex(1);
    const WEST: ValidatorIndex = ValidatorIndex(3);
    const SOUTH: ValidatorIndex = ValidatorIndex(6);

    /// Computes a link's conditions with `change` applied to the site `south`.
    fn compute_link(change: &LinkChange, sender: Endpoint, receiver: Endpoint) -> LinkConditions {
        let fault =
            LinkFault { validators: vec![SOUTH], client_sites: vec![2], change: change.clone() };
        compute_conditions(&Workload::build_example().topology, &[&fault], sender, receiver)
    }

    #[test]
    fn blocked_udp_affects_both_directions_of_the_targets_only() {
        let links = [(SOUTH, EAST), (EAST, SOUTH), (EAST, WEST)]
            .map(|(from, to)| compute_link(&LinkChange::BlockUdp, Validator(from), Validator(to)));
        assert_eq!(links.map(|link| link.is_udp_blocked), [true, true, false]);
    }

    #[test]
    fn links_follow_the_topology() {
        let topology = Workload::build_example().topology;
        let compute = |to| compute_conditions(&topology, &[], Clients(EAST), Validator(to));
        assert_eq!(compute(EAST), LinkConditions::default());
        let local = LinkConditions { delay_ms: 1.0, jitter_ms: 1.0, ..Default::default() };
        assert_eq!(compute(OTHER_EAST), local);
        assert_eq!(compute(WEST), LinkConditions { delay_ms: 40.0, loss_percent: 0.1, ..local });
    }

    #[test]
    fn a_partition_separates_a_site_with_its_clients() {
        for is_one_way in [false, true] {
            let change = LinkChange::Partition { is_one_way };
            let is_blocked = |sender, receiver| compute_link(&change, sender, receiver).is_blocked;
            assert!(is_blocked(Validator(SOUTH), Validator(EAST)));
            assert!(is_blocked(Clients(SOUTH), Validator(EAST)));
            assert_eq!(is_blocked(Clients(EAST), Validator(SOUTH)), !is_one_way);
            assert!(!is_blocked(Clients(SOUTH), Validator(SOUTH)));
            assert!(!is_blocked(Validator(EAST), Validator(WEST)));
        }
    }

    #[test]
    fn delays_apply_to_their_directions() {
        let slow = LinkChange::SlowSending { delay_ms: 10.0, loss_percent: 0.0 };
        assert_eq!(compute_link(&slow, Validator(SOUTH), Validator(EAST)).delay_ms, 110.0);
        assert_eq!(compute_link(&slow, Validator(SOUTH), Clients(SOUTH)).delay_ms, 10.0);
        assert_eq!(compute_link(&slow, Validator(EAST), Validator(SOUTH)).delay_ms, 100.0);
        let degrade =
            LinkChange::Degrade { peer_sites: vec![0], delay_ms: 5.0, loss_percent: 100.0 };
        let degraded = compute_link(&degrade, Validator(EAST), Validator(SOUTH));
        assert_eq!((degraded.delay_ms, degraded.loss_percent.round()), (105.0, 100.0));
        assert_eq!(compute_link(&degrade, Validator(SOUTH), Validator(WEST)).delay_ms, 75.0);
    }
}
