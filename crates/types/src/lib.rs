//! Ledger formats, signatures, Merkle proofs and offline verification.
//!
//! Everything that is hashed or signed has one canonical encoding: [`Request`] and [`Batch`] have
//! fixed layouts that parse without a copy, and the other types use Borsh. Rule numbers such as R4
//! refer to `docs/protocol.md`.

pub mod archive;
mod batch;
mod block;
mod certificate;
mod chain_state;
pub mod checkpoint;
mod committee;
mod conduct;
mod digest;
pub mod encoding;
pub mod encrypted_payload;
pub mod evidence;
pub mod fixtures;
mod generational_cache;
mod genesis;
pub mod governance;
mod identifiers;
pub mod key_file;
mod keys;
pub mod limits;
pub mod local_path;
pub mod merkle;
mod portable_batch;
mod position_range;
pub mod quota;
mod read_barrier;
pub mod receipt;
mod request;
pub mod row_content;
mod signature_batch;
mod signed;
pub mod status;
pub mod stream;
mod system_entry;
pub mod text_file;
mod token_bucket;
mod validator_set;
mod vote;
mod vrf;

pub use batch::{
    Batch, BatchHeader, BatchId, BatchSummary, Incarnation, RelayAssignment, RunDigests,
};
pub use block::{Block, BlockDraft, BlockInputs, Cut, Entry, Header};
pub use certificate::{CertificateError, CertifiedHead, CommitCertificate};
pub use chain_state::{Backoff, ChainState, Mode, RejoinRecord, ValidatorRecord};
pub use committee::{CheckLog, Committee, CommitteeMember};
pub use conduct::{Clearance, ConductRecord, Conviction, ReplicaConviction};
pub use digest::Digest;
pub use encoding::DecodeError;
pub use generational_cache::GenerationalCache;
pub use genesis::{Auditor, Genesis, GenesisError, Member, ValidatorDescriptor};
pub use governance::{Addresses, Registry, Role, ValidatorSetHistory};
pub use identifiers::{
    Epoch, Height, MemberId, Position, RequestId, StreamVersion, Timestamp, ValidatorIndex, View,
};
pub use keys::{PublicKey, RandomizedKey, SecretKey, Signature};
pub use position_range::PositionRange;
pub use read_barrier::ReadBarrier;
pub use request::{
    EntryKind, Envelope, Request, RequestContent, RequestError, RequestKey, TradeIdError,
    check_trade_id,
};
pub use signature_batch::SignatureBatch;
pub use signed::{Signable, Signed, SignedByMany};
pub use system_entry::{
    AbortCause, AbortCertificate, Complaint, ComplaintCause, FaultReport, Handover, LedgerMatch,
    Seal,
};
pub use token_bucket::TokenBucket;
pub use validator_set::ValidatorSet;
pub use vote::{Vote, VoteCertificate, VoteKind};
pub use vrf::{VrfInput, VrfProof, VrfPublicKey};
