//! The data directory, and the threads that write the ledger and the vote log.

pub mod damage_history;
pub mod data_directory;
pub mod directory_guard;
pub mod directory_lock;
pub mod hint_files;
pub mod identity_files;
pub mod key_check;
pub mod key_directory;
pub mod key_replacement;
pub mod last_vote_log;
pub mod ledger_thread;
pub mod log_lock;
pub mod log_recovery;
pub mod log_thread;
pub mod next_binary;
pub mod run_counter;
pub mod secret_replacement;
pub mod state_replacement;
pub mod storage_secret;
pub mod substitute_log;
pub mod volumes;
pub mod vote_recorder;
