//! The records of the vote log. Replaying one twice has no further effect.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kiravale_types::encoding::{decode, encode};
use kiravale_types::{Batch, Block, DecodeError, Epoch, View};

use crate::Message;

const BATCH_TAG: &[u8] = &[0];
const STATE_TAG: &[u8] = &[1];

/// One record of the vote log.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Record {
    /// A batch that this validator holds.
    Batch(Batch),
    /// Anything else.
    State(StateRecord),
}

/// A record other than a batch.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StateRecord {
    /// The start counter of a process (L1).
    Started(u64),
    /// The validator has lost state (D4).
    StateLost,
    /// The validator has rejoined, and votes only after this view (D4).
    Rejoined(Epoch, View),
    /// A block that it has built.
    Block(Arc<Block>),
    /// A verified certificate or abort certificate, or a message that carries its own vote.
    Message(Message),
}

impl From<Message> for Record {
    fn from(message: Message) -> Self {
        Self::State(StateRecord::Message(message))
    }
}

impl Record {
    /// Returns the encoding as two parts to concatenate, so that a batch is not copied.
    pub fn encode(&self) -> [Bytes; 2] {
        match self {
            Self::Batch(batch) => [Bytes::from_static(BATCH_TAG), batch.as_bytes().clone()],
            Self::State(record) => [Bytes::from_static(STATE_TAG), encode(record).into()],
        }
    }

    /// Decodes the concatenated parts.
    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        match bytes.split_at_checked(1) {
            Some((BATCH_TAG, _)) => Batch::parse(bytes.slice(1..)).map(Self::Batch),
            Some((STATE_TAG, body)) => decode(body).map(Self::State),
            _ => Err(DecodeError("vote log record has an unknown tag".to_owned())),
        }
    }
}
