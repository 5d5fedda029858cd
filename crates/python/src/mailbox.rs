//! The queue of events from a client's thread to Python.

use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::{Arc, Weak};
use std::{io, mem};

use kiravale_client::Error;
use parking_lot::Mutex;
use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use rustix::event::{EventfdFlags, eventfd};

use crate::runtime::OwnerProcess;
use crate::values::encode_error;

/// A Rust value that becomes a Python object once Python takes it.
pub trait Value: for<'py> IntoPyObject<'py> + Send + 'static {}

impl<T: for<'py> IntoPyObject<'py> + Send + 'static> Value for T {}

/// `EventKind` in `_operations.py` has the same numbers.
#[derive(Clone, Copy)]
pub enum EventKind {
    Result = 0,
    Error = 1,
    /// A part of the result. The call continues.
    Progress = 2,
    SigningRequest = 3,
    SigningCancelled = 4,
}

/// Its descriptor is readable while it holds events, and after its client has stopped.
#[pyclass(frozen, module = "kiravale._native")]
pub struct Mailbox(Arc<Queue>);

/// It does not keep the descriptor open.
#[derive(Clone, Default)]
pub struct EventSender(Weak<Queue>);

/// Sends the events of one call. If it is dropped before the result, that is [`Error::Closed`].
pub struct Responder(Option<EventRoute>);

/// The destination of a call's events. An ordered call starts before its event loop is known.
#[derive(Clone)]
#[pyclass(frozen, module = "kiravale._native")]
pub struct EventRoute {
    owner: OwnerProcess,
    state: Arc<Mutex<RouteState>>,
}

enum RouteState {
    Buffering(Vec<(EventKind, DeferredValue)>),
    Connected(EventSender, u64),
}

struct Queue {
    owner: OwnerProcess,
    descriptor: OwnedFd,
    state: Mutex<QueueState>,
}

#[derive(Default)]
struct QueueState {
    events: Vec<(u64, EventKind, DeferredValue)>,
    is_closed: bool,
}

type DeferredValue = Box<dyn FnOnce(Python<'_>) -> PyResult<Py<PyAny>> + Send>;

#[pymethods]
impl Mailbox {
    #[new]
    fn new() -> io::Result<Self> {
        let descriptor = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let (owner, state) = (OwnerProcess::get_current(), Mutex::default());
        Ok(Self(Arc::new(Queue { owner, descriptor, state })))
    }

    fn fileno(&self) -> RawFd {
        self.0.descriptor.as_raw_fd()
    }

    fn is_closed(&self) -> bool {
        !self.0.owner.is_current() || self.0.state.lock().is_closed
    }

    fn take_events(&self, py: Python<'_>) -> PyResult<Vec<(u64, u8, Py<PyAny>)>> {
        // A child shares the descriptor, so its read would consume the parent's notification.
        self.0.owner.check_current()?;
        let events = {
            let mut state = self.0.state.lock();
            if !state.is_closed {
                // It fails only if the counter is 0 already.
                let _ = rustix::io::read(&self.0.descriptor, &mut [0; 8]);
            }
            mem::take(&mut state.events)
        };
        // An allocation can run finalizers, which may call this module, so no lock is held.
        events.into_iter().map(|(id, kind, convert)| Ok((id, kind as u8, convert(py)?))).collect()
    }
}

impl Mailbox {
    pub fn create_sender(&self) -> EventSender {
        EventSender(Arc::downgrade(&self.0))
    }
}

impl EventSender {
    pub fn send_event(&self, id: u64, kind: EventKind, value: impl Value) {
        self.update_state(|state| state.events.push((id, kind, defer_value(value))));
    }

    pub fn close_mailbox(&self) {
        self.update_state(|state| state.is_closed = true);
    }

    /// Only the first of the events that Python takes together costs a system call.
    fn update_state(&self, update: impl FnOnce(&mut QueueState)) {
        let Some(queue) = self.0.upgrade() else { return };
        let mut state = queue.state.lock();
        let was_empty = state.events.is_empty();
        update(&mut state);
        drop(state);
        if was_empty {
            // It fails only if the counter is at its maximum, which is readable too.
            let _ = rustix::io::write(&queue.descriptor, &1_u64.to_ne_bytes());
        }
    }
}

#[pymethods]
impl EventRoute {
    #[new]
    fn new() -> Self {
        let state = Arc::new(Mutex::new(RouteState::Buffering(Vec::new())));
        Self { owner: OwnerProcess::get_current(), state }
    }

    fn connect_mailbox(&self, mailbox: &Mailbox, call_id: u64) -> PyResult<()> {
        self.owner.check_current()?;
        let mut state = self.state.lock();
        let connected = RouteState::Connected(mailbox.create_sender(), call_id);
        if let RouteState::Buffering(events) = mem::replace(&mut *state, connected) {
            events.into_iter().for_each(|(kind, value)| state.send_event(kind, value));
        }
        Ok(())
    }
}

impl RouteState {
    fn send_event(&mut self, kind: EventKind, value: DeferredValue) {
        match self {
            Self::Buffering(events) => events.push((kind, value)),
            Self::Connected(sender, id) => {
                sender.update_state(|it| it.events.push((*id, kind, value)))
            }
        }
    }
}

impl Responder {
    pub fn send_progress(&self, value: impl Value) {
        self.send_event(EventKind::Progress, value);
    }

    pub fn send_result(mut self, result: Result<impl Value, Error>) {
        match result {
            Ok(value) => self.send_event(EventKind::Result, value),
            Err(error) => self.send_event(EventKind::Error, encode_error(error)),
        }
        self.0 = None;
    }

    fn send_event(&self, kind: EventKind, value: impl Value) {
        if let Some(route) = &self.0 {
            route.state.lock().send_event(kind, defer_value(value));
        }
    }
}

impl<'py> FromPyObject<'_, 'py> for Responder {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, 'py, PyAny>) -> PyResult<Self> {
        Ok(Self(Some(object.cast::<EventRoute>()?.get().clone())))
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        if self.0.is_some() {
            self.send_event(EventKind::Error, encode_error(Error::Closed));
        }
    }
}

fn defer_value(value: impl Value) -> DeferredValue {
    Box::new(|py| value.into_py_any(py))
}
