//! Recognizes the product's files. Any of its directories may hold other programs' files too.

use kiravale_types::ValidatorSetHistory;

use crate::store::{INDEX_FILES, ROOT_FILES};
use crate::vote_log::SYNC_MARK_FILE;

/// The file of a vote log's directory by which the node tells a current copy from an outdated log.
pub const VOTE_TOKEN_FILE: &str = "vote-tokens.json";

/// A directory of a validator's state.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum DirectoryKind {
    VoteLog,
    Ledger,
    Segments,
    Index,
    Discarded,
}

impl DirectoryKind {
    /// Returns whether any release gives a file of such a directory this name.
    pub fn has_file_name(self, name: &str) -> bool {
        let name = name.strip_suffix(".synced").unwrap_or(name);
        let (stem, extension) = name.split_once('.').unwrap_or((name, ""));
        // A temporary or damaged file has the stem of its original.
        let is_variant = extension == "tmp" || extension.ends_with("damaged");
        let has_name = |expected: &str| {
            name == expected || is_variant && expected.split('.').next() == Some(stem)
        };
        let is_numbered = |digit_count, expected| {
            is_number(stem, digit_count) && (extension == expected || is_variant)
        };
        match self {
            Self::VoteLog => {
                is_numbered(12, "log")
                    || has_name(VOTE_TOKEN_FILE)
                    || [SYNC_MARK_FILE, ValidatorSetHistory::FILE_NAME, "next.tmp", "spare.tmp"]
                        .into_iter()
                        .any(has_name)
            }
            Self::Ledger => {
                ROOT_FILES.into_iter().any(has_name)
                    || matches!(stem, "certificates" | "retained-certificates")
                        && is_number(extension, 8)
            }
            Self::Segments => is_numbered(8, "segment"),
            Self::Index => {
                is_numbered(8, "keys")
                    || is_numbered(8, "streams")
                    || is_numbered(8, "filter")
                    || INDEX_FILES.into_iter().any(has_name)
                    || stem
                        .strip_prefix("tree-")
                        .is_some_and(|it| is_number(it, 2) && has_name(stem))
            }
            Self::Discarded => {
                name.contains("-from-") && name.split('-').next().is_some_and(|it| is_number(it, 1))
            }
        }
    }
}

fn is_number(text: &str, min_digit_count: usize) -> bool {
    text.len() >= min_digit_count && text.bytes().all(|byte| byte.is_ascii_digit())
}
