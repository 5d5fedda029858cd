//! The records and datagrams of a session, in Borsh (`docs/links.md`).

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kiravale_types::encoding::encode;
use smallvec::SmallVec;

use super::{LossReport, PathReport};

/// The bytes before a datagram's plaintext: the session id and the packet number.
pub const PREFIX_BYTES: usize = 16;
/// The bytes after a datagram's plaintext: the authentication tag.
pub const TAG_BYTES: usize = 16;
/// The IPv4 and UDP headers of a datagram.
pub const UDP_HEADER_BYTES: usize = 28;
/// The bytes of a datagram besides its symbols.
pub(super) const SYMBOL_OVERHEAD_BYTES: usize = PREFIX_BYTES + PACKET_HEADER_BYTES + TAG_BYTES;
/// Every path must carry symbols of this length. They take 1,386 bytes over IPv6, which also fits
/// common tunnels.
pub(super) const BASE_SYMBOL_BYTES: usize = 1280;
/// The most shards of one chunk.
pub(super) const MAX_SHARD_COUNT: usize = 49;
/// The encoded length of a [`ShardHeader`].
pub(super) const SHARD_HEADER_BYTES: usize = 16;
/// The largest chunk on any path.
pub const MAX_CHUNK_BYTES: usize = 512 << 10;
/// The largest encoded [`Record`].
pub const MAX_RECORD_BYTES: usize = MAX_CHUNK_BYTES + 13;
/// The encoded length of [`PacketHeader::Symbols`]. A shorter header is padded.
const PACKET_HEADER_BYTES: usize = 32;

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
    /// Whether the sender discards the chunks that it receives from now on.
    Standby { is_standby: bool },
    /// Asks for a [`Record::Status`], because a keepalive is missing.
    Ping,
    /// Opens TCP's window. The last record of a round gets a [`Record::PaddingReceipt`].
    Padding { is_last: bool, bytes: Bytes },
    /// A round of padding has arrived.
    PaddingReceipt,
}

/// The start of a datagram's plaintext.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum PacketHeader {
    /// Padding to the probed length follows. `attempt` starts at 1 and rises with each reason to probe.
    Probe { attempt: u64, is_on_tcp: bool },
    /// A source symbol and a parity symbol follow, of which either may be empty.
    Symbols { feedback: Feedback, send_time: u16, symbols: SymbolHeader },
    /// An acknowledgement, and the keepalive once the receiver has consumed `sent_count` chunks.
    Status { feedback: Feedback, sent_count: u64 },
}

/// Identifies the symbols of one packet.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SymbolHeader {
    /// The number of the source symbol, from 0. The parity symbol's window ends before it.
    pub number: u64,
    /// The length of the source symbol, which is a [`ShardHeader`] and its shard.
    pub source_bytes: u16,
    /// The number of source symbols that the parity symbol covers.
    pub window_length: u16,
    /// The discrete logarithm of the parity symbol's point.
    pub point_log: u16,
}

/// What a receiver tells the sender of the opposite direction.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Feedback {
    /// The number of chunks that it has consumed.
    pub consumed_count: u64,
    /// The datagrams that it has missed.
    pub loss: LossReport,
    /// Their delay.
    pub path: PathReport,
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
    pub chunk_bytes: u32,
    /// The length of each shard. The last one may be shorter.
    pub shard_bytes: u16,
    /// Whether the chunk may be delivered before earlier ones.
    pub is_unordered: bool,
    /// The shard's index in the chunk.
    pub index: u8,
}

/// Consecutive datagrams. Each has room for the prefix and the tag.
#[derive(Debug, Default, Clone)]
pub struct Datagrams {
    /// Their concatenation.
    pub bytes: Vec<u8>,
    /// The length of each.
    pub lengths: SmallVec<[usize; 3]>,
}

impl Datagrams {
    /// Returns whether there is no datagram.
    pub fn is_empty(&self) -> bool {
        self.lengths.is_empty()
    }

    /// Returns the length of all datagrams, with their IP and UDP headers.
    pub fn get_wire_bytes(&self) -> usize {
        self.bytes.len() + self.lengths.len() * UDP_HEADER_BYTES
    }

    /// Iterates over the prefix, the plaintext and the tag of each datagram.
    pub fn iter_parts_mut(&mut self) -> impl Iterator<Item = [&mut [u8]; 3]> {
        let mut remainder = &mut self.bytes[..];
        self.lengths.iter().map(move |length| {
            [PREFIX_BYTES, length - PREFIX_BYTES - TAG_BYTES, TAG_BYTES]
                .map(|end| remainder.split_off_mut(..end).expect("`lengths` add up to `bytes`"))
        })
    }

    pub(super) fn append_packet(&mut self, header: PacketHeader, body: &[&[u8]]) {
        let Self { bytes, lengths } = self;
        let start = bytes.len();
        bytes.extend_from_slice(&[0; PREFIX_BYTES]);
        header.serialize(bytes).expect("a write to a vector cannot fail");
        bytes.resize(start + PREFIX_BYTES + PACKET_HEADER_BYTES, 0);
        body.iter().for_each(|part| bytes.extend_from_slice(part));
        bytes.extend_from_slice(&[0; TAG_BYTES]);
        lengths.push(bytes.len() - start);
    }
}

impl Record {
    /// Returns the encoding, without the length that precedes it on the connection.
    pub fn encode(&self) -> Vec<u8> {
        encode(self)
    }
}
