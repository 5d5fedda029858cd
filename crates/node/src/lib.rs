//! The validator runtime: consensus driver, catch-up and client API.
//!
//! [`init_data_directory`] creates a validator's files, and [`run_node`] runs it as a process.

mod api;
mod backup;
mod catch_up;
mod challenges;
mod clock;
mod config;
mod core_handle;
mod damage_reporter;
mod data_directory;
mod directory_lock;
mod doctor;
mod driver;
#[cfg(feature = "fault-injection")]
mod faults;
mod governance_submitter;
mod identity_files;
mod instance;
mod key_replacement;
mod log_recovery;
mod logging;
mod membership;
mod monitoring;
mod node;
mod process;
mod queue;
mod reconstruction;
mod state_replacement;
mod verification;
mod volumes;

#[cfg(feature = "fault-injection")]
pub use api::FalseHistorySettings;
pub use backup::{
    ConfigSource, RestoreReport, check_ledger_complete, create_backup, is_finished_backup,
    restore_backup,
};
pub use config::NodeConfig;
pub use core_handle::CoreHandle;
pub use data_directory::{DataDirectory, init_data_directory};
pub use directory_lock::DirectoryLock;
pub use doctor::{Finding, Severity, diagnose_validator};
#[cfg(feature = "fault-injection")]
pub use faults::FaultSettings;
pub use monitoring::serve_plain_http;
pub use node::Node;
pub use process::{LoggedFailure, RunOptions, disable_core_dumps, raise_open_file_limit, run_node};
pub use reconstruction::reconstruct_vote_log;
