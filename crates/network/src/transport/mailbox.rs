//! A channel of capacity 1 whose receiver can be replaced.

use parking_lot::Mutex;
use tokio::sync::{MutexGuard, Notify};

pub(super) struct Mailbox<T> {
    value: Mutex<Option<Box<T>>>,
    notify: Notify,
    receiver_lock: tokio::sync::Mutex<()>,
}

/// The only receiver of a [`Mailbox`].
pub(super) struct Receiver<'a, T> {
    mailbox: &'a Mailbox<T>,
    _guard: MutexGuard<'a, ()>,
}

impl<T> Default for Mailbox<T> {
    fn default() -> Self {
        Self { value: Mutex::default(), notify: Notify::new(), receiver_lock: Default::default() }
    }
}

impl<T> Mailbox<T> {
    /// Drops any value that has not been received.
    pub fn replace_value(&self, value: T) {
        *self.value.lock() = Some(Box::new(value));
        self.notify.notify_one();
    }

    /// Waits until the previous receiver has been dropped.
    pub async fn acquire_receiver(&self) -> Receiver<'_, T> {
        Receiver { mailbox: self, _guard: self.receiver_lock.lock().await }
    }
}

impl<T> Receiver<'_, T> {
    /// Cancellation loses no value.
    pub async fn receive_value(&self) -> T {
        loop {
            if let Some(value) = self.mailbox.value.lock().take() {
                return *value;
            }
            self.mailbox.notify.notified().await;
        }
    }
}
