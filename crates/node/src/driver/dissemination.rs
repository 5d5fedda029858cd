//! Prototype: two ways for a busy lane to send fewer than n - 1 copies (`journal/skew.md`).
//!
//! - Relaying: the owner sends a batch to one relay per group, which forwards it to that group.
//! - Erasure coding: the owner sends one Reed-Solomon shard with a Merkle proof to each validator,
//!   and each validator broadcasts its shard.
//!
//! A batch that arrives either way counts as its owner's once the owner's signature verifies.
//! What a faulty relay withholds is fetched (L3). Forwarded bytes have no rate limit.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kiravale_network::{Channel, Transport};
use kiravale_types::encoding::{decode, encode};
use kiravale_types::merkle::{self, Subtree};
use kiravale_types::prototype::{RelayGroup, SWITCHES};
use kiravale_types::{Batch, Committee, DecodeError, Digest, ValidatorIndex};
use parking_lot::Mutex;

/// The first byte of an [`IndirectFrame`]. That of a batch is its version.
const INDIRECT_TAG: u8 = 0xff;
/// A lane is busy once its direct copies would take this part of the uplink, which is where the
/// core starts to report it as busy.
const BUSY_UPLINK_SHARE: f64 = 0.42;
/// The time constant of the lane's rate estimate.
const RATE_WINDOW_S: f64 = 0.1;
const MAX_CODED_BATCH_COUNT: usize = 2048;

#[derive(BorshSerialize, BorshDeserialize)]
enum IndirectFrame {
    /// The receiver forwards `batch` to `recipients`.
    Relay { recipients: Vec<ValidatorIndex>, batch: Bytes },
    /// The receiver broadcasts it if `index` is its own.
    Shard { id: CodedId, index: ValidatorIndex, proof: Vec<Digest>, shard: Bytes },
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
struct CodedId {
    owner: ValidatorIndex,
    root: Digest,
    batch_bytes: u32,
}

pub struct Disseminator {
    transport: Transport,
    committee: Arc<Committee>,
    own_index: ValidatorIndex,
    busy_bytes_per_s: f64,
    /// The own lane's bytes per second, and the time of that estimate.
    rate: Mutex<(f64, Instant)>,
    coded_batches: Mutex<CodedBatches>,
}

#[derive(Default)]
struct CodedBatches {
    /// `None` after decoding.
    shards: HashMap<CodedId, Option<BTreeMap<usize, Bytes>>>,
    arrival_order: VecDeque<CodedId>,
}

impl Disseminator {
    pub fn new(
        transport: Transport,
        committee: Arc<Committee>,
        own_index: ValidatorIndex,
        uplink_mbit_s: u32,
    ) -> Self {
        let peer_count = (committee.get_size() - 1) as f64;
        Self {
            transport,
            committee,
            own_index,
            busy_bytes_per_s: f64::from(uplink_mbit_s) * 125e3 * BUSY_UPLINK_SHARE / peer_count,
            rate: Mutex::new((0.0, Instant::now())),
            coded_batches: Mutex::default(),
        }
    }

    /// Sends an own `batch` if the lane is busy and a prototype is selected, and returns whether it did.
    pub fn try_send_indirectly(&self, batch: &Batch) -> bool {
        let is_busy = self.update_rate(batch.as_bytes().len()) > self.busy_bytes_per_s;
        match (&SWITCHES.relay_groups, SWITCHES.data_shard_count) {
            (Some(groups), _) if is_busy => self.send_to_relays(batch, groups),
            (None, Some(data_count)) if is_busy => self.send_shards(batch, data_count),
            _ => return false,
        }
        true
    }

    /// Returns the batch that `frame` holds or completes, and the validator that vouches for it.
    pub fn handle_frame(
        &self,
        peer: ValidatorIndex,
        frame: Bytes,
    ) -> Result<Option<(ValidatorIndex, Batch)>, DecodeError> {
        let Some((&INDIRECT_TAG, body)) = frame.split_first() else {
            return Ok(Some((peer, Batch::parse(frame)?)));
        };
        let batch = match decode(body)? {
            IndirectFrame::Relay { recipients, batch } => {
                let batch = Batch::parse(batch)?;
                if batch.get_id().owner == peer {
                    let (frame, mut outbox) =
                        (encode_relay(Vec::new(), &batch), self.transport.create_outbox());
                    for recipient in recipients.into_iter().take(self.committee.get_size()) {
                        outbox.send(recipient, Channel::Lane, frame.clone());
                    }
                    return Ok(Some((peer, batch)));
                }
                batch
            }
            IndirectFrame::Shard { id, index, proof, shard } => {
                let is_own_shard = peer == id.owner && index == self.own_index;
                if is_own_shard {
                    let mut outbox = self.transport.create_outbox();
                    for recipient in self.committee.iter_validators().filter(|&it| it != peer) {
                        outbox.send(recipient, Channel::Lane, frame.clone());
                    }
                } else if index != peer {
                    return Err(DecodeError(format!("validator {peer} sent shard {index}")));
                }
                let Some(shards) = self.insert_shard(id, index, &proof, shard)? else {
                    return Ok(None);
                };
                Batch::parse(self.restore_batch(id, shards)?)?
            }
        };
        let (owner, statement) = (batch.get_id().owner, batch.to_statement());
        let signatures = [(owner, statement.signature)];
        if !self.committee.find_invalid_signers(&statement.body, &signatures).is_empty() {
            return Err(DecodeError(format!("validator {owner} did not sign the batch")));
        }
        Ok(Some((owner, batch)))
    }

    fn update_rate(&self, byte_count: usize) -> f64 {
        let (bytes_per_s, updated_at) = &mut *self.rate.lock();
        let elapsed = std::mem::replace(updated_at, Instant::now()).elapsed();
        *bytes_per_s *= (-elapsed.as_secs_f64() / RATE_WINDOW_S).exp();
        *bytes_per_s += byte_count as f64 / RATE_WINDOW_S;
        *bytes_per_s
    }

    fn send_to_relays(&self, batch: &Batch, groups: &[RelayGroup]) {
        let connected = self.transport.get_connected_peers(Channel::Lane);
        let select_connected = |indexes: &[u16]| -> Vec<_> {
            indexes
                .iter()
                .copied()
                .map(ValidatorIndex)
                .filter(|&it| connected.contains(it))
                .collect()
        };
        let mut outbox = self.transport.create_outbox();
        for group in groups {
            let (relays, mut members) =
                (select_connected(&group.relays), select_connected(&group.members));
            let candidates = if relays.is_empty() { &members } else { &relays };
            let rotation = batch.get_id().sequence as usize + self.own_index.as_usize();
            let Some(index) = rotation.checked_rem(candidates.len()) else { continue };
            let relay = candidates[index];
            members.retain(|&member| member != relay);
            outbox.send(relay, Channel::Lane, encode_relay(members, batch));
        }
    }

    fn send_shards(&self, batch: &Batch, data_count: usize) {
        let (size, mut padded) = (self.committee.get_size(), batch.as_bytes().to_vec());
        let shard_bytes = padded.len().div_ceil(data_count).next_multiple_of(2);
        padded.resize(data_count * shard_bytes, 0);
        let parity =
            reed_solomon_simd::encode(data_count, size - data_count, padded.chunks(shard_bytes))
                .expect("the shard counts are positive and the shard length is even");
        let shards: Vec<_> =
            padded.chunks(shard_bytes).chain(parity.iter().map(Vec::as_slice)).collect();
        let leaves: Vec<_> = shards.iter().map(|shard| hash_shard(shard)).collect();
        let mut frontier = merkle::Frontier::default();
        let mut hashes = HashMap::new();
        for leaf in leaves {
            frontier.append_leaf(leaf, |subtree, hash| _ = hashes.insert(subtree, *hash));
        }
        let batch_bytes = batch.as_bytes().len() as u32;
        let id = CodedId { owner: self.own_index, root: frontier.compute_root(), batch_bytes };
        let mut outbox = self.transport.create_outbox();
        for (index, shard) in self.committee.iter_validators().zip(shards) {
            let get_hash = |subtree: Subtree| Ok::<_, Infallible>(hashes[&subtree]);
            let Ok(proof) = merkle::build_inclusion_proof(index.0.into(), size as u64, get_hash);
            let shard = Bytes::copy_from_slice(shard);
            let frame = encode_frame(IndirectFrame::Shard { id, index, proof, shard });
            if index == self.own_index {
                outbox.broadcast(Channel::Lane, frame);
            } else {
                outbox.send(index, Channel::Lane, frame);
            }
        }
    }

    /// Returns the shards of `id` once they suffice.
    fn insert_shard(
        &self,
        id: CodedId,
        index: ValidatorIndex,
        proof: &[Digest],
        shard: Bytes,
    ) -> Result<Option<BTreeMap<usize, Bytes>>, DecodeError> {
        let CodedBatches { shards, arrival_order } = &mut *self.coded_batches.lock();
        if arrival_order.len() > MAX_CODED_BATCH_COUNT {
            arrival_order.pop_front().map(|oldest| shards.remove(&oldest));
        }
        let entry = shards.entry(id).or_insert_with(|| {
            arrival_order.push_back(id);
            Some(BTreeMap::new())
        });
        let Some(received) = entry else { return Ok(None) };
        let (leaf, size) = (hash_shard(&shard), self.committee.get_size() as u64);
        if !merkle::verify_inclusion_proof(leaf, index.0.into(), proof, size, &id.root) {
            return Err(DecodeError(format!("shard {index} does not match its root")));
        }
        received.insert(index.as_usize(), shard);
        Ok(entry.take_if(|received| Some(received.len()) == SWITCHES.data_shard_count))
    }

    fn restore_batch(
        &self,
        id: CodedId,
        shards: BTreeMap<usize, Bytes>,
    ) -> Result<Bytes, DecodeError> {
        let data_count = shards.len();
        let data = shards.range(..data_count).map(|(&index, shard)| (index, shard));
        let parity = shards.range(data_count..).map(|(index, shard)| (index - data_count, shard));
        let parity_count = self.committee.get_size() - data_count;
        let restored = reed_solomon_simd::decode(data_count, parity_count, data, parity)
            .map_err(|error| DecodeError(error.to_string()))?;
        let get_part = |index| shards.get(&index).map_or_else(|| &restored[&index][..], |it| it);
        let mut bytes = (0..data_count).map(get_part).collect::<Vec<_>>().concat();
        bytes.truncate(id.batch_bytes as usize);
        Ok(bytes.into())
    }
}

fn hash_shard(shard: &[u8]) -> Digest {
    Digest::hash_parts(&[&[merkle::LEAF_PREFIX], shard])
}

fn encode_relay(recipients: Vec<ValidatorIndex>, batch: &Batch) -> Bytes {
    encode_frame(IndirectFrame::Relay { recipients, batch: batch.as_bytes().clone() })
}

fn encode_frame(frame: IndirectFrame) -> Bytes {
    encode(&(INDIRECT_TAG, frame)).into()
}
