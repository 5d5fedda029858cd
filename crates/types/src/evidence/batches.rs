//! Evidence that consists of batches. It holds their summaries and at most one run of requests, so
//! it fits an entry at any batch size.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Evidence, EvidenceError, Statement, require_offense};
use crate::limits::MAX_PAYLOAD_BYTES;
use crate::{Batch, BatchSummary, Digest, Request, SignatureBatch};

/// A signed batch, and the run that holds an invalid request.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InvalidBatch {
    /// The batch.
    pub batch: Statement<BatchSummary>,
    /// The index of the run in [`BatchSummary::runs`].
    pub run_index: u32,
    /// The bytes of that run, without a detached payload.
    #[serde(with = "hex")]
    pub run: Vec<u8>,
    /// The index of the invalid request in the run.
    pub request_index: u32,
}

impl InvalidBatch {
    /// Finds the first invalid request of `batch`. It does not verify the owner's signature.
    pub fn find(batch: &Batch, ledger_id: &Digest) -> Option<Self> {
        (0..).zip(batch.iter_runs()).find_map(|(run_index, (requests, run))| {
            let mut signatures = SignatureBatch::default();
            let queued_count = requests
                .iter()
                .take_while(|request| {
                    request.queue_verification(ledger_id, &mut signatures).is_ok()
                })
                .count();
            let results = signatures.verify_each();
            let index = results.iter().position(|is_valid| !is_valid).unwrap_or(queued_count);
            (index < requests.len()).then(|| Self {
                batch: batch.to_statement(),
                run_index,
                run: run.to_vec(),
                request_index: index as u32,
            })
        })
    }

    pub(super) fn verify(&self, evidence: &Evidence) -> Result<(), EvidenceError> {
        evidence.verify_signature(&self.batch)?;
        let digests = (self.batch.body.runs.get(self.run_index as usize))
            .filter(|digests| digests.requests == Digest::hash_bytes(&self.run))
            .ok_or(EvidenceError::NoOffense("the run is not in the batch"))?;
        let (request, is_detached) =
            self.parse_request().ok_or(EvidenceError::NoOffense("the run has no such request"))?;
        let payload_digest = match digests.detached_payload {
            Some(digest) if is_detached => digest,
            _ => Digest::hash_bytes(request.get_payload()),
        };
        let mut signatures = SignatureBatch::default();
        request.queue_signatures(&mut signatures);
        let is_valid = request.get_ledger_id() == evidence.ledger_id
            && request.get_payload_digest() == payload_digest
            && signatures.verify_all();
        require_offense(!is_valid, "the request is valid")
    }

    /// Returns the request, and whether its payload is outside the run and replaced by zeros.
    fn parse_request(&self) -> Option<(Request, bool)> {
        let mut padded = self.run.clone();
        padded.resize(self.run.len() + MAX_PAYLOAD_BYTES, 0);
        let mut input = Bytes::from(padded);
        let mut requests = std::iter::from_fn(|| Request::parse_submission_prefix(&mut input).ok());
        let request = requests.nth(self.request_index as usize)?;
        Some((request, input.len() < MAX_PAYLOAD_BYTES))
    }
}

pub(super) fn verify_conflict(
    evidence: &Evidence,
    batches: &[Statement<BatchSummary>; 2],
) -> Result<(), EvidenceError> {
    let [first, second] = batches.each_ref().map(|batch| {
        let header = &batch.body.header;
        // A key has one lane, which the two batch versions can name by different numbers.
        (header.incarnation, header.sequence)
    });
    require_offense(first == second, "the batches have different sequence numbers")?;
    require_offense(batches[0].body != batches[1].body, "the batches are equal")?;
    batches.iter().try_for_each(|batch| evidence.verify_signature(batch))
}
