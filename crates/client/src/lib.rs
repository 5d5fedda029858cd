//! Rust SDK for member systems and auditors.
//!
//! A [`Client`] verifies everything that it returns against the genesis file, and retries through
//! other validators until a request is recorded exactly once (L6, R2, R3).
//!
//! ```no_run
//! use std::sync::Arc;
//!
//! use kiravale_client::{Client, ClientConfig, Consortium, Error, Record};
//! use kiravale_types::{EntryKind, Genesis, SecretKey};
//!
//! async fn record_issuance(genesis: Genesis, key: SecretKey) -> Result<(), Error> {
//!     let client = Client::new(Consortium::new(genesis), Arc::new(key), ClientConfig::default())?;
//!     let record = Record::new(EntryKind::LetterOfCredit, "LC-2041", "MT700 ...");
//!     let certificate = client.submit(record).await?;
//!     println!("recorded at position {}", certificate.entry.position);
//!     Ok(())
//! }
//! ```

pub mod attachment;
mod bulk_lookup;
mod checkpoints;
mod client;
mod config;
mod connection;
mod consortium;
mod dialer;
pub mod encryption;
mod error;
mod evidence;
mod expiry;
mod false_reads;
mod follower;
mod governance;
#[cfg(test)]
mod handshake_tests;
mod hedged_calls;
mod json_line;
mod key_renewal;
mod last_failure;
mod linearizable;
mod members;
mod ordering;
mod outages;
mod outcome;
mod progress;
mod read_retries;
mod read_verifier;
mod reads;
pub mod record_file;
mod rejected_predecessors;
mod rejections;
mod search_receipts;
mod status;
mod status_reports;
mod streams;
mod submission;
mod subscription;
mod tasks;
mod timeline;
mod token_refusals;
mod validator_client;
mod verifier;

pub use bulk_lookup::RequestOrigin;
pub use client::{BatchCall, Client, Record, SubmissionBatch, compute_waiting_share};
pub use config::{ClientConfig, Connector, ReadObserver, Replica, Signer, TcpConnector, Transport};
pub use consortium::Consortium;
pub use encryption::EncryptionKey;
pub use error::Error;
pub use json_line::write_single_line_json;
pub use kiravale_proto::v1::{RefusalReason, RejectionReason};
pub use kiravale_types::status::{PeerStatus, Phase};
pub use kiravale_types::stream::{PendingReassignment, StreamUpdate, Writers};
pub use ordering::PendingRow;
pub use outages::OutageEvent;
pub use outcome::Submission;
pub use progress::{limit_stall, measure_received_bytes};
pub use status::ValidatorStatus;
pub use streams::StreamStatus;
pub use subscription::{SubscriptionFilter, SubscriptionUpdate};
pub use timeline::Timeline;
pub use validator_client::ValidatorClient;
pub use verifier::{EntryRange, RequestOutcome};
