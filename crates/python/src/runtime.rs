//! The threads of one client, and the calls that run on them.

use std::future::poll_fn;
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::{io, mem, process};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use pyo3::prelude::*;
use tokio::runtime::{Builder, EnterGuard, Handle};
use tokio::task::AbortHandle;

pyo3::import_exception!(kiravale.errors, ClosedError);

/// One signs a batch while the other sends and verifies.
const THREAD_COUNT: usize = 2;

/// The process that created an object. A forked child lacks the client's threads, shares its sockets
/// and may have inherited a held lock, so it must neither use nor drop the object.
#[derive(Clone, Copy)]
pub struct OwnerProcess(u32);

/// Dropping it drops every task, and so closes every connection. Its threads never need the GIL, so
/// the caller may hold that while it waits for them.
pub struct Runtime(tokio::runtime::Runtime);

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
    pub fn start_threads() -> io::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(THREAD_COUNT).thread_name("kiravale").enable_all().build().map(Self)
    }

    pub fn enter_context(&self) -> EnterGuard<'_> {
        self.0.enter()
    }

    pub fn spawn_call(&self, future: BoxFuture<'static, ()>) -> Call {
        let slot = Arc::new(Mutex::new(Some(future)));
        let future = Arc::downgrade(&slot);
        let task = self.0.spawn(poll_fn(move |context| {
            slot.lock().as_mut().map_or(Poll::Ready(()), |future| future.poll_unpin(context))
        }));
        let task =
            Task { runtime: self.0.handle().clone(), abort_handle: task.abort_handle(), future };
        Call { owner: OwnerProcess::get_current(), task: Mutex::new(Some(task)) }
    }

    /// Like [`Self::spawn_call`], but polls `future` once before it returns.
    pub fn poll_and_spawn_call(&self, mut future: BoxFuture<'static, ()>) -> Call {
        let _context = self.enter_context();
        match future.as_mut().now_or_never() {
            Some(()) => Call { owner: OwnerProcess::get_current(), task: Mutex::new(None) },
            None => self.spawn_call(future),
        }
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
