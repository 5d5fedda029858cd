//! The methods of the client. Each starts a call, whose result goes to its [`Responder`].

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{self, Either};
use futures::{FutureExt, TryFutureExt, TryStreamExt};
use kiravale_client::{
    self as sdk, ClientConfig, Consortium, EncryptionKey, Error, Replica, Signer,
    SubscriptionFilter,
};
use kiravale_types::encoding::{decode, encode, format_json, parse_json};
use kiravale_types::evidence::{Evidence, Standing};
use kiravale_types::{
    Genesis, Position, PublicKey, RequestId, RequestKey, Timestamp, ValidatorIndex,
    ValidatorSetHistory,
};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use pyo3::prelude::*;

use crate::batch::submit_records;
use crate::call_queue::{CallQueue, QueuedRecords};
use crate::callbacks::{CallbackSigner, EvidenceQueue};
use crate::key_signer::KeySigner;
use crate::mailbox::{EventSender, Mailbox, Responder, Value};
use crate::runtime::{Call, ClosedError, OwnerProcess, Runtime};
use crate::subscription::Subscription;
use crate::values::{
    RecordArgument, build_value_error, decode_entry, decode_kind, encode_certificate, encode_entry,
};

#[pyclass(frozen, module = "kiravale._native")]
pub struct Client {
    owner: OwnerProcess,
    consortium: Arc<Consortium>,
    evidence: Arc<EvidenceQueue>,
    /// `None` once closed. Its holder has the GIL and runs no Python code, so nobody waits for it.
    state: Mutex<Option<OpenClient>>,
}

struct OpenClient {
    client: sdk::Client,
    runtime: Runtime,
    /// Present in ordered mode.
    call_queue: Option<Arc<CallQueue>>,
    callback_sender: EventSender,
}

/// Python has validated them.
#[derive(FromPyObject)]
#[pyo3(from_item_all)]
struct Settings<'py> {
    genesis_json: String,
    history_json: String,
    public_key: [u8; 32],
    /// Without it, signatures are requested through `callback_mailbox`.
    seed: Option<[u8; 32]>,
    callback_mailbox: Option<Bound<'py, Mailbox>>,
    home_index: Option<u16>,
    is_ordered: bool,
    request_lifetime_s: f64,
    response_timeout_s: f64,
    read_retry_period_s: f64,
    allow_stale: bool,
    max_pending_requests: usize,
    replica: Option<(String, [u8; 32])>,
    encryption_keys: Vec<[u8; 32]>,
}

#[pymethods]
impl Client {
    #[new]
    fn new(settings: Settings<'_>) -> PyResult<Self> {
        let genesis: Genesis = parse_json(&settings.genesis_json).map_err(build_value_error)?;
        let history: ValidatorSetHistory =
            parse_json(&settings.history_json).map_err(build_value_error)?;
        let committee = history.build_committee(&genesis).map_err(build_value_error)?;
        let consortium = Consortium::from_committee(genesis, committee);
        let mailbox = settings.callback_mailbox.as_ref();
        let callback_sender = mailbox.map(|it| it.get().create_sender()).unwrap_or_default();
        let signer = settings.build_signer(callback_sender.clone())?;
        let evidence = Arc::<EvidenceQueue>::default();
        let config = settings.build_config(evidence.clone());
        let call_queue = config.is_ordered.then(Arc::default);
        let runtime = Runtime::start_thread()?;
        let client = {
            let _context = runtime.enter_context();
            sdk::Client::new(consortium.clone(), signer, config).map_err(build_value_error)?
        };
        Ok(Self {
            owner: OwnerProcess::get_current(),
            consortium,
            evidence,
            state: Mutex::new(Some(OpenClient { client, runtime, call_queue, callback_sender })),
        })
    }

    fn close(&self) {
        let Some(state) = self.state.lock().take() else { return };
        if !self.owner.is_current() {
            return mem::forget(state);
        }
        state.runtime.stop_thread();
        state.callback_sender.close_mailbox();
    }

    fn take_evidence(&self) -> PyResult<Vec<Vec<u8>>> {
        self.owner.check_current()?;
        Ok(mem::take(&mut self.evidence.0.lock()))
    }

    /// Returns the certificates of the validator sets after `set_number` that the client has learned.
    fn get_set_changes(&self, set_number: u64) -> Vec<Vec<u8>> {
        if self.consortium.get_set_number() <= set_number || !self.owner.is_current() {
            return Vec::new();
        }
        self.consortium.get_committee().get_changes_after(set_number).iter().map(encode).collect()
    }

    fn submit(&self, record: RecordArgument, responder: Responder) -> PyResult<Call> {
        let state = self.get_state()?;
        let records = state.queue_records(vec![record]);
        let is_in_queue = records.is_in_queue();
        let outcome = records.start_sole_record().try_flatten();
        let call = outcome.map(|result| responder.send_result(result.map(encode_certificate)));
        Ok(match is_in_queue {
            // Otherwise each call would wait in the queue for the task of the previous one.
            true => state.runtime.poll_and_spawn_call(call.boxed()),
            false => state.runtime.spawn_call(call.boxed()),
        })
    }

    fn submit_many(&self, records: Vec<RecordArgument>, responder: Responder) -> PyResult<Call> {
        let state = self.get_state()?;
        let records = state.queue_records(records);
        Ok(state.runtime.poll_and_spawn_call(Box::pin(async {
            let result = submit_records(records, &responder).await;
            responder.send_result(result);
        })))
    }

    /// Also returns whether the record is queued already. Otherwise a progress event reports that.
    fn start_submission(
        &self,
        record: RecordArgument,
        responder: Responder,
    ) -> PyResult<(Call, bool)> {
        let state = self.get_state()?;
        let _context = state.runtime.enter_context();
        let records = state.queue_records(vec![record]);
        let mut queueing = records.start_sole_record().boxed();
        let (is_queued, queueing) = match queueing.as_mut().now_or_never() {
            Some(result) => (result.is_ok(), Either::Left(future::ready(result))),
            None => (false, Either::Right(queueing)),
        };
        let call = async move {
            let result = async {
                let submission = queueing.await?;
                if !is_queued {
                    responder.send_progress(());
                }
                submission.await
            }
            .await;
            responder.send_result(result.map(encode_certificate));
        };
        Ok((state.runtime.spawn_call(call.boxed()), is_queued))
    }

    fn fail_records(&self, records: Vec<RecordArgument>) -> PyResult<()> {
        let state = self.get_state()?;
        let _context = state.runtime.enter_context();
        drop(state.queue_records(records));
        Ok(())
    }

    fn skip_failed_records(&self, request_ids: Vec<[u8; 16]>) -> PyResult<()> {
        let state = self.get_state()?;
        let _context = state.runtime.enter_context();
        state.client.skip_failed_records(&Vec::from_iter(request_ids.into_iter().map(RequestId)));
        Ok(())
    }

    fn get_failed_request_ids(&self) -> PyResult<Vec<[u8; 16]>> {
        Ok(self.get_state()?.client.get_failed_request_ids().iter().map(|it| it.0).collect())
    }

    fn get_last_failure(&self) -> Option<String> {
        Some(self.get_state().ok()?.client.get_last_failure()?.to_string())
    }

    fn get_outcome(
        &self,
        request_id: [u8; 16],
        key: [u8; 32],
        responder: Responder,
    ) -> PyResult<Call> {
        let key = RequestKey { client: PublicKey(key), request_id: RequestId(request_id) };
        self.spawn_read(responder, async move |client| {
            Ok(client.get_outcome(key).await?.into_certificate().map(encode_certificate))
        })
    }

    fn find_request(&self, request_id: [u8; 16], responder: Responder) -> PyResult<Call> {
        self.spawn_read(responder, async move |client| {
            let certificates = client.find_request(RequestId(request_id)).await?;
            Ok(Vec::from_iter(certificates.into_iter().map(encode_certificate)))
        })
    }

    fn find_member(&self, key: [u8; 32], responder: Responder) -> PyResult<Call> {
        self.spawn_read(responder, async move |client| client.find_member(PublicKey(key)).await)
    }

    /// Only the JSON form has the attribution.
    fn attribute_certificate(
        &self,
        certificate_json: &str,
        responder: Responder,
    ) -> PyResult<Call> {
        let certificate = parse_json(certificate_json).map_err(build_value_error)?;
        self.spawn_read(responder, async |client| {
            Ok(format_json(&client.attribute_certificate(certificate).await?))
        })
    }

    fn decrypt_payload(
        &self,
        entry: (u64, u64, u64, &[u8]),
        responder: Responder,
    ) -> PyResult<Call> {
        let entry = decode_entry(entry)?;
        self.spawn_read(responder, async move |client| client.decrypt_payload(&entry).await)
    }

    fn get_entry(&self, position: u64, responder: Responder) -> PyResult<Call> {
        self.spawn_read(responder, async move |client| {
            Ok(client.get_entry(Position(position)).await?.map(encode_certificate))
        })
    }

    fn read_range(&self, start: u64, max_count: u32, responder: Responder) -> PyResult<Call> {
        self.spawn_read(responder, async move |client| {
            let range = client.read_range(Position(start), max_count).await?;
            let entries: Vec<_> = range.entries.iter().map(encode_entry).collect();
            Ok((entries, range.head.as_ref().map(encode)))
        })
    }

    fn get_head(&self, responder: Responder) -> PyResult<Call> {
        self.spawn_read(responder, async |client| Ok(client.get_head().await?.as_ref().map(encode)))
    }

    fn get_latest_head(&self, responder: Responder) -> PyResult<Call> {
        self.spawn_read(responder, async |client| {
            Ok(client.get_latest_head().await?.as_ref().map(encode))
        })
    }

    fn get_timeline(&self, trade_id: String, start: u64, responder: Responder) -> PyResult<Call> {
        self.spawn_read(responder, async move |client| {
            let mut pages = client.read_timeline(&trade_id, Position(start));
            let (mut certificates, mut end) = (Vec::new(), start);
            while let Some(page) = pages.try_next().await? {
                certificates.extend(page.entries.into_iter().map(encode_certificate));
                end = page.end.0;
            }
            Ok((certificates, end))
        })
    }

    fn get_stream(&self, name: String, responder: Responder) -> PyResult<Call> {
        self.spawn_read(responder, async move |client| {
            let status = client.get_stream(&name).await?;
            let head = status.head.as_ref().map(encode);
            let reassignment = (status.pending_reassignment)
                .map(|pending| (pending.position.0, format_json(&status.writers)));
            let last_record = status.last_record.map(encode_certificate);
            Ok((status.id.0.to_vec(), last_record, head, reassignment))
        })
    }

    fn prove_stream(&self, name: String, responder: Responder) -> PyResult<Call> {
        self.spawn_read(responder, async move |client| {
            Ok(format_json(&client.prove_stream(&name).await?.1))
        })
    }

    fn get_status(&self, responder: Responder) -> PyResult<Call> {
        self.spawn_read(responder, async |client| Ok(format_json(&client.get_status().await?)))
    }

    fn submit_evidence(&self, evidence: &[u8], responder: Responder) -> PyResult<Call> {
        let evidence: Evidence = decode(evidence).map_err(build_value_error)?;
        self.spawn_read(responder, async move |client| {
            Ok(client.submit_evidence(&evidence).await? == Standing::New)
        })
    }

    fn subscribe(
        &self,
        start: u64,
        kinds: &[u8],
        members: Vec<String>,
        stream_writer: Option<String>,
        since_ms: Option<u64>,
        until_ms: Option<u64>,
    ) -> PyResult<Subscription> {
        let kinds = kinds.iter().copied().map(decode_kind).collect::<PyResult<_>>()?;
        let (state, filter) = (self.get_state()?, SubscriptionFilter { kinds, members });
        Ok(Subscription::new(
            &state.runtime,
            state.client.clone(),
            Position(start),
            filter,
            Timestamp(since_ms.unwrap_or(0))..Timestamp(until_ms.unwrap_or(u64::MAX)),
            stream_writer,
        ))
    }

    fn receive_update(
        &self,
        subscription: &Subscription,
        index: u64,
        responder: Responder,
    ) -> PyResult<Call> {
        Ok(self.get_state()?.runtime.spawn_call(subscription.send_update(index, responder)))
    }
}

impl Client {
    fn get_state(&self) -> PyResult<MappedMutexGuard<'_, OpenClient>> {
        self.owner.check_current()?;
        MutexGuard::try_map(self.state.lock(), Option::as_mut)
            .map_err(|_| ClosedError::new_err("the client is closed"))
    }

    fn spawn_read<T: Value, F: Future<Output = Result<T, Error>> + Send + 'static>(
        &self,
        responder: Responder,
        read: impl FnOnce(sdk::Client) -> F,
    ) -> PyResult<Call> {
        let state = self.get_state()?;
        let future = read(state.client.clone()).map(|result| responder.send_result(result));
        Ok(state.runtime.spawn_call(future.boxed()))
    }
}

impl OpenClient {
    fn queue_records(&self, records: Vec<RecordArgument>) -> QueuedRecords {
        let records = records.into_iter().map(|record| record.0).collect();
        QueuedRecords::new(&self.client, records, self.call_queue.as_ref())
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.close();
    }
}

impl Settings<'_> {
    fn build_signer(&self, sender: EventSender) -> PyResult<Arc<dyn Signer>> {
        let public_key = PublicKey(self.public_key);
        Ok(match &self.seed {
            Some(seed) => Arc::new(KeySigner::new(seed, public_key).map_err(build_value_error)?),
            None => Arc::new(CallbackSigner { public_key, sender, next_request_id: 0.into() }),
        })
    }

    fn build_config(&self, evidence: Arc<EvidenceQueue>) -> ClientConfig {
        let convert_seconds = |it| Duration::try_from_secs_f64(it).unwrap_or(Duration::MAX);
        let build_replica = |(address, key)| Replica { address, public_key: PublicKey(key) };
        ClientConfig {
            home: self.home_index.map(ValidatorIndex),
            is_ordered: self.is_ordered,
            request_lifetime: convert_seconds(self.request_lifetime_s),
            response_timeout: convert_seconds(self.response_timeout_s),
            read_retry_period: convert_seconds(self.read_retry_period_s),
            allow_stale: self.allow_stale,
            max_pending_requests: self.max_pending_requests,
            replica: self.replica.clone().map(build_replica),
            encryption_keys: self
                .encryption_keys
                .iter()
                .copied()
                .map(EncryptionKey::from_bytes)
                .collect(),
            read_observer: Some(evidence),
            ..ClientConfig::default()
        }
    }
}
