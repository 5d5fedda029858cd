//! Authenticated validator transport and link emulation.
//!
//! - [`tls`]: TLS 1.3 with Ed25519 keys pinned by the genesis file.
//! - [`resolver`]: host names.
//! - [`socket`]: the TCP options of every connection, to peers and to clients.
//! - [`dialer`]: repeated connection attempts.
//! - [`task`]: a yield with no system call.
//! - `Transport` (feature `validator`, on by default): framed links between validators.
//! - `session` (the same feature): the protocol that carries a link over datagrams with parity.
//! - `handshake_limiter` (the same feature): the rate of a listener's TLS handshakes.
//! - `uplink` (the same feature): the pace and the priorities of all that a validator sends.
//! - `emulation` (feature `fault-injection`): delay, loss, partitions and bandwidth limits.

pub mod dialer;
#[cfg(feature = "fault-injection")]
pub mod emulation;
#[cfg(feature = "validator")]
pub mod handshake_limiter;
pub mod resolver;
#[cfg(feature = "validator")]
pub mod session;
pub mod socket;
pub mod task;
#[cfg(feature = "validator")]
mod timer;
pub mod tls;
#[cfg(feature = "validator")]
mod transport;
#[cfg(feature = "validator")]
pub mod uplink;

#[cfg(feature = "validator")]
pub use transport::{
    Channel, FrameHandler, Membership, Outbox, PROTOCOL_VERSION, Peer, PendingValidator, Priority,
    SYNC_PROTOCOL_VERSION, SendError, SetExchange, Transport,
};
