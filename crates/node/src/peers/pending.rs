//! Tells the transport which keys a quorum has approved, so that their links open before the seal.

use std::path::PathBuf;
use std::time::Duration;

use kiravale_ledger::LedgerReader;
use kiravale_network::{PendingValidator, Transport};
use kiravale_types::SecretKey;
use kiravale_types::governance::{MemberStatus, Registry};
use tokio::time::sleep;

use crate::storage::data_directory::read_next_key;

/// An abort and a seal follow an approval, and take several times as long.
const CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Follows the registry of `ledger`, and the next key in `data_directory`. It never returns.
pub(crate) async fn track_pending_validators(
    transport: Transport,
    ledger: LedgerReader,
    data_directory: PathBuf,
) {
    let mut applied = None;
    loop {
        let validators = list_pending_validators(&ledger.get_chain_state().registry);
        let next_key =
            (!validators.is_empty()).then(|| read_next_key(&data_directory).ok()?).flatten();
        let current = Some((validators.clone(), next_key.as_ref().map(SecretKey::get_public_key)));
        if current != applied {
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
