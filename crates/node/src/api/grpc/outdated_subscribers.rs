//! Ends the subscriptions by member that would miss records (G1). The Rust SDK derives a member's
//! keys by replaying the registry, and one with earlier rules silently skips what those refuse.

use kiravale_proto::{FLOW_CONTROL_HEADER, USER_AGENT_HEADER, v1};
use kiravale_types::Registry;
use tonic::{Request, Result, Status};

/// Returns whether `call` is a subscription by member of a Rust SDK with earlier rules. It has
/// neither header: later ones and gRPC libraries send the first, and the Python SDK the second.
pub(super) fn is_outdated_subscription(call: &Request<v1::FollowRequest>) -> bool {
    let has_header = |name| call.metadata().contains_key(name);
    call.get_ref().filter.as_ref().is_some_and(|filter| filter.clients.is_some())
        && ![USER_AGENT_HEADER, FLOW_CONTROL_HEADER].into_iter().any(has_header)
}

/// Fails if the earlier rules cannot reproduce `registry`. Those SDKs retry every other status
/// code without a limit or a message.
pub(super) fn check_replayable(registry: &Registry) -> Result<()> {
    match registry.requires_current_rules() {
        true => Err(Status::unauthenticated(
            "this subscriber cannot apply a governance entry of the ledger, and would miss records; \
             upgrade the kiravale command or the Rust SDK, or send user-agent from another client",
        )),
        false => Ok(()),
    }
}
