//! Reservation of loopback ports among all clusters on this machine.
//!
//! Ports are reserved in blocks. The owner of a block keeps a listener on its first port, so the
//! reservation holds while a validator is down and ends with the owning process. All blocks lie
//! below the ephemeral range, where no outgoing connection can take a stopped validator's port.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};

use anyhow::{Context, Result};

const FIRST_PORT: u16 = 12_000;
const PORTS_PER_BLOCK: u16 = 16;
/// The default on Linux. Other systems start higher.
const DEFAULT_FIRST_EPHEMERAL_PORT: u16 = 32_768;

/// Free loopback ports that no other cluster takes while this value lives.
#[derive(Debug)]
pub struct PortReservation {
    addresses: Vec<SocketAddr>,
    _block_locks: Vec<TcpListener>,
}

impl PortReservation {
    /// Reserves `port_count` ports. If `previous_first_port` is the first port of an earlier
    /// reservation whose ports are all free, the result has the same ports.
    pub fn reserve(port_count: usize, previous_first_port: Option<u16>) -> Result<Self> {
        let end_port = find_end_port();
        let block_count = port_count.div_ceil(usize::from(PORTS_PER_BLOCK - 1));
        let candidate_count = usize::from((end_port - FIRST_PORT) / PORTS_PER_BLOCK);
        let candidates: Vec<u16> =
            (FIRST_PORT..).step_by(PORTS_PER_BLOCK.into()).take(candidate_count).collect();
        let ranges: Vec<&[u16]> = candidates.windows(block_count).collect();
        // A random start makes it unlikely that a new cluster takes the ports of a stopped one.
        let start_index = ranges
            .iter()
            .position(|range| Some(range[0] + 1) == previous_first_port)
            .unwrap_or_else(|| rand::random_range(0..=ranges.len()));
        let mut ranges = ranges[start_index..].iter().chain(&ranges[..start_index]);
        ranges.find_map(|range| Self::lock_blocks(range, port_count)).with_context(|| {
            format!("found no {port_count} free loopback ports from {FIRST_PORT} to {end_port}")
        })
    }

    /// Returns the reserved addresses in increasing order.
    pub fn get_addresses(&self) -> &[SocketAddr] {
        &self.addresses
    }

    fn lock_blocks(lock_ports: &[u16], port_count: usize) -> Option<Self> {
        let to_address = |port: u16| SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        let block_locks = lock_ports.iter().map(|&port| TcpListener::bind(to_address(port)).ok());
        let block_locks = block_locks.collect::<Option<Vec<_>>>()?;
        let ports = lock_ports.iter().flat_map(|&port| port + 1..port + PORTS_PER_BLOCK);
        let addresses: Vec<_> = ports.take(port_count).map(to_address).collect();
        let is_free =
            |address| TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok();
        addresses.iter().all(is_free).then_some(Self { addresses, _block_locks: block_locks })
    }
}

/// Returns the first ephemeral port, unless that leaves too few ports below it.
fn find_end_port() -> u16 {
    std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range")
        .ok()
        .and_then(|range| range.split_whitespace().next()?.parse().ok())
        .filter(|&port| port > FIRST_PORT + 2_000)
        .unwrap_or(DEFAULT_FIRST_EPHEMERAL_PORT)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn concurrent_reservations_from_one_start_port_are_disjoint() {
        let reserve = || PortReservation::reserve(62, Some(FIRST_PORT + 1)).unwrap();
        let threads: Vec<_> = (0..8).map(|_| std::thread::spawn(reserve)).collect();
        let reservations: Vec<_> =
            threads.into_iter().map(|thread| thread.join().unwrap()).collect();
        let addresses: HashSet<_> =
            reservations.iter().flat_map(PortReservation::get_addresses).collect();
        assert_eq!(addresses.len(), 8 * 62);
        assert!(addresses.iter().all(|address| address.port() < find_end_port()));
    }

    #[test]
    fn a_port_in_use_is_not_reserved() {
        let reservation = PortReservation::reserve(8, None).unwrap();
        let addresses = reservation.get_addresses().to_vec();
        let _listener = TcpListener::bind(addresses[3]).unwrap();
        drop(reservation);
        let reservation = PortReservation::reserve(8, Some(addresses[0].port())).unwrap();
        assert!(!reservation.get_addresses().contains(&addresses[3]));
    }
}
