//! The records and datagrams of a session, in Borsh (`docs/links.md`).

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kiravale_types::encoding::encode;

/// The bytes before a datagram's plaintext: the session id and the packet number.
pub const PREFIX_BYTES: usize = 16;
/// The bytes after a datagram's plaintext: the authentication tag.
pub const TAG_BYTES: usize = 16;
/// The IPv4 and UDP headers of a datagram.
pub const UDP_HEADER_BYTES: usize = 28;
/// The bytes of a datagram besides its shard.
pub(super) const SHARD_OVERHEAD_BYTES: usize = PREFIX_BYTES + SHARD_HEADER_BYTES + TAG_BYTES;
/// Every path must carry shards of this length. They take 1,385 bytes over IPv6, which also fits
/// common tunnels.
pub(super) const BASE_SHARD_BYTES: usize = 1280;
/// The largest chunk.
pub const MAX_CHUNK_BYTES: usize = 48 * BASE_SHARD_BYTES;
/// The largest encoded [`Record`].
pub const MAX_RECORD_BYTES: usize = MAX_CHUNK_BYTES + 13;
/// The encoded length of [`PacketHeader::Shard`]. A packet with a shorter header is padded.
const SHARD_HEADER_BYTES: usize = 25;

/// What a session writes to its TCP connection.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Record {
    /// A whole chunk.
    Chunk { sequence: u64, bytes: Bytes },
    /// Also the keepalive.
    Status { feedback: Feedback, probe: ProbeReceipt },
    /// Asks for the chunks from `start` to before `end`.
    Request { start: u64, end: u64 },
    /// The sender has sent this many chunks, and the last one as datagrams.
    Announcement { sent_count: u64 },
    /// No datagram has arrived of the announced chunks from `start` to before `end`, or of a later one.
    Blockage { start: u64, end: u64 },
}

/// The start of a datagram's plaintext.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum PacketHeader {
    /// Padding to the probed length follows. `attempt` starts at 1 and rises with each fallback.
    Probe { attempt: u64 },
    /// The shard follows.
    Shard { feedback: Feedback, shard: ShardHeader },
    /// A list of whole, consecutive chunks follows.
    Chunks { feedback: Feedback, first_sequence: u64 },
}

/// What a receiver tells the sender of the opposite direction.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Feedback {
    /// The number of chunks that it has consumed.
    pub consumed_count: u64,
    /// The recent fraction of lost datagrams, in units of 2^-16.
    pub loss: u16,
}

/// The probes that have arrived. The default stands for none.
#[derive(
    Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct ProbeReceipt {
    /// The last attempt.
    pub attempt: u64,
    /// The length of its largest datagram.
    pub datagram_bytes: u16,
}

/// Identifies one shard of a chunk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardHeader {
    /// The chunk's number, from 0.
    pub sequence: u64,
    /// The chunk's length.
    pub chunk_bytes: u16,
    /// The number of data shards.
    pub data_count: u8,
    /// The number of parity shards.
    pub parity_count: u8,
    /// Whether the chunk may be delivered before earlier ones.
    pub is_unordered: bool,
    /// Data shards come first.
    pub index: u8,
}

/// Consecutive packets of one length. They are encoded only when they leave, into a buffer that is
/// still in the processor's cache.
#[derive(Debug, Clone)]
pub struct Packets {
    /// The header of the first packet. Later ones differ in [`ShardHeader::index`].
    pub(super) header: PacketHeader,
    pub(super) bodies: Bytes,
    pub(super) body_bytes: usize,
}

/// Consecutive datagrams of one length. Each has room for the prefix and the tag.
#[derive(Debug, Default, Clone)]
pub struct Datagrams {
    /// Their concatenation.
    pub bytes: Vec<u8>,
    /// The length of each.
    pub datagram_bytes: usize,
}

impl Packets {
    /// Returns the number of packets.
    pub fn get_count(&self) -> usize {
        self.bodies.len() / self.body_bytes
    }

    /// Returns the length of each packet's datagram.
    pub fn get_datagram_bytes(&self) -> usize {
        SHARD_OVERHEAD_BYTES + self.body_bytes
    }

    /// Returns the length of all packets, with their IP and UDP headers.
    pub fn get_wire_bytes(&self) -> usize {
        self.get_count() * (UDP_HEADER_BYTES + self.get_datagram_bytes())
    }

    /// Encodes the packets, and reuses the allocation of `buffer`.
    pub fn encode(&self, buffer: Datagrams) -> Datagrams {
        let (mut bytes, datagram_bytes) = (buffer.bytes, self.get_datagram_bytes());
        let mut header = self.header;
        bytes.clear();
        for body in self.bodies.chunks(self.body_bytes) {
            let end = bytes.len() + datagram_bytes;
            bytes.extend_from_slice(&[0; PREFIX_BYTES]);
            header.serialize(&mut bytes).expect("a write to a vector cannot fail");
            bytes.extend_from_slice(body);
            bytes.resize(end, 0);
            if let PacketHeader::Shard { shard, .. } = &mut header {
                shard.index += 1;
            }
        }
        Datagrams { bytes, datagram_bytes }
    }
}

impl Record {
    /// Returns the encoding, without the length that precedes it on the connection.
    pub fn encode(&self) -> Vec<u8> {
        encode(self)
    }
}
