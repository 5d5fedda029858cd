//! Counts of what sessions send, lose and repair.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use strum::{EnumCount, EnumIter, IntoStaticStr};

/// What a session counts. `docs/monitoring.md` defines each.
#[derive(Debug, Clone, Copy, PartialEq, Eq, EnumCount, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
#[allow(missing_docs)]
pub enum LinkEvent {
    SentChunk,
    SentByte,
    DataDatagram,
    ParityDatagram,
    TcpRecord,
    ResentChunk,
    Fallback,
    LostDatagram,
    LossBurst,
    RequestedChunk,
    SocketOverflow,
}

/// The totals of several sessions. Clones share them.
#[derive(Debug, Default, Clone)]
pub struct LinkCounters(Arc<[AtomicU64; LinkEvent::COUNT]>);

impl LinkCounters {
    /// Returns how often `event` has occurred.
    pub fn get_count(&self, event: LinkEvent) -> u64 {
        self.0[event as usize].load(Ordering::Relaxed)
    }

    pub(super) fn add_events(&self, event: LinkEvent, count: usize) {
        self.0[event as usize].fetch_add(count as u64, Ordering::Relaxed);
    }
}
