//! Operator tools, which run outside the validator's process.

pub mod backup;
pub mod doctor;
pub mod object_backup;
pub mod reconstruction;
pub mod restore;
pub mod stored_ledger;
pub mod upgrade;
