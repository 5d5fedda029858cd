//! A validator's report of its own state.

use std::ops::Deref;
use std::time::Duration;

use kiravale_proto::{decode_validator_index, v1};
use kiravale_types::status::Status;
use kiravale_types::{DecodeError, Timestamp, ValidatorIndex};
use serde::Serialize;

/// The state of one validator, as it reports it. It is the only result that has no proof.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct ValidatorStatus {
    /// The validator that answered.
    pub validator: ValidatorIndex,
    /// The version of its software, or "" if it reports none.
    pub version: String,
    /// The validators that governance has suspended.
    pub suspended: Vec<ValidatorIndex>,
    /// The sequencer that `last_abort` blames without naming it, if the validator knows it.
    pub aborted_sequencer: Option<ValidatorIndex>,
    /// The size of its stored ledger.
    pub ledger_bytes: u64,
    /// Its clock when it answered.
    pub wall_clock: Timestamp,
    /// How far the timestamp of its head is ahead of that clock.
    pub ledger_time_lead_ms: u64,
    /// That clock plus its `ledger_time_offset_s`, or `wall_clock` if it reports none.
    #[serde(skip)]
    pub block_clock: Timestamp,
    /// An opaque value that differs between two processes that run one key, or 0 if it reports none.
    #[serde(skip)]
    pub directory_id: u64,
    /// A cumulative histogram of the time from admission to commit since its start, with the
    /// bounds [`kiravale_proto::COMMIT_LATENCY_BOUNDS_MS`].
    #[serde(skip)]
    pub commit_latency_counts: Vec<u64>,
    /// The time that it takes from a request's arrival to its certificate, if it reports that.
    #[serde(skip)]
    pub latency: Option<Duration>,
    /// The state of its consensus core, whose fields are also reached through [`Deref`].
    #[serde(flatten)]
    pub core: Status,
}

impl ValidatorStatus {
    /// Converts the response of `validator`.
    pub fn decode_message(
        validator: ValidatorIndex,
        message: &v1::ValidatorStatus,
    ) -> Result<Self, DecodeError> {
        Ok(Self {
            validator,
            version: message.version.clone(),
            suspended: message
                .suspended
                .iter()
                .map(|&it| decode_validator_index(it))
                .collect::<Result<_, _>>()?,
            aborted_sequencer: message.aborted_sequencer.map(decode_validator_index).transpose()?,
            ledger_bytes: message.ledger_bytes,
            wall_clock: Timestamp(message.wall_clock_ms),
            ledger_time_lead_ms: message.ledger_time_lead_ms,
            block_clock: Timestamp(message.block_clock_ms.unwrap_or(message.wall_clock_ms)),
            directory_id: message.directory_id,
            commit_latency_counts: message.commit_latency_counts.clone(),
            latency: message.latency_ms.map(|it| Duration::from_millis(it.into())),
            core: message.try_into()?,
        })
    }
}

impl Deref for ValidatorStatus {
    type Target = Status;

    fn deref(&self) -> &Status {
        &self.core
    }
}
