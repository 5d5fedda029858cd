//! Tells the transport which keys may enter the next set, so that their links open before the seal.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use kiravale_ledger::LedgerReader;
use kiravale_network::{PendingValidator, Transport};
use kiravale_types::governance::{GovernanceAction, MemberStatus, Registry};
use kiravale_types::{SecretKey, Timestamp};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::common::membership::MembershipReceiver;
use crate::storage::data_directory::read_next_key;

/// Approvals and a seal follow a proposal, and take several times as long.
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// The interval while no key is pending and no append is reported, as during a download.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Follows the registry of `ledger`, and the next key in `data_directory`. It never returns.
pub(crate) async fn track_pending_validators(
    transport: Transport,
    ledger: LedgerReader,
    mut head_changes: watch::Receiver<()>,
    membership: MembershipReceiver,
    data_directory: PathBuf,
) {
    let mut applied = None;
    loop {
        let set_number = membership.borrow().committee.get_number();
        let (state, fault_limit) =
            (ledger.get_chain_state(), ledger.get_committee().get_fault_limit());
        let validators =
            list_pending_validators(&state.registry, state.header.timestamp, fault_limit);
        let next_key =
            (!validators.is_empty()).then(|| read_next_key(&data_directory).ok()?).flatten();
        let current = Some((validators.clone(), next_key.as_ref().map(SecretKey::get_public_key)));
        let is_idle = current == applied && validators.is_empty();
        // The ledger and the key files enter a set before the transport, which must keep the links.
        if current != applied && ledger.get_committee().get_number() == set_number {
            applied = current;
            transport.update_pending_validators(validators, next_key);
        }
        sleep(CHECK_INTERVAL).await;
        if is_idle {
            let _ = timeout(IDLE_CHECK_INTERVAL, head_changes.changed()).await;
        }
    }
}

fn list_pending_validators(
    registry: &Registry,
    now: Timestamp,
    fault_limit: usize,
) -> Vec<PendingValidator> {
    let validators = registry.get_members().iter().filter_map(|member| match member.status {
        MemberStatus::Candidate(_) | MemberStatus::Joining => Some(&member.validator),
        _ => member.next_validator.as_ref(),
    });
    let validators = validators.map(|validator| PendingValidator {
        name: validator.name.clone(),
        key: validator.keys.public_key,
        address: validator.addresses.as_ref().map(|it| it.peer_address.clone()),
        is_approved: true,
    });
    let mut validators: Vec<_> = validators.collect();
    // In BFT mode a seal follows the last approval sooner than a link connects, so a proposed key is
    // pending too. Without an honest approval, each proposer adds at most one.
    let mut proposals: Vec<_> = registry.iter_proposals(now).collect();
    proposals.sort_by_key(|proposal| Reverse((proposal.approvals.len(), proposal.position)));
    let mut proposers = BTreeSet::new();
    for proposal in proposals {
        if let GovernanceAction::RotateValidatorKey { member, keys } = &proposal.action
            && let key = keys.public_key
            && !registry.is_revoked(&key)
            && validators.iter().all(|it| it.name != *member && it.key != key)
            && (proposal.approvals.len() > fault_limit || proposers.insert(&proposal.proposer))
        {
            validators.push(PendingValidator {
                name: member.clone(),
                key,
                address: None,
                is_approved: false,
            });
        }
    }
    validators
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU32;

    use futures::FutureExt;
    use kiravale_ledger::{Ledger, LedgerOptions};
    use kiravale_types::fixtures::TestConsortium;
    use kiravale_types::governance::{EntryLocation, GovernanceEntry, Proposal, ValidatorKeys};
    use kiravale_types::{EntryKind, Height, Position, Request};

    use super::*;
    use crate::common::membership::OwnMembership;

    #[test]
    fn proposed_keys_are_pending_but_only_one_per_proposer_without_an_honest_approval() {
        let fixture = TestConsortium::new(4, 0);
        let (ledger_id, timestamp) = (*fixture.committee.get_ledger_id(), Timestamp::default());
        let (mut registry, mut positions) = (Registry::new(&fixture.genesis), (0..).map(Position));
        let mut apply_entry = |signer: usize, entry: GovernanceEntry| {
            let position = positions.next().unwrap();
            let mut content = TestConsortium::build_content(position.0.into(), &entry.encode());
            (content.kind, content.trade_id) = (EntryKind::Governance, String::new());
            let request = Request::sign(ledger_id, &fixture.governance_keys[signer], &content);
            let location = EntryLocation { ledger_id, position, height: Height(1), timestamp };
            registry.apply_entry(&request.unwrap(), &location).unwrap();
            let validators = list_pending_validators(&registry, timestamp, 1);
            validators.iter().map(|it| (it.key, it.is_approved)).collect::<Vec<_>>()
        };
        let [(first, first_action), (second, second_action)] = [1, 2].map(|index| {
            let keys = ValidatorKeys::derive(&SecretKey::generate());
            let member = fixture.genesis.members[index].name.clone();
            (keys.public_key, GovernanceAction::RotateValidatorKey { member, keys })
        });
        let approval = GovernanceEntry::Approve(Proposal::compute_id(Position(0), &first_action));
        assert_eq!(apply_entry(0, GovernanceEntry::Propose(first_action)), [(first, false)]);
        assert_eq!(apply_entry(0, GovernanceEntry::Propose(second_action)), [(second, false)]);
        assert_eq!(apply_entry(1, approval.clone()), [(first, false), (second, false)]);
        assert_eq!(apply_entry(2, approval), [(first, true), (second, false)]);
    }

    #[tokio::test]
    async fn links_of_pending_keys_stay_until_the_transport_is_in_the_set_of_the_ledger() {
        let (fixture, directory) = (TestConsortium::new(4, 0), tempfile::tempdir().unwrap());
        let next_set = fixture.change_validator_set(Height(1), &[0, 1, 2, 3]).0.committee;
        let ledger =
            Ledger::open(directory.path(), next_set.clone(), LedgerOptions::default()).unwrap();
        let [old, new] = [&fixture.committee, &next_set]
            .map(|set| OwnMembership::create_receiver(set, &fixture.validator_keys[0]));
        let transport = Transport::new(old.borrow().to_transport_membership(), NonZeroU32::MAX);
        let current_count = transport.count_missing_connections();
        let (name, key) =
            (fixture.genesis.members[1].name.clone(), SecretKey::generate().get_public_key());
        transport.update_pending_validators(
            vec![PendingValidator { name, key, address: None, is_approved: true }],
            None,
        );
        for (membership, expects_links) in [(old, true), (new, false)] {
            let path = directory.path().to_owned();
            track_pending_validators(
                transport.clone(),
                ledger.get_reader(),
                watch::channel(()).1,
                membership,
                path,
            )
            .now_or_never();
            assert_eq!(transport.count_missing_connections() > current_count, expects_links);
        }
    }
}
