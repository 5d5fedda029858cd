//! Exactly once, stable positions and per-client order, over the committed entries.

use std::collections::{HashMap, HashSet};

use kiravale_types::{Position, Request, RequestKey};

use super::Violation;

/// The longest sequence of entries that any validator has committed.
#[derive(Default)]
pub(crate) struct EntryLog {
    entries: Vec<Request>,
    positions: HashMap<RequestKey, Position>,
    submitted: HashSet<RequestKey>,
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
    ) -> Result<(), Violation> {
        let key = request.get_key();
        if let Some(known) = self.entries.get(position.0 as usize) {
            return if known == request { Ok(()) } else { Err(Violation::MovedEntry(position)) };
        }
        if let Some(first) = self.positions.insert(key, position) {
            return Err(Violation::DuplicateEntry { first, second: position });
        }
        if !request.get_kind().is_system() && !self.submitted.contains(&key) {
            return Err(Violation::ForgedEntry(position));
        }
        let predecessor = request.get_after().map(|request_id| RequestKey { request_id, ..key });
        if predecessor.is_some_and(|predecessor| !self.positions.contains_key(&predecessor)) {
            return Err(Violation::ClientOrder(position));
        }
        self.entries.push(request.clone());
        Ok(())
    }
}
