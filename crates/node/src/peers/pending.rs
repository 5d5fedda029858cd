//! Tells the transport which keys a quorum has approved, so that their links open before the seal.

use std::path::PathBuf;
use std::time::Duration;

use kiravale_ledger::LedgerReader;
use kiravale_network::{PendingValidator, Transport};
use kiravale_types::SecretKey;
use kiravale_types::governance::{MemberStatus, Registry};
use tokio::time::sleep;

use crate::common::membership::MembershipReceiver;
use crate::storage::data_directory::read_next_key;

/// An abort and a seal follow an approval, and take several times as long.
const CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Follows the registry of `ledger`, and the next key in `data_directory`. It never returns.
pub(crate) async fn track_pending_validators(
    transport: Transport,
    ledger: LedgerReader,
    membership: MembershipReceiver,
    data_directory: PathBuf,
) {
    let mut applied = None;
    loop {
        let set_number = membership.borrow().committee.get_number();
        let validators = list_pending_validators(&ledger.get_chain_state().registry);
        let next_key =
            (!validators.is_empty()).then(|| read_next_key(&data_directory).ok()?).flatten();
        let current = Some((validators.clone(), next_key.as_ref().map(SecretKey::get_public_key)));
        // The ledger and the key files enter a set before the transport, which must keep the links.
        if current != applied && ledger.get_committee().get_number() == set_number {
            applied = current;
            transport.update_pending_validators(validators, next_key);
        }
        sleep(CHECK_INTERVAL).await;
    }
}

fn list_pending_validators(registry: &Registry) -> Vec<PendingValidator> {
    let validators = registry.get_members().iter().filter_map(|member| match member.status {
        MemberStatus::Candidate(_) | MemberStatus::Joining => Some(&member.validator),
        _ => member.next_validator.as_ref(),
    });
    let validators = validators.map(|validator| PendingValidator {
        name: validator.name.clone(),
        key: validator.keys.public_key,
        address: validator.addresses.as_ref().map(|it| it.peer_address.clone()),
    });
    validators.collect()
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU32;

    use futures::FutureExt;
    use kiravale_ledger::{Ledger, LedgerOptions};
    use kiravale_types::Height;
    use kiravale_types::fixtures::TestConsortium;

    use super::*;
    use crate::common::membership::OwnMembership;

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
        transport
            .update_pending_validators(vec![PendingValidator { name, key, address: None }], None);
        for (membership, expects_links) in [(old, true), (new, false)] {
            let path = directory.path().to_owned();
            track_pending_validators(transport.clone(), ledger.get_reader(), membership, path)
                .now_or_never();
            assert_eq!(transport.count_missing_connections() > current_count, expects_links);
        }
    }
}
