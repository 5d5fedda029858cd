//! The processor time of each operation. `journal/load-simulator.md` has the calibration.

use std::time::Duration;

/// The processors of the simulated machines.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Processor {
    /// With AVX-512 IFMA.
    #[default]
    Ifma,
    /// Without it.
    Avx2,
}

/// A cost that is linear in the number of items and in their bytes.
#[derive(Clone, Copy)]
pub(super) struct Cost {
    fixed_us: f64,
    item_us: f64,
    byte_ns: f64,
}

/// A thread's change from waiting to running, with its cache misses.
pub(super) const WAKE_UP: Duration = Duration::from_micros(40);
/// An item is the frames of one round for one peer and channel.
pub(super) const SEND: Cost = Cost::new(0.0, 9.0, 1.2);
/// The items are as in [`SEND`].
pub(super) const RECEIVE: Cost = Cost::new(0.0, 7.0, 1.8);
/// An item is an event.
pub(super) const CORE_ROUND: Cost = Cost::new(25.0, 2.0, 0.0);
/// An item is a vote or a batch that the core signs.
pub(super) const SIGN: Cost = Cost::new(0.0, 25.0, 1.2);
/// One signature alone: that of a batch from another validator than its owner.
pub(super) const VERIFY_SINGLE: Duration = Duration::from_micros(40);
/// An item is a record.
pub(super) const WRITE_LOG: Cost = Cost::new(30.0, 0.5, 0.45);
/// An item is a request.
pub(super) const BUILD: Cost = Cost::new(30.0, 1.0, 0.0);
/// An item is a request.
pub(super) const COMMIT: Cost = Cost::new(40.0, 0.6, 0.5);
/// An item is a downloaded request.
pub(super) const IMPORT: Cost = Cost::new(100.0, 2.0, 3.0);
/// An item is a message from or to a client.
pub(super) const API_MESSAGE: Cost = Cost::new(0.0, 28.0, 1.0);
/// An item is a TLS handshake of a client.
pub(super) const HANDSHAKE: Cost = Cost::new(0.0, 400.0, 0.0);
/// An item is a reply. It covers the load generator's signing, sending and verifying.
pub(super) const GENERATE: Cost = Cost::new(0.0, 75.0, 0.0);
/// An item is a packet on a network without segmentation offload, in the transport thread.
pub(super) const HANDLE_PACKET: Cost = Cost::new(0.0, 2.5, 0.0);
/// The same in the kernel and in the network's tunnel.
pub(super) const TUNNEL_PACKET: Cost = Cost::new(0.0, 14.0, 0.0);

impl Processor {
    /// Returns the cost of one batch verification. An item is a signature.
    pub(super) fn get_verification_cost(self) -> Cost {
        match self {
            Self::Ifma => Cost::new(80.0, 6.5, 0.7),
            Self::Avx2 => Cost::new(60.0, 23.0, 0.7),
        }
    }

    /// Returns the cost of votes, which the core verifies a quorum at a time.
    pub(super) fn get_vote_cost(self) -> Cost {
        match self {
            Self::Ifma => Cost::new(0.0, 10.0, 0.0),
            Self::Avx2 => Cost::new(0.0, 26.0, 0.0),
        }
    }
}

impl Cost {
    const fn new(fixed_us: f64, item_us: f64, byte_ns: f64) -> Self {
        Self { fixed_us, item_us, byte_ns }
    }

    pub(super) fn compute_time(self, item_count: usize, byte_count: usize) -> Duration {
        let time_us = self.fixed_us + self.item_us * item_count as f64;
        Duration::from_nanos((1e3 * time_us + self.byte_ns * byte_count as f64) as u64)
    }
}
