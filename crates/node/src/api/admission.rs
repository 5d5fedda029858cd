//! The path of a request from its bytes to the lane. Checks run in increasing order of cost,
//! so a refused request costs no signature verification.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kiravale_consensus::Phase;
use kiravale_types::{EntryKind, Request, RequestError, RequestKey, Role, Timestamp};
use tokio::time::{sleep, timeout};

use super::Handlers;
use super::session::{Decision, RefusalCause, Rejection, Ticket, has_spare_lanes};
use super::window::Reservation;

/// An admitted request is answered after this long at the latest. It is twice the time within
/// which commits resume, and it covers requests that a block received by catch-up has skipped.
const PENDING_TIMEOUT: Duration = Duration::from_secs(10);
const SUPERVISION_INTERVAL: Duration = Duration::from_secs(1);
/// The shortest time between two searches for pending requests while catch-up runs.
const MIN_SEARCH_INTERVAL: Duration = Duration::from_millis(50);

impl Handlers {
    /// Starts the admission of `bytes`, which ends in exactly one decision on `ticket`.
    pub(super) fn admit_request(self: &Arc<Self>, caller: Role, bytes: Bytes, ticket: Ticket) {
        let (request, reservation) = match self.screen_request(caller, bytes) {
            Ok(screened) => screened,
            Err(decision) => return ticket.send_decision(decision),
        };
        #[cfg(any(test, feature = "fault-injection"))]
        if let Some(decision) = self.false_replies.forge_decision(&request, &self.context.ledger) {
            return ticket.send_decision(decision);
        }
        let handlers = self.clone();
        let handle_result =
            move |mut requests: Vec<Request>, mut results: Vec<_>| match results.remove(0) {
                Ok(()) => handlers.forward_request(requests.remove(0), ticket, reservation),
                Err(error) => ticket.send_decision(Decision::Rejected(Rejection::Invalid(error))),
            };
        // A full pool drops the callback, and with it the ticket, which then sends a refusal.
        let _ = self.context.verification.verify_requests(vec![request], handle_result);
    }

    /// Answers the requests that arrive by catch-up, and those that time out. It never returns.
    pub(super) async fn supervise_pending_requests(self: &Arc<Self>) {
        loop {
            if timeout(SUPERVISION_INTERVAL, self.caught_up.notified()).await.is_ok() {
                let handlers = self.clone();
                let search = tokio::task::spawn_blocking(move || {
                    let keys = handlers.pending.list_keys();
                    keys.iter().try_for_each(|key| handlers.resolve_if_recorded(key).map(drop))
                });
                if let Ok(Err(error)) = search.await {
                    tracing::error!(%error, "cannot look up pending requests");
                }
                sleep(MIN_SEARCH_INTERVAL).await;
            }
            if let Some(cutoff) = Instant::now().checked_sub(PENDING_TIMEOUT) {
                self.pending.resolve_timeouts(cutoff);
            }
        }
    }

    fn screen_request(
        &self,
        caller: Role,
        bytes: Bytes,
    ) -> Result<(Request, Reservation), Decision> {
        let reject_invalid = |error| Decision::Rejected(Rejection::Invalid(error));
        let member = match caller {
            Role::Client { member } | Role::Governance { member } | Role::Validator(member) => {
                member
            }
            Role::Candidate => self.context.own_index,
            Role::Auditor => return Err(Decision::Rejected(Rejection::UnauthorizedCaller)),
        };
        let request = Request::parse(bytes).map_err(reject_invalid)?;
        if request.get_ledger_id() != *self.context.committee.get_ledger_id() {
            return Err(reject_invalid(RequestError::OtherLedger(request.get_ledger_id())));
        }
        let kind = request.get_kind();
        let may_submit = |role: Role| match role {
            Role::Client { .. } => !kind.is_system(),
            _ => kind == EntryKind::Governance && role.may_sign_governance(),
        };
        // A follower's registry may name members that its validator set lacks.
        let is_member = self.context.committee.contains(member);
        if !is_member
            || !may_submit(caller)
            || !self.authority.get_role(&request.get_client()).is_some_and(may_submit)
        {
            return Err(Decision::Rejected(Rejection::UnauthorizedAuthor));
        }
        let (status, is_ordered) = (self.context.core.get_status(), request.get_after().is_some());
        match (status.phase, status.refusal.map(super::session::convert_refusal)) {
            (Phase::Starting, _) => Err(Decision::Refused(RefusalCause::NotReady)),
            (_, None)
                if self.window.should_refuse_early(member, status.uplink_backlog, is_ordered)
                    && has_spare_lanes(&status) =>
            {
                Err(Decision::Refused(RefusalCause::Overloaded))
            }
            // A member must count as active even while the window is full, to be given a share.
            (_, refusal @ (None | Some(RefusalCause::Overloaded))) => {
                let free_bytes = if refusal.is_some() { 0 } else { status.free_window_bytes };
                let byte_count = request.as_bytes().len();
                match self.window.reserve_bytes(member, byte_count, free_bytes, Instant::now()) {
                    Some(reservation) => Ok((request, reservation)),
                    None => Err(Decision::Refused(RefusalCause::Overloaded)),
                }
            }
            (_, Some(cause)) => Err(Decision::Refused(cause)),
        }
    }

    /// The request becomes pending before the look-up, so either the look-up or the notification
    /// of a concurrent commit finds it. Expiry and `trade_id` are checked last: a recorded request
    /// stays so (R2).
    fn forward_request(&self, request: Request, ticket: Ticket, mut reservation: Reservation) {
        reservation.mark_in_lane();
        self.pending.insert_request(request.clone(), ticket, reservation);
        match self.resolve_if_recorded(&request.get_key()) {
            Ok(true) => {}
            Ok(false) if request.get_expires_at() < Timestamp::read_system_clock() => {
                self.pending.resolve_copy(&request, Decision::Rejected(Rejection::Expired));
            }
            Ok(false)
                if let Err(error) = request.get_kind().check_trade_id(request.get_trade_id()) =>
            {
                self.pending.resolve_copy(&request, Decision::Rejected(Rejection::Invalid(error)));
            }
            Ok(false) => self.context.core.submit_requests(vec![request]),
            Err(error) => {
                tracing::error!(%error, "cannot look up a submitted request");
                self.pending.resolve_copy(&request, Decision::Refused(RefusalCause::NotReady));
            }
        }
    }

    /// Returns whether the ledger holds `key`.
    fn resolve_if_recorded(&self, key: &RequestKey) -> io::Result<bool> {
        let ledger = &self.context.ledger;
        let Some(head) = ledger.get_head() else { return Ok(false) };
        let Some(position) = ledger.find_request(key, &head.header)? else { return Ok(false) };
        self.pending.resolve_key(key, position, &head);
        Ok(true)
    }
}
