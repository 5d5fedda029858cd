//! The outcome of a check whose data may not have arrived yet.

pub(crate) type Readiness<T> = Result<T, NotReady>;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum NotReady {
    /// Data is missing, and is being fetched or verified.
    Pending,
    /// The check can never pass.
    Invalid,
}

/// Fails permanently unless `condition` holds.
pub(crate) fn require_condition(condition: bool) -> Readiness<()> {
    if condition { Ok(()) } else { Err(NotReady::Invalid) }
}
