//! Checkpoints in the C2SP signed-note format, and RFC 6962 proofs under them.
//!
//! The tree of a checkpoint is a prefix of the certified tree. Every hash of a proof under it
//! follows from two commit certificates: those of the proven entry and of the prefix's last entry.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;

use crate::merkle::{Frontier, hash_node};
use crate::{CommitCertificate, DecodeError, Digest, PublicKey, Signature};

/// The signature type of Ed25519 in a signed note.
const ED25519_TYPE: u8 = 1;

/// The root of the first `size` entries of a ledger.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Checkpoint {
    pub ledger_id: Digest,
    pub size: u64,
    pub root: Digest,
}

/// The entries up to and including one whose certificate has been verified.
pub struct Prefix {
    ledger_id: Digest,
    last_index: u64,
    /// The last position under the head of `siblings`. A sibling that extends beyond it is partial.
    last_certified_index: u64,
    last_leaf: Digest,
    /// By level, the sibling of the last leaf's ancestor in the certified tree, if it has one.
    siblings: Vec<Option<Digest>>,
}

impl Checkpoint {
    /// Returns the text that validators sign. It is no statement (R4): it starts with the length
    /// of a tag of 107 bytes, and no tag is that long.
    pub fn format_text(&self) -> String {
        let root = BASE64_STANDARD.encode(self.root.0);
        format!("{}\n{}\n{root}\n", format_origin(&self.ledger_id), self.size)
    }

    /// Returns the signed note.
    pub fn format_note(&self, signatures: &[(PublicKey, Signature)]) -> String {
        let lines = signatures.iter().map(|(key, signature)| {
            let (name, key_id) = identify_key(&self.ledger_id, key);
            format!(
                "\u{2014} {name} {}\n",
                BASE64_STANDARD.encode([&key_id[..], &signature.0].concat())
            )
        });
        format!("{}\n{}", self.format_text(), lines.collect::<String>())
    }

    /// Parses the text of a note of the ledger `ledger_id`. It ignores the signatures.
    pub fn parse_note(note: &str, ledger_id: &Digest) -> Result<Self, DecodeError> {
        let (mut lines, origin) = (note.lines(), format_origin(ledger_id));
        if lines.next() != Some(&origin) {
            return Err(DecodeError(format!("expected {origin:?} on line 1")));
        }
        let size = lines.next().and_then(|line| line.parse().ok()).filter(|&size| size > 0);
        let root = lines.next().and_then(|line| BASE64_STANDARD.decode(line).ok()?.try_into().ok());
        match (size, root) {
            (Some(size), Some(root)) => {
                Ok(Self { ledger_id: *ledger_id, size, root: Digest(root) })
            }
            _ => Err(DecodeError("expected a size on line 2 and a root hash on line 3".into())),
        }
    }
}

impl Prefix {
    /// `last_entry` must have passed [`CommitCertificate::verify_inclusion`].
    pub fn new(last_entry: &CommitCertificate) -> Self {
        let last_index = last_entry.entry.position.0;
        let last_certified_index = last_entry.head.header.entry_count - 1;
        let mut path = last_entry.merkle_path.iter().copied();
        let siblings = (0..u64::BITS).map(|level| {
            let has_sibling = (last_index >> level) ^ 1 <= last_certified_index >> level;
            if has_sibling { path.next() } else { None }
        });
        Self {
            ledger_id: last_entry.entry.request.get_ledger_id(),
            last_index,
            last_certified_index,
            last_leaf: last_entry.entry.compute_leaf_hash(),
            siblings: siblings.collect(),
        }
    }

    /// Returns the checkpoint of these entries.
    pub fn build_checkpoint(&self) -> Checkpoint {
        let root = self.hash_last_subtree(u64::BITS);
        Checkpoint { ledger_id: self.ledger_id, size: self.last_index + 1, root }
    }

    /// Returns the tree of the entries before the last one.
    pub(crate) fn build_earlier_frontier(&self) -> Frontier {
        Frontier::load(self.last_index, |subtree| self.siblings[subtree.level as usize].ok_or(()))
            .expect("a left sibling exists for each set bit of the index")
    }

    /// Proves the last entry of `shorter` under this prefix's checkpoint. Returns `None` if
    /// `shorter` is longer, or if its certified head does not cover this prefix.
    pub fn prove_inclusion(&self, shorter: &Self) -> Option<Vec<Digest>> {
        self.build_path(shorter, 0)
    }

    /// Proves that this prefix's checkpoint extends that of `shorter`, under the conditions of
    /// [`Self::prove_inclusion`].
    pub fn prove_consistency(&self, shorter: &Self) -> Option<Vec<Digest>> {
        if shorter.last_index == self.last_index {
            return Some(Vec::new());
        }
        // The proof is the path of the last complete subtree of `shorter`. It starts with that
        // subtree, unless that is the whole of `shorter`, whose root the verifier has.
        let level = shorter.last_index.trailing_ones();
        let subtree = (shorter.last_index >> level > 0).then(|| shorter.hash_last_subtree(level));
        Some(subtree.into_iter().chain(self.build_path(shorter, level)?).collect())
    }

    fn build_path(&self, shorter: &Self, first_level: u32) -> Option<Vec<Digest>> {
        (shorter.last_index..=shorter.last_certified_index)
            .contains(&self.last_index)
            .then_some(())?;
        let mut path = Vec::new();
        for level in first_level..u64::BITS {
            let (sibling_index, last_index) =
                ((shorter.last_index >> level) ^ 1, self.last_index >> level);
            if sibling_index == last_index {
                path.push(self.hash_last_subtree(level));
            } else if sibling_index < last_index {
                path.push(shorter.siblings[level as usize]?);
            }
        }
        Some(path)
    }

    /// Hashes the subtree at `level` that holds the last leaf, without any later leaf.
    fn hash_last_subtree(&self, level: u32) -> Digest {
        let left_levels = (0..level).filter(|level| (self.last_index >> level) & 1 == 1);
        let left_siblings = left_levels.filter_map(|level| self.siblings[level as usize]);
        left_siblings.fold(self.last_leaf, |right, left| hash_node(&left, &right))
    }
}

/// Returns a validator's key as `NAME+ID+KEY`, the form that verifiers of signed notes take.
pub fn format_verifier_key(ledger_id: &Digest, key: &PublicKey) -> String {
    let (name, key_id) = identify_key(ledger_id, key);
    let typed_key = BASE64_STANDARD.encode([&[ED25519_TYPE][..], &key.0].concat());
    format!("{name}+{}+{typed_key}", hex::encode(key_id))
}

fn format_origin(ledger_id: &Digest) -> String {
    format!("kiravale/{ledger_id}")
}

/// The name includes part of the key, so that no validator can choose a key with another's name
/// and 32-bit id.
fn identify_key(ledger_id: &Digest, key: &PublicKey) -> (String, [u8; 4]) {
    let name = format!("{}/{}", format_origin(ledger_id), hex::encode(&key.0[..8]));
    let hash = Digest::hash_parts(&[name.as_bytes(), b"\n", &[ED25519_TYPE], &key.0]);
    (name, hash.0[..4].try_into().expect("a digest has 32 bytes"))
}
