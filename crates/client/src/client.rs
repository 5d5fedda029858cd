//! The client of one key.

mod batches;
mod capacity;
mod chained_calls;
mod isolated_calls;
mod update_calls;

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use kiravale_types::evidence::{Evidence, Standing};
use kiravale_types::stream::{EnvelopeUpdate, StreamUpdate};
use kiravale_types::{
    CertifiedHead, CommitCertificate, Committee, EntryKind, Envelope, Position, Request,
    RequestContent, RequestId, RequestKey, Role, Timestamp, ValidatorIndex,
};
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};

pub use self::batches::{BatchCall, SubmissionBatch};
pub(crate) use self::capacity::CallPermit;
use self::capacity::Capacity;
pub use self::capacity::compute_waiting_share;
use crate::connection::Identity;
use crate::encryption::EncryptionError;
use crate::evidence::submit_evidence;
use crate::ordering::{Admission, Chains, Dependency, PendingRow, ResultSender, Scope};
use crate::reads::Reader;
use crate::submission::{Job, Recipient, SignedRecord, SubmissionTask};
use crate::validator_client::ConnectionPool;
use crate::{
    ClientConfig, Consortium, EntryRange, Error, RequestOutcome, Signer, Submission,
    ValidatorClient, ValidatorStatus,
};

/// Submits and reads with one key. Clones share connections and, in ordered mode, one order.
///
/// An absence and a timeline reflect every entry that was certified before the call, and so need a
/// quorum, unless [`ClientConfig::allow_stale`] is set.
#[derive(Clone)]
pub struct Client(Arc<Shared>);

/// What a member system records.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Record {
    /// Unique among the member's records. Submitting it again returns the original position (R2).
    pub request_id: RequestId,
    /// The kind of event.
    pub kind: EntryKind,
    /// The trade that the event belongs to. It must pass [`kiravale_types::check_trade_id`].
    pub trade_id: String,
    /// Opaque content, at most [`kiravale_types::limits::MAX_PAYLOAD_BYTES`].
    pub payload: Bytes,
    /// The id of a record of the same member that must precede this one, whichever client submits it.
    /// Until that is recorded this one is retried, and may expire. If that is rejected, this one fails with
    /// [`Error::PredecessorFailed`]. Ordered mode does not allow it.
    pub after: Option<RequestId>,
    /// Up to 8 streams that the record updates. If a condition of one fails, none changes, and the
    /// submission ends with [`Error::StreamRejected`].
    pub streams: Vec<StreamUpdate>,
    /// States that a certificate or a read has shown each expected version, and that an update without one
    /// applies to any version. Without it, an expected version above 0 must be made by the record in `after`,
    /// or follow an update of its stream in a [`SubmissionBatch`] or in ordered mode.
    pub version_observed: bool,
    /// The members and auditors for whom the payload is encrypted, besides the sender's member.
    pub recipients: Option<Vec<String>>,
    /// States that every member may read the payload. A client with [`ClientConfig::encryption_keys`]
    /// needs this or `recipients`.
    pub is_plain: bool,
}

struct Shared {
    reader: Arc<Reader>,
    /// Each job holds a permit of `capacity`, which bounds this queue.
    jobs: mpsc::UnboundedSender<Job>,
    capacity: Capacity,
    chains: Arc<Chains>,
    /// Makes calls wait for `capacity` in the order of their chain. Otherwise later records could
    /// hold every permit while they wait for an earlier one.
    call_order: Mutex<()>,
    /// Its channel closes with the client, which ends the tasks of its updates.
    lifetime: watch::Sender<()>,
}

impl Record {
    /// Returns a record with a new UUIDv7 as its id.
    pub fn new(kind: EntryKind, trade_id: impl Into<String>, payload: impl Into<Bytes>) -> Self {
        let request_id = RequestId::generate();
        Self {
            request_id,
            kind,
            trade_id: trade_id.into(),
            payload: payload.into(),
            after: None,
            streams: Vec::new(),
            version_observed: false,
            recipients: None,
            is_plain: false,
        }
    }

    /// Replaces the id with the member's own UUID, such as a payment's UETR.
    pub fn with_request_id(self, request_id: impl Into<RequestId>) -> Self {
        Self { request_id: request_id.into(), ..self }
    }

    /// Adds `update` to [`Record::streams`].
    pub fn with_stream(mut self, update: StreamUpdate) -> Self {
        self.streams.push(update);
        self
    }

    /// Sets [`Record::version_observed`].
    pub fn with_version_observed(self) -> Self {
        Self { version_observed: true, ..self }
    }

    /// Sets [`Record::recipients`].
    pub fn with_recipients(self, names: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self { recipients: Some(names.into_iter().map(Into::into).collect()), ..self }
    }

    /// Sets [`Record::is_plain`].
    pub fn with_plain_payload(self) -> Self {
        Self { is_plain: true, ..self }
    }

    /// A forgotten `recipients` must not publish the payload of a sender that `has_encryption_key`.
    fn check_confidentiality(&self, has_encryption_key: bool) -> Result<(), EncryptionError> {
        match (&self.recipients, self.is_plain) {
            (Some(_), true) => Err(EncryptionError::PlainWithRecipients),
            (None, false) if has_encryption_key && !self.kind.is_system() => {
                Err(EncryptionError::NoRecipients)
            }
            _ => Ok(()),
        }
    }

    /// A version number identifies no record: a rival may make the one that the caller expects from its own
    /// update. `has_base` returns whether an earlier update of the same batch or order makes it.
    pub(crate) fn check_version_source(
        &self,
        has_base: impl Fn(&StreamUpdate) -> bool,
    ) -> Result<(), Error> {
        let is_stated = self.version_observed || self.after.is_some();
        match self.streams.iter().find(|it| it.expected_version > Some(0) && !has_base(it)) {
            Some(update) if !is_stated => Err(Error::VersionSource(update.name.clone())),
            _ => Ok(()),
        }
    }

    pub(crate) fn check_after(&self) -> Result<(), Error> {
        match self.after {
            Some(id) if id == self.request_id => Err(Error::After("it equals request_id")),
            Some(id) if id.is_label() => Err(Error::After("it has the form of a label")),
            _ => Ok(()),
        }
    }

    /// Sets [`Record::after`].
    pub fn with_after(self, predecessor: impl Into<RequestId>) -> Self {
        Self { after: Some(predecessor.into()), ..self }
    }
}

impl Client {
    /// Returns a client that connects on first use. Call it inside a Tokio runtime.
    pub fn new(
        consortium: Arc<Consortium>,
        signer: Arc<dyn Signer>,
        config: ClientConfig,
    ) -> Result<Self, Error> {
        let committee = consortium.get_committee();
        let home = match (config.home, consortium.get_initial_role(&signer.get_public_key())) {
            (Some(home), _) => get_member_name(&committee, home)?,
            (
                _,
                Some(
                    Role::Client { member } | Role::Governance { member } | Role::Validator(member),
                ),
            ) => &consortium.get_genesis().members[member.as_usize()].name,
            _ => &committee.get_validators()[rand::random_range(0..committee.get_size())].name,
        };
        let home = home.clone();
        let identity = Arc::new(Identity {
            consortium,
            signer,
            config,
            submission_log: Default::default(),
            dialer: Default::default(),
            last_failure: Default::default(),
            directory_cache: Default::default(),
            creation_guard: Default::default(),
        });
        Ok(Self::from_reader(Arc::new(Reader::new(ConnectionPool::new(identity, home)))))
    }

    /// Returns a client that shares only the connections of `reader`, and so keeps no other client open.
    pub(crate) fn from_reader(reader: Arc<Reader>) -> Self {
        let home = reader.pool.home.clone();
        Self::start_submitter(reader.clone(), Chains::new(reader), home)
    }

    /// Returns a client with its own queue of submissions, which go to `home` or else to this client's
    /// default. It shares this client's connections and order.
    pub fn clone_with_home(&self, home: Option<ValidatorIndex>) -> Result<Self, Error> {
        let (reader, committee) = (&self.0.reader, self.get_consortium().get_committee());
        let home = home.map_or(Ok(&reader.pool.home), |home| get_member_name(&committee, home))?;
        Ok(Self::start_submitter(reader.clone(), self.0.chains.clone(), home.clone()))
    }

    fn start_submitter(reader: Arc<Reader>, chains: Arc<Chains>, home_member: String) -> Self {
        let capacity = Capacity::new(reader.pool.identity.config.max_pending_requests);
        let (jobs, job_receiver) = mpsc::unbounded_channel();
        tokio::spawn(SubmissionTask::new(reader.clone(), home_member).run(job_receiver));
        let (call_order, lifetime) = (Mutex::new(()), watch::Sender::new(()));
        Self(Arc::new(Shared { reader, jobs, capacity, chains, call_order, lifetime }))
    }

    /// Opens and authenticates the connection to the home validator now.
    pub async fn connect(&self) -> Result<(), Error> {
        self.0.reader.pool.get_home().get_status().await.map(drop)
    }

    /// Signs and submits `record`, and retries until it is certified or can never commit. Without
    /// a quorum of validators neither can be proven, so callers should set their own timeout.
    pub async fn submit(&self, record: Record) -> Result<CommitCertificate, Error> {
        self.start_submission(record).await?.await
    }

    /// Signs and queues `record` like [`Client::submit`], without waiting for its outcome. It
    /// waits while `max_pending_requests` submissions are pending, of which those that wait for a
    /// predecessor may be three quarters. It fails only if `record` is invalid or cannot be signed: the
    /// [`Submission`] returns every other error.
    ///
    /// `docs/streams.md`, "Pipelining", states what a stream update builds on.
    pub async fn start_submission(&self, record: Record) -> Result<Submission, Error> {
        self.start_batch().add_record(record).start_submission().await
    }

    /// In ordered mode, returns the ids of the failed and refused records, in the order in which
    /// they must be submitted again. New records fail until each is submitted again or skipped.
    pub fn get_failed_request_ids(&self) -> Vec<RequestId> {
        self.0.chains.list_failed_ids()
    }

    /// In ordered mode, lists `request_id` as failed unless it is pending or recorded, so that no
    /// later record passes one that the caller could not build.
    pub fn fail_record(&self, request_id: RequestId) {
        if self.get_identity().config.is_ordered {
            self.0.chains.fail_record(request_id, None);
        }
    }

    /// In ordered mode, lets later records pass the failed ones with `request_ids`. It ignores an
    /// id that has not failed, so it has no effect on another record or on a later failure.
    pub fn skip_failed_records(&self, request_ids: &[RequestId]) {
        self.0.chains.skip_failed_records(request_ids);
    }

    /// Like [`Client::start_submission`], for a row of a file. The rows of each trade are ordered,
    /// except those with `is_recorded`, whose ids are in the ledger. Each update builds on the preceding
    /// row of its stream, and its expected version counts as observed. With `is_text`, a record whose
    /// payload differs only in its line ends is the same row.
    pub async fn start_row_submission(
        &self,
        record: Record,
        is_recorded: bool,
        is_text: bool,
    ) -> Result<Submission, Error> {
        // The id of an update may be recorded with other content, which its successors must not pass.
        if is_recorded && record.streams.is_empty() {
            let identity = self.0.reader.pool.identity.clone();
            let expected = is_text.then(|| Box::new((record.clone(), identity)));
            let submission = self.queue_unordered_record(record).await?;
            return Ok(Submission { record: expected, ignores_line_ends: is_text, ..submission });
        }
        self.queue_chained_record(record, Scope::Row { is_text, is_refused: false }, None).await
    }

    /// Like [`Client::start_row_submission`], for a row whose `after` is `named_row`. It may be sent before that
    /// has a result, and can never commit if that fails.
    pub async fn start_linked_row(
        &self,
        record: Record,
        is_text: bool,
        named_row: PendingRow,
    ) -> Result<Submission, Error> {
        let scope = Scope::Row { is_text, is_refused: false };
        self.queue_chained_record(record, scope, Some(named_row)).await
    }

    /// Like [`Client::start_row_submission`], for a row that is not sent. It ends like one behind a failed
    /// row of its trade, and so do the rows that follow it or build on it.
    pub async fn start_refused_row(
        &self,
        record: Record,
        is_text: bool,
    ) -> Result<Submission, Error> {
        self.queue_chained_record(record, Scope::Row { is_text, is_refused: true }, None).await
    }

    /// Queues a record without streams, as a call that the `after` of no update names.
    pub(crate) async fn queue_unordered_record(&self, record: Record) -> Result<Submission, Error> {
        record.check_after()?;
        let admission = Admission::new(self.0.chains.clone(), Arc::new(record.clone()));
        let permit = self.0.capacity.admit_plain_record(admission).await;
        Ok(self.queue_job(self.sign_record(record, Dependency::default()).await?, permit, None))
    }

    /// Submits a request that any client key has signed, with the retries of [`Client::submit`].
    /// It fails with [`Error::QueueFull`] instead of waiting.
    pub fn submit_signed(&self, request: Request) -> Submission {
        let Identity { consortium, signer, config, .. } = self.get_identity();
        let permit =
            consortium.check_author(request.get_client(), request.get_kind()).and_then(|()| {
                consortium.check_author(signer.get_public_key(), request.get_kind())?;
                request.get_kind().check_trade_id(request.get_trade_id())?;
                request.verify_payload()?;
                let after = request.get_after().filter(|it| !it.is_label());
                let wait_guard =
                    self.0.chains.wait_graph.add_call(request.get_key().request_id, after);
                let permit = self.0.capacity.try_acquire_permit(wait_guard);
                permit.ok_or(Error::QueueFull(config.max_pending_requests))
            });
        match permit {
            Ok(permit) => {
                self.queue_job(SignedRecord { request, selected_keys: None }, permit, None)
            }
            Err(error) => Submission::from_outcome(Err(error)),
        }
    }

    /// Returns the certificate of the request with `key`, or that the ledger lacks it so far. A
    /// rejected request gives [`Error::StreamRejected`].
    pub async fn get_outcome(&self, key: RequestKey) -> Result<RequestOutcome, Error> {
        self.0.reader.get_outcome(key, None).await?.check_rejection()
    }

    /// Returns the entry at `position` with its proof, or `None` if the ledger lacks it.
    pub async fn get_entry(&self, position: Position) -> Result<Option<CommitCertificate>, Error> {
        self.0.reader.get_entry(position).await
    }

    /// Reads at most `max_count` entries from `start`. The result is empty only if `max_count` is
    /// 0 or the ledger lacks the entry at `start`.
    pub async fn read_range(&self, start: Position, max_count: u32) -> Result<EntryRange, Error> {
        self.0.reader.read_range(start, max_count).await
    }

    /// Returns one validator's certified head, or `None` at height 0.
    pub async fn get_head(&self) -> Result<Option<Arc<CertifiedHead>>, Error> {
        Ok(self.read_range(Position(0), 0).await?.head)
    }

    /// Returns a head that covers every entry that anyone held a certificate for when the call
    /// began (T5). This client's later reads reflect at least that head. It needs q validators.
    pub async fn get_latest_head(&self) -> Result<Option<Arc<CertifiedHead>>, Error> {
        self.0.reader.get_latest_head().await
    }

    /// Streams every entry from `start` exactly once and in order, or with `None` only heads. It
    /// changes validators when one fails, lies or withholds. It ends only with
    /// [`Error::Unauthenticated`], once a quorum refuses the key, or with [`Error::Signer`], once it
    /// has needed a token for 60 s.
    pub fn follow(&self, start: Option<Position>) -> BoxStream<'static, Result<EntryRange, Error>> {
        self.0.reader.clone().follow(start, Arc::default())
    }

    /// Returns the status of one validator, at first the home validator.
    pub async fn get_status(&self) -> Result<ValidatorStatus, Error> {
        self.0.reader.read_any(|client| async move { client.get_status().await }).await
    }

    /// Submits `evidence` until f + 1 validators other than the accused have taken it (T2). Reads
    /// do this by themselves for a false response.
    pub async fn submit_evidence(&self, evidence: &Evidence) -> Result<Standing, Error> {
        submit_evidence(&self.0.reader.pool.identity, evidence).await
    }

    /// Returns a client that calls only `validator`, and does not retry.
    pub fn select_validator(&self, validator: ValidatorIndex) -> ValidatorClient {
        self.0.reader.pool.select_validator(validator)
    }

    /// Returns the latest error that a submission or a read has retried within the last 5 s. Report it
    /// with a timeout. It is one validator's claim, and proves nothing about an outcome.
    pub fn get_last_failure(&self) -> Option<Error> {
        self.get_identity().last_failure.get_error()
    }

    /// Returns the root of trust, with the newest validator set that any of its clients knows.
    pub fn get_consortium(&self) -> &Arc<Consortium> {
        &self.get_identity().consortium
    }

    fn get_identity(&self) -> &Identity {
        &self.0.reader.pool.identity
    }

    pub(crate) fn get_reader(&self) -> &Arc<Reader> {
        &self.0.reader
    }

    pub(crate) async fn sign_record(
        &self,
        record: Record,
        dependency: Dependency,
    ) -> Result<SignedRecord, Error> {
        let Identity { consortium, signer, config, .. } = self.get_identity();
        record.check_after()?;
        record.check_confidentiality(!config.encryption_keys.is_empty())?;
        let mut streams = self.resolve_updates(&record).await?;
        consortium.check_author(signer.get_public_key(), record.kind)?;
        record.kind.check_trade_id(&record.trade_id)?;
        if streams.iter().any(|update| update.expected_version.is_none()) {
            Box::pin(self.guard_creations(&record, &mut streams)).await?;
        }
        let Record { request_id, kind, trade_id, payload, after, recipients, .. } = record;
        let (payload, selected_keys) = match recipients {
            Some(names) => Box::pin(self.encrypt_record(request_id, &names, payload)).await?,
            None => (payload, None),
        };
        let expires_at = Timestamp::read_system_clock().saturating_add(config.request_lifetime);
        let after = match after {
            None => dependency.after,
            Some(_) if config.is_ordered || dependency.after.is_some() => {
                return Err(Error::After("ordered mode sets it to the previous record"));
            }
            after => after,
        };
        let expires_at = signer.choose_expiry(expires_at);
        let content = RequestContent { request_id, expires_at, after, kind, trade_id, payload };
        let ledger_id = *consortium.get_ledger_id();
        let envelope =
            Envelope { streams, ..Envelope::new(ledger_id, signer.get_public_key(), &content)? };
        let dependency = Dependency { after, ..dependency };
        let request = dependency.sign_request(&**signer, envelope, &content.payload).await?;
        Ok(SignedRecord { request, selected_keys })
    }

    async fn resolve_updates(&self, record: &Record) -> Result<Vec<EnvelopeUpdate>, Error> {
        if record.streams.is_empty() {
            return Ok(Vec::new());
        }
        let client = self.get_identity().signer.get_public_key();
        let key = RequestKey { client, request_id: record.request_id };
        let resolve = |committee: &_| StreamUpdate::resolve_all(&record.streams, committee, &key);
        Box::pin(self.resolve_member_names(resolve)).await
    }

    fn queue_job(
        &self,
        record: SignedRecord,
        permit: Arc<CallPermit>,
        result_sender: Option<Box<ResultSender>>,
    ) -> Submission {
        let (caller, submission) = Submission::open_channel();
        // If the submitter is gone, dropping the job resolves the submission to `Error::Closed`.
        let _ =
            self.0.jobs.send(Job::new(record, Recipient::Caller(caller, permit, result_sender)));
        submission
    }
}

impl std::fmt::Debug for Client {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Client").field("chains", &self.0.chains).finish_non_exhaustive()
    }
}

fn get_member_name(committee: &Committee, validator: ValidatorIndex) -> Result<&String, Error> {
    let member = committee.get_validators().get(validator.as_usize());
    let build_error = || Error::new_unavailable(validator, "index is not in the validator set");
    Ok(&member.ok_or_else(build_error)?.name)
}
