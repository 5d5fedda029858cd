//! The client API.
//!
//! `admission`, `session` and `reads` are the handlers, in terms of ledger types. `grpc` and
//! `http` convert their arguments and results. `listener` accepts connections, and `routing`
//! authenticates their calls. The threads of consensus only move outcomes into queues; proofs are
//! built when a client reads them.

mod admission;
mod authentication;
mod client_version;
mod drain;
#[cfg(any(test, feature = "fault-injection"))]
mod false_replies;
mod flow_control;
mod governance;
mod grpc;
mod http;
mod http2;
mod limits;
mod listener;
mod lookup_queue;
mod movable_stream;
mod peer_status;
mod pending;
mod readiness;
mod reads;
mod receive_window;
mod routing;
mod session;
#[cfg(test)]
mod tests;
mod threads;
mod uploads;

use std::num::NonZeroU32;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::Stream;
use kiravale_consensus::RefusalReason;
use kiravale_ledger::{LedgerBlock, LedgerReader, TradeIndex};
use kiravale_network::Transport;
use kiravale_types::{CertifiedHead, ChainState, Committee, Digest, Request};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::task::JoinSet;

use self::flow_control::FlowControl;
use self::governance::Authority;
pub(crate) use self::listener::accept_stream;
use self::movable_stream::MovableStream;
use self::pending::PendingTable;
pub(crate) use self::readiness::{MAX_LEDGER_TIME_LEAD, check_readiness};
use self::reads::ReadResources;
pub(crate) use self::threads::ConnectionThreads;
use self::uploads::Uploads;
use crate::common::clock::WallClock;
use crate::common::config::ReadLimits;
use crate::common::core_handle::CoreHandle;
#[cfg(any(test, feature = "fault-injection"))]
use crate::common::false_history::FalseHistorySettings;
use crate::common::membership::{MembershipReceiver, OwnMembership};
use crate::common::reorder_buffer::ReorderBuffer;
use crate::common::verification::VerificationPool;
use crate::storage::ledger_thread::LedgerObserver;
use crate::sync::catch_up::Responder;

/// What the API needs from the rest of the validator.
pub struct ApiContext {
    /// The ledger that it serves.
    pub ledger_id: Digest,
    /// Its key, and the validators.
    pub membership: MembershipReceiver,
    /// The id of its data directory.
    pub directory_id: u64,
    /// Its clock.
    pub clock: Arc<WallClock>,
    /// Its ledger.
    pub ledger: LedgerReader,
    /// Its lane and status.
    pub core: CoreHandle,
    /// Verifies the signatures of requests.
    pub verification: VerificationPool,
    /// The links whose uplink the responses share. A follower has none.
    pub transport: Option<Transport>,
    /// The speed of its link, in each direction.
    pub link_mbit_s: NonZeroU32,
    /// The read budget.
    pub read_limits: ReadLimits,
    /// The index of timelines, which the API builds.
    pub trade_index: Arc<TradeIndex>,
}

/// The API server of one validator. No `notify_` method blocks or depends on a client's speed.
#[derive(Clone)]
pub struct Api(Arc<Handlers>);

struct Handlers {
    context: ApiContext,
    authority: Authority,
    catch_up_server: OnceLock<Arc<Responder>>,
    flow_control: FlowControl,
    uploads: Arc<Uploads>,
    pending: PendingTable,
    /// Of the verified requests that wait for the look-ups of their streams.
    lane_order: ReorderBuffer,
    unknown_author_permits: Arc<Semaphore>,
    /// Held for each paced verification of a token.
    verification_queue: tokio::sync::Mutex<()>,
    reads: ReadResources,
    head_changes: watch::Sender<()>,
    caught_up: Notify,
    #[cfg(any(test, feature = "fault-injection"))]
    false_replies: false_replies::FalseReplies,
}

impl ApiContext {
    pub fn get_membership(&self) -> Arc<OwnMembership> {
        self.membership.borrow().clone()
    }
}

impl Api {
    /// Returns a server that is not listening yet.
    pub fn new(context: ApiContext) -> Self {
        let membership = context.get_membership();
        let (committee, own_member) = (&membership.committee, membership.find_own_member());
        let (own_member, member_count) = (own_member.unwrap_or_default(), committee.get_size());
        Self(Arc::new(Handlers {
            authority: Authority::new(context.ledger.clone(), committee.clone()),
            catch_up_server: OnceLock::new(),
            flow_control: FlowControl::new(own_member, member_count),
            uploads: Arc::new(Uploads::new(own_member, member_count, context.link_mbit_s)),
            pending: PendingTable::default(),
            lane_order: ReorderBuffer::default(),
            unknown_author_permits: Semaphore::new(admission::MAX_UNKNOWN_AUTHOR_COUNT).into(),
            verification_queue: Default::default(),
            reads: ReadResources::new(context.read_limits, context.trade_index.clone()),
            head_changes: watch::Sender::new(()),
            caught_up: Notify::new(),
            #[cfg(any(test, feature = "fault-injection"))]
            false_replies: Default::default(),
            context,
        }))
    }

    /// Returns what the server was created with.
    pub fn get_context(&self) -> &ApiContext {
        &self.0.context
    }

    /// Starts the threads for [`Api::serve`].
    pub(crate) fn start_threads(&self) -> std::io::Result<ConnectionThreads> {
        ConnectionThreads::start(self.0.flow_control.get_thread_count())
    }

    /// Serves clients, with `wrap_stream` applied to each socket below TLS. Dropping the future
    /// closes every connection.
    pub(crate) async fn serve<S: AsyncRead + AsyncWrite + Send + Unpin + 'static>(
        self,
        threads: ConnectionThreads,
        streams: impl Stream<Item = TcpStream>,
        wrap_stream: impl Fn(MovableStream) -> S,
    ) {
        let service = grpc::GrpcService(self.0.clone());
        let connections =
            listener::accept_connections(&self.0, &threads, service, streams, wrap_stream);
        tokio::join!(connections, self.0.run_tasks(&threads));
    }

    /// Makes the linearizable reads that renew the read lease and confirm absences, with `client`. It
    /// verifies certificates, so run it off the API thread. It never returns.
    pub async fn query_latest_heads(self, client: kiravale_client::Client) {
        self.0.query_latest_heads(client).await;
    }

    /// Returns the state of the admission queue and of the clients' credit.
    pub fn get_admission_statistics(&self) -> kiravale_flow::AdmissionStatistics {
        self.0.flow_control.get_statistics()
    }

    /// Waits for [`Api::notify_next_set`].
    pub async fn wait_for_next_set(&self) {
        self.0
            .authority
            .wait_for_set_after(self.0.context.get_membership().committee.get_number())
            .await;
    }

    /// Returns the protocol of the ledger's current set, once that is later than this binary's.
    pub async fn wait_for_later_protocol(&self) -> u16 {
        self.0.authority.wait_for_later_protocol().await
    }

    /// Returns how far the timestamp of the ledger's head is ahead of this validator's clock.
    pub fn get_ledger_time_lead(&self) -> Duration {
        self.0.get_ledger_time_lead()
    }

    /// Returns why clients should use another validator now.
    pub fn check_readiness(&self) -> Result<(), &'static str> {
        self.0.check_readiness()
    }

    /// Returns the argument of the last [`Api::notify_state`].
    pub fn get_chain_state(&self) -> Arc<ChainState> {
        self.0.authority.get_state()
    }

    /// Lets `server` answer the catch-up requests of followers. Call it once.
    pub fn set_catch_up_server(&self, server: Arc<Responder>) {
        let _ = self.0.catch_up_server.set(server);
    }

    /// Returns a receiver that changes after each append to the ledger.
    pub fn subscribe_to_head(&self) -> watch::Receiver<()> {
        self.0.head_changes.subscribe()
    }

    /// Makes the clients resend every pending request, after the core that held them was dropped.
    /// Subscriptions end too, unless the new status serves reads.
    pub fn refuse_pending_requests(&self) {
        self.0.head_changes.send_replace(());
        self.0.pending.resolve_timeouts(std::time::Instant::now());
    }

    /// Answers requests that the lane did not admit (L5).
    pub fn notify_refused(&self, requests: Vec<Request>, reason: RefusalReason) {
        for request in requests {
            self.0.pending.resolve_copy(&request, session::Decision::Refused(reason.into()));
        }
    }

    /// Turns the Byzantine behavior `false_reply` on or off.
    #[cfg(any(test, feature = "fault-injection"))]
    pub fn set_false_replies(&self, is_enabled: bool) {
        self.0.false_replies.set_enabled(is_enabled);
    }

    /// Starts or ends the Byzantine behaviors `serve_false_history` and `split_view`.
    #[cfg(any(test, feature = "fault-injection"))]
    pub fn set_false_history(&self, settings: Option<FalseHistorySettings>) {
        self.0.reads.false_history.set_settings(settings);
    }
}

impl LedgerObserver for Api {
    fn notify_state(&self, state: Arc<ChainState>) {
        self.0.authority.set_state(state);
    }

    fn notify_next_set(&self, committee: Arc<Committee>) {
        self.0.authority.set_newest_set(committee);
    }

    fn notify_committed(&self, head: &Arc<CertifiedHead>, blocks: &[Arc<LedgerBlock>]) {
        self.0.pending.resolve_blocks(blocks, head, &self.0.context.core.metrics);
        self.0.head_changes.send_replace(());
    }

    fn notify_caught_up(&self) {
        self.0.caught_up.notify_one();
        self.0.head_changes.send_replace(());
    }
}

impl Handlers {
    fn get_ledger_time_lead(&self) -> Duration {
        let ledger_time = self.authority.get_state().header.timestamp;
        ledger_time.duration_since(self.context.clock.read_block_time())
    }

    fn check_readiness(&self) -> Result<(), &'static str> {
        if self.context.core.is_release_incompatible() {
            return Err("this release cannot follow the ledger; run that of the validators");
        }
        check_readiness(&self.context.core.get_status(), self.get_ledger_time_lead())?;
        self.has_lease()
            .then_some(())
            .ok_or("no quorum has confirmed its ledger within read_lease_s")
    }

    async fn track_own_member(&self) {
        let mut membership = self.context.membership.clone();
        let member = membership.wait_for(|it| it.find_own_member().is_some()).await;
        if let Some(member) = member.ok().and_then(|it| it.find_own_member()) {
            self.flow_control.set_own_member(member);
            self.uploads.set_own_member(member);
        }
    }

    /// Runs the work that belongs to no connection. It never returns.
    async fn run_tasks(self: &Arc<Self>, threads: &ConnectionThreads) {
        let mut tasks = JoinSet::new();
        for runtime in threads.iter_runtimes() {
            tasks.spawn_on(self.clone().run_flow_control(), runtime);
        }
        tokio::join!(
            tasks.join_all(),
            self.uploads.issue_permits(),
            self.track_own_member(),
            self.supervise_pending_requests(),
            self.build_trade_index()
        );
    }
}
