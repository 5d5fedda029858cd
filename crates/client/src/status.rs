//! A validator's report of its own state.

use std::ops::Deref;

use kiravale_proto::v1;
use kiravale_types::status::Status;
use kiravale_types::{DecodeError, ValidatorIndex};
use serde::Serialize;

/// The state of one validator, as it reports it. It is the only result that has no proof.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct ValidatorStatus {
    /// The validator that answered.
    pub validator: ValidatorIndex,
    /// The size of its stored ledger.
    pub ledger_bytes: u64,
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
        Ok(Self { validator, ledger_bytes: message.ledger_bytes, core: message.try_into()? })
    }
}

impl Deref for ValidatorStatus {
    type Target = Status;

    fn deref(&self) -> &Status {
        &self.core
    }
}
