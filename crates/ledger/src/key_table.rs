//! A map from public keys, with look-ups in batches whose cache misses overlap.

use ahash::RandomState;
use hashbrown::HashTable;
use kiravale_types::PublicKey;

use crate::prefetch::prefetch_slices;

/// Numbers its keys from 0 in the order of insertion.
#[derive(Debug)]
pub struct KeyTable<Value> {
    records: Vec<(PublicKey, Value)>,
    numbers: HashTable<u32>,
    hasher: RandomState,
}

impl<Value> KeyTable<Value> {
    /// The keys of `records` must be distinct.
    pub fn new(records: impl IntoIterator<Item = (PublicKey, Value)>) -> Self {
        let mut table =
            Self { records: Vec::new(), numbers: HashTable::new(), hasher: RandomState::new() };
        for (key, value) in records {
            table.append_record(key, value);
        }
        table
    }

    pub fn get_records(&self) -> &[(PublicKey, Value)] {
        &self.records
    }

    pub fn get_value(&self, number: u32) -> &Value {
        &self.records[number as usize].1
    }

    pub fn get_value_mut(&mut self, number: u32) -> &mut Value {
        &mut self.records[number as usize].1
    }

    pub fn find_number(&self, key: &PublicKey) -> Option<u32> {
        let is_match = |&number: &u32| self.get_key(number) == key;
        self.numbers.find(self.hasher.hash_one(key), is_match).copied()
    }

    /// Returns the result of [`KeyTable::find_number`] for each of `keys`.
    pub fn find_numbers<'a>(
        &self,
        keys: impl Iterator<Item = &'a PublicKey> + Clone,
    ) -> Vec<Option<u32>> {
        let hashes: Vec<_> = keys.clone().map(|key| self.hasher.hash_one(key)).collect();
        // The first number whose tag matches is nearly always the result, and needs no record.
        let mut numbers: Vec<_> =
            hashes.iter().map(|&hash| self.numbers.find(hash, |_| true).copied()).collect();
        prefetch_slices(numbers.iter().flatten().map(|&number| &self.get_key(number).0[..]));
        for (number, key) in numbers.iter_mut().zip(keys) {
            if number.is_some_and(|number| self.get_key(number) != key) {
                *number = self.find_number(key);
            }
        }
        numbers
    }

    /// Returns the number of `key`, which must be absent before the call.
    pub fn append_record(&mut self, key: PublicKey, value: Value) -> u32 {
        let number = self.records.len() as u32;
        self.records.push((key, value));
        let hash_number = |&number: &u32| self.hasher.hash_one(self.records[number as usize].0);
        self.numbers.insert_unique(hash_number(&number), number, hash_number);
        number
    }

    fn get_key(&self, number: u32) -> &PublicKey {
        &self.records[number as usize].0
    }
}

#[cfg(test)]
mod tests {
    use kiravale_types::Digest;

    use super::*;

    #[test]
    fn find_numbers_resolves_tag_collisions_of_present_and_absent_keys() {
        const PRESENT_COUNT: u32 = 3000;
        let build_key = |number: u32| PublicKey(Digest::hash_bytes(&number.to_le_bytes()).0);
        let table = KeyTable::new((0..PRESENT_COUNT).map(|number| (build_key(number), ())));
        let numbers = 0..2 * PRESENT_COUNT;
        let keys: Vec<_> = numbers.clone().map(build_key).collect();
        let expected = numbers.map(|number| (number < PRESENT_COUNT).then_some(number));
        assert_eq!(table.find_numbers(keys.iter()), expected.collect::<Vec<_>>());
    }
}
