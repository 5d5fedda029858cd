//! The clients that have entries, each with its highest request id (R2).

use kiravale_types::{PublicKey, RequestId, RequestKey};

use super::IndexKey;
use crate::key_table::KeyTable;

/// A client and its highest request id.
pub type ClientRecord = (PublicKey, RequestId);

/// Numbers clients in the order of their first entries.
#[derive(Debug)]
pub struct ClientTable(KeyTable<RequestId>);

impl ClientTable {
    pub fn new(records: Vec<ClientRecord>) -> Self {
        Self(KeyTable::new(records))
    }

    pub fn get_records(&self) -> &[ClientRecord] {
        self.0.get_records()
    }

    /// Returns the key to look up, or `None` if `key` is certainly not in the ledger.
    pub fn find_candidate(&self, key: &RequestKey) -> Option<IndexKey> {
        self.build_candidate(self.0.find_number(&key.client)?, key.request_id)
    }

    /// Returns the result of [`ClientTable::find_candidate`] for each of `keys`.
    pub fn find_candidates(&self, keys: &[RequestKey]) -> Vec<Option<IndexKey>> {
        let numbers = self.0.find_numbers(keys.iter().map(|key| &key.client));
        let pairs = numbers.into_iter().zip(keys);
        pairs.map(|(number, key)| self.build_candidate(number?, key.request_id)).collect()
    }

    /// Inserts `keys` in order, and appends their index keys to `output`.
    pub fn insert_keys(&mut self, keys: &[RequestKey], output: &mut Vec<IndexKey>) {
        let numbers = self.0.find_numbers(keys.iter().map(|key| &key.client));
        for (number, &RequestKey { client, request_id }) in numbers.into_iter().zip(keys) {
            // An earlier element of `keys` may have added the client.
            let client_number = (number.or_else(|| self.0.find_number(&client)))
                .unwrap_or_else(|| self.0.append_record(client, request_id));
            let highest_id = self.0.get_value_mut(client_number);
            *highest_id = request_id.max(*highest_id);
            output.push(IndexKey { client_number, request_id });
        }
    }

    fn build_candidate(&self, client_number: u32, request_id: RequestId) -> Option<IndexKey> {
        (request_id <= *self.0.get_value(client_number))
            .then_some(IndexKey { client_number, request_id })
    }
}
