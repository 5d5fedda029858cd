//! The thread of one client, and the calls that run on it.

use std::future::poll_fn;
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::thread::{self, JoinHandle};
use std::{io, mem, process};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use pyo3::prelude::*;
use tokio::runtime::{Builder, EnterGuard, Handle};
use tokio::sync::oneshot;
use tokio::task::AbortHandle;

pyo3::import_exception!(kiravale.errors, ClosedError);

/// The process that created an object. A forked child lacks the client's thread, shares its sockets
/// and may have inherited a held lock, so it must neither use nor drop the object.
#[derive(Clone, Copy)]
pub struct OwnerProcess(u32);

/// A Tokio runtime on one thread. Its end drops every task, and so closes every connection.
pub struct Runtime {
    handle: Handle,
    stop_sender: oneshot::Sender<()>,
    thread: JoinHandle<()>,
}

/// A running future. Dropping it cancels the future.
#[pyclass(frozen, module = "kiravale._native")]
pub struct Call {
    owner: OwnerProcess,
    task: Mutex<Option<Task>>,
}

struct Task {
    runtime: Handle,
    abort_handle: AbortHandle,
    future: Weak<Mutex<Option<BoxFuture<'static, ()>>>>,
}

impl OwnerProcess {
    pub fn get_current() -> Self {
        Self(process::id())
    }

    pub fn is_current(self) -> bool {
        self.0 == process::id()
    }

    pub fn check_current(self) -> PyResult<()> {
        if self.is_current() {
            return Ok(());
        }
        let message =
            format!("the client belongs to process {}; create another after a fork", self.0);
        Err(ClosedError::new_err(message))
    }
}

impl Runtime {
    pub fn start_thread() -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (handle, (stop_sender, stop_receiver)) = (runtime.handle().clone(), oneshot::channel());
        let thread = thread::Builder::new().name("kiravale".to_owned()).spawn(move || {
            let _ = runtime.block_on(stop_receiver);
            runtime.shutdown_background();
        })?;
        Ok(Self { handle, stop_sender, thread })
    }

    pub fn enter_context(&self) -> EnterGuard<'_> {
        self.handle.enter()
    }

    pub fn spawn_call(&self, future: BoxFuture<'static, ()>) -> Call {
        let slot = Arc::new(Mutex::new(Some(future)));
        let future = Arc::downgrade(&slot);
        let task = self.handle.spawn(poll_fn(move |context| {
            slot.lock().as_mut().map_or(Poll::Ready(()), |future| future.poll_unpin(context))
        }));
        let task = Task { runtime: self.handle.clone(), abort_handle: task.abort_handle(), future };
        Call::new(Some(task))
    }

    /// Like [`Self::spawn_call`], but polls `future` once before it returns.
    pub fn poll_and_spawn_call(&self, mut future: BoxFuture<'static, ()>) -> Call {
        let _context = self.enter_context();
        match future.as_mut().now_or_never() {
            Some(()) => Call::new(None),
            None => self.spawn_call(future),
        }
    }

    /// Returns once every task is dropped. The thread never needs the GIL, so the caller may hold it.
    pub fn stop_thread(self) {
        drop(self.stop_sender);
        // The panic hook has reported a panic.
        let _ = self.thread.join();
    }
}

impl Call {
    fn new(task: Option<Task>) -> Self {
        Self { owner: OwnerProcess::get_current(), task: Mutex::new(task) }
    }
}

#[pymethods]
impl Call {
    /// Drops the future before it returns. After a mere abort, an immediate retry of a record could
    /// join the cancelled call and fail with it.
    pub fn cancel(&self) {
        let Some(task) = self.task.lock().take() else { return };
        if !self.owner.is_current() {
            return mem::forget(task);
        }
        if let Some(slot) = task.future.upgrade() {
            let _context = task.runtime.enter();
            *slot.lock() = None;
            task.abort_handle.abort();
        }
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.cancel();
    }
}
