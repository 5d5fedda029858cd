//! Ends a subscription by member before a record that it would miss (G1). The Rust SDK derives a
//! member's keys by replaying the registry, and one with earlier rules silently skips what those refuse.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use futures::{Stream, TryStreamExt, stream};
use kiravale_proto::{FLOW_CONTROL_HEADER, PayloadFilter, USER_AGENT_HEADER, v1};
use kiravale_types::{Entry, PublicKey, Registry};
use tonic::{Request, Result, Status};

use crate::api::Handlers;
use crate::api::reads::{ReadCall, ReadResponse};

/// Returns whether `call` is a subscription by member of a Rust SDK with earlier rules. It has
/// neither header: later ones and gRPC libraries send the first, and the Python SDK the second.
pub(super) fn is_outdated_subscription(call: &Request<v1::FollowRequest>) -> bool {
    let has_header = |name| call.metadata().contains_key(name);
    call.get_ref().filter.as_ref().is_some_and(|filter| filter.clients.is_some())
        && ![USER_AGENT_HEADER, FLOW_CONTROL_HEADER].into_iter().any(has_header)
}

/// Ends `ranges` with an error before the first record that a subscriber with `filter` may miss. It
/// receives every earlier entry, so one that can apply the key's registration reopens the stream first.
pub(super) fn end_before_missed_record(
    handlers: Arc<Handlers>,
    call: ReadCall,
    filter: Arc<PayloadFilter>,
    ranges: impl Stream<Item = Result<ReadResponse>>,
) -> impl Stream<Item = Result<ReadResponse>> {
    let check_range = move |range| truncate_range(handlers.clone(), call, filter.clone(), range);
    ranges.and_then(check_range).map_ok(stream::iter).try_flatten()
}

/// Returns `range`, or its entries before a missed record and then the error.
async fn truncate_range(
    handlers: Arc<Handlers>,
    call: ReadCall,
    filter: Arc<PayloadFilter>,
    range: ReadResponse,
) -> Result<Vec<Result<ReadResponse>>> {
    // The state is read after `range`, so it reflects all of its entries.
    let state = handlers.context.ledger.get_chain_state();
    let Some(index) = find_missed_record(&state.registry, &filter, &range.entries) else {
        return Ok(vec![Ok(range)]);
    };
    // Those SDKs retry every other status code without a limit or a message.
    let refusal = Status::unauthenticated(
        "this subscriber cannot apply a governance entry of the ledger, and would miss records; \
         upgrade the kiravale command or the Rust SDK, or send user-agent from another client",
    );
    if index == 0 {
        return Err(refusal);
    }
    let prefix = handlers.read_range(call, range.entries[0].position, index as u64).await?;
    Ok(vec![Ok(prefix), Err(refusal)])
}

/// Returns the index of the first record that `filter` may omit only because its key is unknown.
fn find_missed_record(
    registry: &Registry,
    filter: &PayloadFilter,
    entries: &[Entry],
) -> Option<usize> {
    let clients = filter.clients.as_ref().filter(|_| registry.requires_current_rules())?;
    let (mut checked_keys, mut selections) = (BTreeSet::new(), HashMap::new());
    entries.iter().position(|entry| {
        let (kind, key) = (entry.request.get_kind(), entry.request.get_client());
        !filter.needs_payload(kind, &key)
            && (filter.kinds.is_empty() || filter.kinds.contains(&kind))
            && checked_keys.insert(key)
            && !registry.is_known_by_earlier_rules(&key)
            && registry.find_member_name(&key).is_some_and(|member| {
                *selections
                    .entry(member)
                    .or_insert_with(|| may_select_member(registry, clients, member))
            })
    })
}

/// A filter names keys, not members. It does not select `member` if `clients` has none of its keys,
/// although the subscriber knows one that is not revoked.
fn may_select_member(registry: &Registry, clients: &BTreeSet<PublicKey>, member: &str) -> bool {
    let is_known_and_valid = |key: PublicKey| {
        registry.get_role(&key).is_some() && registry.is_known_by_earlier_rules(&key)
    };
    clients.iter().any(|key| registry.find_member_name(key) == Some(member))
        || !registry.iter_member_clients(member).any(is_known_and_valid)
}
