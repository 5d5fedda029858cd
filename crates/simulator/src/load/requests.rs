//! Turns an arrival into a signed request. Until a request enters a lane, only its index travels,
//! so queued payloads take no memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use kiravale_types::fixtures::{DisposableSigner, TestConsortium};
use kiravale_types::{Envelope, Request, RequestId};

use super::links::ClientId;

/// The bytes of an envelope and its signature.
pub(super) const ENVELOPE_BYTES: usize = 196;

/// The index of a request in the schedule, and its id.
pub(super) type RequestIndex = u32;

pub(super) struct RequestFactory {
    consortium: Arc<TestConsortium>,
    signers: BTreeMap<ClientId, DisposableSigner>,
    /// By payload length: an envelope with that payload's digest, and the payload.
    templates: BTreeMap<usize, (Envelope, Vec<u8>)>,
}

impl RequestFactory {
    pub(super) fn new(consortium: Arc<TestConsortium>) -> Self {
        Self { consortium, signers: BTreeMap::new(), templates: BTreeMap::new() }
    }

    pub(super) fn sign_request(
        &mut self,
        client: ClientId,
        id: u128,
        payload_bytes: usize,
    ) -> Request {
        let key = &self.consortium.client_keys[client as usize];
        let (envelope, payload) = self.templates.entry(payload_bytes).or_insert_with(|| {
            let payload = vec![0; payload_bytes];
            let content = TestConsortium::build_content(0, &payload);
            (self.consortium.sign_request(0, &content).to_envelope(), payload)
        });
        (envelope.client, envelope.request_id) =
            (key.get_public_key(), RequestId(id.to_be_bytes()));
        let signer = self.signers.entry(client).or_insert_with(|| DisposableSigner::new(key));
        Request::assemble(envelope, &signer.sign(&envelope.get_signing_message()), payload)
            .expect("the payload is within the limit")
    }
}

/// Returns the index of `request`, if it is one of the schedule.
pub(super) fn find_request_index(request: &Request) -> Option<RequestIndex> {
    let id = u128::from_be_bytes(request.get_key().request_id.0);
    id.try_into().ok().filter(|_| !request.get_kind().is_system())
}
