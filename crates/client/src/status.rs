//! A validator's report of its own state.

use kiravale_proto::{decode_validator_index, v1};
use kiravale_types::{AbortCause, DecodeError, Digest, Epoch, Height, Mode, ValidatorIndex, View};
use serde::Serialize;

use crate::{Phase, RefusalReason};

/// The state of one validator, as it reports it. It is the only result that has no proof.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct ValidatorStatus {
    /// The validator that answered.
    pub validator: ValidatorIndex,
    /// Whether it votes.
    pub phase: Phase,
    /// Its epoch.
    pub epoch: Epoch,
    /// The mode of `epoch`.
    pub mode: Mode,
    /// Its view, or 0 in optimistic mode.
    pub view: View,
    /// The sequencer, or the scheduled leader of `view` if that is known.
    pub leader: Option<ValidatorIndex>,
    /// The VRF seed (B6).
    pub seed: Digest,
    /// The cause of the last abort.
    pub last_abort: Option<AbortCause>,
    /// Its committed height.
    pub height: Height,
    /// The number of entries at that height.
    pub entry_count: u64,
    /// The size of its stored ledger.
    pub ledger_bytes: u64,
    /// Why it admits no request, if so.
    pub refusal: Option<RefusalReason>,
    /// The bytes that its lane's window still admits (L5).
    pub free_window_bytes: u64,
    /// One element per validator, itself included.
    pub peers: Vec<PeerStatus>,
}

/// One validator, as another observes it.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub struct PeerStatus {
    /// Whether a message arrived from it recently.
    pub is_alive: bool,
    /// The measured round trip.
    pub round_trip_ms: Option<f64>,
    /// The committed height that it last reported.
    pub height: Height,
    /// How long ago the observer committed the block above that height.
    pub lag_ms: u64,
    /// How much longer it must keep up before the observer is Ready (S2).
    pub remaining_observation_ms: u64,
}

impl ValidatorStatus {
    /// Converts the response of `validator`.
    pub fn decode_message(
        validator: ValidatorIndex,
        message: &v1::ValidatorStatus,
    ) -> Result<Self, DecodeError> {
        let sequencer = message.sequencer.map(decode_validator_index).transpose()?;
        let peers = message.peers.iter().map(|peer| PeerStatus {
            is_alive: peer.is_alive,
            round_trip_ms: peer.round_trip_ms,
            height: Height(peer.height),
            lag_ms: peer.lag_ms,
            remaining_observation_ms: peer.remaining_observation_ms,
        });
        Ok(Self {
            validator,
            phase: message.phase(),
            epoch: Epoch(message.epoch),
            mode: sequencer.map_or(Mode::Bft, |sequencer| Mode::Optimistic { sequencer }),
            view: View(message.view),
            leader: message.leader.map(decode_validator_index).transpose()?,
            seed: message.seed[..].try_into()?,
            last_abort: message.last_abort.map(TryInto::try_into).transpose()?,
            height: Height(message.height),
            entry_count: message.entry_count,
            ledger_bytes: message.ledger_bytes,
            refusal: message.refusal.map(|_| message.refusal()),
            free_window_bytes: message.free_window_bytes,
            peers: peers.collect(),
        })
    }
}
