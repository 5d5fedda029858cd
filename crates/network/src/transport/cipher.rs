//! Authenticated encryption of datagrams, with secrets exported from the link's TLS connection.
//!
//! It uses `ring`, because `aws-lc` has no vector AES for processors without AVX-512.

use std::io;

use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use ring::hkdf::{HKDF_SHA256, Prk};
use tokio_rustls::TlsStream;

use super::handshake::PeerStream;
use crate::session::{Datagrams, PREFIX_BYTES};

const DIALER_LABEL: &[u8] = b"EXPORTER-kiravale-datagrams-dialer-v1";
const ACCEPTOR_LABEL: &[u8] = b"EXPORTER-kiravale-datagrams-acceptor-v1";
/// Each key protects 2^23 packets, the limit that QUIC sets for AES-GCM.
const KEY_LIFETIME_BITS: u32 = 23;

/// Names one direction of a connection in its datagrams.
pub(super) type SessionId = [u8; 8];

/// Encrypts one direction.
pub(super) struct Sealer {
    keys: KeySchedule,
    next_packet_number: u64,
}

/// Decrypts one direction.
pub(super) struct Opener(KeySchedule);

struct KeySchedule {
    id: SessionId,
    secret: Prk,
    /// The packet numbers of `key`, shifted by [`KEY_LIFETIME_BITS`].
    generation: u64,
    key: LessSafeKey,
    next_key: LessSafeKey,
}

/// Derives this side's keys for `stream`.
pub(super) fn export_keys(stream: &PeerStream) -> io::Result<(Sealer, Opener)> {
    let export_schedule = |label| {
        let material = match stream {
            TlsStream::Client(it) => it.get_ref().1.export_keying_material([0; 40], label, None),
            TlsStream::Server(it) => it.get_ref().1.export_keying_material([0; 40], label, None),
        };
        material.map(KeySchedule::new).map_err(io::Error::other)
    };
    let (own_label, peer_label) = match stream {
        TlsStream::Client(_) => (DIALER_LABEL, ACCEPTOR_LABEL),
        TlsStream::Server(_) => (ACCEPTOR_LABEL, DIALER_LABEL),
    };
    let sealer = Sealer { keys: export_schedule(own_label)?, next_packet_number: 0 };
    Ok((sealer, Opener(export_schedule(peer_label)?)))
}

impl Sealer {
    /// Writes the prefix and the tag of each datagram, and encrypts what lies between them.
    pub fn seal_datagrams(&mut self, datagrams: &mut Datagrams) {
        for [prefix, plaintext, tag] in datagrams.iter_parts_mut() {
            let packet_number = self.next_packet_number;
            self.next_packet_number += 1;
            if packet_number >> KEY_LIFETIME_BITS > self.keys.generation {
                self.keys.advance_generation();
            }
            prefix.copy_from_slice([self.keys.id, packet_number.to_le_bytes()].as_flattened());
            let nonce = build_nonce(packet_number);
            let result = self.keys.key.seal_in_place_separate_tag(nonce, Aad::empty(), plaintext);
            tag.copy_from_slice(result.expect("a datagram is within AES-GCM's limit").as_ref());
        }
    }
}

impl Opener {
    pub fn get_id(&self) -> SessionId {
        self.0.id
    }

    /// Returns the packet number and the plaintext, if `datagram` is authentic. One that arrives
    /// after a datagram of the next key is refused, and so counts as lost.
    pub fn open_datagram<'a>(&mut self, datagram: &'a mut [u8]) -> Option<(u64, &'a [u8])> {
        let (prefix, ciphertext) = datagram.split_first_chunk_mut::<PREFIX_BYTES>()?;
        let packet_number = u64::from_le_bytes(*prefix.last_chunk()?);
        let is_next = packet_number >> KEY_LIFETIME_BITS > self.0.generation;
        let key = if is_next { &self.0.next_key } else { &self.0.key };
        let nonce = build_nonce(packet_number);
        let plaintext = key.open_in_place(nonce, Aad::empty(), ciphertext).ok()?;
        if is_next {
            self.0.advance_generation();
        }
        Some((packet_number, plaintext))
    }
}

impl KeySchedule {
    /// `material` is the session id and the secret.
    fn new(material: [u8; 40]) -> Self {
        let id = std::array::from_fn(|index| material[index]);
        let secret = Prk::new_less_safe(HKDF_SHA256, &material[size_of::<SessionId>()..]);
        let (key, next_key) = (derive_key(&secret, 0), derive_key(&secret, 1));
        Self { id, secret, generation: 0, key, next_key }
    }

    fn advance_generation(&mut self) {
        self.generation += 1;
        let next_key = derive_key(&self.secret, self.generation + 1);
        self.key = std::mem::replace(&mut self.next_key, next_key);
    }
}

fn derive_key(secret: &Prk, generation: u64) -> LessSafeKey {
    let info: [&[u8]; 1] = [&generation.to_le_bytes()];
    let material = secret.expand(&info, &AES_128_GCM).expect("a key is within HKDF's limit");
    LessSafeKey::new(UnboundKey::from(material))
}

fn build_nonce(packet_number: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&packet_number.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::session::TAG_BYTES;

    const DATAGRAM_BYTES: usize = PREFIX_BYTES + 4 + TAG_BYTES;

    fn seal_datagram(sealer: &mut Sealer) -> Vec<u8> {
        let mut datagrams =
            Datagrams { bytes: vec![7; DATAGRAM_BYTES], lengths: vec![DATAGRAM_BYTES].into() };
        sealer.seal_datagrams(&mut datagrams);
        datagrams.bytes
    }

    #[test]
    fn changed_packet_number_ciphertext_or_tag_is_refused() {
        let mut sealer = Sealer { keys: KeySchedule::new([1; 40]), next_packet_number: 0 };
        let (mut datagram, mut opener) =
            (seal_datagram(&mut sealer), Opener(KeySchedule::new([1; 40])));
        assert_ne!(datagram[PREFIX_BYTES..][..4], [7; 4]);
        for index in size_of::<SessionId>()..DATAGRAM_BYTES {
            let mut changed = datagram.clone();
            changed[index] ^= 1;
            assert_eq!(opener.open_datagram(&mut changed), None, "byte {index}");
            assert_eq!(opener.open_datagram(&mut datagram.clone()[..index]), None);
        }
        assert_eq!(Opener(KeySchedule::new([2; 40])).open_datagram(&mut datagram.clone()), None);
        assert_eq!(opener.open_datagram(&mut datagram), Some((0, &[7; 4][..])));
    }

    #[test]
    fn both_sides_change_the_key_at_its_limit() {
        let mut sealer = Sealer { keys: KeySchedule::new([1; 40]), next_packet_number: 0 };
        let mut opener = Opener(KeySchedule::new([1; 40]));
        for generation in 1..4 {
            let first_number = generation << KEY_LIFETIME_BITS;
            sealer.next_packet_number = first_number - 1;
            let [mut old, mut new] = [(); 2].map(|()| seal_datagram(&mut sealer));
            assert!(opener.open_datagram(&mut old.clone()).is_some());
            assert_eq!(opener.open_datagram(&mut new), Some((first_number, &[7; 4][..])));
            assert_eq!(opener.open_datagram(&mut old), None);
        }
    }
}
