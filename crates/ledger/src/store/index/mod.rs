//! The derived indexes. The part for the blocks since the last checkpoint is a [`Memtable`]; the
//! rest is in [`Tables`] and [`Run`]s on disk.

mod clients;
mod id_times;
mod memtable;
mod records;
mod run;
mod search;
mod streams;
mod tables;

use borsh::{BorshDeserialize, BorshSerialize};
pub use clients::{ClientRecord, ClientTable, EntryKey, MemberBounds, compute_entry_keys};
pub use id_times::IdTimes;
use kiravale_types::{Height, RequestId, Timestamp};
pub use memtable::Memtable;
pub use records::TableRecords;
#[cfg(feature = "fault-injection")]
pub use run::edit_runs;
pub use run::{
    KeyHasher, MERGE_STEP_KEY_COUNT, RequestRecord, Run, RunDescriptor, RunDirectory, RunKind,
};
pub use search::{ReadMode, RunSet};
pub use tables::Tables;

/// A request key whose client is replaced by its number in the [`ClientTable`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct IndexKey {
    pub client_number: u32,
    pub request_id: RequestId,
    /// [`RequestId::get_link_hash`] of the link to the entry (R1).
    pub link_hash: [u8; 8],
}

/// Where an entry is in the block stream, with the fields of its leaf that its block holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EntryLocation {
    pub offset: u64,
    pub length: u32,
    pub height: Height,
    pub timestamp: Timestamp,
}
