//! The links to other validators: their keys, their frames, and their proofs of later validator sets.

mod batch_parser;
pub mod discovery;
pub mod input;
pub mod pending;
