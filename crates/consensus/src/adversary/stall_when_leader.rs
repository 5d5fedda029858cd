//! Sends no proposal, but keeps sending heartbeats, so that it never counts as silent (A1, C8).

use super::{Context, Strategy};
use crate::Action;

pub(super) struct StallWhenLeader;

impl Strategy for StallWhenLeader {
    fn filter_action(&mut self, action: Action, context: &mut Context) {
        if !matches!(&action, Action::Send(_, message) if context.is_own_proposal(message)) {
            context.emit(action);
        }
    }
}
