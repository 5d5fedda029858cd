//! Finds the cause of an error below any number of wrappers.

use std::error::Error;
use std::io;

use crate::ScanError;

/// Returns `error` and all its causes, outermost first.
pub(crate) fn iter_causes<'a>(
    error: &'a (dyn Error + 'static),
) -> impl Iterator<Item = &'a (dyn Error + 'static)> {
    std::iter::successors(Some(error), |&error| {
        // The `source` of these two types skips the error that they wrap.
        match (error.downcast_ref::<io::Error>(), error.downcast_ref()) {
            (Some(error), _) => error.get_ref().map(|inner| inner as &dyn Error),
            (_, Some(ScanError::Io(inner))) => Some(inner as &dyn Error),
            _ => error.source(),
        }
    })
}

/// Returns the `errno` of the system call that has caused `error`, if one has.
pub fn find_os_error(error: &(dyn Error + 'static)) -> Option<i32> {
    iter_causes(error).find_map(|cause| cause.downcast_ref::<io::Error>()?.raw_os_error())
}

/// Returns an error with `message` that counts as no damage, and keeps `cause` for [`find_os_error`].
pub(crate) fn add_context(cause: io::Error, message: String) -> io::Error {
    #[derive(Debug, thiserror::Error)]
    #[error("{0}")]
    struct ContextError(String, #[source] io::Error);

    io::Error::other(ContextError(message, cause))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn os_error_is_found_below_any_two_wrappers() {
        let wrappers: [fn(io::Error) -> io::Error; 4] = [
            std::convert::identity,
            io::Error::other,
            |error| io::Error::other(ScanError::Io(error)),
            |error| add_context(error, "context".to_owned()),
        ];
        for (inner, outer) in itertools::iproduct!(wrappers, wrappers) {
            assert_eq!(find_os_error(&outer(inner(io::Error::from_raw_os_error(24)))), Some(24));
            assert_eq!(find_os_error(&outer(inner(io::Error::other("no system call")))), None);
        }
    }
}
