//! The outcome of a check whose data may not have arrived yet.

/// The result of a check that can be repeated.
pub type Readiness<T> = Result<T, NotReady>;

/// Why a check has not passed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum NotReady {
    /// Data is missing, and is being fetched or verified.
    Pending,
    /// The check can never pass.
    Invalid,
}

/// Fails permanently unless `condition` holds.
pub fn require_condition(condition: bool) -> Readiness<()> {
    if condition { Ok(()) } else { Err(NotReady::Invalid) }
}
