//! The links to other validators: their keys, their frames, and their proofs of later validator sets.

pub mod discovery;
pub mod input;
pub mod pending;
