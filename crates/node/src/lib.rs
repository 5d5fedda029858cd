//! The validator runtime: consensus driver, catch-up and client API.
//!
//! [`init_data_directory`] creates a validator's files, and [`run_node`] runs it as a process.

mod api;
mod common;
mod driver;
mod membership;
mod monitoring;
mod operator;
mod peers;
mod storage;
mod sync;
mod wiring;

pub use common::config::NodeConfig;
pub use common::core_handle::CoreHandle;
#[cfg(feature = "fault-injection")]
pub use common::false_history::FalseHistorySettings;
#[cfg(feature = "fault-injection")]
pub use common::faults::FaultSettings;
pub use common::process_limits::raise_open_file_limit;
pub use monitoring::serve_plain_http;
pub use operator::backup::{BackupOptions, BackupReport, create_backup};
pub use operator::doctor::{Finding, Severity, diagnose_validator};
pub use operator::object_backup::{create_object_backup, restore_object_backup};
pub use operator::reconstruction::reconstruct_vote_log;
pub use operator::restore::{ConfigSource, RestoreOptions, RestoreReport, restore_backup};
pub use operator::stored_ledger::{StoredLedger, UnknownEnd};
pub use operator::upgrade::{
    execute_activated_binary, prepare_upgrade, stage_binary, withdraw_binary,
};
pub use storage::data_directory::{
    DataDirectory, KeyPlacement, init_data_directory, init_data_directory_in_set,
};
pub use storage::directory_lock::DirectoryLock;
pub use storage::next_binary::NextBinary;
pub use storage::secret_replacement::replace_storage_secret;
pub use wiring::node::Node;
pub use wiring::process::{LoggedFailure, RunOptions, disable_core_dumps, run_node};
