//! Requests aborts without cause. Its complaints alone abort nothing, but its report of its own
//! fault does (A2), at the price of a longer observation window (S4).

use std::sync::Arc;
use std::time::Duration;

use kiravale_types::{AbortCertificate, Complaint, ComplaintCause, FaultReport, Mode};

use super::{Context, Strategy};
use crate::{Message, Recipient, Status};

const MIN_INTERVAL: Duration = Duration::from_millis(1);
const MAX_INTERVAL: Duration = Duration::from_secs(86_400);

pub(super) struct RequestSwitches {
    interval: Duration,
    next_request_at: Duration,
    request_count: u64,
}

impl RequestSwitches {
    pub(super) fn new(rate: f64) -> Self {
        let interval = Duration::try_from_secs_f64(rate.recip()).unwrap_or(MAX_INTERVAL);
        let interval = interval.clamp(MIN_INTERVAL, MAX_INTERVAL);
        Self { interval, next_request_at: Duration::ZERO, request_count: 0 }
    }
}

impl Strategy for RequestSwitches {
    fn poll(&mut self, status: &Status, context: &mut Context) {
        if context.now < self.next_request_at {
            return;
        }
        self.next_request_at = context.now + self.interval;
        let Mode::Optimistic { sequencer } = status.mode else { return };
        let epoch = status.epoch;
        let complain = |cause| Message::Complaint(context.sign(Complaint { epoch, cause }));
        let message = match self.request_count % 5 {
            0 => complain(ComplaintCause::NoProgress),
            1 => complain(ComplaintCause::SequencerSilent),
            2 => complain(ComplaintCause::BatchDelayed),
            3 => complain(ComplaintCause::ValidatorStalled(sequencer)),
            _ => {
                let report = context.sign(FaultReport { epoch });
                Message::Abort(Arc::new(AbortCertificate::FaultReport(report)))
            }
        };
        self.request_count += 1;
        context.send(Recipient::All, message);
    }

    fn get_deadline(&self) -> Option<Duration> {
        Some(self.next_request_at)
    }
}
