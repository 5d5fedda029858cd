//! Requests that are signed before the run. Only the signature, the payload digest and any stream
//! update are stored; the rest of a request is generated again from its index when it is sent.

use std::time::Duration;

use kiravale_types::stream::EnvelopeUpdate;
use kiravale_types::{
    Digest, EntryKind, Envelope, PublicKey, Request, RequestId, RequestKey, SecretKey, Signature,
    Timestamp,
};
use kiravale_workload::Streams;
use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};
use rayon::prelude::*;

use super::Arrival;

const KINDS: [EntryKind; 3] =
    [EntryKind::LetterOfCredit, EntryKind::ShipmentHandoff, EntryKind::PaymentRelease];

/// What determines the requests, besides the schedule and the keys.
#[derive(Debug, Clone, Copy)]
pub struct RequestParameters {
    /// The ledger that the requests are for.
    pub ledger_id: Digest,
    /// Determines the payloads, the kinds and the random bits of the ids.
    pub seed: u64,
    /// The expected wall-clock time of time 0, which dates the ids and the expiry times.
    pub planned_start: Timestamp,
    /// The time from a request's arrival to its expiry.
    pub lifetime: Duration,
    /// Whether ids are UUIDv4, instead of UUIDv7 that increase with the index.
    pub has_random_ids: bool,
    /// The shares of the requests with a stream update.
    pub streams: Streams,
}

/// Derives the content of a request from its index.
pub struct RequestGenerator {
    parameters: RequestParameters,
    public_keys: Vec<PublicKey>,
}

/// The signatures of a schedule's requests.
pub struct SignedRequests {
    generator: RequestGenerator,
    signatures: Vec<(Digest, Signature)>,
    /// That of each request, or empty if the workload has no streams.
    updates: Vec<Option<EnvelopeUpdate>>,
}

impl SignedRequests {
    /// Signs every arrival with the key of its client, on all cores.
    pub fn sign(arrivals: &[Arrival], keys: &[SecretKey], parameters: RequestParameters) -> Self {
        let generator = RequestGenerator::new(keys, parameters);
        let RequestParameters { ledger_id, seed, streams, .. } = &parameters;
        let conditional_arrivals = if streams.is_enabled() { arrivals } else { &[] };
        let updates = conditional_arrivals.par_iter().enumerate().map(|(index, arrival)| {
            let key = generator.generate_key(index, arrival).0;
            streams.generate_update(ledger_id, *seed, (index, arrival), &key)
        });
        let updates: Vec<_> = updates.collect();
        let signatures = arrivals.par_iter().enumerate().map(|(index, arrival)| {
            let (mut envelope, payload) = generator.generate_content(index, arrival);
            envelope.payload_digest = Digest::hash_bytes(&payload);
            envelope.streams.extend(updates.get(index).copied().flatten());
            let signature = keys[arrival.client as usize].sign(&envelope.get_signing_message());
            (envelope.payload_digest, signature)
        });
        Self { signatures: signatures.collect(), generator, updates }
    }

    /// Builds the request for `arrival`, which must be element `index` of the signed schedule.
    pub fn build_request(&self, index: usize, arrival: &Arrival) -> Request {
        let (mut envelope, payload) = self.generator.generate_content(index, arrival);
        envelope.streams.extend(self.updates.get(index).copied().flatten());
        let (payload_digest, signature) = self.signatures[index];
        Request::assemble(&Envelope { payload_digest, ..envelope }, &signature, &payload)
            .expect("the workload's payload sizes are within the limit")
    }

    /// Returns the key of the request that [`SignedRequests::build_request`] builds.
    pub fn get_key(&self, index: usize, arrival: &Arrival) -> RequestKey {
        self.generator.generate_key(index, arrival).0
    }
}

impl RequestGenerator {
    /// Returns a generator for the clients that have `keys`.
    pub fn new(keys: &[SecretKey], parameters: RequestParameters) -> Self {
        Self { parameters, public_keys: keys.iter().map(SecretKey::get_public_key).collect() }
    }

    /// Also returns the generator for the rest of the request.
    fn generate_key(&self, index: usize, arrival: &Arrival) -> (RequestKey, SmallRng) {
        let RequestParameters { seed, planned_start, has_random_ids, .. } = self.parameters;
        let mut rng = SmallRng::seed_from_u64(seed.wrapping_add(index as u64));
        let builder = if has_random_ids {
            uuid::Builder::from_random_bytes(rng.random())
        } else {
            // The index orders the ids of one millisecond. The version and variant bits overwrite
            // parts of the three bytes before it.
            let mut counter_bytes = [0; 10];
            counter_bytes[3..7].copy_from_slice(&(index as u32).to_be_bytes());
            rng.fill_bytes(&mut counter_bytes[7..]);
            let arrival_time = planned_start.saturating_add(arrival.offset);
            uuid::Builder::from_unix_timestamp_millis(arrival_time.0, &counter_bytes)
        };
        let client = self.public_keys[arrival.client as usize];
        (RequestKey { client, request_id: RequestId::from(builder.into_uuid()) }, rng)
    }

    /// Returns the envelope, without its payload digest and streams, and the payload.
    pub fn generate_content(&self, index: usize, arrival: &Arrival) -> (Envelope, Vec<u8>) {
        let RequestParameters { ledger_id, planned_start, lifetime, .. } = self.parameters;
        let (RequestKey { client, request_id }, mut rng) = self.generate_key(index, arrival);
        let mut payload = vec![0; arrival.payload_bytes as usize];
        rng.fill_bytes(&mut payload);
        let envelope = Envelope {
            streams: Vec::new(),
            ledger_id,
            client,
            request_id,
            expires_at: planned_start.saturating_add(arrival.offset + lifetime),
            after: None,
            kind: KINDS[rng.random_range(0..KINDS.len())],
            trade_id: format!("LC-{:08}", arrival.trade_rank),
            payload_length: arrival.payload_bytes,
            payload_digest: Digest::ZERO,
        };
        (envelope, payload)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use kiravale_types::fixtures::TestConsortium;

    use super::*;
    use crate::load::Schedule;
    use crate::workload::Workload;

    #[test]
    fn rebuilt_requests_are_valid_and_distinct() {
        let consortium = TestConsortium::new(7, 70);
        let ledger_id = *consortium.committee.get_ledger_id();
        let arrivals = &Schedule::generate(&Workload::build_example()).unwrap().arrivals[..300];
        for has_random_ids in [false, true] {
            let (planned_start, lifetime) = (Timestamp(1 << 40), Duration::from_secs(20));
            let parameters = RequestParameters {
                ledger_id,
                seed: 1,
                planned_start,
                lifetime,
                has_random_ids,
                streams: Streams::default(),
            };
            let signed = SignedRequests::sign(arrivals, &consortium.client_keys, parameters);
            let (mut ids, mut digests) = (Vec::new(), HashSet::new());
            for (index, arrival) in arrivals.iter().enumerate() {
                let request = signed.build_request(index, arrival);
                request.verify(&ledger_id).unwrap();
                assert_eq!(request.get_key(), signed.get_key(index, arrival));
                assert_eq!(request.get_payload().len(), arrival.payload_bytes as usize);
                let expected_expiry = planned_start.saturating_add(arrival.offset + lifetime);
                assert_eq!(request.get_expires_at(), expected_expiry);
                assert!(digests.insert(request.get_payload_digest()));
                ids.push(request.get_key().request_id);
            }
            assert_eq!(ids.is_sorted_by(|first, second| first < second), !has_random_ids);
        }
    }
}
