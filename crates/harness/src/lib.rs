//! Local cluster, load generator, fault injection and history checker.

pub mod bench;
pub mod cluster;

pub mod checker;
pub mod history;
