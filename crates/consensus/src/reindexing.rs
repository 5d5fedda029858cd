//! G4: converts the indexes of one validator set into those of the next.

use kiravale_types::{BatchId, Committee, ValidatorIndex, ValidatorSet};

/// The two ways in which a validator of the previous set corresponds to one of the next.
pub(crate) struct Reindexing {
    /// For whatever a validator has stated or signed. A retired key has no next index.
    pub by_key: IndexMap,
    /// For measurements of a member's link and load, which outlast a rotation of its key.
    pub by_member: IndexMap,
}

pub(crate) struct IndexMap {
    /// By previous index.
    next_indexes: Vec<Option<ValidatorIndex>>,
    next_size: usize,
}

impl Reindexing {
    pub fn new(previous: &Committee, next: &Committee) -> Self {
        let members = previous.get_validators().iter();
        let by_key = members.clone().map(|it| next.find_validator(&it.validator.public_key));
        let by_member = members.map(|it| next.find_member_index(it.id));
        let create_map = |next_indexes| IndexMap { next_indexes, next_size: next.get_size() };
        Self { by_key: create_map(by_key.collect()), by_member: create_map(by_member.collect()) }
    }
}

impl IndexMap {
    pub fn map_index(&self, previous: ValidatorIndex) -> Option<ValidatorIndex> {
        *self.next_indexes.get(previous.as_usize())?
    }

    pub fn find_previous_index(&self, next: ValidatorIndex) -> Option<ValidatorIndex> {
        let index = self.next_indexes.iter().position(|&it| it == Some(next))?;
        Some(ValidatorIndex(index as u16))
    }

    pub fn map_set(&self, previous: ValidatorSet) -> ValidatorSet {
        previous.iter().filter_map(|index| self.map_index(index)).collect()
    }

    pub fn map_batch_id(&self, id: BatchId) -> Option<BatchId> {
        Some(BatchId { owner: self.map_index(id.owner)?, ..id })
    }

    /// Moves each of `values` to its next index. `create_value` fills the remaining indexes.
    pub fn move_values<T>(&self, values: &mut Vec<T>, create_value: impl FnMut() -> T) {
        let next_values = std::iter::repeat_with(create_value).take(self.next_size).collect();
        for (value, index) in
            std::mem::replace(values, next_values).into_iter().zip(&self.next_indexes)
        {
            if let Some(index) = index {
                values[index.as_usize()] = value;
            }
        }
    }
}
