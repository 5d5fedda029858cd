//! The reassignment that no record of a stream shows yet, and a validator's statement of it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{StreamGrant, StreamId, StreamState, Writers};
use crate::{Committee, Digest, Position, PublicKey, Registry, SecretKey, Signable, Signature};

/// A grant that a quorum has approved.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Reassignment {
    /// The grant.
    pub grant: StreamGrant,
    /// The position of the last approval.
    pub position: Position,
}

/// The claim that `last` is the last reassignment of a stream among at least `end` entries.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct ReassignmentClaim {
    pub stream_id: StreamId,
    pub end: Position,
    pub last: Option<Reassignment>,
}

/// A claim with its server's signature. Only the equal claims of f + 1 validators prove it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct ReassignmentReceipt {
    pub body: ReassignmentClaim,
    pub signer: PublicKey,
    pub signature: Signature,
}

/// A reassignment whose new writers have not added their record yet.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct PendingReassignment {
    /// The position of the last approval.
    pub position: Position,
    /// The writers that the last record names. They have lost the stream.
    pub previous_writers: Writers,
}

impl Reassignment {
    /// Returns the last reassignment of the stream `id` in `registry`.
    pub fn find_last(registry: &Registry, id: &StreamId) -> Option<Self> {
        registry.get_stream_grant(id).map(|&(grant, position)| Self { grant, position })
    }
}

impl Signable for ReassignmentClaim {
    const DOMAIN: &str = "kiravale/reassignment-receipt/v1";
}

impl ReassignmentClaim {
    /// Signs the claim with a server's `key`.
    pub fn sign_claim(self, ledger_id: &Digest, key: &SecretKey) -> ReassignmentReceipt {
        let signature = key.sign(&self.get_signing_message(ledger_id));
        ReassignmentReceipt { body: self, signer: key.get_public_key(), signature }
    }

    /// Returns whether the claim shows the stream as of `end`, and not a later reassignment.
    pub fn is_before_end(&self) -> bool {
        self.last.is_none_or(|last| last.position < self.end)
    }
}

impl ReassignmentReceipt {
    /// Returns whether `signer` signed the claim for the ledger `ledger_id`.
    pub fn verify_signature(&self, ledger_id: &Digest) -> bool {
        self.signer.verify(&self.body.get_signing_message(ledger_id), &self.signature)
    }
}

impl StreamState {
    /// Returns the members that may update the stream if `last` is its last reassignment, and that
    /// reassignment if it is pending.
    pub fn describe_writers(
        &self,
        last: Option<Reassignment>,
        committee: &Committee,
    ) -> (Writers, Option<PendingReassignment>) {
        let writers = Writers::describe_set(&self.writers, committee);
        match last.filter(|last| last.grant.is_pending(last.position, self)) {
            Some(Reassignment { grant, position }) => (
                Writers::describe_set(&grant.writers, committee),
                Some(PendingReassignment { position, previous_writers: writers }),
            ),
            None => (writers, None),
        }
    }
}
