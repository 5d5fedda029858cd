//! Tests of the `kiravale` binary. Those that start validators hold `lock_cluster_tests`.

mod crash_recovery;
mod demo;
mod devnet;
mod local_cluster;
mod member_workflow;
mod setup_files;
mod support;
mod verify;
