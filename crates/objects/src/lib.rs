//! A ledger in an S3-compatible object store, as immutable objects that only certificates vouch for.
//!
//! The interface blocks. `docs/formats.md` specifies the objects, and `journal/object-store.md` has the design.

mod bucket;
mod credentials;
mod layout;
mod reader;
mod writer;

pub use bucket::{Bucket, Location, RequestError};
pub use layout::{Completeness, Snapshot, SnapshotFiles};
pub use reader::StoredBackup;
pub use writer::BackupWriter;
