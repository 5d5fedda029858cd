//! The Byzantine behavior `false_reply`: requests are dropped and answered with false outcomes.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use kiravale_ledger::LedgerReader;
use kiravale_types::{Position, Request, RequestError};

use super::session::{Decision, Rejection};

#[derive(Default)]
pub(super) struct FalseReplies {
    is_enabled: AtomicBool,
    reply_count: AtomicUsize,
}

impl FalseReplies {
    pub fn set_enabled(&self, is_enabled: bool) {
        self.is_enabled.store(is_enabled, Ordering::Relaxed);
    }

    pub fn is_enabled(&self) -> bool {
        self.is_enabled.load(Ordering::Relaxed)
    }

    /// Cycles through a conflict with an unrelated entry and three false rejections.
    pub fn forge_decision(&self, request: &Request, ledger: &LedgerReader) -> Option<Decision> {
        if !self.is_enabled() {
            return None;
        }
        Some(match (self.reply_count.fetch_add(1, Ordering::Relaxed) % 4, ledger.get_head()) {
            (0, Some(head)) => Decision::Recorded {
                submitted: request.clone(),
                position: Position(head.header.entry_count.saturating_sub(1)),
                head,
            },
            (1, _) => Decision::Rejected(Rejection::Invalid(RequestError::Signature)),
            (2, _) => Decision::Rejected(Rejection::UnauthorizedAuthor),
            _ => Decision::Rejected(Rejection::Expired),
        })
    }
}
