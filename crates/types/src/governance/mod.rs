//! Governance: the entries that change the registered keys and the validator set, and the state that
//! they produce.

mod entry;
mod proposals;
mod registry;
mod rules;
mod set_change;
mod view;

pub use entry::{Addresses, GovernanceAction, GovernanceEntry, ProvenKey, ValidatorKeys};
pub use proposals::Proposal;
pub use registry::{AuditorRecord, MemberRecord, MemberStatus, Registry, Role, Suspension};
pub(crate) use rules::is_name_valid;
pub use rules::{EntryLocation, GovernanceError};
pub use set_change::{SetChange, SetChangeError, SetMember, ValidatorSetHistory};
pub use view::RegistryView;
