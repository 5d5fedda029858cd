//! Proves that the request index holds exactly the keys of the certified blocks.
//!
//! Both sides are read sequentially, and each is reduced to the sum of a keyed hash over its
//! (client, request id, position) triples. The key is random and never stored, so an editor cannot
//! make different sets agree.

use std::collections::HashSet;
use std::io;
use std::sync::Arc;

use kiravale_types::{Position, RequestKey};
use siphasher::sip::SipHasher13;

use super::{ClientRecord, KeyHasher, Run};
use crate::LedgerBlock;
use crate::store::layout::new_damage_error;

/// The comparison of one checkpoint's index with the entries that it covers.
pub struct IndexAudit {
    runs: Vec<Arc<Run>>,
    clients: Vec<ClientRecord>,
    entry_count: u64,
    hasher: SipHasher13,
    /// The ledger's sum minus the index's.
    difference: u64,
}

impl IndexAudit {
    pub fn new(runs: Vec<Arc<Run>>, clients: Vec<ClientRecord>, entry_count: u64) -> Self {
        let hasher = SipHasher13::new_with_key(&rand::random());
        Self { runs, clients, entry_count, hasher, difference: 0 }
    }

    /// Each block of the ledger must be added once, in any order.
    pub fn add_block(&mut self, block: &LedgerBlock) {
        let positions = (block.get_first_position().0..self.entry_count).map(Position);
        for (position, entry) in positions.zip(&block.entries) {
            let hash = self.hash_record(&entry.get_key(), position);
            self.difference = self.difference.wrapping_add(hash);
        }
    }

    /// Reads the runs, and fails with a damage error unless a look-up of each added key returns
    /// its position and a look-up of any other key returns nothing.
    pub fn verify_runs(
        mut self,
        key_hasher: &KeyHasher,
        mut handle_progress: impl FnMut(u64) -> io::Result<()>,
    ) -> io::Result<()> {
        let report_mismatch =
            || new_damage_error("the request index does not match the ledger".to_owned());
        let mut distinct_clients = HashSet::new();
        if !self.clients.iter().all(|(client, _)| distinct_clients.insert(*client)) {
            return Err(report_mismatch());
        }
        while let Some(run) = self.runs.pop() {
            run.verify_records(key_hasher, &mut handle_progress, |key, position| {
                let record = self.clients.get(key.client_number as usize);
                let record = record.filter(|(_, highest_id)| key.request_id <= *highest_id);
                let &(client, _) = record.ok_or_else(report_mismatch)?;
                let key = RequestKey { client, request_id: key.request_id };
                self.difference = self.difference.wrapping_sub(self.hash_record(&key, position));
                Ok(())
            })?;
        }
        if self.difference == 0 { Ok(()) } else { Err(report_mismatch()) }
    }

    fn hash_record(&self, key: &RequestKey, position: Position) -> u64 {
        let mut bytes = [0; 56];
        bytes[..32].copy_from_slice(&key.client.0);
        bytes[32..48].copy_from_slice(&key.request_id.0);
        bytes[48..].copy_from_slice(&position.0.to_le_bytes());
        self.hasher.hash(&bytes)
    }
}
