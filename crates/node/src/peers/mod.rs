//! What arrives from other validators: their frames, and their proofs of later validator sets.

pub mod discovery;
pub mod input;
