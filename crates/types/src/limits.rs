//! Size limits of the formats. Decoders refuse anything larger.

/// Smallest validator count that tolerates one fault.
pub const MIN_VALIDATOR_COUNT: usize = 4;
/// Largest validator count.
pub const MAX_VALIDATOR_COUNT: usize = 256;
/// Largest number of client and auditor keys in a genesis file.
pub const MAX_REGISTERED_KEY_COUNT: usize = 100_000;
/// Largest payload of one request.
pub const MAX_PAYLOAD_BYTES: usize = 256 << 10;
/// Largest `trade_id`, in UTF-8 bytes.
pub const MAX_TRADE_ID_BYTES: usize = 128;
/// Upper bound of one encoded request: envelope, signature, stream outcome and payload.
pub const MAX_REQUEST_BYTES: usize = MAX_PAYLOAD_BYTES + 2048;
/// The most streams that one record updates.
pub const MAX_STREAM_UPDATE_COUNT: usize = 8;
/// The most members in the list of a stream's writers.
pub const MAX_STREAM_WRITER_COUNT: usize = 16;
/// The most hints of one request.
pub const MAX_HINT_COUNT: usize = 8;
/// The most exclusions of one member that a block checks (R1). Each takes a look-up per hint.
pub const MAX_BLOCK_EXCLUSION_COUNT: usize = 32;
/// Largest encoded batch. It holds at least one request of any size.
pub const MAX_BATCH_BYTES: usize = 512 << 10;
/// Default for the batch bytes that one lane contributes to one block (L5).
pub const DEFAULT_LANE_QUOTA_BYTES: u32 = 8 << 20;
/// Largest permitted per-lane quota.
pub const MAX_LANE_QUOTA_BYTES: u32 = 16 << 20;
/// Longest name of a member or an auditor, in UTF-8 bytes.
pub const MAX_NAME_BYTES: usize = 128;
/// Longest `host:port` of a validator.
pub const MAX_ADDRESS_BYTES: usize = 260;
/// The keys that one member may register by governance entries, revoked ones included.
pub const MAX_REGISTRATION_COUNT: u32 = 10_000;
/// How often in a row a member may replace its governance key alone. Each lengthens its proofs (G6).
pub const MAX_KEY_REPLACEMENT_COUNT: usize = 100;
/// The proposals that one member may have open.
pub const MAX_OPEN_PROPOSAL_COUNT: usize = 16;
/// Largest encoded read receipt. With it, evidence has room for two more heads and an envelope.
pub const MAX_RECEIPT_BYTES: usize = 192 << 10;
