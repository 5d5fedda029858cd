//! Why a batch is sent, and its frame on a lane link.

use borsh::BorshDeserialize;
use bytes::Bytes;
use kiravale_types::encoding::encode;
use kiravale_types::{Batch, DecodeError, ValidatorIndex, ValidatorSet};

use crate::Event;

/// The first byte of a frame for a relay. That of a batch is its version.
const RELAY_TAG: u8 = u8::MAX;

/// The purpose of one copy of a batch.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub enum Route {
    /// From the owner or a relay, for the receiver alone.
    #[default]
    Direct,
    /// From the owner, and the receiver forwards it to these validators (F7).
    Relay(ValidatorSet),
    /// The answer to a fetch for a proposal. It precedes the other batches on a link (F4).
    Answer,
}

impl Route {
    /// Returns the frame of `batch` on this route.
    pub fn encode_frame(self, batch: &Batch) -> Bytes {
        match self {
            Self::Direct | Self::Answer => batch.as_bytes().clone(),
            Self::Relay(recipients) => {
                [&encode(&(RELAY_TAG, recipients))[..], batch.as_bytes()].concat().into()
            }
        }
    }
}

/// Returns the event for a frame of [`Route::encode_frame`] that `peer` sent.
pub fn decode_lane_frame(peer: ValidatorIndex, frame: Bytes) -> Result<Event, DecodeError> {
    let Some(mut remainder) = frame.strip_prefix(&[RELAY_TAG]) else {
        return Ok(Event::Batch(peer, Batch::parse(frame)?));
    };
    let recipients = ValidatorSet::deserialize_reader(&mut remainder)?;
    Ok(Event::RelayRequest(peer, Batch::parse(frame.slice_ref(remainder))?, recipients))
}
