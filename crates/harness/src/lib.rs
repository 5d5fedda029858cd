//! Load generator, fault injection and history checker.

#[cfg(feature = "fault-injection")]
pub mod bench;
pub mod checker;
#[cfg(feature = "fault-injection")]
pub mod faults;
pub mod history;
#[cfg(feature = "fault-injection")]
pub mod load;
#[cfg(feature = "fault-injection")]
pub mod report;

pub use kiravale_workload as workload;
