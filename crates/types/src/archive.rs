//! An exported range of entries with the proofs that verify it offline (`docs/formats.md`).

use std::io::{self, Read};
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::checkpoint::{Checkpoint, Prefix};
use crate::encoding::{decode, encode};
use crate::limits::MAX_REQUEST_BYTES;
use crate::merkle::Frontier;
use crate::{CommitCertificate, Committee, Digest, Entry, Height, Position, Request, Timestamp};

/// The magic bytes and the version.
const FILE_PREFIX: &[u8; 8] = b"KVARCHV\x01";
const MAX_HEADER_BYTES: usize = 16 << 20;

/// The proofs of an archive. The entries from `first` to `last` follow it.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct ArchiveHeader {
    /// Every validator-set change that the exporter knew.
    pub set_changes: Vec<CommitCertificate>,
    /// The certificate of the first entry.
    pub first: CommitCertificate,
    /// The certificate of the last entry.
    pub last: CommitCertificate,
}

/// What a valid archive proves.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VerifiedArchive {
    /// The positions of its entries.
    pub positions: Range<u64>,
    /// The root of the ledger up to its last entry.
    pub checkpoint: Checkpoint,
}

/// The entries of an archive do not hash to the certified root. An archive has no hash for a part
/// of these positions, so only [`ArchiveReader::locate_edit`] can narrow them.
#[derive(Debug, thiserror::Error)]
#[error("the entries are not those of the certified ledger; the edit is within positions {} to {}", .0.start, .0.end - 1)]
pub struct RootMismatch(Range<u64>);

impl ArchiveHeader {
    /// Returns the start of the file.
    pub fn encode_file_start(&self) -> Vec<u8> {
        [FILE_PREFIX, &encode(&encode(self))[..]].concat()
    }
}

/// Appends `entry` in the form that it has in an archive.
pub fn append_entry(entry: &Entry, output: &mut Vec<u8>) {
    let fields = (entry.height, entry.timestamp, &entry.request.as_bytes()[..]);
    fields.serialize(output).expect("a vector accepts every write");
}

/// Verifies an archive in constant memory.
pub struct ArchiveReader<Input> {
    /// The verified proofs.
    pub header: ArchiveHeader,
    /// The newest validator set that the archive or the caller knows.
    pub committee: Arc<Committee>,
    input: Input,
}

impl<Input: Read> ArchiveReader<Input> {
    /// Reads and verifies the header. `known` may lack the archive's set changes.
    pub fn open(mut input: Input, known: &Arc<Committee>) -> io::Result<Self> {
        if !<[u8; 8]>::deserialize_reader(&mut input).is_ok_and(|prefix| prefix == *FILE_PREFIX) {
            return Err(build_error("the file is not an archive of version 1"));
        }
        let header = read_byte_list(&mut input, MAX_HEADER_BYTES)?;
        let header: ArchiveHeader = decode(&header).map_err(build_error)?;
        let mut committee = known.clone();
        for change in header.set_changes.iter().skip(known.get_number() as usize) {
            committee = committee.apply_change(change).map_err(build_error)?;
        }
        for certificate in [&header.first, &header.last] {
            certificate.verify(&committee).map_err(build_error)?;
        }
        Ok(Self { header, committee, input })
    }

    /// Returns the tree of the ledger's entries before the archive.
    pub fn build_earlier_frontier(&self) -> Frontier {
        Prefix::new(&self.header.first).build_earlier_frontier()
    }

    /// Passes each entry and its leaf hash to `visit`. They are certified only if this succeeds.
    pub fn verify_entries(
        mut self,
        mut visit: impl FnMut(Entry, Digest),
    ) -> io::Result<VerifiedArchive> {
        let positions = self.header.first.entry.position.0..self.header.last.entry.position.0 + 1;
        let mut tree = self.build_earlier_frontier();
        for position in positions.clone() {
            let entry = read_entry(&mut self.input, Position(position))
                .map_err(|error| build_error(format!("position {position}: {error}")))?;
            let leaf_hash = entry.compute_leaf_hash();
            tree.append_leaf(leaf_hash, |_, _| {});
            visit(entry, leaf_hash);
        }
        let checkpoint = Prefix::new(&self.header.last).build_checkpoint();
        if positions.is_empty() || tree.compute_root() != checkpoint.root {
            return Err(io::Error::new(io::ErrorKind::InvalidData, RootMismatch(positions)));
        }
        if self.input.read(&mut [0])? != 0 {
            return Err(build_error("bytes follow the last entry"));
        }
        Ok(VerifiedArchive { positions, checkpoint })
    }

    /// Fails at the first entry that contradicts its client signature, a certificate of the header, or
    /// the height and timestamp of its predecessor. Success certifies nothing.
    pub fn locate_edit(mut self) -> io::Result<()> {
        let (first, last) = (&self.header.first.entry, &self.header.last.entry);
        let mut previous = (first.height, first.timestamp);
        for position in first.position.0..=last.position.0 {
            let entry = read_entry(&mut self.input, Position(position))?;
            let result = entry.request.verify(self.committee.get_ledger_id());
            result.map_err(|error| build_error(format!("position {position}: {error}")))?;
            if [first, last].iter().any(|it| it.position == entry.position && **it != entry) {
                return Err(build_error(format!(
                    "position {position}: the entry differs from its certificate"
                )));
            }
            let current = (entry.height, entry.timestamp);
            if current != previous && (current.0 <= previous.0 || current.1 < previous.1) {
                return Err(build_error(format!(
                    "position {} or {position}: their heights and timestamps contradict each other",
                    position - 1
                )));
            }
            previous = current;
        }
        Ok(())
    }
}

fn read_entry(input: &mut impl Read, position: Position) -> io::Result<Entry> {
    let (height, timestamp) = <(Height, Timestamp)>::deserialize_reader(input)?;
    let bytes = read_byte_list(input, MAX_REQUEST_BYTES)?;
    let request = Request::parse(bytes.into()).map_err(build_error)?;
    request.verify_payload().map_err(build_error)?;
    Ok(Entry { position, height, timestamp, request })
}

fn read_byte_list(input: &mut impl Read, max_bytes: usize) -> io::Result<Vec<u8>> {
    let length = u32::deserialize_reader(input)? as usize;
    if length > max_bytes {
        return Err(build_error(format!("a length is {length}, expected at most {max_bytes}")));
    }
    let mut bytes = vec![0; length];
    input.read_exact(&mut bytes).map(|()| bytes)
}

fn build_error(cause: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause.to_string())
}
