//! Exactly once, stable positions and per-client order, over the committed entries.

use std::collections::{HashMap, HashSet};

use kiravale_types::governance::RegistryIndex;
use kiravale_types::{MemberId, Position, PublicKey, Registry, Request, RequestId, RequestKey};
use kiravale_workload::StreamModel;

use super::Violation;

/// The longest sequence of entries that any validator has committed.
#[derive(Default)]
pub(crate) struct EntryLog {
    entries: Vec<Request>,
    positions: HashMap<(IdOwner, RequestId), Position>,
    submitted: HashSet<RequestKey>,
    /// The entries that are not system entries.
    pub(crate) request_count: usize,
    pub(crate) streams: StreamModel,
}

/// The signers among which a request id is unique (R2).
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum IdOwner {
    Member(RegistryIndex),
    SystemKey(PublicKey),
}

impl EntryLog {
    pub(crate) fn record_submission(&mut self, key: RequestKey) {
        self.submitted.insert(key);
    }

    /// Checks one entry of a validator's ledger, which a client may hold a certificate for.
    pub(crate) fn check_entry(
        &mut self,
        position: Position,
        request: &Request,
        registry: &Registry,
    ) -> Result<(), Violation> {
        let key = request.get_key();
        if let Some(known) = self.entries.get(position.0 as usize) {
            return if known == request { Ok(()) } else { Err(Violation::MovedEntry(position)) };
        }
        let owner = registry
            .find_client_member(&key.client)
            .map_or(IdOwner::SystemKey(key.client), IdOwner::Member);
        if let Some(first) = self.positions.insert((owner, key.request_id), position) {
            return Err(Violation::DuplicateEntry { first, second: position });
        }
        if !request.get_envelope_kind().is_system() && !self.submitted.contains(&key) {
            return Err(Violation::ForgedEntry(position));
        }
        let predecessor = request.get_predecessor().map(|request_id| (owner, request_id));
        if predecessor.is_some_and(|predecessor| !self.positions.contains_key(&predecessor)) {
            return Err(Violation::ClientOrder(position));
        }
        // The clients belong to members of the genesis file, whose ids are their indexes.
        if let (true, IdOwner::Member(member)) = (request.has_updates(), owner) {
            let result = self.streams.replay_entry(request, position, MemberId(member.0 as u16));
            result.or(Err(Violation::StreamOutcome(position)))?;
        }
        self.request_count += usize::from(!request.get_envelope_kind().is_system());
        self.entries.push(request.clone());
        Ok(())
    }
}
