//! Local cluster, load generator, fault injection and history checker.

pub mod bench;
pub mod checker;
pub mod cluster;
#[cfg(feature = "fault-injection")]
pub mod faults;
pub mod history;
pub mod load;
pub mod report;

pub use kiravale_workload as workload;
