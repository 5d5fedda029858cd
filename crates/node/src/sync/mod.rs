//! Keeps the ledger equal to the peers': catch-up, integrity checks, repair and challenges.

pub mod catch_up;
pub mod challenges;
pub mod integrity;
