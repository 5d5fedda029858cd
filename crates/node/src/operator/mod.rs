//! Operator tools, which run outside the validator's process.

pub mod backup;
pub mod doctor;
pub mod reconstruction;
pub mod secret_replacement;
pub mod stored_ledger;
