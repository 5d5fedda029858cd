//! Tests of the `kiravale` binary. Those that start validators hold `lock_cluster_tests`.

mod auditing;
mod backup;
mod bulk;
mod compatibility;
mod crash_recovery;
mod demo;
mod devnet;
mod edited_files;
#[cfg(feature = "fault-injection")]
mod edited_history;
mod edited_small_files;
mod evidence;
#[cfg(feature = "fault-injection")]
mod injected_faults;
mod loaded_cluster;
mod local_cluster;
mod member_workflow;
mod migration;
mod planned_stops;
mod released_bft_logs;
mod second_process;
mod set_changes;
mod setup_files;
mod slow_consumers;
mod state_loss;
mod submission_outcomes;
mod support;
mod untrusted_paths;
mod verify;
