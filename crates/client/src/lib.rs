//! Rust SDK for member systems and auditors.
