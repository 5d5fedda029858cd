//! The clients that have entries, each with its highest request id (R2).

use ahash::AHashMap;
use borsh::{BorshDeserialize, BorshSerialize};
use kiravale_types::{PublicKey, RequestId, RequestKey};

use super::IndexKey;

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct ClientRecord {
    key: PublicKey,
    highest_id: RequestId,
}

/// Numbers clients in the order of their first entries.
#[derive(Debug)]
pub struct ClientTable {
    numbers: AHashMap<PublicKey, u32>,
    records: Vec<ClientRecord>,
}

impl ClientTable {
    pub fn new(records: Vec<ClientRecord>) -> Self {
        Self { numbers: records.iter().map(|record| record.key).zip(0..).collect(), records }
    }

    pub fn get_records(&self) -> &[ClientRecord] {
        &self.records
    }

    /// Returns the key to look up, or `None` if `key` is certainly not in the ledger.
    pub fn find_candidate(&self, key: &RequestKey) -> Option<IndexKey> {
        let client_number = *self.numbers.get(&key.client)?;
        (key.request_id <= self.records[client_number as usize].highest_id)
            .then_some(IndexKey { client_number, request_id: key.request_id })
    }

    pub fn insert_key(&mut self, RequestKey { client, request_id }: RequestKey) -> IndexKey {
        let client_number = *self.numbers.entry(client).or_insert_with(|| {
            self.records.push(ClientRecord { key: client, highest_id: request_id });
            self.records.len() as u32 - 1
        });
        let highest_id = &mut self.records[client_number as usize].highest_id;
        *highest_id = request_id.max(*highest_id);
        IndexKey { client_number, request_id }
    }
}
