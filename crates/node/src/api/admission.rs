//! The path of a request from its bytes to the lane. Checks run in increasing order of cost,
//! so a refused request costs no signature verification.

use std::io;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use kiravale_flow::{Source, find_failure};
use kiravale_ledger::RequestLookup;
use kiravale_types::quota::{BucketId, QuotaMeter};
use kiravale_types::{
    CertifiedHead, EntryKind, Position, PublicKey, Request, RequestError, RequestKey, Role,
};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{sleep, timeout};

use super::Handlers;
use super::authentication::Caller;
use super::governance::KeyRefusal;
use super::lookup_queue::LookupQueue;
use super::session::{Decision, RefusalCause, Rejection, Ticket};
use crate::common::metrics::{AdmissionOutcome, Stage};

/// An admitted request is answered after this long at the latest. It is twice the time within
/// which commits resume, and it covers requests that a block received by catch-up has skipped.
const PENDING_TIMEOUT: Duration = Duration::from_secs(10);
const SUPERVISION_INTERVAL: Duration = Duration::from_secs(1);
/// The shortest time between two searches for pending requests while catch-up runs.
const MIN_SEARCH_INTERVAL: Duration = Duration::from_millis(50);
/// The most requests of one verification job, so that several workers can share a backlog.
const MAX_JOB_REQUEST_COUNT: usize = 256;
/// A single request up to this length may skip the pool, where it would wait behind peers' batches.
const MAX_INLINE_BYTES: usize = 16 << 10;

/// The most requests of unknown authors that wait for a linearizable head.
pub(super) const MAX_UNKNOWN_AUTHOR_COUNT: usize = 16_384;

/// Why a request does not enter the queue.
enum Screening {
    Decided(Decision),
    UnknownAuthor(PublicKey),
    /// Its author may not submit it now, but a recorded request stays so after a revocation (R2).
    Unauthorized {
        request: Request,
        is_author_undecided: bool,
    },
}

impl From<Decision> for Screening {
    fn from(decision: Decision) -> Self {
        Self::Decided(decision)
    }
}

impl Handlers {
    /// Starts the admission of `bytes`, which ends in exactly one decision on `ticket`. `source` is
    /// `None` for a caller that belongs to no member.
    pub(super) fn admit_request(
        self: &Arc<Self>,
        caller: Caller,
        source: Option<Source>,
        bytes: Bytes,
        ticket: Ticket,
        lookups: &mut LookupQueue,
    ) {
        let (metrics, byte_count) = (&self.context.core.metrics.admission, bytes.len());
        if source.is_some_and(|source| !self.flow_control.record_upload(source, byte_count)) {
            metrics.count_outcome(AdmissionOutcome::OverCredit);
            return ticket.send_decision(Decision::Refused(RefusalCause::Overloaded));
        }
        let (request, source) = match self.screen_request(caller, source, bytes) {
            Ok(screened) => screened,
            Err(Screening::Decided(decision)) => return ticket.send_decision(decision),
            Err(Screening::UnknownAuthor(author)) => return self.refuse_author(author, ticket),
            Err(Screening::Unauthorized { request, is_author_undecided }) => {
                let handlers = self.clone();
                return lookups.look_up_key(request.get_key(), byte_count, move |lookup| {
                    handlers.decide_unauthorized(request, is_author_undecided, lookup, ticket);
                });
            }
        };
        #[cfg(any(test, feature = "fault-injection"))]
        if let Some(decision) = self.false_replies.forge_decision(&request, &self.context.ledger) {
            return ticket.send_decision(decision);
        }
        let handlers = self.clone();
        lookups.look_up_key(request.get_key(), byte_count, move |lookup| {
            handlers.queue_unless_recorded(caller, source, request, lookup, ticket);
        });
    }

    /// After a failed look-up, the one that follows verification decides.
    fn queue_unless_recorded(
        &self,
        caller: Caller,
        source: Source,
        request: Request,
        lookup: Option<RequestLookup>,
        mut ticket: Ticket,
    ) {
        ticket.lookup = lookup;
        // A revoked caller's stream stays open only for its pending submissions. The request may
        // be valid, so it is not rejected. The screening has checked the role of its author.
        if request.get_client() != caller.key && self.authority.check_access(caller).is_err() {
            ticket.send_decision(Decision::Refused(RefusalCause::NotReady));
        } else if let Some((position, head)) =
            self.attach_head(lookup.and_then(RequestLookup::get_position))
        {
            ticket.send_decision(Decision::RecordedUnverified {
                submitted: request.strip_hint(),
                source,
                position,
                head,
            });
        } else {
            self.queue_request(source, request, ticket);
        }
    }

    fn decide_unauthorized(
        self: &Arc<Self>,
        request: Request,
        is_author_undecided: bool,
        lookup: Option<RequestLookup>,
        ticket: Ticket,
    ) {
        let decision = match lookup.map(|lookup| self.attach_head(lookup.get_position())) {
            None => Decision::Refused(RefusalCause::NotReady),
            Some(Some((position, head))) => {
                Decision::RecordedUnauthorized { submitted: request, position, head }
            }
            Some(None) if is_author_undecided => {
                return self.refuse_author(request.get_client(), ticket);
            }
            Some(None) => Decision::Rejected(Rejection::UnauthorizedAuthor),
        };
        ticket.send_decision(decision);
    }

    /// Rejects the request only if a linearizable head lacks `author` too.
    fn refuse_author(self: &Arc<Self>, author: PublicKey, ticket: Ticket) {
        let Ok(permit) = self.unknown_author_permits.clone().try_acquire_owned() else {
            return ticket.send_decision(Decision::Refused(RefusalCause::Overloaded));
        };
        let handlers = self.clone();
        tokio::spawn(async move {
            ticket.send_decision(match handlers.decide_role(&author).await {
                Err(KeyRefusal::Unregistered) => Decision::Rejected(Rejection::UnauthorizedAuthor),
                _ => Decision::Refused(RefusalCause::NotReady),
            });
            drop(permit);
        });
    }

    pub(super) fn queue_request(&self, source: Source, request: Request, ticket: Ticket) {
        if !self.flow_control.push_request(source, request, ticket) {
            self.context.core.metrics.admission.count_outcome(AdmissionOutcome::QueueFull);
        }
    }

    /// Verifies the requests that have left the queue, and passes them to the lane in order. `permits`
    /// has one permit for each of their bytes.
    pub(super) fn verify_admitted(
        self: &Arc<Self>,
        mut admitted: Vec<(Request, Ticket)>,
        mut permits: OwnedSemaphorePermit,
    ) {
        while admitted.len() > MAX_JOB_REQUEST_COUNT {
            let job: Vec<_> = admitted.drain(..MAX_JOB_REQUEST_COUNT).collect();
            let job_permits = permits.split(job.iter().map(|(it, _)| it.as_bytes().len()).sum());
            self.start_verification(job, job_permits.expect("`permits` covers every request"));
        }
        self.start_verification(admitted, permits);
    }

    /// A copy of a pending request is not verified again.
    fn start_verification(
        self: &Arc<Self>,
        mut admitted: Vec<(Request, Ticket)>,
        permits: OwnedSemaphorePermit,
    ) {
        let (metrics, started_at) = (&self.context.core.metrics, Instant::now());
        let middle_index = admitted.len() / 2;
        if let Some((_, ticket)) = admitted.get_mut(middle_index) {
            ticket.is_traced = true;
            metrics.stages.record_stage(Stage::IngressQueue, started_at - ticket.arrived_at);
        }
        let copy_flags = self.pending.find_copies(admitted.iter().map(|(request, _)| request));
        let mut unverified = Vec::with_capacity(admitted.len());
        for ((request, _), &is_copy) in admitted.iter().zip(&copy_flags) {
            unverified.extend((!is_copy).then(|| request.clone()));
            metrics.admission.count_outcome(match is_copy {
                true => AdmissionOutcome::PendingDuplicate,
                false => AdmissionOutcome::Verified,
            });
        }
        // It must not overtake an earlier request of its session.
        let is_inline = admitted.len() == 1
            && permits.num_permits() <= MAX_INLINE_BYTES
            && Arc::weak_count(&admitted[0].1.order_token) == 0
            && self.renew_lookup(&mut admitted[0])
            && self.flow_control.try_reserve_inline_verification();
        let tokens = Vec::from_iter(admitted.iter().map(|(_, it)| Arc::downgrade(&it.order_token)));
        let handlers = self.clone();
        let handle_results = move |_, results: Vec<Result<(), RequestError>>| {
            let (mut results, mut requests) =
                (results.into_iter(), Vec::with_capacity(admitted.len()));
            let state = handlers.context.ledger.get_chain_state();
            let mut quotas = QuotaMeter::new(&state, handlers.context.clock.read_block_time());
            let has_exhausted_bucket = quotas.has_exhausted_bucket();
            let mut is_quota_exhausted = |request: &Request| {
                let find_member = || state.registry.find_client_member(&request.get_client());
                has_exhausted_bucket
                    && BucketId::find_bucket(request, find_member(), &state.registry)
                        .is_some_and(|id| quotas.is_exhausted(id))
            };
            for ((request, ticket), is_copy) in admitted.into_iter().zip(copy_flags) {
                match if is_copy { Ok(()) } else { results.next().expect("one per request") } {
                    Ok(()) => requests.extend(handlers.register_request(
                        request,
                        ticket,
                        &mut is_quota_exhausted,
                    )),
                    Err(error) => {
                        ticket.send_decision(Decision::Rejected(Rejection::Invalid(error)))
                    }
                }
            }
            let core = &handlers.context.core;
            core.metrics.stages.record_stage(Stage::IngressVerification, started_at.elapsed());
            handlers.submit_after_lookups(requests, permits, tokens);
        };
        if is_inline {
            let results = unverified.iter().map(|it| it.verify(&self.context.ledger_id)).collect();
            return handle_results(unverified, results);
        }
        // A full pool drops the callback, and with it the tickets, which then send refusals.
        let _ = self.context.verification.verify_requests(unverified, handle_results);
    }

    /// Returns whether [`Handlers::register_request`] will need no file for `request`.
    fn renew_lookup(&self, (request, ticket): &mut (Request, Ticket)) -> bool {
        ticket.lookup =
            self.context.ledger.find_request_in_memory(&request.get_key(), ticket.lookup);
        ticket.lookup.is_some()
    }

    /// Passes `requests` to the lane, in the order of the calls, once the disk has delivered the states of
    /// their streams. No verification delays an own batch until then, and `permits` slow down admission.
    fn submit_after_lookups(
        self: &Arc<Self>,
        requests: Vec<Request>,
        permits: OwnedSemaphorePermit,
        order_tokens: Vec<Weak<()>>,
    ) {
        let (handlers, sequence) = (self.clone(), self.lane_order.allocate_sequence());
        let (core, lookups) =
            (self.context.core.clone(), self.context.ledger.prefetch_streams(&requests));
        let submit = move || {
            handlers.lane_order.deliver_in_order(sequence, move || {
                core.submit_requests(requests, permits);
                drop(order_tokens);
            });
        };
        match lookups {
            Some(lookups) => lookups.add_callback(submit),
            None => submit(),
        }
    }

    /// Answers the requests that arrive by catch-up, and those that time out. It never returns.
    pub(super) async fn supervise_pending_requests(self: &Arc<Self>) {
        loop {
            if timeout(SUPERVISION_INTERVAL, self.caught_up.notified()).await.is_ok() {
                let handlers = self.clone();
                let search = tokio::task::spawn_blocking(move || {
                    let keys = handlers.pending.list_keys();
                    keys.iter()
                        .try_for_each(|key| handlers.resolve_if_recorded(key, None).map(drop))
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
        caller: Caller,
        source: Option<Source>,
        bytes: Bytes,
    ) -> Result<(Request, Source), Screening> {
        let reject_invalid = |error| Decision::Rejected(Rejection::Invalid(error));
        if caller.role.is_read_only() {
            return Err(Decision::Rejected(Rejection::UnauthorizedCaller).into());
        }
        let request = Request::parse_submission(bytes).map_err(reject_invalid)?;
        if request.get_ledger_id() != self.context.ledger_id {
            return Err(reject_invalid(RequestError::OtherLedger(request.get_ledger_id())).into());
        }
        // The registry of a starting validator may be out of date (D3).
        let status = self.context.core.get_status();
        if status.phase == kiravale_consensus::Phase::Starting {
            return Err(Decision::Refused(RefusalCause::NotReady).into());
        }
        let kind = request.get_kind();
        let may_submit = |role: Role| match role {
            Role::Client { .. } => !kind.is_system(),
            _ => kind == EntryKind::Governance && role.may_sign_governance(),
        };
        // A governance key may be offline, so a client relays its entries.
        let may_relay = may_submit(caller.role) || kind == EntryKind::Governance;
        let author_role = self.find_role(&request.get_client());
        let is_authorized = may_relay && author_role.is_ok_and(may_submit);
        let Some(source) = source.filter(|_| is_authorized) else {
            let is_author_undecided = author_role == Err(KeyRefusal::Undecided);
            return Err(if may_relay && self.authority.check_access(caller).is_ok() {
                Screening::Unauthorized { request, is_author_undecided }
            } else if may_relay && is_author_undecided {
                Screening::UnknownAuthor(request.get_client())
            } else {
                Decision::Rejected(Rejection::UnauthorizedAuthor).into()
            });
        };
        match find_failure(&status) {
            Some(cause) => Err(Decision::Refused(cause).into()),
            None => Ok((request, source)),
        }
    }

    /// The request becomes pending before the look-up, so either the look-up or the notification
    /// of a concurrent commit finds it. Expiry, `trade_id` and the hint are checked last: a recorded
    /// request stays so (R2).
    /// It returns the request if that must enter the lane.
    fn register_request(
        &self,
        request: Request,
        ticket: Ticket,
        is_quota_exhausted: impl FnOnce(&Request) -> bool,
    ) -> Option<Request> {
        let lookup = ticket.lookup;
        if !self.pending.insert_request(request.clone(), ticket) {
            return None;
        }
        match self.resolve_if_recorded(&request.get_key(), lookup) {
            Ok(true) => {}
            Ok(false) if request.get_expires_at() < self.context.clock.read_block_time() => {
                self.pending.resolve_copy(&request, Decision::Rejected(Rejection::Expired));
            }
            Ok(false)
                if let Err(error) = request
                    .get_kind()
                    .check_trade_id(request.get_trade_id())
                    .and(request.check_hint()) =>
            {
                self.pending.resolve_copy(&request, Decision::Rejected(Rejection::Invalid(error)));
            }
            Ok(false) if is_quota_exhausted(&request) => {
                self.pending.resolve_copy(&request, Decision::Refused(RefusalCause::QuotaExhausted))
            }
            Ok(false) => return Some(request),
            Err(error) => {
                tracing::error!(%error, "cannot look up a submitted request");
                self.pending.resolve_copy(&request, Decision::Refused(RefusalCause::NotReady));
            }
        }
        None
    }

    /// Returns whether the ledger holds `key`. It reads the disk only if `earlier` is missing, or older than
    /// a checkpoint interval.
    fn resolve_if_recorded(
        &self,
        key: &RequestKey,
        earlier: Option<RequestLookup>,
    ) -> io::Result<bool> {
        let ledger = &self.context.ledger;
        let position = match ledger.find_request_in_memory(key, earlier) {
            Some(lookup) => lookup.get_position(),
            None => {
                ledger.get_head().map_or(Ok(None), |it| ledger.find_request(key, &it.header))?
            }
        };
        let Some((position, head)) = self.attach_head(position) else { return Ok(false) };
        self.pending.resolve_key(key, position, &head);
        Ok(true)
    }

    /// Returns `position`, the result of a look-up, with a head that covers it.
    pub(super) fn attach_head(
        &self,
        position: Option<Position>,
    ) -> Option<(Position, Arc<CertifiedHead>)> {
        Some((position?, self.context.ledger.get_head()?))
    }
}
