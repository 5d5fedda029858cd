//! The history checker accepts legal histories and reports a planted violation of each promise.

mod files;
mod liveness;
mod run;
mod safety;
mod stored_ledger;
