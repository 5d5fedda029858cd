//! Block builder, segment files, indexes and vote log.
//!
//! The crate is synchronous. `docs/formats.md` specifies the files that it writes.

mod block;
mod builder;
mod checksum;
mod damage_log;
mod error_causes;
mod file_names;
mod file_system;
mod key_table;
mod position_table;
mod prefetch;
mod storage_key;
mod store;
mod trade_index;
mod vote_log;

pub use block::{LedgerBlock, SkipReason, SkippedRequest};
pub use builder::{BlockBuilder, IdEntries, IdQuery, MemoryIndex, RequestIndex, UnknownBlock};
pub use damage_log::DamageLog;
pub use error_causes::find_os_error;
pub use file_names::{DirectoryKind, VOTE_TOKEN_FILE};
pub use file_system::{
    AppendFile, Disk, DiskFile, FileSystem, PinnedDirectory, is_irregular_file,
    measure_pending_file_operation, open_regular_file, read_from_device,
};
#[cfg(feature = "fault-injection")]
pub use file_system::{
    DiskFaults, FileFault, FileFaultGuard, FileOperation, MemoryFile, MemoryFileSystem,
    emulate_power_loss, emulate_unreadable_block,
};
pub use storage_key::{MAC_BYTES, StorageKey};
pub use store::*;
pub use trade_index::TradeIndex;
pub use vote_log::{
    LogCheck, LogChecker, LogPruner, Recovery, UnauthenticatedLog, VoteLog, VoteTracker,
};
