//! One caller's sequence of submissions, and their outcomes.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
pub(super) use kiravale_flow::RefusalCause;
use kiravale_flow::{
    Credit, Demand, LatencySample, MAX_STREAM_REQUEST_COUNT, PeerReporter, Source,
    choose_alternatives,
};
use kiravale_ledger::RequestLookup;
use kiravale_types::governance::GovernanceError;
use kiravale_types::limits::MAX_REQUEST_BYTES;
use kiravale_types::merkle::PathBuilder;
use kiravale_types::{
    CertifiedHead, CommitCertificate, MemberId, Position, Request, RequestError, RequestKey, Role,
    Signature, ValidatorIndex,
};
use tokio::sync::mpsc;

use super::Handlers;
use super::authentication::Caller;
use super::grpc::encode_refusal;
use super::limits::{Call, RetainedBytes};
use super::lookup_queue::LookupQueue;
use super::reads::{ReplyCharge, ReplyKind, ReplyQueue};
use crate::common::metrics::{AdmissionOutcome, Stage};

/// The most request bytes of one session without an outcome.
const MAX_SESSION_BYTES: usize = 16 << 20;
/// This many of the newest entries, 26 s at peak load, are expected in memory or in the page cache
/// and are read without a change of thread. The backlog of a mode switch and its duplicates must
/// not take the slower path (`journal/client-failover.md`).
const CACHED_ENTRY_COUNT: u64 = 1 << 20;

/// Passes requests to the lane in the order of submission. Each gets exactly one outcome.
pub(super) struct Session {
    handlers: Arc<Handlers>,
    caller: Caller,
    /// `None` if the caller belongs to no member.
    source: Option<Source>,
    peer_reporter: PeerReporter,
    charged_call: Weak<Call>,
    is_reported_idle: bool,
    /// It holds at most `open_count` decisions, and a credit before each.
    sender: NoticeSender,
    receiver: mpsc::UnboundedReceiver<Notice>,
    /// Its decisions count as open.
    reply_queue: ReplyQueue<Decided>,
    lookups: LookupQueue,
    order_token: Arc<()>,
    open_count: usize,
    open_bytes: usize,
    path_builder: PathBuilder,
}

pub(super) type NoticeSender = mpsc::UnboundedSender<Notice>;

/// A reason for a session to send a response.
pub(super) enum Notice {
    Decided(Decided),
    CreditDue,
}

/// The obligation to answer one submission. Dropping it sends [`RefusalCause::Overloaded`].
pub(super) struct Ticket {
    pub arrived_at: Instant,
    /// Whether it is a sample of `stage_seconds`.
    pub is_traced: bool,
    /// Present if it measures the latency that this validator reports (F2).
    pub latency_sample: Option<LatencySample>,
    /// Its session's. Each request of that session in the verification pool holds a weak reference.
    pub order_token: Arc<()>,
    /// The last look-up of its request.
    pub lookup: Option<RequestLookup>,
    tag: u64,
    byte_count: usize,
    charged_call: Weak<Call>,
    /// `None` once the decision is sent.
    sender: Option<NoticeSender>,
}

/// A submission whose outcome is known but not built yet.
pub(super) struct Decided {
    tag: u64,
    /// Present if its ticket was traced.
    decided_at: Option<Instant>,
    latency_sample: Option<LatencySample>,
    byte_count: usize,
    decision: Decision,
    /// That of its ticket.
    lookup: Option<RequestLookup>,
    /// Present if what the entry has beyond `byte_count` counts as a read.
    reply_charge: Option<ReplyCharge>,
    _charge: Option<RetainedBytes>,
}

/// What became of a submission. It is cheap to produce: it holds no proof and no hint.
pub(super) enum Decision {
    /// The ledger holds the key of `submitted`.
    Recorded {
        submitted: Request,
        position: Position,
        head: Arc<CertifiedHead>,
    },
    /// The same before `submitted` is verified. It needs no verification if it is the recorded one.
    RecordedUnverified {
        submitted: Request,
        source: Source,
        position: Position,
        head: Arc<CertifiedHead>,
    },
    /// The same for an author that is not authorized now. It is rejected unless it is the recorded one.
    RecordedUnauthorized {
        submitted: Request,
        position: Position,
        head: Arc<CertifiedHead>,
    },
    /// The ledger holds the key of a lookup.
    Found {
        signature: Signature,
        position: Position,
        head: Arc<CertifiedHead>,
    },
    Refused(RefusalCause),
    Rejected(Rejection),
}

/// The answer to a submission.
pub(super) enum Outcome {
    /// The ledger holds the id of `submitted`, with the same content or with other content.
    Recorded {
        submitted: Request,
        certificate: CommitCertificate,
    },
    Refused {
        cause: RefusalCause,
        retry_after: Duration,
        alternatives: Vec<ValidatorIndex>,
    },
    Rejected(Rejection),
}

/// A reason that this validator never records a request.
#[derive(Debug, Clone, thiserror::Error)]
pub(super) enum Rejection {
    #[error(transparent)]
    Invalid(RequestError),
    #[error("the access token's key may only read")]
    UnauthorizedCaller,
    #[error("the request's key is not registered for its kind, or is revoked")]
    UnauthorizedAuthor,
    #[error(transparent)]
    Governance(GovernanceError),
    #[error("expires_at has passed")]
    Expired,
    #[error("the request was not found")]
    Absent,
}

impl Handlers {
    /// Returns the member whose share the submissions of `caller` use.
    pub(super) fn find_submitting_member(&self, caller: Caller) -> Option<MemberId> {
        match caller.role {
            role if role.is_read_only() => None,
            Role::Candidate => {
                Some(self.context.get_membership().find_own_member().unwrap_or_default())
            }
            _ => caller.member,
        }
    }
}

impl Session {
    pub fn new(handlers: Arc<Handlers>, caller: Caller) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        let source = handlers.find_submitting_member(caller).map(Source::Uncredited);
        Self {
            reply_queue: ReplyQueue::new(handlers.clone(), caller),
            lookups: LookupQueue::new(handlers.context.ledger.clone()),
            handlers,
            caller,
            source,
            peer_reporter: PeerReporter::default(),
            charged_call: Weak::new(),
            is_reported_idle: false,
            sender,
            receiver,
            order_token: Arc::default(),
            open_count: 0,
            open_bytes: 0,
            path_builder: PathBuilder::default(),
        }
    }

    /// Makes the session a stream with credit (F1). Call it before the first request.
    pub fn enable_credit(&mut self) {
        if let Some(Source::Uncredited(member)) = self.source {
            let stream = self.handlers.flow_control.open_stream(member, self.sender.clone());
            self.source = Some(Source::Stream(stream));
        }
    }

    /// Charges `call` for each decision, which holds its request, until its outcome is built.
    pub fn charge_decisions(&mut self, call: Weak<Call>) {
        self.lookups.charged_call = call.clone();
        self.charged_call = call;
    }

    pub fn handle_demand(&self, demand: Demand) {
        if let Some(Source::Stream(stream)) = self.source {
            self.handlers.flow_control.handle_demand(stream, demand);
        }
    }

    /// Returns the credit that the next response must carry, if any.
    pub fn take_credit(&mut self) -> Option<Credit> {
        let Some(Source::Stream(stream)) = self.source else { return None };
        let mut credit = self.handlers.flow_control.take_credit(stream)?;
        let context = &self.handlers.context;
        let get_own_index = || context.get_membership().find_own_index().unwrap_or_default();
        let status = context.core.get_status();
        self.peer_reporter.add_hints(&mut credit, &status, get_own_index, &mut rand::rng());
        Some(credit)
    }

    /// Returns whether the caller may submit before it takes another outcome.
    pub fn has_capacity(&self) -> bool {
        self.open_count < MAX_STREAM_REQUEST_COUNT && self.open_bytes < MAX_SESSION_BYTES
    }

    pub fn is_idle(&self) -> bool {
        self.open_count == 0
    }

    /// Tells its call whether it is idle, if that has changed.
    pub fn report_idleness(&mut self) {
        let is_idle = self.is_idle();
        if std::mem::replace(&mut self.is_reported_idle, is_idle) != is_idle
            && let Some(call) = self.charged_call.upgrade()
        {
            call.set_idle(is_idle);
        }
    }

    pub fn submit_request(&mut self, tag: u64, bytes: Bytes) {
        let ticket = self.create_ticket(tag, bytes.len());
        // A slice would keep the decoder's whole buffer alive, while only its own length is counted.
        let bytes = Bytes::copy_from_slice(&bytes);
        self.handlers.admit_request(self.caller, self.source, bytes, ticket, &mut self.lookups);
    }

    /// Answers with the certificate of `key`, or with [`Rejection::Absent`].
    pub fn look_up_request(&mut self, tag: u64, key: &RequestKey, signature: Signature) {
        // Other members' entries are read through the read budget.
        let state = self.handlers.context.ledger.get_chain_state();
        let is_own_key = self.source.is_some()
            && state.get_role(&key.client) == state.get_role(&self.caller.key);
        let (handlers, caller, ticket) =
            (self.handlers.clone(), self.caller, self.create_ticket(tag, 0));
        if !is_own_key {
            return ticket.send_decision(Decision::Rejected(Rejection::Absent));
        }
        self.lookups.look_up_key(*key, 0, move |lookup| {
            let recorded = handlers.attach_head(lookup.and_then(RequestLookup::get_position));
            ticket.send_decision(match recorded {
                Some((position, head)) if handlers.check_read_access(caller).is_ok() => {
                    Decision::Found { signature, position, head }
                }
                _ => Decision::Rejected(Rejection::Absent),
            });
        });
    }

    /// Waits for the next notice. It is cancel safe.
    pub async fn receive_notice(&mut self) -> Notice {
        let notice = self.receive_charged_notice().await;
        if let Notice::Decided(decided) = &notice {
            self.open_count -= 1;
            self.open_bytes -= decided.byte_count;
        }
        notice
    }

    /// Waits for a notice that needs no read budget, or has been charged to it.
    async fn receive_charged_notice(&mut self) -> Notice {
        let (decided, charge) = loop {
            let notice = tokio::select! {
                biased;
                () = self.lookups.continue_waiters(), if !self.lookups.is_empty() => continue,
                Some(charged) = self.reply_queue.receive_reply() => break charged,
                notice = self.receiver.recv() => notice.expect("the session holds a sender"),
            };
            let Notice::Decided(decided) = notice else { return notice };
            let kind = match decided.decision {
                Decision::RecordedUnverified { .. } | Decision::RecordedUnauthorized { .. } => {
                    ReplyKind::Resubmission
                }
                Decision::Found { .. } => ReplyKind::StreamLookup,
                // The lane has limited a `Recorded` one, or it was charged as `RecordedUnverified`.
                _ => return Notice::Decided(decided),
            };
            let max_bytes = MAX_REQUEST_BYTES.saturating_sub(decided.byte_count);
            if let Some(charged) = self.reply_queue.charge_or_queue_reply(decided, kind, max_bytes)
            {
                break charged;
            }
        };
        Notice::Decided(Decided { reply_charge: Some(charge), ..decided })
    }

    /// Waits for the next outcome of a session without credit, and returns it with its tag.
    pub async fn receive_outcome(&mut self) -> (u64, Outcome) {
        loop {
            let notice = self.receive_notice().await;
            if let Some(outcome) = self.build_outcome(notice).await {
                return outcome;
            }
        }
    }

    /// Returns the tag and the outcome that `notice` leads to, if any.
    pub async fn build_outcome(&mut self, notice: Notice) -> Option<(u64, Outcome)> {
        let Notice::Decided(Decided {
            tag,
            byte_count,
            decided_at,
            decision,
            lookup,
            reply_charge,
            latency_sample,
            ..
        }) = notice
        else {
            return None;
        };
        let charge = reply_charge.map(|charge| (charge, byte_count));
        let outcome = match decision {
            Decision::RecordedUnverified { submitted, source, position, head } => {
                let certificate = self.read_certificate(charge, position, head).await;
                let Some(certificate) = certificate.filter(|it| it.entry.request == submitted)
                else {
                    let mut ticket = self.create_ticket(tag, byte_count);
                    ticket.lookup = lookup;
                    self.handlers.queue_request(source, submitted, ticket);
                    return None;
                };
                self.handlers
                    .context
                    .core
                    .metrics
                    .admission
                    .count_outcome(AdmissionOutcome::RecordedDuplicate);
                Outcome::Recorded { submitted, certificate }
            }
            Decision::Recorded { submitted, position, head } => {
                latency_sample
                    .into_iter()
                    .for_each(|it| self.handlers.flow_control.finish_sample(it));
                let ledger = &self.handlers.context.ledger;
                let certificate = match ledger.build_cached_certificate(
                    position,
                    &head,
                    &mut self.path_builder,
                ) {
                    None => self.read_certificate(None, position, head).await,
                    cached => cached,
                };
                // Only the index vouches for `position`.
                let has_key = |it: &CommitCertificate| {
                    let (key, recorded_key) = (submitted.get_key(), it.entry.request.get_key());
                    key == recorded_key
                        || ledger.get_chain_state().registry.is_same_request(&key, &recorded_key)
                };
                match certificate.filter(has_key) {
                    Some(certificate) => Outcome::Recorded { submitted, certificate },
                    None => self.build_refusal(RefusalCause::NotReady),
                }
            }
            Decision::RecordedUnauthorized { submitted, position, head } => {
                let is_submitted = |recorded: &Request| {
                    recorded.is_entry_of(&submitted) && submitted.verify_payload().is_ok()
                };
                match self.read_certificate(charge, position, head).await {
                    Some(certificate) if is_submitted(&certificate.entry.request) => {
                        Outcome::Recorded { submitted, certificate }
                    }
                    Some(_) => Outcome::Rejected(Rejection::UnauthorizedAuthor),
                    None => self.build_refusal(RefusalCause::NotReady),
                }
            }
            Decision::Found { signature, position, head } => {
                let certificate = self.read_certificate(charge, position, head).await;
                match certificate.filter(|it| it.entry.request.get_signature() == signature) {
                    Some(certificate) => Outcome::Recorded {
                        submitted: certificate.entry.request.clone(),
                        certificate,
                    },
                    None => Outcome::Rejected(Rejection::Absent),
                }
            }
            Decision::Refused(cause) => self.build_refusal(cause),
            Decision::Rejected(rejection) => Outcome::Rejected(rejection),
        };
        if let Some(decided_at) = decided_at {
            let stages = &self.handlers.context.core.metrics.stages;
            stages.record_stage(Stage::IngressReply, decided_at.elapsed());
        }
        Some((tag, outcome))
    }

    fn create_ticket(&mut self, tag: u64, byte_count: usize) -> Ticket {
        self.open_count += 1;
        self.open_bytes += byte_count;
        let sender = Some(self.sender.clone());
        Ticket {
            arrived_at: Instant::now(),
            is_traced: false,
            latency_sample: None,
            order_token: self.order_token.clone(),
            lookup: None,
            tag,
            byte_count,
            charged_call: self.charged_call.clone(),
            sender,
        }
    }

    /// Settles `charge` with what the entry has beyond the uploaded bytes, which accompany it.
    async fn read_certificate(
        &self,
        charge: Option<(ReplyCharge, usize)>,
        position: Position,
        head: Arc<CertifiedHead>,
    ) -> Option<CommitCertificate> {
        let entry_count = self.handlers.context.core.get_status().entry_count;
        let newer_count = entry_count.max(head.header.entry_count).saturating_sub(position.0);
        let is_cached = newer_count <= CACHED_ENTRY_COUNT;
        let certificate = self.handlers.read_certificate(position, head, is_cached).await.ok()?;
        if let Some((charge, uploaded_bytes)) = charge {
            let entry_bytes =
                certificate.as_ref().map_or(0, |it| it.entry.request.as_bytes().len());
            charge.settle_cost(entry_bytes.saturating_sub(uploaded_bytes));
        }
        certificate
    }

    fn build_refusal(&self, cause: RefusalCause) -> Outcome {
        self.handlers.context.core.metrics.count_refusal(encode_refusal(cause));
        let alternatives = if cause.is_failure() { self.choose_alternatives() } else { Vec::new() };
        Outcome::Refused { cause, retry_after: cause.get_retry_delay(), alternatives }
    }

    fn choose_alternatives(&self) -> Vec<ValidatorIndex> {
        let context = &self.handlers.context;
        let own_index = context.get_membership().find_own_index().unwrap_or_default();
        choose_alternatives(&context.core.get_status(), own_index, &mut rand::rng())
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        if let Some(Source::Stream(stream)) = self.source {
            self.handlers.flow_control.close_stream(stream);
        }
    }
}

impl Ticket {
    pub fn send_decision(mut self, decision: Decision) {
        self.send_once(decision);
    }

    /// A session that has ended needs no answer.
    fn send_once(&mut self, decision: Decision) {
        if let Some(sender) = self.sender.take() {
            let retained_bytes = self.byte_count + size_of::<Notice>();
            let _ = sender.send(Notice::Decided(Decided {
                _charge: self.charged_call.upgrade().map(|it| it.retain_bytes(retained_bytes)),
                tag: self.tag,
                decided_at: self.is_traced.then(Instant::now),
                latency_sample: self.latency_sample.take(),
                byte_count: self.byte_count,
                decision,
                lookup: self.lookup,
                reply_charge: None,
            }));
        }
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.send_once(Decision::Refused(RefusalCause::Overloaded));
    }
}
