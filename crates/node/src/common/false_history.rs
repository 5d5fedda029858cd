//! The settings of the Byzantine behaviors `serve_false_history` and `split_view`.

use std::path::PathBuf;

use kiravale_types::{Position, PublicKey};
use serde::{Deserialize, Serialize};

/// Which reads a validator falsifies.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FalseHistorySettings {
    /// The first position at which the served history diverges.
    pub start: Position,
    /// The callers that get the false history, or `None` for all.
    pub readers: Option<Vec<PublicKey>>,
    /// A file to which it appends the time of false responses, in microseconds since the Unix
    /// epoch, one per line.
    pub log_path: Option<PathBuf>,
}
