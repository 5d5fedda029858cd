//! A seeded, single-threaded, deterministic cluster of real consensus cores, block builders and
//! vote logs. `docs/testing.md` describes its faults and invariants.
//!
//! [`run_seed`] and [`run_campaign`] draw random faults. A test that needs one exact execution
//! drives a [`Cluster`] itself.

mod campaign;
mod clients;
mod cluster;
mod invariants;
pub mod load;
mod network;
mod node;
mod scenario;
mod scheduler;
mod settings;
mod trace;
mod validator_sets;
mod world;

pub use campaign::{CampaignReport, RunReport, run_campaign, run_seed};
pub use cluster::Cluster;
pub use invariants::Violation;
pub use network::{LinkFaults, Packet, Payload, Verdict};
pub use node::Disk;
pub use scenario::{
    COMMIT_RESUME_TIMEOUT, FIRST_MAINTENANCE_SEED, FIRST_SET_CHANGE_SEED, is_seed_overloaded,
};
pub use settings::{STREAM_SEED_BIT, Settings};
pub use world::BranchCounts;

/// The index of a simulated machine. Node `i` below n has the key of validator `i`; higher nodes
/// are duplicates or added members.
pub type NodeId = usize;
