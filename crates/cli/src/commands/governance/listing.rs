//! The text and JSON forms of the registry.

use anyhow::Result;
use kiravale_types::encoding::decode;
use kiravale_types::governance::{
    GovernanceAction, GovernanceEntry, KeyHolder, MemberRecord, MemberStatus, Proposal,
    RegistryView, SetChange, Suspension,
};
use kiravale_types::{Committee, Entry, EntryKind};
use serde_json::json;

use crate::output::{escape_text, print_json, print_line};
use crate::record::format_timestamp;

pub fn print_registry_json(view: &RegistryView) -> Result<()> {
    let mut value = json!(view);
    for (index, proposal) in view.proposals.iter().enumerate() {
        value["proposals"][index]["id"] = json!(proposal.get_id());
        value["proposals"][index]["is_obsolete"] = json!(proposal.is_obsolete());
    }
    print_json(&value)
}

pub fn print_registry(view: &RegistryView, committee: &Committee) -> Result<()> {
    let RegistryView { set_number, entry_count, approval_quorum, .. } = view;
    let mut lines = vec![format!("Validator set {set_number}, after {entry_count} entries")];
    lines.push(format!("Validator protocol {}", view.protocol.active));
    lines.extend(view.describe_upgrade().iter().map(|line| escape_text(line)));
    for member in &view.members {
        let index = member.index.map_or("-".to_owned(), |index| index.to_string());
        let name = &member.validator.name;
        lines.push(format!("{index:>3}  {}: {}", escape_text(name), describe_status(member)));
        lines.push(format_field("public_key", member.validator.keys.public_key));
        lines.push(format_field("governance_key", member.governance_key));
        lines.extend(format_encryption_key(view, &KeyHolder::Member(name.clone())));
        let quota = view.quotas.get_quota(name);
        let [capacity_mb, refill_mb] =
            [quota.capacity_bytes, quota.refill_bytes_per_day].map(|it| it as f64 / 1e6);
        lines.push(format_field("quota", format!("{capacity_mb} MB, and {refill_mb} MB a day")));
        if let Some(known) = committee.get_validators().iter().find(|known| known.name == *name) {
            lines.push(format_field("peer_address", &known.validator.peer_address));
            lines.push(format_field("api_address", &known.validator.api_address));
        }
    }
    for auditor in &view.auditors {
        let status = if auditor.is_suspended { "suspended" } else { "active" };
        lines.push(format!("Auditor {}: {status}", escape_text(&auditor.name)));
        lines.push(format_field("public_key", auditor.public_key));
        lines.extend(format_encryption_key(view, &KeyHolder::Auditor(auditor.name.clone())));
    }
    for key in &view.clients {
        let access = if view.read_only_clients.contains(key) { " (read-only)" } else { "" };
        lines.push(format!("Client {key}{access}"));
        lines.extend(view.client_labels.get(key).map(|label| format_field("label", label)));
    }
    for proposal in &view.proposals {
        let Proposal { proposer, approvals, expires_at, action, .. } = proposal;
        lines.push(format!("Proposal {}", proposal.get_id()));
        lines.extend(format_action(action));
        lines.push(format_field("proposer", proposer));
        let count = format!("{} of {approval_quorum}", approvals.len());
        lines.push(match proposal.is_obsolete() {
            true => format_field("obsolete", "its subject was removed; it can only be withdrawn"),
            false => format_field("approvals", format!("{count}: {}", approvals.join(", "))),
        });
        lines.push(format_field("expires_at", format_timestamp(*expires_at)));
    }
    print_line(lines.join("\n"))
}

/// Returns the content of a governance or set-change entry as text.
pub fn describe_governance(entry: &Entry) -> Option<String> {
    let payload = entry.request.get_payload();
    Some(match entry.request.get_kind() {
        EntryKind::Governance => match GovernanceEntry::decode(payload).ok()? {
            GovernanceEntry::Propose(action) => {
                let fields = list_fields(&action).into_iter();
                fields.map(|(name, value)| format!("{name}: {value}\n")).collect()
            }
            GovernanceEntry::Approve(id) => format!("approval of proposal {id}"),
            GovernanceEntry::Withdraw(id) => format!("withdrawal from proposal {id}"),
            GovernanceEntry::Damage { member, record } => format!("Damage at {member}: {record}"),
            GovernanceEntry::Match { height, .. } => format!("Match at height {height}"),
            GovernanceEntry::StageProtocol(Some(protocol)) => {
                format!("staging of protocol {protocol}")
            }
            GovernanceEntry::StageProtocol(None) => "withdrawal of the staged protocol".to_owned(),
            GovernanceEntry::Cancel => "cancellation of a rejected entry".to_owned(),
        },
        EntryKind::SetChange => {
            let SetChange { number, validators, .. } = decode(payload).ok()?;
            let names: Vec<_> = validators.iter().map(|member| &*member.name).collect();
            format!("validator set {number}: {}", names.join(", "))
        }
        _ => return None,
    })
}

/// Returns one line per field of `action`, its name first.
pub fn format_action(action: &GovernanceAction) -> Vec<String> {
    list_fields(action).iter().map(|(name, value)| format_field(name, value)).collect()
}

fn list_fields(action: &GovernanceAction) -> Vec<(String, String)> {
    let mut fields = Vec::new();
    collect_fields(&json!(action), &mut fields);
    fields.sort_by_key(|(name, _)| !["action", "member", "auditor"].contains(&name.as_str()));
    fields
}

fn collect_fields(object: &serde_json::Value, fields: &mut Vec<(String, String)>) {
    for (name, value) in object.as_object().into_iter().flatten() {
        match value.as_str() {
            Some(text) => fields.push((name.clone(), text.to_owned())),
            None if value.is_number() || value.is_array() => {
                fields.push((name.clone(), value.to_string()))
            }
            None => collect_fields(value, fields),
        }
    }
}

fn format_encryption_key(view: &RegistryView, holder: &KeyHolder) -> Option<String> {
    let registered = view.encryption_keys.iter().find(|it| it.holder == *holder)?;
    Some(format_field("encryption_key", registered.encryption_key))
}

fn format_field(name: &str, value: impl ToString) -> String {
    format!("     {name:<15} {}", escape_text(&value.to_string()))
}

fn describe_status(member: &MemberRecord) -> &'static str {
    match (member.status, member.suspension) {
        (MemberStatus::Candidate(_), _) => "added, waiting for its validator's Match",
        (MemberStatus::Joining, _) => "joins at the next seal",
        (MemberStatus::Leaving | MemberStatus::Removed, _) => "leaves at the next seal",
        (_, Some(Suspension::Suspended)) => "suspended",
        (_, Some(Suspension::Reinstating(_))) => "reinstated, waiting for its validator's Match",
        _ if member.next_validator.is_some() => "changes at the next seal",
        _ => "active",
    }
}
