//! The streams in which the next update of an ordered client has a predecessor.

use kiravale_types::stream::StreamUpdate;

use super::recent_map::RecentMap;
use crate::Record;

/// The lowest expected version of each stream in the order, with 0 for none.
#[derive(Default)]
pub(super) struct OrderedStreams(RecentMap<String, u64>);

impl OrderedStreams {
    pub fn has_base(&self, update: &StreamUpdate) -> bool {
        self.0.get_value(&update.name).is_some_and(|it| Some(it) < update.expected_version)
    }

    /// Adds a valid record that has joined the order.
    pub fn insert_record(&mut self, record: &Record) {
        for StreamUpdate { name, expected_version, .. } in &record.streams {
            let earlier_version = self.0.get_value(name).unwrap_or(u64::MAX);
            self.0.insert_value(name.clone(), earlier_version.min(expected_version.unwrap_or(0)));
        }
    }

    /// A rival may make the versions of the streams `names` that a record was to make before it left the
    /// order. With `None` its streams are unknown.
    pub fn remove_streams<'a>(&mut self, names: Option<impl Iterator<Item = &'a String>>) {
        match names {
            Some(names) => names.for_each(|name| _ = self.0.remove_value(name)),
            None => *self = Self::default(),
        }
    }
}
