//! Support for tests and the simulator: chiefly a consortium with publicly derivable keys.

use std::sync::Arc;

use bytes::Bytes;
use curve25519_dalek::{EdwardsPoint, Scalar, scalar};
use sha2::{Digest as _, Sha512};

use crate::encoding::encode;
use crate::governance::{Addresses, GovernanceEntry, SetChange, SetMember, ValidatorKeys};
use crate::merkle::{hash_subtrees, verify_subtrees};
use crate::{
    CertifiedHead, CommitCertificate, Committee, Digest, Entry, EntryKind, Epoch, Genesis, Header,
    Height, Member, Position, PublicKey, Request, RequestContent, RequestId, SecretKey, Signable,
    Signature, Signed, SignedByMany, Timestamp, ValidatorDescriptor, ValidatorIndex, View, Vote,
    VoteKind, VrfInput,
};

/// A genesis with all of its private keys. Client `i` belongs to member `i % validator_count`.
#[derive(Debug, Clone)]
#[allow(missing_docs)]
pub struct TestConsortium {
    pub genesis: Genesis,
    pub committee: Arc<Committee>,
    pub validator_keys: Vec<SecretKey>,
    pub governance_keys: Vec<SecretKey>,
    pub client_keys: Vec<SecretKey>,
}

/// Makes valid Ed25519 signatures in under a microsecond, for large generated ledgers. It reuses
/// one nonce, so any two of its signatures reveal the key.
#[derive(Debug)]
pub struct DisposableSigner {
    scalar: Scalar,
    public_key: PublicKey,
    nonce: Scalar,
    nonce_point: [u8; 32],
}

/// Returns whether `proof` proves `leaf_hashes` from index `start` in the tree of `leaf_count` and
/// `root`.
pub fn verify_range_proof(
    leaf_hashes: &[Digest],
    start: u64,
    proof: &[Digest],
    leaf_count: u64,
    root: &Digest,
) -> bool {
    start.checked_add(leaf_hashes.len() as u64).is_some_and(|end| {
        verify_subtrees(start..end, &hash_subtrees(leaf_hashes, start), proof, leaf_count, root)
    })
}

impl DisposableSigner {
    /// Expands `key` as in RFC 8032, section 5.1.5. The key must protect nothing.
    pub fn new(key: &SecretKey) -> Self {
        let hash: [u8; 64] = Sha512::digest(key.0.as_bytes()).into();
        let low_half = *hash.first_chunk().expect("the hash has 64 bytes");
        let nonce = Scalar::from_bytes_mod_order_wide(&hash);
        Self {
            scalar: Scalar::from_bytes_mod_order(scalar::clamp_integer(low_half)),
            public_key: key.get_public_key(),
            nonce,
            nonce_point: EdwardsPoint::mul_base(&nonce).compress().0,
        }
    }

    /// Signs `message`.
    pub fn sign(&self, message: &[u8]) -> Signature {
        let hasher = Sha512::new().chain_update(self.nonce_point).chain_update(self.public_key.0);
        let hash = hasher.chain_update(message).finalize().into();
        let response = self.nonce + Scalar::from_bytes_mod_order_wide(&hash) * self.scalar;
        let parts = [self.nonce_point, response.to_bytes()];
        Signature(parts.as_flattened().try_into().expect("two parts have 64 bytes"))
    }
}

impl TestConsortium {
    /// Derives a consortium. Its addresses are empty.
    pub fn new(validator_count: usize, client_count: usize) -> Self {
        let derive_keys = |domain: &str, count: usize| -> Vec<_> {
            let seeds = (0..count as u64).map(|index| Digest::hash_value(domain, &index).0);
            seeds.map(SecretKey::from_seed).collect()
        };
        let validator_keys = derive_keys("test validator", validator_count);
        let governance_keys = derive_keys("test governance", validator_count);
        let client_keys = derive_keys("test client", client_count);
        let members = validator_keys.iter().enumerate().map(|(index, key)| {
            let own_client_keys = client_keys.iter().skip(index).step_by(validator_count);
            Member {
                name: format!("member-{index}"),
                governance_key: governance_keys[index].get_public_key(),
                validator: ValidatorDescriptor::derive(key),
                clients: own_client_keys.map(SecretKey::get_public_key).collect(),
            }
        });
        let genesis = Genesis {
            version: Genesis::VERSION,
            name: "test".to_owned(),
            lane_quota_bytes: 4 << 20,
            members: members.collect(),
            auditors: Vec::new(),
        };
        Self {
            committee: Arc::new(Committee::new(&genesis)),
            genesis,
            validator_keys,
            governance_keys,
            client_keys,
        }
    }

    /// Returns a letter-of-credit event that never expires, with `number` as its id.
    pub fn build_content(number: u128, payload: &[u8]) -> RequestContent {
        RequestContent {
            request_id: RequestId(number.to_be_bytes()),
            expires_at: Timestamp(u64::MAX),
            after: None,
            kind: EntryKind::LetterOfCredit,
            trade_id: "LC-1".to_owned(),
            payload: Bytes::copy_from_slice(payload),
        }
    }

    /// Signs `content`, which must be within the limits, as client `client_index`.
    pub fn sign_request(&self, client_index: usize, content: &RequestContent) -> Request {
        Request::sign(*self.committee.get_ledger_id(), &self.client_keys[client_index], content)
            .expect("the content is within the limits")
    }

    /// Like [`TestConsortium::sign_request`], with the stream `updates`.
    pub fn sign_updates(
        &self,
        client_index: usize,
        content: &RequestContent,
        updates: &[crate::stream::StreamUpdate],
    ) -> Request {
        Request::sign_updates(&self.committee, &self.client_keys[client_index], content, updates)
            .expect("the updates are valid")
    }

    /// Signs `body` as validator `signer`.
    pub fn sign<T: Signable>(&self, body: T, signer: ValidatorIndex) -> Signed<T> {
        let key = &self.validator_keys[signer.as_usize()];
        Signed::sign(body, self.committee.get_ledger_id(), signer, key)
    }

    /// Signs `body` as each of the first `signer_count` validators.
    pub fn sign_by_many<T: Signable + Clone>(
        &self,
        body: T,
        signer_count: usize,
    ) -> SignedByMany<T> {
        let signers = self.committee.iter_validators().take(signer_count);
        let signatures = signers.map(|signer| (signer, self.sign(body.clone(), signer).signature));
        SignedByMany { signatures: signatures.collect(), body }
    }

    /// Certifies `header` with a quorum of commit votes.
    pub fn certify_header(&self, header: Header) -> CertifiedHead {
        let (epoch, round, digest) = (header.epoch, header.height.0, header.compute_hash());
        let vote = Vote { kind: VoteKind::Commit, epoch, round, digest };
        CertifiedHead { header, votes: self.sign_by_many(vote, self.committee.get_quorum()) }
    }

    /// Signs `entry`, which never expires, with `key` and with `number` as its request id.
    pub fn sign_governance_entry(
        &self,
        key: &SecretKey,
        number: u128,
        entry: &GovernanceEntry,
    ) -> Request {
        self.sign_system_entry(
            key,
            EntryKind::Governance,
            Self::build_content(number, &entry.encode()),
        )
    }

    /// Certifies a ledger whose only entry is `request`, in a block at `height`.
    pub fn certify_single_entry(&self, height: Height, request: Request) -> CommitCertificate {
        let entry = Entry { position: Position(0), height, timestamp: Timestamp(0), request };
        let (entry_count, tree_root) = (1, entry.compute_leaf_hash());
        let header = Header {
            height,
            entry_count,
            tree_root,
            validator_set_hash: self.committee.get_hash(),
            ..Header::new_genesis(&self.committee)
        };
        CommitCertificate::new(entry, Vec::new(), Arc::new(self.certify_header(header)))
    }

    /// Certifies a seal at `height` that keeps the validators at `indexes`. It returns the new set
    /// with its validator keys, and the certificate.
    pub fn change_validator_set(
        &self,
        height: Height,
        indexes: &[usize],
    ) -> (Self, CommitCertificate) {
        let members = indexes.iter().map(|&index| {
            (
                self.committee.get_validators()[index].name.clone(),
                self.validator_keys[index].clone(),
            )
        });
        self.replace_validators(height, members.collect(), None)
    }

    /// Like [`TestConsortium::change_validator_set`], for any names and validator keys.
    pub fn replace_validators(
        &self,
        height: Height,
        members: Vec<(String, SecretKey)>,
        addresses: Option<Addresses>,
    ) -> (Self, CommitCertificate) {
        let validators = members.iter().map(|(name, key)| SetMember {
            name: name.clone(),
            keys: ValidatorKeys::derive(key),
            addresses: addresses.clone(),
        });
        let (proposer_key, ledger_id) = (&self.validator_keys[0], self.committee.get_ledger_id());
        let input = VrfInput { epoch: Epoch(0), view: View(0), seed: *ledger_id };
        let change = SetChange {
            number: self.committee.get_number() + 1,
            validators: validators.collect(),
            seed_proof: proposer_key.prove_vrf(ledger_id, &input),
        };
        let content = Self::build_content(0, &encode(&change));
        let seal = self.sign_system_entry(proposer_key, EntryKind::SetChange, content);
        let certificate = self.certify_single_entry(height, seal);
        let incoming = Self {
            committee: self.committee.apply_change(&certificate).expect("the change is valid"),
            validator_keys: members.into_iter().map(|(_, key)| key).collect(),
            ..self.clone()
        };
        (incoming, certificate)
    }

    fn sign_system_entry(
        &self,
        key: &SecretKey,
        kind: EntryKind,
        content: RequestContent,
    ) -> Request {
        let content = RequestContent { kind, trade_id: String::new(), ..content };
        Request::sign(*self.committee.get_ledger_id(), key, &content)
            .expect("the content is within the limits")
    }
}
