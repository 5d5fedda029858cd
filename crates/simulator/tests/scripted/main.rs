//! Exact executions: those that break weaker versions of the protocol's rules, and failures that
//! operators of other BFT ledgers have reported. The cluster checks its invariants throughout.

mod bft;
mod field_failures;
mod handover;
mod lanes;
mod recovery;
mod script;
mod switching;
