//! Reports progress that it has not made, to mislead catch-up (D5) and view synchronization.

use kiravale_types::{Epoch, Height, View};

use super::{Context, Strategy};
use crate::{Action, Message};

pub(super) struct FalseHeights;

impl Strategy for FalseHeights {
    fn filter_action(&mut self, mut action: Action, context: &mut Context) {
        if let Action::Send(_, Message::Heartbeat(heartbeat)) = &mut action {
            match context.now.as_secs() % 3 {
                0 => heartbeat.height.0 += 1_000,
                1 => (heartbeat.height, heartbeat.view) = (Height(u64::MAX), View(u64::MAX)),
                _ => (heartbeat.height, heartbeat.epoch) = (Height(u64::MAX), Epoch(u64::MAX)),
            }
        }
        context.emit(action);
    }
}
