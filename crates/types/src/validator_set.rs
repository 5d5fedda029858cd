//! A bit set of validator indexes.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::ValidatorIndex;
use crate::limits::MAX_VALIDATOR_COUNT;

/// A set of validators. Inserted indexes must be below [`MAX_VALIDATOR_COUNT`].
#[derive(
    Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct ValidatorSet([u64; MAX_VALIDATOR_COUNT / 64]);

impl ValidatorSet {
    /// Adds `validator`, and returns whether it was absent.
    pub fn insert(&mut self, validator: ValidatorIndex) -> bool {
        let was_absent = !self.contains(validator);
        self.0[validator.as_usize() / 64] |= 1 << (validator.0 % 64);
        was_absent
    }

    /// Removes `validator`.
    pub fn remove(&mut self, validator: ValidatorIndex) {
        self.0[validator.as_usize() / 64] &= !(1 << (validator.0 % 64));
    }

    /// Returns whether `validator` is in the set.
    pub fn contains(&self, validator: ValidatorIndex) -> bool {
        let word = self.0.get(validator.as_usize() / 64);
        word.is_some_and(|word| word & (1 << (validator.0 % 64)) != 0)
    }

    /// Returns the number of validators in the set.
    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// Returns whether the set is empty.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Returns the validators that are in either set.
    pub fn union(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] | other.0[index]))
    }

    /// Returns the validators that are in `self` and not in `other`.
    pub fn difference(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] & !other.0[index]))
    }

    /// Returns the validators that are in both sets.
    pub fn intersection(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] & other.0[index]))
    }

    /// Iterates in increasing order.
    pub fn iter(self) -> impl Iterator<Item = ValidatorIndex> {
        (0u16..).zip(self.0).flat_map(|(word_index, mut word)| {
            std::iter::from_fn(move || {
                let bit = (word != 0).then(|| word.trailing_zeros() as u16)?;
                word &= word - 1;
                Some(ValidatorIndex(word_index * 64 + bit))
            })
        })
    }
}

impl FromIterator<ValidatorIndex> for ValidatorSet {
    fn from_iter<I: IntoIterator<Item = ValidatorIndex>>(validators: I) -> Self {
        let mut set = Self::default();
        for validator in validators {
            set.insert(validator);
        }
        set
    }
}

impl std::fmt::Debug for ValidatorSet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_set().entries(self.iter().map(|validator| validator.0)).finish()
    }
}
