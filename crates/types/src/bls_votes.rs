//! Prototype: votes as BLS12-381 signatures under the validators' VRF keys.
//!
//! A [`Signature`] holds a compressed G1 point and 16 zero bytes. In a certificate the first entry
//! holds the aggregate and the others hold zeros, and the encoding is a bitmap and 48 bytes.
//!
//! Not built: proofs of possession, which rogue keys require; evidence (T2) and the detection of
//! state loss (D4) from certificates, which no longer hold single signatures.

use std::io;

use blst::BLST_ERROR::BLST_SUCCESS;
use blst::min_sig as bls;
use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::MAX_VALIDATOR_COUNT;
use crate::{SecretKey, Signable, Signature, SignedByMany, ValidatorIndex};

const CIPHERSUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POINT_BYTES: usize = 48;

pub(crate) fn sign_message(key: &SecretKey, message: &[u8]) -> Signature {
    pad_point(key.derive_vrf_key().sign(message, CIPHERSUITE, &[]).compress())
}

pub(crate) fn aggregate_signatures(entries: &[(ValidatorIndex, Signature)]) -> Option<Signature> {
    let points: Vec<_> = entries.iter().map(|(_, it)| &it.0[..POINT_BYTES]).collect();
    let aggregate = bls::AggregateSignature::aggregate_serialized(&points, false).ok()?;
    Some(pad_point(aggregate.to_signature().compress()))
}

pub(crate) fn verify_aggregate(keys: &[&bls::PublicKey], message: &[u8], sum: &Signature) -> bool {
    bls::Signature::uncompress(&sum.0[..POINT_BYTES]).is_ok_and(|point| {
        point.fast_aggregate_verify(true, message, CIPHERSUITE, keys) == BLST_SUCCESS
    })
}

pub(crate) fn build_entries(
    signers: impl IntoIterator<Item = ValidatorIndex>,
    aggregate: Signature,
) -> Vec<(ValidatorIndex, Signature)> {
    let signatures = std::iter::once(aggregate).chain(std::iter::repeat(Signature([0; 64])));
    signers.into_iter().zip(signatures).collect()
}

fn pad_point(point: [u8; POINT_BYTES]) -> Signature {
    Signature(std::array::from_fn(|index| point.get(index).copied().unwrap_or(0)))
}

impl<T: Signable> BorshSerialize for SignedByMany<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.body.serialize(writer)?;
        if !T::uses_bls() {
            return self.signatures.serialize(writer);
        }
        let mut bitmap = Vec::new();
        for index in self.signatures.iter().map(|(signer, _)| signer.as_usize()) {
            bitmap.resize(bitmap.len().max(index / 8 + 1), 0u8);
            bitmap[index / 8] |= 1 << (index % 8);
        }
        bitmap.serialize(writer)?;
        let aggregate = self.signatures.first().map_or([0; 64], |(_, signature)| signature.0);
        writer.write_all(&aggregate[..POINT_BYTES])
    }
}

impl<T: Signable + BorshDeserialize> BorshDeserialize for SignedByMany<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let body = T::deserialize_reader(reader)?;
        if !T::uses_bls() {
            return Ok(Self { body, signatures: Vec::deserialize_reader(reader)? });
        }
        let (bitmap, point): (Vec<u8>, _) = BorshDeserialize::deserialize_reader(reader)?;
        let indexes = 0..(bitmap.len() * 8).min(MAX_VALIDATOR_COUNT);
        let signers = indexes.filter(|index| bitmap[index / 8] & (1 << (index % 8)) != 0);
        let signers = signers.map(|index| ValidatorIndex(index as u16));
        Ok(Self { body, signatures: build_entries(signers, pad_point(point)) })
    }
}
