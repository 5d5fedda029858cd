//! How the tasks of a link's TCP connection reach their session.

use std::future::poll_fn;
use std::io;
use std::task::Poll;

use super::{Endpoint, SessionDriver};
use crate::transport::cipher::SessionId;

/// Dropping it removes the session from its endpoint.
pub(in crate::transport) struct SessionRegistration(pub SessionHandle);

/// Its methods fail once the session is removed.
#[derive(Clone)]
pub(in crate::transport) struct SessionHandle {
    pub(super) endpoint: Endpoint,
    pub(super) index: usize,
    pub(super) id: SessionId,
}

impl SessionHandle {
    /// Applies `update`, and wakes the tasks for which that has created work.
    pub fn update_driver<T>(&self, update: impl FnOnce(&mut SessionDriver) -> T) -> io::Result<T> {
        self.access_driver(|driver| {
            let result = update(driver);
            if driver.has_work() {
                self.endpoint.wake_queue.wake_session(self.index);
            }
            driver.wake_link_tasks();
            result
        })
    }

    /// Applies `access`, which must create no work.
    pub fn access_driver<T>(&self, access: impl FnOnce(&mut SessionDriver) -> T) -> io::Result<T> {
        let mut sessions = self.endpoint.sessions.lock();
        if sessions.indexes.get(&self.id) != Some(&self.index) {
            return Err(io::ErrorKind::NotConnected.into());
        }
        Ok(access(&mut sessions.drivers[self.index]))
    }

    /// Waits until `take` returns a value, or the session fails. Only the link's task may call it.
    pub async fn wait_for<T>(
        &self,
        mut take: impl FnMut(&mut SessionDriver) -> Option<T>,
    ) -> io::Result<T> {
        poll_fn(|context| {
            self.access_driver(|driver| {
                if let Some(error) = driver.error.take() {
                    return Poll::Ready(Err(error));
                }
                driver.link_waker.get_or_insert_with(|| context.waker().clone());
                take(driver).map_or(Poll::Pending, |value| Poll::Ready(Ok(value)))
            })?
        })
        .await
    }
}

impl Drop for SessionRegistration {
    fn drop(&mut self) {
        let mut sessions = self.0.endpoint.sessions.lock();
        sessions.indexes.remove(&self.0.id);
        let _driver = sessions.drivers.remove(self.0.index);
    }
}
