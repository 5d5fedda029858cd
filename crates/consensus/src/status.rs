//! A snapshot of the core for admission control and for operators.

use std::time::Duration;

use kiravale_types::{AbortCause, Digest, Epoch, Height, Mode, ValidatorIndex, View};

use crate::RefusalReason;

/// The state of one validator, as it sees itself.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Status {
    /// Whether it votes.
    pub phase: Phase,
    /// Its epoch. After an abort this is the BFT epoch, even before the handover commits.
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
    /// Why it admits no request, if so.
    pub refusal: Option<RefusalReason>,
    /// The bytes that its lane's window still admits (L5).
    pub free_window_bytes: usize,
    /// One element per validator, itself included.
    pub peers: Vec<PeerStatus>,
}

/// The stages of a validator's life.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    /// It waits for the answers of D3, or catches up to them. It must not serve clients.
    Starting,
    /// It has lost state and waits for its Rejoin entry to commit (D4).
    Rejoining,
    /// It takes part in consensus.
    Voting,
}

/// One validator, as another observes it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PeerStatus {
    /// Whether a message arrived from it within the silence timeout.
    pub is_alive: bool,
    /// The measured round trip.
    pub round_trip: Option<Duration>,
    /// The committed height that it last reported.
    pub height: Height,
    /// How long ago the observer committed the block above that height.
    pub lag: Duration,
    /// How much longer it must keep up before the observer is Ready (S2).
    pub remaining_observation: Duration,
}
