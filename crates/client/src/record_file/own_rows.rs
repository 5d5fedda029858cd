//! Proves which recorded rows a file has recorded itself (`docs/bulk.md`).
//!
//! A row is a file's own if its chain of `after` fields leads to that file's label, through rows with
//! that file's tag. A chain has one end, so no row counts for two files.

use std::collections::{HashMap, HashSet};

use kiravale_types::{RequestId, Timestamp};

use super::{FileId, get_tag};
use crate::RequestOrigin;

/// The recorded rows that have one file's tag. They may be added in any order.
pub struct OwnRows {
    tags: HashSet<u64>,
    /// The labels, and the id and the link of each row that leads to one.
    proven_ids: HashSet<RequestId>,
    /// The other rows, by their `after`.
    successors: HashMap<Option<RequestId>, Vec<RequestId>>,
}

impl OwnRows {
    /// Returns the state before any row of `file_id` is known.
    pub fn new(file_id: FileId) -> Self {
        Self::from_forms(&[file_id], [], [].iter())
    }

    /// Like [`OwnRows::new`], for a file that has one of `file_ids` depending on its line ends. Its
    /// `exclusions` count as labels. The `origins` with a label show the tags of further copies.
    pub fn from_forms<'a>(
        file_ids: &[FileId],
        exclusions: impl IntoIterator<Item = RequestId>,
        origins: impl Iterator<Item = &'a RequestOrigin>,
    ) -> Self {
        let labeled_ids = file_ids.iter().flat_map(|&it| [it, it.with_text_label(it)]);
        let labels: HashSet<_> = labeled_ids.map(FileId::get_label).chain(exclusions).collect();
        let labeled = origins.filter(|it| it.after.is_some_and(|after| labels.contains(&after)));
        let tags = labeled.map(|it| get_tag(it.expires_at));
        let tags = tags.chain(file_ids.iter().map(|it| it.get_tag())).collect();
        Self { tags, proven_ids: labels, successors: HashMap::new() }
    }

    /// Returns whether `expires_at` has a tag of this file.
    pub fn has_tagged(&self, expires_at: Timestamp) -> bool {
        self.tags.contains(&get_tag(expires_at))
    }

    /// Adds a recorded row. It returns `false` if the row's tag proves that it is another file's.
    pub fn add_row(&mut self, request_id: RequestId, origin: RequestOrigin) -> bool {
        if !self.has_tagged(origin.expires_at) {
            return false;
        }
        if origin.after.is_some_and(|after| self.is_proven(after)) {
            self.add_labels(vec![request_id, RequestId::new_link(request_id, origin.after)]);
        } else {
            self.successors.entry(origin.after).or_default().push(request_id);
        }
        true
    }

    /// Adds `values` of `after` that prove a tagged row to be this file's.
    pub fn add_labels(&mut self, mut values: Vec<RequestId>) {
        while let Some(after) = values.pop() {
            self.proven_ids.insert(after);
            for request_id in self.successors.remove(&Some(after)).unwrap_or_default() {
                values.extend([request_id, RequestId::new_link(request_id, Some(after))]);
            }
        }
    }

    /// Returns whether the rows so far prove that the file has recorded `request_id`.
    pub fn is_proven(&self, request_id: RequestId) -> bool {
        self.proven_ids.contains(&request_id)
    }
}
