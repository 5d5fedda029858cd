//! Why a batch is sent, and its frame on a lane link.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kiravale_types::encoding::encode;
use kiravale_types::{
    Batch, BatchId, Committee, RelayAssignment, Signature, Signed, ValidatorIndex, ValidatorSet,
};

use crate::{Event, ValidatorKey};

/// The first byte of a frame to or from a relay. That of a batch is its version.
pub(crate) const RELAY_TAG: u8 = u8::MAX;

/// The purpose of one copy of a batch.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub enum Route {
    /// From the owner, or the answer to a background fetch.
    #[default]
    Direct,
    /// From the owner to a relay, or from that relay to one of the recipients (F7).
    Relay(RelayHeader),
    /// The answer to a fetch for a proposal. It precedes the other batches on a link (F4).
    Answer,
}

/// The parts of a signed [`RelayAssignment`] that the batch and the link do not imply.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RelayHeader {
    pub(crate) set_number: u64,
    pub(crate) recipients: ValidatorSet,
    signature: Signature,
}

impl RelayHeader {
    /// Signs `assignment` with `key`, which belongs to the owner of its batch.
    pub fn sign_assignment(
        assignment: RelayAssignment,
        committee: &Committee,
        key: &ValidatorKey,
    ) -> Self {
        let signed =
            key.sign_statement(assignment, committee.get_ledger_id(), assignment.batch.owner);
        Self {
            set_number: assignment.set_number,
            recipients: assignment.recipients,
            signature: signed.signature,
        }
    }

    /// Returns whether the owner has assigned `batch` to this link. The receiver is the relay if the
    /// sender is the owner, and otherwise a recipient.
    pub(crate) fn verify_assignment(
        &self,
        committee: &Committee,
        batch: BatchId,
        (sender, receiver): (ValidatorIndex, ValidatorIndex),
    ) -> bool {
        let Self { set_number, recipients, signature } = *self;
        let relay = if sender == batch.owner { receiver } else { sender };
        let body = RelayAssignment { set_number, batch, relay, recipients };
        (relay == receiver || recipients.contains(receiver))
            && committee.verify(&Signed { body, signer: batch.owner, signature })
    }
}

impl Route {
    /// Returns the event of receiving `batch` from `sender` on this route.
    pub fn build_event(self, sender: ValidatorIndex, batch: Batch) -> Event {
        match self {
            Self::Direct | Self::Answer => Event::Batch(sender, batch),
            Self::Relay(header) => Event::RelayedBatch(sender, batch, header),
        }
    }

    /// Returns the frame of `batch` on this route.
    pub fn encode_frame(self, batch: &Batch) -> Bytes {
        match self {
            Self::Direct | Self::Answer => batch.get_packed_bytes().clone(),
            Self::Relay(header) => {
                [&encode(&(RELAY_TAG, header))[..], batch.get_packed_bytes()].concat().into()
            }
        }
    }
}
