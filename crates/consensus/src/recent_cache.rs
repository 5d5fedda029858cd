//! Recently committed data, kept for peers that are slightly behind (L3).

use std::collections::{BTreeMap, VecDeque};

/// A map that evicts its oldest entries when their total weight exceeds a limit.
pub(crate) struct RecentCache<K, V> {
    values: BTreeMap<K, V>,
    insertion_order: VecDeque<(K, usize)>,
    weight: usize,
    max_weight: usize,
}

impl<K: Ord + Copy, V> RecentCache<K, V> {
    pub fn new(max_weight: usize) -> Self {
        Self { values: BTreeMap::new(), insertion_order: VecDeque::new(), weight: 0, max_weight }
    }

    pub fn insert(&mut self, key: K, value: V, weight: usize) {
        self.values.insert(key, value);
        self.insertion_order.push_back((key, weight));
        self.weight += weight;
        while self.weight > self.max_weight
            && let Some((oldest_key, oldest_weight)) = self.insertion_order.pop_front()
        {
            self.values.remove(&oldest_key);
            self.weight -= oldest_weight;
        }
    }

    pub fn iter_from(&self, key: K) -> impl Iterator<Item = (&K, &V)> {
        self.values.range(key..)
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.values.get(key)
    }
}
