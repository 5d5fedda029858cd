//! `kiravale._native`, which binds [`kiravale_client::Client`] for the package in `clients/python`.
//!
//! No thread of this module takes the GIL or holds a Python object, and no function waits for the
//! network. Results and signing requests go to a [`mailbox::Mailbox`], for whose descriptor Python
//! waits. Signals, green threads, event loops and interpreter exit so work as with a socket.
//!
//! `_native.pyi` declares the interface.

mod batch;
mod call_queue;
mod callbacks;
mod client;
mod key_signer;
mod mailbox;
mod runtime;
mod subscription;
mod values;

#[pyo3::pymodule(gil_used = true)]
mod _native {
    #[pymodule_export]
    use crate::{
        callbacks::SigningRequest,
        client::Client,
        mailbox::{EventRoute, Mailbox},
        runtime::Call,
        subscription::Subscription,
    };
}
