//! The gRPC messages and access tokens that validators and the SDK share.

mod conversion;
mod filter;
mod key_succession;
mod status;
mod token;

pub use conversion::{decode_digests, decode_validator_index, encode_digests};
pub use filter::{MAX_FILTER_CLIENT_COUNT, PayloadFilter};
pub use key_succession::{KEY_SUCCESSION_HEADER, KeySuccession};
pub use token::{AUTHORIZATION_HEADER, AccessClaims, TokenError};

/// The code generated from `proto/kiravale/v1`.
#[allow(missing_docs, clippy::all)]
pub mod v1 {
    tonic::include_proto!("kiravale.v1");
}

/// The encoded `FileDescriptorSet` of `proto/`, for reflection.
pub const FILE_DESCRIPTOR_SET: &[u8] = tonic::include_file_descriptor_set!("descriptors");

/// The response metadata that holds the number of the newest validator set, unless that is 0.
pub const VALIDATOR_SET_HEADER: &str = "kiravale-validator-set";

/// The call metadata with which a stream asks for `set_changes`, and so outlives its validator set. Its
/// value is 1.
pub const SET_CHANGES_HEADER: &str = "kiravale-set-changes";
/// The call metadata with which a stream of submissions negotiates credit (F1). Its value is 1.
pub const FLOW_CONTROL_HEADER: &str = "kiravale-flow-control";

/// The `:authority` of every call of an SDK, in all releases.
pub const SDK_AUTHORITY: &str = "kiravale";

/// An SDK's `user-agent` is this and its version. Validators refuse a version that is too old.
pub const SDK_USER_AGENT_PREFIX: &str = "kiravale-client/";

/// The upper bounds of `ValidatorStatus.commit_latency_counts`, which has one more, unbounded bucket.
pub const COMMIT_LATENCY_BOUNDS_MS: [u32; 25] = [
    2, 5, 10, 15, 20, 30, 50, 75, 100, 150, 200, 250, 300, 350, 400, 450, 500, 600, 750, 1000,
    1500, 2000, 3000, 5000, 10_000,
];
/// The HTTP/2 receive window of a stream: 28 MB/s on a 300 ms link, which exceeds the whole
/// ledger's peak rate.
pub const STREAM_WINDOW_BYTES: u32 = 8 << 20;
/// The HTTP/2 receive window of a connection. One stalled stream leaves room for the others.
pub const CONNECTION_WINDOW_BYTES: u32 = 2 * STREAM_WINDOW_BYTES;
/// The most entries of one page of a timeline, and the most positions that its caller may know.
pub const MAX_TIMELINE_ENTRY_COUNT: usize = 128;
/// A page of a timeline also ends with the entry at which its requests reach this size.
pub const MAX_TIMELINE_BYTES: usize = 1 << 20;
/// The most ids of one `FindRequests` call.
pub const MAX_LOOKUP_ID_COUNT: usize = 4096;
