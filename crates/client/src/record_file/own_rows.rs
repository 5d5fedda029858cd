//! Proves which recorded rows a file has recorded itself (`docs/bulk.md`).
//!
//! A row is a file's own if its chain of `after` fields leads to that file's label, through rows with
//! that file's tag. A chain has one end, so no row counts for two files.

use std::collections::{HashMap, HashSet};

use kiravale_types::RequestId;

use super::FileId;
use crate::RequestOrigin;

/// The recorded rows that have one file's tag. They may be added in any order.
pub struct OwnRows {
    file_id: FileId,
    /// The label, and the rows that lead to it.
    proven_ids: HashSet<RequestId>,
    /// The other rows, by their `after`.
    successors: HashMap<Option<RequestId>, Vec<RequestId>>,
}

impl OwnRows {
    /// Returns the state before any row of `file_id` is known.
    pub fn new(file_id: FileId) -> Self {
        Self { file_id, proven_ids: [file_id.get_label()].into(), successors: HashMap::new() }
    }

    /// Adds a recorded row. It returns `false` if the row's tag proves that it is another file's.
    pub fn add_row(&mut self, request_id: RequestId, origin: RequestOrigin) -> bool {
        if !self.file_id.has_tagged(origin.expires_at) {
            return false;
        }
        if origin.after.is_some_and(|after| self.is_proven(after)) {
            let mut request_ids = vec![request_id];
            while let Some(request_id) = request_ids.pop() {
                self.proven_ids.insert(request_id);
                request_ids.extend(self.successors.remove(&Some(request_id)).unwrap_or_default());
            }
        } else {
            self.successors.entry(origin.after).or_default().push(request_id);
        }
        true
    }

    /// Returns whether the rows so far prove that the file has recorded `request_id`.
    pub fn is_proven(&self, request_id: RequestId) -> bool {
        self.proven_ids.contains(&request_id)
    }
}
