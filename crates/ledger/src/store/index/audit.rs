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
    ledger_sum: KeySum,
}

/// The sum over some of the entries that an [`IndexAudit`] covers.
#[derive(Clone, Copy)]
pub struct KeySum {
    entry_count: u64,
    hasher: SipHasher13,
    value: u64,
}

impl IndexAudit {
    pub fn new(runs: Vec<Arc<Run>>, clients: Vec<ClientRecord>, entry_count: u64) -> Self {
        let hasher = SipHasher13::new_with_key(&rand::random());
        Self { runs, clients, ledger_sum: KeySum { entry_count, hasher, value: 0 } }
    }

    /// Returns a sum over no entry.
    pub fn create_sum(&self) -> KeySum {
        KeySum { value: 0, ..self.ledger_sum }
    }

    /// The added sums must together hold each block of the ledger once.
    pub fn add_sum(&mut self, sum: KeySum) {
        self.ledger_sum.value = self.ledger_sum.value.wrapping_add(sum.value);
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
        let mut index_sum = self.create_sum();
        while let Some(run) = self.runs.pop() {
            run.verify_records(key_hasher, &mut handle_progress, |key, position| {
                let record = self.clients.get(key.client_number as usize);
                let record = record.filter(|(_, highest_id)| key.request_id <= *highest_id);
                let &(client, _) = record.ok_or_else(report_mismatch)?;
                let key = RequestKey { client, request_id: key.request_id };
                index_sum.add_record(&key, position);
                Ok(())
            })?;
        }
        if index_sum.value == self.ledger_sum.value { Ok(()) } else { Err(report_mismatch()) }
    }
}

impl KeySum {
    pub fn add_block(&mut self, block: &LedgerBlock) {
        let positions = (block.get_first_position().0..self.entry_count).map(Position);
        for (position, entry) in positions.zip(&block.entries) {
            self.add_record(&entry.get_key(), position);
        }
    }

    fn add_record(&mut self, key: &RequestKey, position: Position) {
        let mut bytes = [0; 56];
        bytes[..32].copy_from_slice(&key.client.0);
        bytes[32..48].copy_from_slice(&key.request_id.0);
        bytes[48..].copy_from_slice(&position.0.to_le_bytes());
        self.value = self.value.wrapping_add(self.hasher.hash(&bytes));
    }
}
