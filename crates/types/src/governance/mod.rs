//! Governance: the entries that change the registered keys and the validator set, and the state that
//! they produce.

mod damage;
mod encryption_keys;
mod entry;
mod history_length;
mod member_names;
mod member_proof;
mod proposals;
mod protocol;
mod registry;
mod rule_versions;
mod rules;
mod set_change;
mod view;

pub use damage::{DamageRecord, DamageSummary};
pub use encryption_keys::{
    EncryptionPublicKey, KEY_GRACE_PERIOD, KeyHolder, RegisteredEncryptionKey,
};
pub use entry::{Addresses, GovernanceAction, GovernanceEntry, ProvenKey, ValidatorKeys};
pub use member_names::{AMBIGUOUS_NAME_RULE, list_ambiguous_names};
pub use member_proof::verify_member_proof;
pub use proposals::Proposal;
pub use protocol::{INITIAL_PROTOCOL, PROTOCOL_VERSION, ProtocolState};
pub use registry::{
    AuditorRecord, MemberRecord, MemberStatus, Registry, RegistryIndex, Role, Suspension,
};
pub use rule_versions::RuleVersion;
pub(crate) use rules::is_name_valid;
pub use rules::{EntryLocation, GovernanceError};
pub use set_change::{SetChange, SetChangeError, SetMember, ValidatorSetHistory};
pub use view::RegistryView;
