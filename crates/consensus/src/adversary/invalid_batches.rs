//! Puts forged requests on its lane, and states that it verified every batch and found it valid
//! (L4). As a proposer it therefore orders invalid batches.

use kiravale_types::Request;

use super::{Context, Strategy};
use crate::{Action, Event, Message};

pub(super) struct InvalidBatches;

impl Strategy for InvalidBatches {
    fn filter_event(&mut self, mut event: Event, _context: &mut Context) -> Option<Event> {
        match &mut event {
            Event::Requests(requests) => requests.extend(requests.first().and_then(forge_request)),
            Event::BatchVerified { is_valid, .. } => *is_valid = true,
            _ => {}
        }
        Some(event)
    }

    fn filter_action(&mut self, mut action: Action, context: &mut Context) {
        if let Action::Send(_, Message::Announcements(announcements)) = &mut action {
            for announcement in announcements {
                announcement.is_verified = true;
            }
        }
        context.emit(action);
    }
}

/// Returns `request` with another id, which its signature does not cover.
fn forge_request(request: &Request) -> Option<Request> {
    let mut envelope = request.to_envelope();
    envelope.request_id.0[0] ^= 0x80;
    Request::assemble(&envelope, &request.get_signature(), request.get_payload()).ok()
}
