//! Operator tools, which run outside the validator's process.

pub mod backup;
pub mod doctor;
pub mod reconstruction;
pub mod stored_ledger;
pub mod upgrade;
