//! The registry as a validator reports it.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use super::{
    AuditorRecord, MemberRecord, MemberStatus, Proposal, ProtocolState, RegisteredEncryptionKey,
};
use crate::quota::QuotaSettings;
use crate::{ChainState, PublicKey, Role, Timestamp};

/// One validator's report of its registry. No header covers it, so it is not proven.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct RegistryView {
    /// The number of entries that it reflects.
    pub entry_count: u64,
    /// The number of the current validator set.
    pub set_number: u64,
    /// The number of approvals that a proposal needs.
    pub approval_quorum: u16,
    /// The members that have not been removed.
    pub members: Vec<MemberRecord>,
    /// The auditors.
    pub auditors: Vec<AuditorRecord>,
    /// The open proposals, including those for which [`Proposal::is_obsolete`] holds.
    pub proposals: Vec<Proposal>,
    /// The client keys of the member that the caller named.
    pub clients: Vec<PublicKey>,
    /// Those of `clients` that only read.
    pub read_only_clients: Vec<PublicKey>,
    /// The labels of those of `clients` that have one.
    pub client_labels: BTreeMap<PublicKey, String>,
    /// The validator protocol, and the progress of an upgrade.
    pub protocol: ProtocolState,
    /// The storage quotas.
    pub quotas: QuotaSettings,
    /// The current encryption keys.
    pub encryption_keys: Vec<RegisteredEncryptionKey>,
}

impl RegistryView {
    /// Describes the registry of `state` at time `now`, with the clients of the member `clients_of`.
    pub fn new(state: &ChainState, now: Timestamp, clients_of: Option<&str>) -> Self {
        let registry = &state.registry;
        let members = registry.get_members().iter();
        let members: Vec<_> =
            members.filter(|member| member.status != MemberStatus::Removed).cloned().collect();
        let owner = members.iter().find(|member| Some(&*member.validator.name) == clients_of);
        let clients = owner.and_then(|owner| owner.index).into_iter().flat_map(|member| {
            let roles = registry.iter_roles();
            let client_roles = [Role::Client { member }, Role::ReadOnlyClient { member }];
            roles.filter_map(move |(key, role)| client_roles.contains(&role).then_some(key))
        });
        let clients: Vec<_> = clients.collect();
        let is_read_only = |key: &PublicKey| registry.get_role(key).is_some_and(Role::is_read_only);
        let find_label = |key: &PublicKey| {
            Some((*key, registry.client_labels.get(key).filter(|it| !it.is_empty())?.clone()))
        };
        let mut protocol = registry.get_protocol_state().clone();
        // The first block will found the ledger with the protocol of its builders.
        if state.header.height.0 == 0 {
            protocol.active = state.get_child_protocol();
        }
        Self {
            entry_count: state.header.entry_count,
            set_number: registry.get_set_number(),
            approval_quorum: registry.get_approval_quorum() as u16,
            read_only_clients: clients.iter().copied().filter(is_read_only).collect(),
            client_labels: clients.iter().filter_map(find_label).collect(),
            clients,
            members,
            auditors: registry.get_auditors().to_vec(),
            proposals: registry.report_proposals(now),
            protocol,
            quotas: registry.get_quotas().clone(),
            encryption_keys: registry.encryption_keys.list_keys(),
        }
    }

    /// Clears what a member's record holds only for the limits of G1. A registration in every block would
    /// otherwise keep the views of validators at different heads from being equal.
    pub fn clear_counters(mut self) -> Self {
        for member in &mut self.members {
            (member.registration_count, member.addresses_changed_at) = (0, None);
        }
        self
    }

    /// Returns one line for each staged protocol, and one for an approved protocol.
    pub fn describe_upgrade(&self) -> Vec<String> {
        let mut names_by_protocol = BTreeMap::<u16, Vec<&str>>::new();
        for (name, &protocol) in &self.protocol.staged {
            names_by_protocol.entry(protocol).or_default().push(name);
        }
        let stagings = names_by_protocol.into_iter().map(|(protocol, names)| {
            let count = format!("{} of {}", names.len(), self.members.len());
            format!("protocol {protocol} is staged by {count} members: {}", names.join(", "))
        });
        let approval = self.protocol.approved.map(|protocol| {
            match self.protocol.list_awaited_members(&self.members).as_slice() {
                [] => format!("protocol {protocol} becomes active at the next seal"),
                names => {
                    format!("protocol {protocol} is approved, and waits for: {}", names.join(", "))
                }
            }
        });
        stagings.chain(approval).collect()
    }

    /// Returns one line for each open proposal, and then those of [`Self::describe_upgrade`].
    pub fn describe_pending_changes(&self) -> Vec<String> {
        let proposals = self.proposals.iter().filter(|it| !it.is_obsolete()).map(|proposal| {
            let count = format!("{} of {}", proposal.approvals.len(), self.approval_quorum);
            let (id, summary) = (proposal.get_id(), proposal.action.summarize_action());
            format!("proposal {id} has {count} approvals: {summary}")
        });
        proposals.chain(self.describe_upgrade()).collect()
    }
}
