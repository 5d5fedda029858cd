//! Valid evidence of each kind against a validator of a [`TestConsortium`].

use std::ops::Range;
use std::sync::Arc;

use super::{Evidence, InvalidBatch, Offense};
use crate::fixtures::TestConsortium;
use crate::receipt::{ReadReceipt, ServedContent, ServedRange};
use crate::{
    Batch, BatchHeader, CertifiedHead, Digest, Epoch, Incarnation, MemberId, Position, Request,
    ValidatorIndex, Vote, VoteKind,
};

impl TestConsortium {
    /// Assembles evidence against `accused`, which must be in range.
    pub fn build_evidence(&self, accused: ValidatorIndex, offense: Offense) -> Evidence {
        Evidence::new(&self.committee, accused, offense).expect("`accused` is in range")
    }

    /// Signs two notarize votes for view 1 of `epoch`.
    pub fn sign_conflicting_votes(&self, accused: ValidatorIndex, epoch: Epoch) -> Evidence {
        let votes = [1, 2].map(|byte| {
            let vote =
                Vote { kind: VoteKind::Notarize, epoch, round: 1, digest: Digest([byte; 32]) };
            self.sign(vote, accused).into()
        });
        self.build_evidence(accused, Offense::ConflictingVotes(votes))
    }

    /// Signs the first batch of the default incarnation of `owner`.
    pub fn sign_first_batch(
        &self,
        owner: ValidatorIndex,
        clearance_head: Digest,
        requests: &[Request],
    ) -> Batch {
        let (incarnation, sequence, parent) = (Incarnation::default(), 0, Digest::ZERO);
        let header =
            BatchHeader { owner: MemberId(owner.0), incarnation, sequence, parent, clearance_head };
        let key = &self.validator_keys[owner.as_usize()];
        Batch::sign(header, requests, self.committee.get_ledger_id(), key)
    }

    /// Signs two first batches.
    pub fn sign_conflicting_batches(
        &self,
        accused: ValidatorIndex,
        clearance_head: Digest,
    ) -> Evidence {
        let batches = [1, 2].map(|number| {
            let request = self.sign_request(0, &Self::build_content(number, b""));
            self.sign_first_batch(accused, clearance_head, &[request]).to_statement()
        });
        self.build_evidence(accused, Offense::ConflictingBatches(batches))
    }

    /// Signs a batch whose request is for another ledger.
    pub fn sign_invalid_batch(&self, accused: ValidatorIndex, clearance_head: Digest) -> Evidence {
        let request =
            Request::sign(Digest::ZERO, &self.client_keys[0], &Self::build_content(1, b""));
        let request = request.expect("the content is within the limits");
        let batch = self.sign_first_batch(accused, clearance_head, &[request]);
        let invalid = InvalidBatch::find(&batch, self.committee.get_ledger_id());
        self.build_evidence(
            accused,
            Offense::InvalidBatch(invalid.expect("the request is invalid")),
        )
    }

    /// Signs a receipt that serves `positions` under `head` without a proof, and echoes `head`.
    pub fn sign_false_response(
        &self,
        accused: ValidatorIndex,
        head: Arc<CertifiedHead>,
        positions: Range<u64>,
    ) -> Evidence {
        let range = ServedRange {
            start: Position(positions.start),
            end: Position(positions.end),
            subtree_hashes: vec![Digest::ZERO],
            proof: Vec::new(),
        };
        let receipt = ReadReceipt {
            recent_head: head.header.compute_hash(),
            head: Some(head.clone()),
            content: ServedContent::Range(range),
        };
        let key = &self.validator_keys[accused.as_usize()];
        let receipt = receipt.sign(self.committee.get_ledger_id(), key);
        Evidence::from_false_read(&self.committee, receipt.into(), Some(head))
    }
}
