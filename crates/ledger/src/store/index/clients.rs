//! The clients that have entries, each with its highest request id (R2).

use ahash::RandomState;
use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::HashTable;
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
    /// Indexes into `records`. Without a copy of the keys, a look-up reads one record and little else.
    numbers: HashTable<u32>,
    hasher: RandomState,
    records: Vec<ClientRecord>,
}

impl ClientTable {
    pub fn new(records: Vec<ClientRecord>) -> Self {
        let mut table =
            Self { numbers: HashTable::new(), hasher: RandomState::new(), records: Vec::new() };
        for record in records {
            table.append_record(record);
        }
        table
    }

    pub fn get_records(&self) -> &[ClientRecord] {
        &self.records
    }

    /// Returns the key to look up, or `None` if `key` is certainly not in the ledger.
    pub fn find_candidate(&self, key: &RequestKey) -> Option<IndexKey> {
        let client_number = self.find_number(&key.client)?;
        (key.request_id <= self.records[client_number as usize].highest_id)
            .then_some(IndexKey { client_number, request_id: key.request_id })
    }

    pub fn insert_key(&mut self, RequestKey { client, request_id }: RequestKey) -> IndexKey {
        let client_number = self.find_number(&client).unwrap_or_else(|| {
            self.append_record(ClientRecord { key: client, highest_id: request_id })
        });
        let highest_id = &mut self.records[client_number as usize].highest_id;
        *highest_id = request_id.max(*highest_id);
        IndexKey { client_number, request_id }
    }

    fn find_number(&self, client: &PublicKey) -> Option<u32> {
        let is_match = |&number: &u32| self.records[number as usize].key == *client;
        self.numbers.find(self.hasher.hash_one(client), is_match).copied()
    }

    fn append_record(&mut self, record: ClientRecord) -> u32 {
        let number = self.records.len() as u32;
        self.records.push(record);
        let hash_number = |&number: &u32| self.hasher.hash_one(self.records[number as usize].key);
        self.numbers.insert_unique(hash_number(&number), number, hash_number);
        number
    }
}
