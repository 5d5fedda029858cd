//! The records and datagrams of a session, in Borsh (`docs/links.md`).

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kiravale_types::encoding::{decode, encode};
use smallvec::SmallVec;

use super::parity::SourceKey;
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
pub const MAX_RECORD_BYTES: usize = CHUNK_HEADER_BYTES + MAX_CHUNK_BYTES;
/// The index of [`Record::Chunk`], and the encoded length of that record without its bytes.
const CHUNK_INDEX: u8 = 0;
const CHUNK_HEADER_BYTES: usize = 13;
/// The encoded length of [`PacketHeader::Symbols`]. A shorter header is padded.
const PACKET_HEADER_BYTES: usize = 32;

/// What a session writes to its TCP connection.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Record {
    /// A whole chunk.
    Chunk { sequence: u64, bytes: ChunkParts },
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

/// The bytes of a chunk, which are not copied to one buffer. It is encoded as their concatenation.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ChunkParts(pub(super) SmallVec<[Bytes; 2]>);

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
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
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
    pub lengths: SmallVec<[usize; 8]>,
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

    /// Decodes `bytes`, with which a chunk shares its allocation.
    pub(super) fn decode(bytes: &Bytes) -> io::Result<Self> {
        if let Some((header, body)) = bytes.split_at_checked(CHUNK_HEADER_BYTES)
            && let Ok((CHUNK_INDEX, sequence, length)) = decode::<(u8, u64, u32)>(header)
            && length as usize == body.len()
        {
            return Ok(Self::Chunk { sequence, bytes: bytes.slice_ref(body).into() });
        }
        decode(bytes).map_err(super::build_violation)
    }

    /// Like [`Record::encode`], with no copy of a chunk.
    pub(crate) fn encode_parts(self) -> SmallVec<[Bytes; 4]> {
        let Self::Chunk { sequence, bytes } = self else {
            return SmallVec::from_iter([self.encode().into()]);
        };
        let header = encode(&(CHUNK_INDEX, sequence, bytes.compute_length()));
        std::iter::once(header.into()).chain(bytes.0).collect()
    }
}

impl ChunkParts {
    pub(super) fn into_bytes(mut self) -> Bytes {
        if self.0.len() == 1 { self.0.remove(0) } else { self.0.concat().into() }
    }

    fn compute_length(&self) -> u32 {
        self.0.iter().map(|part| part.len() as u32).sum()
    }
}

impl<T: Into<Bytes>> From<T> for ChunkParts {
    fn from(bytes: T) -> Self {
        Self(SmallVec::from_iter([bytes.into()]))
    }
}

impl BorshSerialize for ChunkParts {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.compute_length().serialize(writer)?;
        self.0.iter().try_for_each(|part| writer.write_all(part))
    }
}

impl BorshDeserialize for ChunkParts {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Vec::<u8>::deserialize_reader(reader).map(Self::from)
    }
}

impl ShardHeader {
    pub(super) fn encode(&self) -> [u8; SHARD_HEADER_BYTES] {
        let mut bytes = [0; SHARD_HEADER_BYTES];
        self.serialize(&mut &mut bytes[..]).expect("`bytes` has the encoded length");
        bytes
    }

    /// Returns the offsets of the shard in its chunk. They are empty if `index` is too high.
    pub(super) fn get_offsets(&self) -> Range<usize> {
        let (chunk_bytes, shard_bytes) = (self.chunk_bytes as usize, usize::from(self.shard_bytes));
        let start = chunk_bytes.min(usize::from(self.index) * shard_bytes);
        start..chunk_bytes.min(start + shard_bytes)
    }
}

impl SourceKey for ShardHeader {
    fn get_symbol_bytes(&self) -> usize {
        SHARD_HEADER_BYTES + self.get_offsets().len()
    }
}
