//! The faults that additional clients perform. Their submissions are checked like all others, but
//! are excluded from the counts, the goodput and the latency.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use kiravale_client::{Client, Consortium, Error, ValidatorClient};
use kiravale_types::limits::MAX_PAYLOAD_BYTES;
use kiravale_types::{
    Digest, EntryKind, Envelope, Position, PublicKey, Request, RequestContent, RequestId,
    SecretKey, Timestamp, ValidatorIndex,
};
use rand::{Rng, RngExt};
use strum::VariantArray;
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until, timeout, timeout_at};

use crate::bench::Monitor;
use crate::history::{Purpose, Recorder};
use crate::load::{Participant, record_result, sample_interarrival_s};
use crate::workload::{ClientFault, FaultKind, InvalidVariant};

/// An arrival is skipped while this many operations of the fault are unfinished.
const MAX_OPERATION_COUNT: usize = 10_000;
const INVALID_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const REQUEST_LIFETIME: Duration = Duration::from_secs(3600);
const PAYLOAD_BYTES: usize = 512;

/// The additional clients of one fault.
pub(super) struct FaultClients<'a> {
    consortium: &'a Consortium,
    recorder: &'a Recorder,
    monitor: &'a Monitor,
    clients: Vec<FaultClient>,
}

struct FaultClient {
    key: SecretKey,
    client: Client,
    /// Has the same key and prefers the next validator.
    second_client: Client,
    /// Its own validator, without failover.
    validator: ValidatorClient,
}

type Operation = BoxFuture<'static, ()>;

impl<'a> FaultClients<'a> {
    pub fn new(
        participants: &[Participant],
        consortium: &'a Arc<Consortium>,
        recorder: &'a Recorder,
        monitor: &'a Monitor,
    ) -> Result<Self> {
        let validator_count = consortium.get_committee().get_size() as u16;
        let create_client = |participant: &Participant| {
            let (client, home) = (participant.create_client(consortium)?, participant.home);
            let next = ValidatorIndex((home.0 + 1) % validator_count);
            let second_client =
                Participant { home: next, ..participant.clone() }.create_client(consortium)?;
            let (key, validator) = (participant.key.clone(), client.select_validator(home));
            Ok(FaultClient { key, client, second_client, validator })
        };
        let clients = participants.iter().map(create_client).collect::<Result<_>>()?;
        Ok(Self { consortium, recorder, monitor, clients })
    }

    /// Starts operations at Poisson arrivals until `end`, and returns their number. It cancels
    /// those that are unfinished at `cancel_time`.
    pub async fn run_fault(
        &self,
        kind: &FaultKind,
        end: Instant,
        cancel_time: Instant,
        mut rng: impl Rng,
    ) -> Result<u64> {
        let (rate, min_age) = match kind {
            FaultKind::InvalidRequests { rate, .. } => (Some(*rate), Duration::ZERO),
            FaultKind::ConflictingRequests(ClientFault { rate, min_age_s })
            | FaultKind::ReplayRequests(ClientFault { rate, min_age_s })
            | FaultKind::StalledReaders(ClientFault { rate, min_age_s }) => (*rate, min_age_s.0),
            _ => bail!("clients cannot perform {}", kind.get_name()),
        };
        let mut operations = JoinSet::new();
        let mut operation_count = 0;
        let mut next_arrival = Instant::now();
        for (index, client) in self.clients.iter().cycle().enumerate() {
            if let Some(rate) = rate {
                let gap = Duration::try_from_secs_f64(sample_interarrival_s(rate.0, &mut rng));
                match gap.ok().and_then(|gap| next_arrival.checked_add(gap)) {
                    Some(time) if time < end && Instant::now() < end => next_arrival = time,
                    _ => break,
                }
                sleep_until(next_arrival.into()).await;
            } else if index == self.clients.len() {
                break;
            }
            while operations.try_join_next().is_some() {}
            if operations.len() >= MAX_OPERATION_COUNT {
                continue;
            }
            let old_entry_count = self.monitor.read_view(|view| view.get_entry_count(min_age));
            let old_position = Position(rng.random_range(0..old_entry_count.max(1)));
            operations.spawn(match kind {
                FaultKind::InvalidRequests { variants, .. } => {
                    let variants = variants.as_deref().unwrap_or(InvalidVariant::VARIANTS);
                    let variant = variants[rng.random_range(0..variants.len())];
                    let bytes = self.build_invalid_request(client, variant, &mut rng)?;
                    submit_invalid(self.recorder.clone(), client.validator.clone(), bytes).boxed()
                }
                FaultKind::ConflictingRequests(_) => {
                    self.submit_conflict(client, min_age, &mut rng)?
                }
                FaultKind::ReplayRequests(_) if old_entry_count == 0 => continue,
                FaultKind::ReplayRequests(_) => self.replay_entry(client, old_position),
                _ => stall_stream(&client.validator, old_position, end),
            });
            operation_count += 1;
        }
        sleep_until(end.into()).await;
        let wait_for_all = async { while operations.join_next().await.is_some() {} };
        _ = timeout_at((cancel_time + min_age).into(), wait_for_all).await;
        operations.shutdown().await;
        Ok(operation_count)
    }

    fn build_invalid_request(
        &self,
        client: &FaultClient,
        variant: InvalidVariant,
        rng: &mut impl Rng,
    ) -> Result<Bytes> {
        let content = build_content(RequestId::generate(), rng);
        let mut envelope =
            Envelope::new(self.get_ledger_id(), client.key.get_public_key(), &content)?;
        let mut key = client.key.clone();
        match variant {
            InvalidVariant::UnknownKey => {
                key = SecretKey::from_seed(rng.random());
                envelope.client = key.get_public_key();
            }
            InvalidVariant::OtherLedgerIdentity => envelope.ledger_id = Digest(rng.random()),
            InvalidVariant::OtherMemberIdentity => envelope.client = self.find_foreign_key(client),
            InvalidVariant::Oversized => return Ok(build_oversized_request(envelope, &key)),
            InvalidVariant::BadSignature | InvalidVariant::Truncated => {}
        }
        let mut message = envelope.get_signing_message();
        if variant == InvalidVariant::BadSignature {
            // A well-formed signature of another message costs a full verification.
            message.push(0);
        }
        let request = Request::assemble(&envelope, &key.sign(&message), &content.payload)?;
        let mut bytes = request.as_bytes().clone();
        if variant == InvalidVariant::Truncated {
            bytes.truncate(rng.random_range(1..bytes.len()));
        }
        Ok(bytes)
    }

    /// Returns a registered key of another member: a client's if there is one.
    fn find_foreign_key(&self, client: &FaultClient) -> PublicKey {
        let members = &self.consortium.get_genesis().members;
        let member = &members[usize::from(client.validator.get_validator().0 == 0)];
        member.clients.first().copied().unwrap_or(member.validator.public_key)
    }

    /// Sends two payloads with one id to two validators, `delay` apart.
    fn submit_conflict(
        &self,
        client: &FaultClient,
        delay: Duration,
        rng: &mut impl Rng,
    ) -> Result<Operation> {
        let request_id = RequestId::generate();
        let mut build_submission = |sender: &Client| {
            let content = build_content(request_id, rng);
            let request = Request::sign(self.get_ledger_id(), &client.key, &content)?;
            let (recorder, sender) = (self.recorder.clone(), sender.clone());
            anyhow::Ok(submit_valid(recorder, sender, request, Purpose::Conflicting))
        };
        let first = build_submission(&client.client)?;
        let second = build_submission(&client.second_client)?;
        Ok(futures::future::join(first, sleep(delay).then(|()| second)).map(drop).boxed())
    }

    /// Reads the entry at `position` and submits its bytes again.
    fn replay_entry(&self, client: &FaultClient, position: Position) -> Operation {
        let (recorder, client) = (self.recorder.clone(), client.client.clone());
        let replay = async move {
            let Ok(Some(certificate)) = client.get_entry(position).await else { return };
            let request = certificate.entry.request;
            if !request.get_kind().is_system() {
                submit_valid(recorder, client, request, Purpose::Replay).await;
            }
        };
        replay.boxed()
    }

    fn get_ledger_id(&self) -> Digest {
        *self.consortium.get_committee().get_ledger_id()
    }
}

/// It fails over, because the checker demands an answer to every valid request.
async fn submit_valid(recorder: Recorder, client: Client, request: Request, purpose: Purpose) {
    let pending = recorder.start_submission(&request, purpose, Instant::now());
    record_result(pending, &client.submit_signed(request).await);
}

/// It bypasses the SDK's own checks.
async fn submit_invalid(recorder: Recorder, validator: ValidatorClient, bytes: Bytes) {
    let pending = match Request::parse(bytes.clone()) {
        Ok(request) => recorder.start_submission(&request, Purpose::Invalid, Instant::now()),
        Err(_) => recorder.start_malformed_submission(&bytes, Instant::now()),
    };
    match timeout(INVALID_REQUEST_TIMEOUT, validator.submit_bytes(bytes)).await {
        Ok(Err(error @ Error::Rejected { .. })) => pending.finish_rejected(error.to_string()),
        Ok(result) => record_result(pending, &result),
        Err(_) => drop(pending),
    }
}

/// Opens an entry stream, reads one message and then holds the stream until `end`.
fn stall_stream(validator: &ValidatorClient, start: Position, end: Instant) -> Operation {
    let mut stream = validator.follow(Some(start));
    let stall = async move {
        _ = timeout_at(end.into(), stream.next()).await;
        sleep_until(end.into()).await;
    };
    stall.boxed()
}

fn build_content(request_id: RequestId, rng: &mut impl Rng) -> RequestContent {
    let mut payload = vec![0; PAYLOAD_BYTES];
    rng.fill_bytes(&mut payload);
    RequestContent {
        request_id,
        expires_at: Timestamp::read_system_clock().saturating_add(REQUEST_LIFETIME),
        after: None,
        kind: EntryKind::PaymentRelease,
        trade_id: "LC-FAULT".to_owned(),
        payload: payload.into(),
    }
}

/// Encodes a correctly signed request whose payload is one byte above the limit, which
/// [`Request::assemble`] refuses to do.
fn build_oversized_request(mut envelope: Envelope, key: &SecretKey) -> Bytes {
    let payload = vec![0; MAX_PAYLOAD_BYTES + 1];
    envelope.payload_length = payload.len() as u32;
    envelope.payload_digest = Digest::hash_bytes(&payload);
    let signature = key.sign(&envelope.get_signing_message());
    [&envelope.to_bytes()[..], &signature.0, &payload].concat().into()
}
