//! A bounded cache of verification results.

use std::collections::HashMap;

use crate::Digest;

/// Holds at least the last `generation_size` keys that were inserted, and at most twice as many.
#[derive(Debug)]
pub struct GenerationalCache<V> {
    /// The current and the previous generation.
    generations: [HashMap<Digest, V>; 2],
    generation_size: usize,
}

impl<V> GenerationalCache<V> {
    /// Returns an empty cache.
    pub fn new(generation_size: usize) -> Self {
        Self { generations: Default::default(), generation_size }
    }

    /// Returns the value of `key`.
    pub fn get(&self, key: &Digest) -> Option<&V> {
        self.generations.iter().find_map(|generation| generation.get(key))
    }

    /// Adds `key`. If the current generation is full, it first replaces the previous one.
    pub fn insert(&mut self, key: Digest, value: V) {
        if self.generations[0].len() >= self.generation_size {
            self.generations.swap(0, 1);
            self.generations[0].clear();
        }
        self.generations[0].insert(key, value);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_the_last_two_generations() {
        let mut cache = GenerationalCache::new(3);
        (0..7).for_each(|byte| cache.insert(Digest([byte; 32]), byte));
        let values = (0..7).filter_map(|byte| cache.get(&Digest([byte; 32])).copied());
        assert_eq!(values.collect::<Vec<_>>(), [3, 4, 5, 6]);
    }
}
