//! A map of bounded size.

use std::borrow::Borrow;
use std::collections::HashMap;
use std::hash::Hash;

const GENERATION_LENGTH: usize = 1 << 16;

/// Keeps at least the last [`GENERATION_LENGTH`] inserted keys, and at most twice as many.
pub(crate) struct RecentMap<K, V> {
    /// The current generation, and the previous one. No key is in both.
    generations: [HashMap<K, V>; 2],
}

impl<K, V> Default for RecentMap<K, V> {
    fn default() -> Self {
        Self { generations: Default::default() }
    }
}

impl<K: Hash + Eq, V: Clone> RecentMap<K, V> {
    pub fn get_value<Q: Hash + Eq + ?Sized>(&self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        self.generations.iter().find_map(|generation| generation.get(key)).cloned()
    }

    pub fn insert_value(&mut self, key: K, value: V) {
        self.remove_value(&key);
        if self.generations[0].len() == GENERATION_LENGTH {
            self.generations[1] = std::mem::take(&mut self.generations[0]);
        }
        self.generations[0].insert(key, value);
    }

    pub fn remove_value<Q: Hash + Eq + ?Sized>(&mut self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        self.generations.iter_mut().find_map(|generation| generation.remove(key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_latest_keys_stay_in_memory() {
        let (mut map, last_key) = (RecentMap::default(), 2 * GENERATION_LENGTH);
        (0..=last_key).for_each(|key| map.insert_value(key, ()));
        let kept_keys = (0..=last_key).filter(|key| map.get_value(key).is_some());
        assert!(kept_keys.eq(GENERATION_LENGTH..=last_key));
    }
}
