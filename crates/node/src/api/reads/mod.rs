//! Reads of certified history. Each passes the budget, runs off the API thread, and returns with
//! a signed receipt (T1). A reader that is slow only delays itself.

mod budget;
mod bulk_lookup;
mod checkpoint;
mod evidence;
mod fair_share;
#[cfg(any(test, feature = "fault-injection"))]
pub(crate) mod false_history;
mod freshness;
mod linearizable;
mod reply_queue;
mod stream;
mod threads;
mod timeline;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::Stream;
use futures::future::OptionFuture;
use kiravale_consensus::Phase;
use kiravale_ledger::{LedgerReader, TradeIndex};
use kiravale_proto::{MAX_LOOKUP_ID_COUNT, PayloadFilter};
use kiravale_types::limits::MAX_REQUEST_BYTES;
use kiravale_types::receipt::{
    ReadReceipt, SearchQuery, ServedContent, ServedEntry, ServedRange, ServedSearch, SignedReceipt,
};
use kiravale_types::{
    CertifiedHead, CommitCertificate, Digest, Entry, Position, PublicKey, RequestKey, Role,
    Timestamp,
};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use self::budget::{ReadBudget, ReadClass, Reservation};
pub(super) use self::budget::{ReplyCharge, ReplyKind};
pub(super) use self::evidence::EvidenceRefusal;
use self::freshness::Freshness;
pub(super) use self::freshness::Requester;
pub(super) use self::reply_queue::ReplyQueue;
use self::threads::ReadThreads;
pub(super) use self::timeline::TimelineQuery;
use self::timeline::Timelines;
use super::Handlers;
use super::authentication::Caller;
use crate::common::config::ReadLimits;

/// The request bytes of one range, which holds at least one entry.
const MAX_RANGE_BYTES: u64 = 1 << 20;
/// What a response costs besides its entries: about the CPU time of its proof and signature.
const RESPONSE_COST_BYTES: u64 = 32 << 10;
/// A filtered range costs what is sent, but at least what is read divided by this.
const MAX_READ_AMPLIFICATION: u64 = 8;
/// A call that waits this long for its key's budget is refused. A stream waits without a limit.
const BUDGET_TIMEOUT: Duration = Duration::from_secs(1);
/// The shortest time between two responses to a follower that has reached the head.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(50);
/// How long a query waits for a later head (R3, T5).
const FRESH_HEAD_TIMEOUT: Duration = Duration::from_secs(3);
/// The core limits the rate of empty blocks, so the request for one is repeated.
const FRESH_HEAD_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// The resources of reads.
pub(super) struct ReadResources {
    budget: ReadBudget,
    freshness: Freshness,
    threads: ReadThreads,
    timelines: Timelines,
    #[cfg(any(test, feature = "fault-injection"))]
    pub false_history: false_history::FalseHistory,
}

/// Who reads, and the hash that dates the receipts.
#[derive(Debug, Clone, Copy)]
pub(super) struct ReadCall {
    pub caller: Caller,
    pub recent_head: Digest,
    /// Whether an absence or a timeline needs no linearizable head.
    pub allow_stale: bool,
}

/// The served entries. The receipt holds their head and their proofs.
pub(super) struct ReadResponse {
    pub entries: Vec<Entry>,
    pub receipt: SignedReceipt,
}

/// A reason to read later or from another validator.
#[derive(Debug, thiserror::Error)]
pub(super) enum ReadError {
    #[error("the validator set has changed; repeat the call")]
    SetChanged,
    #[error("validator is starting")]
    Starting,
    #[error("validator has lost state, and reports no absence before it has rejoined")]
    Rejoining,
    #[error("key {0} is revoked or suspended")]
    Revoked(PublicKey),
    #[error("validator cannot read its ledger")]
    Storage,
    #[error("validator has lost state, or its last vote is not committed yet")]
    NotLinearizable,
    #[error(
        "no quorum confirms that this server's ledger is current, so it could omit a certified \
         entry; retry, or set allow_stale"
    )]
    Unconfirmed,
    #[error(
        "no quorum has confirmed this server's ledger for {0} s, which exceeds its read_lease_s"
    )]
    LeaseExpired(u64),
    #[error("the ledger of this validator does not hold that entry yet")]
    Behind,
    #[error("the read budget is exhausted")]
    OverBudget,
    #[error("trade_id or known_positions is longer than 128")]
    QueryTooLarge,
    #[error("too many records of the stream follow end_position; pass a later one")]
    StreamEndTooOld,
    #[error("request_ids has {0} ids, expected at most {MAX_LOOKUP_ID_COUNT}")]
    TooManyIds(usize),
    #[error("the ledger and its trade index hold {indexed_count} entries, expected {entry_count}")]
    NotIndexed { indexed_count: u64, entry_count: u64 },
}

/// A response before it is signed.
struct Reading {
    head: Option<Arc<CertifiedHead>>,
    entries: Vec<Entry>,
    content: ServedContent,
}

impl ReadResources {
    pub fn new(limits: ReadLimits, trade_index: Arc<TradeIndex>) -> Self {
        Self {
            budget: ReadBudget::new(limits),
            freshness: Freshness::new(limits.lease_duration),
            threads: ReadThreads::new(),
            timelines: Timelines::new(trade_index),
            #[cfg(any(test, feature = "fault-injection"))]
            false_history: Default::default(),
        }
    }
}

impl ReadResponse {
    /// Returns the served head, or `None` at height 0.
    pub fn get_head(&self) -> Option<&Arc<CertifiedHead>> {
        self.receipt.body.head.as_ref()
    }

    /// Returns the result of a look-up, or `None` if it found nothing.
    pub fn build_certificate(&self) -> Option<CommitCertificate> {
        let ServedContent::Entry(served) = &self.receipt.body.content else { return None };
        let (entry, head) = (self.entries.first()?.clone(), self.get_head()?.clone());
        Some(CommitCertificate::new(entry, served.merkle_path.clone(), head))
    }

    /// Returns the claim of a timeline or of an absence.
    pub fn get_search(&self) -> Option<&ServedSearch> {
        let ServedContent::Search(search) = &self.receipt.body.content else { return None };
        Some(search)
    }

    /// Returns the proof of a range, which is empty if it has no entry.
    pub fn get_range_proof(&self) -> &[Digest] {
        match &self.receipt.body.content {
            ServedContent::Range(range) => &range.proof,
            _ => &[],
        }
    }
}

impl Handlers {
    /// Looks up `key`. If it is absent and `expires_at` has passed, this waits for a later head.
    pub(super) async fn get_outcome(
        &self,
        call: ReadCall,
        key: RequestKey,
        member: Option<&str>,
        expires_at: Option<Timestamp>,
    ) -> Result<ReadResponse, ReadError> {
        self.confirm_absence(call, || self.read_outcome(call, key, member, expires_at)).await
    }

    async fn read_outcome(
        &self,
        call: ReadCall,
        key: RequestKey,
        member: Option<&str>,
        expires_at: Option<Timestamp>,
    ) -> Result<ReadResponse, ReadError> {
        let class = match call.caller.role {
            Role::Auditor => ReadClass::Bulk,
            _ => ReadClass::Essential,
        };
        let mut reservation = self.reserve_call(call, class, MAX_REQUEST_BYTES as u64).await?;
        let deadline = Instant::now() + FRESH_HEAD_TIMEOUT;
        let passed_expiry = expires_at.filter(|&time| time < self.context.clock.read_block_time());
        let mut head_changes = self.head_changes.subscribe();
        loop {
            let charge = self
                .reads
                .budget
                .charge_reply(call.caller.into(), ReplyKind::OutcomeQuery, 0)
                .await;
            let rejoin_check = self.check_rejoined();
            let reading = self.find_request(key, member, class).await?;
            if class == ReadClass::Essential {
                charge.settle_cost((reading.count_cost_bytes() - RESPONSE_COST_BYTES) as usize);
            }
            reservation.settle_cost(reading.count_cost_bytes());
            if reading.entries.is_empty() {
                rejoin_check?;
            }
            let head_time = reading.head.as_ref().map(|head| head.header.timestamp);
            let is_final =
                !reading.entries.is_empty() || passed_expiry.is_none() || head_time > passed_expiry;
            if is_final || Instant::now() >= deadline {
                return self.sign_reading(call, reading);
            }
            self.context.core.request_fresh_head();
            let _ = timeout(FRESH_HEAD_RETRY_INTERVAL, head_changes.changed()).await;
        }
    }

    pub(super) async fn get_entry(
        &self,
        call: ReadCall,
        position: Position,
    ) -> Result<ReadResponse, ReadError> {
        self.confirm_absence(call, || self.read_entry(call, position)).await
    }

    async fn read_entry(
        &self,
        call: ReadCall,
        position: Position,
    ) -> Result<ReadResponse, ReadError> {
        let class = call.get_class();
        let reservation = self.reserve_call(call, class, MAX_REQUEST_BYTES as u64).await?;
        let read = move |ledger: &LedgerReader, head: &Arc<CertifiedHead>| {
            let certificate = ledger.read_certificate(position, head)?;
            Ok(certificate.map_or_else(|| Reading::from_head(Some(head.clone())), Reading::from))
        };
        self.check_absence(self.serve_read(call, class, reservation, read)).await
    }

    pub(super) async fn read_range(
        &self,
        call: ReadCall,
        start: Position,
        max_count: u64,
    ) -> Result<ReadResponse, ReadError> {
        let (class, max_bytes) = call.estimate_range_cost(max_count);
        let read = || async move {
            let mut reservation = self.reserve_call(call, class, max_bytes).await?;
            self.serve_range(call, &mut reservation, start, max_count, &PayloadFilter::default())
                .await
        };
        match max_count {
            0 => read().await,
            _ => self.confirm_absence(call, || self.check_absence(read())).await,
        }
    }

    /// Yields the head whenever it advances and, with `start`, every entry from there. A range is
    /// read only when the consumer asks for it, so nothing is queued for a slow one.
    /// After `heartbeat_interval` without a new head, it repeats the last one.
    pub(super) fn follow_ledger(
        self: Arc<Self>,
        call: ReadCall,
        start: Option<Position>,
        filter: PayloadFilter,
        heartbeat_interval: Option<Duration>,
    ) -> impl Stream<Item = Result<ReadResponse, ReadError>> {
        let max_count = if start.is_some() { u64::MAX } else { 0 };
        let state = (self.head_changes.subscribe(), self, filter, start.unwrap_or_default(), true);
        futures::stream::try_unfold(state, move |state| async move {
            let (mut head_changes, handlers, filter, position, is_behind) = state;
            if !is_behind {
                sleep(FOLLOW_INTERVAL).await;
                tokio::select! {
                    _ = head_changes.changed() => {}
                    Some(()) = OptionFuture::from(heartbeat_interval.map(sleep)) => {}
                    () = sleep_until(call.caller.deadline.into()) => return Ok(None),
                    error = handlers.wait_for_lease_expiry(call.caller) => return Err(error),
                }
            }
            let (class, max_bytes) = call.estimate_range_cost(max_count);
            let (budget, byte_count) = (&handlers.reads.budget, RESPONSE_COST_BYTES + max_bytes);
            let mut reservation = budget.reserve_bytes(call.caller, class, byte_count).await;
            head_changes.mark_unchanged();
            let response =
                handlers.serve_range(call, &mut reservation, position, max_count, &filter).await?;
            if call.caller.deadline < std::time::Instant::now() {
                return Ok(None);
            }
            let position = Position(position.0 + response.entries.len() as u64);
            let head = response.get_head();
            let is_behind =
                max_count > 0 && head.is_some_and(|it| position.0 < it.header.entry_count);
            Ok(Some((response, (head_changes, handlers, filter, position, is_behind))))
        })
    }

    /// Runs `serve` within the budget of `caller`, a replica, and charges it for the result.
    pub(super) async fn serve_replica<E: From<ReadError>>(
        &self,
        caller: Caller,
        serve: impl Future<Output = Result<Bytes, E>>,
    ) -> Result<Bytes, E> {
        // It waits with no timeout, because a replica adapts its window to the latency.
        let reservation =
            self.reads.budget.reserve_bytes(caller, ReadClass::Bulk, RESPONSE_COST_BYTES);
        let mut reservation = reservation.await;
        self.check_read_access(caller)?;
        let response = serve.await?;
        reservation.settle_cost(RESPONSE_COST_BYTES + response.len() as u64);
        Ok(response)
    }

    /// With `is_cached`, the read runs on the calling thread, unless it would wait for the disk.
    pub(super) async fn read_certificate(
        &self,
        position: Position,
        head: Arc<CertifiedHead>,
        is_cached: bool,
    ) -> Result<Option<CommitCertificate>, ReadError> {
        if is_cached {
            match self.context.ledger.try_read_certificate(position, &head) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Ok(result?),
            }
        }
        let ledger = self.context.ledger.clone();
        let read = move || ledger.read_certificate(position, &head);
        Ok(self.reads.threads.run_read(ReadClass::Essential, read).await?)
    }

    async fn serve_range(
        &self,
        call: ReadCall,
        reservation: &mut Reservation,
        start: Position,
        max_count: u64,
        filter: &PayloadFilter,
    ) -> Result<ReadResponse, ReadError> {
        if max_count == 0 {
            return self.sign_reading(call, Reading::from_head(self.get_served_head()?));
        }
        let read = move |ledger: &LedgerReader, head: &Arc<CertifiedHead>| {
            let range = ledger.read_range(start, max_count, MAX_RANGE_BYTES, &head.header)?;
            let (subtree_hashes, proof) = (range.subtree_hashes, range.proof);
            let content = match Position(start.0 + range.entries.len() as u64) {
                end if end == start => ServedContent::Head,
                end => ServedContent::Range(ServedRange { start, end, subtree_hashes, proof }),
            };
            Ok(Reading { head: Some(head.clone()), entries: range.entries, content })
        };
        let reading = self.read_under_head(call.get_class(), read).await?;
        reservation.settle_cost(reading.count_filtered_cost_bytes(filter));
        self.sign_reading(call, reading)
    }

    /// With `member`, an absence is stated for all client keys of that member.
    async fn find_request(
        &self,
        key: RequestKey,
        member: Option<&str>,
        class: ReadClass,
    ) -> Result<Reading, ReadError> {
        let query = match member {
            None => SearchQuery::Request(key),
            // The index searches a member only through one of its client keys.
            Some(member)
                if self
                    .context
                    .ledger
                    .get_chain_state()
                    .registry
                    .is_member_client(member, &key.client) =>
            {
                SearchQuery::MemberRequest { member: member.to_owned(), request_id: key.request_id }
            }
            Some(_) => return Err(ReadError::Behind),
        };
        let Some(head) = self.get_served_head()? else {
            return Ok(Reading::from_absence(None, query));
        };
        #[cfg(any(test, feature = "fault-injection"))]
        if self.false_replies.is_enabled() {
            return Ok(Reading::from_absence(Some(head), query));
        }
        let ledger = self.context.ledger.clone();
        let read = move || {
            let certificate = ledger.read_outcome(&key, &head)?;
            Ok(certificate.map_or_else(|| Reading::from_absence(Some(head), query), Reading::from))
        };
        Ok(self.reads.threads.run_read(class, read).await?)
    }

    /// Charges `byte_count` to the read budget of `caller`, for a call that reads no entry.
    pub(super) async fn charge_call(
        &self,
        caller: Caller,
        byte_count: u64,
    ) -> Result<(), ReadError> {
        let call = ReadCall { caller, recent_head: Digest::ZERO, allow_stale: true };
        self.reserve_call(call, ReadClass::Essential, byte_count).await.map(drop)
    }

    async fn reserve_call(
        &self,
        call: ReadCall,
        class: ReadClass,
        max_bytes: u64,
    ) -> Result<Reservation, ReadError> {
        let byte_count = RESPONSE_COST_BYTES + max_bytes;
        let reservation = self
            .reads
            .budget
            .try_reserve_bytes(call.caller.into(), class, byte_count, BUDGET_TIMEOUT)
            .await;
        self.authority.check_access(call.caller)?;
        reservation.ok_or(ReadError::OverBudget)
    }

    async fn serve_read(
        &self,
        call: ReadCall,
        class: ReadClass,
        mut reservation: Reservation,
        read: impl FnOnce(&LedgerReader, &Arc<CertifiedHead>) -> io::Result<Reading> + Send + 'static,
    ) -> Result<ReadResponse, ReadError> {
        let reading = self.read_under_head(class, read).await?;
        reservation.settle_cost(reading.count_cost_bytes());
        self.sign_reading(call, reading)
    }

    /// Runs `read` under the served head, unless the ledger is empty.
    async fn read_under_head(
        &self,
        class: ReadClass,
        read: impl FnOnce(&LedgerReader, &Arc<CertifiedHead>) -> io::Result<Reading> + Send + 'static,
    ) -> Result<Reading, ReadError> {
        let Some(head) = self.get_served_head()? else { return Ok(Reading::from_head(None)) };
        let ledger = self.context.ledger.clone();
        Ok(self.reads.threads.run_read(class, move || read(&ledger, &head)).await?)
    }

    /// Verifies the proofs once more, so that no defect of the ledger makes this validator sign
    /// evidence against itself (T3).
    fn sign_reading(&self, call: ReadCall, reading: Reading) -> Result<ReadResponse, ReadError> {
        self.check_read_access(call.caller)?;
        let Reading { head, entries, content } = reading;
        let receipt = ReadReceipt { recent_head: call.recent_head, head, content };
        receipt.verify_content().map_err(io::Error::other)?;
        #[cfg(any(test, feature = "fault-injection"))]
        let (entries, receipt) =
            self.reads.false_history.falsify(&call.caller.key, entries, receipt);
        let receipt = receipt.sign(&self.context.ledger_id, &self.context.get_membership().key);
        Ok(ReadResponse { entries, receipt })
    }

    /// Returns the served head once it covers every position before `end`.
    async fn wait_for_head(&self, end: Position) -> Result<Option<Arc<CertifiedHead>>, ReadError> {
        let deadline = Instant::now() + FRESH_HEAD_TIMEOUT;
        let mut head_changes = self.head_changes.subscribe();
        loop {
            let head = self.get_served_head()?;
            if head.as_ref().map_or(0, |head| head.header.entry_count) >= end.0 {
                return Ok(head);
            }
            let _ =
                timeout_at(deadline, head_changes.changed()).await.or(Err(ReadError::Behind))?;
        }
    }

    /// Fails if `caller` has lost its role, or may have lost it longer ago than the read lease.
    pub(super) fn check_read_access(&self, caller: Caller) -> Result<(), ReadError> {
        self.authority.check_access(caller).and_then(|()| self.check_lease(caller))
    }

    /// A starting validator may hold an old backup, so it serves nothing (D3).
    pub(super) fn check_started(&self) -> Result<(), ReadError> {
        match self.context.core.get_status().phase {
            Phase::Starting => Err(ReadError::Starting),
            Phase::Rejoining | Phase::Voting | Phase::Replica => Ok(()),
        }
    }

    /// Must precede the read behind a claim of absence. A lost vote may have committed a block that no
    /// peer's head shows yet, and only the Rejoin is certain to follow that block (D4).
    fn check_rejoined(&self) -> Result<(), ReadError> {
        match self.context.core.get_status().phase {
            Phase::Starting => Err(ReadError::Starting),
            Phase::Rejoining => Err(ReadError::Rejoining),
            Phase::Voting | Phase::Replica => Ok(()),
        }
    }

    /// Returns the response of `read`, unless it has no entry and [`Self::check_rejoined`] fails.
    async fn check_absence(
        &self,
        read: impl Future<Output = Result<ReadResponse, ReadError>>,
    ) -> Result<ReadResponse, ReadError> {
        let rejoin_check = self.check_rejoined();
        let response = read.await?;
        if response.entries.is_empty() { rejoin_check.map(|()| response) } else { Ok(response) }
    }

    fn get_served_head(&self) -> Result<Option<Arc<CertifiedHead>>, ReadError> {
        self.check_started().map(|()| self.context.ledger.get_head())
    }
}

impl ReadCall {
    /// Returns the class and the most entry bytes of a range of `max_count` entries.
    fn estimate_range_cost(&self, max_count: u64) -> (ReadClass, u64) {
        let class = if max_count == 0 { ReadClass::Essential } else { self.get_class() };
        (class, max_count.saturating_mul(MAX_REQUEST_BYTES as u64).min(MAX_RANGE_BYTES))
    }

    /// Challenges are essential: auditors that exhaust the total must not make them fail.
    fn get_class(&self) -> ReadClass {
        match self.caller.role {
            Role::Validator(_) => ReadClass::Essential,
            _ => ReadClass::Bulk,
        }
    }
}

impl Reading {
    fn from_head(head: Option<Arc<CertifiedHead>>) -> Self {
        Self { head, entries: Vec::new(), content: ServedContent::Head }
    }

    fn from_absence(head: Option<Arc<CertifiedHead>>, query: SearchQuery) -> Self {
        let end = Position(head.as_ref().map_or(0, |head| head.header.entry_count));
        let content = ServedContent::Search(ServedSearch::new_empty(query, end));
        Self { content, ..Self::from_head(head) }
    }

    fn count_filtered_cost_bytes(&self, filter: &PayloadFilter) -> u64 {
        let requests = self.entries.iter().map(|entry| &entry.request);
        let omitted =
            requests.filter(|it| !filter.needs_payload(it)).map(|it| it.get_payload().len() as u64);
        let cost_bytes = self.count_cost_bytes();
        (cost_bytes - omitted.sum::<u64>()).max(cost_bytes / MAX_READ_AMPLIFICATION)
    }

    fn count_cost_bytes(&self) -> u64 {
        let entry_bytes = self.entries.iter().map(|entry| entry.request.as_bytes().len() as u64);
        RESPONSE_COST_BYTES + entry_bytes.sum::<u64>()
    }
}

/// The ledger has verified the payload, so the served leaf is the leaf.
impl From<CommitCertificate> for Reading {
    fn from(CommitCertificate { entry, merkle_path, head, .. }: CommitCertificate) -> Self {
        let leaf = entry.compute_leaf_hash();
        let served = ServedEntry { position: entry.position, leaf, merkle_path };
        Self { head: Some(head), entries: vec![entry], content: ServedContent::Entry(served) }
    }
}

/// The cause can name local paths, so it is logged and not sent.
impl From<io::Error> for ReadError {
    fn from(error: io::Error) -> Self {
        tracing::error!(%error, "cannot read the ledger for a client");
        Self::Storage
    }
}

#[cfg(test)]
mod tests {
    use kiravale_types::fixtures::TestConsortium;
    use kiravale_types::{Height, limits};

    use super::*;

    #[test]
    fn omitted_payloads_cost_at_most_an_eighth_of_their_length() {
        const DEFAULT_BUDGET_BYTES_PER_S: u64 = 500_000_000 / 8;
        let consortium = TestConsortium::new(4, 1);
        let filter = PayloadFilter { clients: Some([].into()), ..PayloadFilter::default() };
        for (payload_bytes, expected_rates) in
            [(512, 250_000..320_000), (limits::MAX_PAYLOAD_BYTES, 1500..2000)]
        {
            let content = TestConsortium::build_content(0, &vec![0; payload_bytes]);
            let request = consortium.sign_request(0, &content);
            let entry_count = MAX_RANGE_BYTES / request.as_bytes().len() as u64;
            let entry = Entry {
                position: Position(0),
                height: Height(1),
                timestamp: Timestamp(0),
                request,
            };
            let reading =
                Reading { entries: vec![entry; entry_count as usize], ..Reading::from_head(None) };
            let rate = DEFAULT_BUDGET_BYTES_PER_S * entry_count
                / reading.count_filtered_cost_bytes(&filter);
            assert!(expected_rates.contains(&rate), "{rate} records per second");
            assert_eq!(
                reading.count_filtered_cost_bytes(&PayloadFilter::default()),
                reading.count_cost_bytes()
            );
        }
    }
}
