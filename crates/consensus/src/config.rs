//! A validator's identity and the protocol's timing parameters.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use kiravale_types::{Batch, BatchHeader, Committee, MemberId, Request, ValidatorIndex};

use crate::policy::{MAX_PACING_INTERVAL, PACED_VALIDATOR_COUNT};
use crate::{TermLength, ValidatorKey};

/// What a validator needs at start, besides its stored state.
#[derive(Debug, Clone)]
pub struct Config {
    /// The validators of the ledger.
    pub committee: Arc<Committee>,
    /// This validator.
    pub own_index: ValidatorIndex,
    /// Its private key.
    pub key: ValidatorKey,
    /// `Genesis::lane_quota_bytes`.
    pub lane_quota_bytes: usize,
    /// Random bytes that are fresh at each start (D3, D4).
    pub start_nonce: [u8; 16],
    /// The timing parameters.
    pub parameters: Parameters,
}

/// Timing parameters. Safety depends only on `term_length` being the same on all validators.
#[derive(Debug, Clone)]
pub struct Parameters {
    /// Abort optimistic mode and never sign Match, which keeps the whole ledger in BFT mode (S3).
    /// It costs a third more latency, so it is off by default; turn it on to measure plain BFT
    /// or to hold BFT mode during an investigation.
    pub pin_bft_mode: bool,
    /// F3, F7: the speed of this validator's link, which limits its grants and its copies.
    pub uplink_mbit_s: Option<NonZeroU32>,
    /// The shortest time between two announcements or proposals, with up to 31 validators.
    pub min_pacing_interval: Duration,
    /// The time between heartbeats on an idle ledger.
    pub heartbeat_interval: Duration,
    /// A1: the silence after which a sequencer or leader counts as failed.
    pub silence_timeout: Duration,
    /// F5: how long work may stay uncommitted, unless four round trips are longer.
    pub progress_timeout: Duration,
    /// A1: the silence or lag after which any validator counts as stalled.
    pub stall_timeout: Duration,
    /// S4: the observation window of a validator that has caused no abort.
    pub observation_window: Duration,
    /// How long a faulty peer is neither followed as a leader nor listened to.
    pub fault_penalty: Duration,
    /// O1: the most uncommitted blocks of a sequencer. At most [`Parameters::ACCEPT_WINDOW`].
    pub proposal_window: u64,
    /// B9. Only the simulator varies it, so that short runs cross the ends of terms.
    pub term_length: TermLength,
}

impl Config {
    pub(crate) fn get_member_id(&self) -> MemberId {
        self.committee.get_validators()[self.own_index.as_usize()].id
    }

    /// Signs a batch of the own lane, with the id that it has in `committee`.
    pub(crate) fn sign_batch(&self, header: BatchHeader, requests: &[Request]) -> Batch {
        let batch = self.key.sign_batch(header, requests, self.committee.get_ledger_id());
        batch.bind_to_set(&self.committee).expect("`header.owner` is the own member")
    }

    /// F8: each interval brings a message from every validator, so it grows with their number.
    pub(crate) fn get_min_pacing_interval(&self) -> Duration {
        let count = (self.committee.get_size() as u32).max(PACED_VALIDATOR_COUNT);
        (self.parameters.min_pacing_interval * count / PACED_VALIDATOR_COUNT)
            .min(MAX_PACING_INTERVAL)
    }
}

impl Parameters {
    /// O2: how far a validator accepts above its committed head.
    pub const ACCEPT_WINDOW: u64 = kiravale_kernel::ACCEPT_WINDOW;
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            pin_bft_mode: false,
            uplink_mbit_s: None,
            min_pacing_interval: Duration::from_millis(20),
            heartbeat_interval: Duration::from_millis(200),
            silence_timeout: Duration::from_millis(500),
            progress_timeout: Duration::from_secs(1),
            stall_timeout: Duration::from_secs(2),
            observation_window: Duration::from_secs(5),
            fault_penalty: Duration::from_secs(30),
            proposal_window: 128,
            term_length: TermLength::DEFAULT,
        }
    }
}
