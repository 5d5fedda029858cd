//! Passes the injected faults to the services.

use kiravale_network::Transport;
use tokio::sync::watch;

use crate::api::Api;
use crate::common::faults::FaultSettings;

/// Applies the current settings to `transport` and `api`, and returns a task that applies each
/// later change.
pub(crate) fn apply_fault_changes(
    mut settings: watch::Receiver<FaultSettings>,
    transport: Transport,
    api: Api,
) -> impl Future<Output = ()> {
    let apply_settings = move |settings: &FaultSettings| {
        transport.get_emulator().set_conditions(&settings.network);
        transport.set_address_overrides(settings.peer_addresses.clone());
        api.set_false_replies(settings.sends_false_replies);
        api.set_false_history(settings.false_history.clone());
    };
    apply_settings(&settings.borrow_and_update());
    async move {
        while settings.changed().await.is_ok() {
            apply_settings(&settings.borrow_and_update());
        }
    }
}
