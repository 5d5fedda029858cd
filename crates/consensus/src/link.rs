//! What a link delivers. Links outlive validator sets, so a frame with indexes names their set (G5).

use borsh::BorshDeserialize;
use bytes::Bytes;
use kiravale_types::encoding::{decode, encode};
use kiravale_types::{Batch, Committee, DecodeError, ValidatorIndex};

use crate::route::RELAY_TAG;
use crate::{Event, Message, RelayHeader, Route};

/// The content of an [`Event::Link`].
#[derive(Debug, Clone)]
pub enum LinkEvent {
    /// A control message of the validator set with this number.
    Message(u64, Message),
    /// A batch.
    Batch(Batch, Route),
    /// See [`Event::PeerConnected`].
    Connected,
    /// See [`Event::PeerDisconnected`].
    Disconnected,
    /// See [`Event::MessagesDelayed`].
    Delayed,
}

impl LinkEvent {
    /// Decodes a result of [`Message::encode_frame`].
    pub fn decode_control_frame(frame: &[u8]) -> Result<Self, DecodeError> {
        let (length, limit) = (frame.len(), Message::MAX_BYTES);
        if length > limit {
            return Err(DecodeError(format!(
                "message has {length} bytes, expected at most {limit}"
            )));
        }
        let (set_number, message): (u32, _) = decode(frame)?;
        Ok(Self::Message(set_number.into(), message))
    }

    /// Decodes a result of [`Route::encode_frame`].
    pub fn decode_lane_frame(frame: Bytes) -> Result<Self, DecodeError> {
        let Some(mut remainder) = frame.strip_prefix(&[RELAY_TAG]) else {
            return Ok(Self::Batch(Batch::parse(frame)?, Route::Direct));
        };
        let header = RelayHeader::deserialize_reader(&mut remainder)?;
        Ok(Self::Batch(Batch::parse(frame.slice_ref(remainder))?, Route::Relay(header)))
    }

    /// Returns the number of the set whose indexes it uses, if it uses any.
    pub(crate) fn get_set_number(&self) -> Option<u64> {
        match *self {
            Self::Message(set_number, _)
            | Self::Batch(_, Route::Relay(RelayHeader { set_number, .. })) => Some(set_number),
            _ => None,
        }
    }

    /// Computes the bytes that it occupies, roughly.
    pub(crate) fn compute_size(&self) -> usize {
        match self {
            Self::Message(_, message) => message.compute_size(),
            Self::Batch(batch, _) => size_of::<Self>() + batch.as_bytes().len(),
            _ => size_of::<Self>(),
        }
    }

    pub(crate) fn into_event(self, peer: ValidatorIndex) -> Event {
        match self {
            Self::Message(_, message) => Event::Message(peer, message),
            Self::Batch(batch, route) => route.build_event(peer, batch),
            Self::Connected => Event::PeerConnected(peer),
            Self::Disconnected => Event::PeerDisconnected(peer),
            Self::Delayed => Event::MessagesDelayed(peer),
        }
    }
}

impl Message {
    /// Returns the control frame in which a validator of `committee` sends the message.
    pub fn encode_frame(&self, committee: &Committee) -> Bytes {
        encode(&(self.get_set_number(committee) as u32, self)).into()
    }

    /// Returns the set that the message belongs to if a validator of `committee` sends it. A head or
    /// block belongs to the set that commits it, so it reaches a peer that lacks the last seal.
    pub fn get_set_number(&self, committee: &Committee) -> u64 {
        match self {
            Self::Head(head) => committee.get_set_at_height(head.header.height).get_number(),
            Self::Block(block) => committee.get_set_at_height(block.header.height).get_number(),
            _ => committee.get_number(),
        }
    }
}
