//! Statuses that carry a retry hint.

use std::time::Duration;

use tonic::{Code, Status};
use tonic_types::{ErrorDetails, StatusExt};

const RETRY_DELAY: Duration = Duration::from_secs(2);

/// Returns a status with a `google.rpc.RetryInfo`. Over HTTP that becomes `Retry-After`.
pub(in crate::api) fn build_retry_status(code: Code, cause: impl ToString) -> Status {
    let details = ErrorDetails::with_retry_info(Some(RETRY_DELAY));
    Status::with_error_details(code, cause.to_string(), details)
}
