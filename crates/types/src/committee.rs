//! A validator set: quorum arithmetic, verification of its signatures, and the sets before it.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::governance::{Addresses, Registry, SetChange, SetChangeError};
use crate::signed::frame_message;
use crate::{
    CommitCertificate, Digest, Epoch, GenerationalCache, Genesis, Height, MemberId, PublicKey,
    Signable, Signature, SignatureBatch, Signed, SignedByMany, ValidatorDescriptor, ValidatorIndex,
    VrfInput, VrfProof,
};

/// Entries per generation of the cache of verified signatures.
const CACHE_GENERATION_SIZE: usize = 8192;

/// One validator set, linked to the verified changes that led to it from genesis. Methods that take
/// a [`ValidatorIndex`] refer to this set; [`Committee::iter_sets`] reaches the earlier ones.
///
/// It caches the signatures already verified: one vote arrives alone, in certificates and in abort
/// histories.
#[derive(Debug, Clone)]
pub struct Committee {
    ledger_id: Digest,
    genesis_registry: Arc<Registry>,
    number: u64,
    validators: Vec<CommitteeMember>,
    /// The index in this set of each member that any set so far has had, by [`MemberId`].
    member_indexes: Vec<Option<ValidatorIndex>>,
    hash: Digest,
    /// The previous set and its certificate for the seal that retired it.
    origin: Option<(Arc<Committee>, CommitCertificate)>,
    /// By the digest of (key, signature, message).
    verified: Arc<Mutex<GenerationalCache<()>>>,
    check_log: Option<CheckLog>,
}

/// Receives a digest for each signature that a [`Committee`] is asked to verify, cached or not.
pub type CheckLog = Arc<Mutex<Vec<Digest>>>;

/// One validator of a [`Committee`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CommitteeMember {
    /// The id of its member.
    pub id: MemberId,
    /// The name of its member.
    pub name: String,
    /// Its keys and addresses.
    pub validator: ValidatorDescriptor,
}

impl Committee {
    /// Returns the set that `genesis` defines.
    pub fn new(genesis: &Genesis) -> Self {
        let members = (0..).map(MemberId).zip(&genesis.members).map(|(id, member)| {
            CommitteeMember { id, name: member.name.clone(), validator: member.validator.clone() }
        });
        let validators: Vec<_> = members.collect();
        Self {
            ledger_id: genesis.compute_ledger_id(),
            genesis_registry: Arc::new(Registry::new(genesis)),
            number: 0,
            member_indexes: index_members(&validators, validators.len()),
            hash: compute_set_hash(&validators),
            validators,
            origin: None,
            verified: Arc::new(Mutex::new(GenerationalCache::new(CACHE_GENERATION_SIZE))),
            check_log: None,
        }
    }

    /// Logs the checks of this set and of later ones. A simulator whose validators share the cache counts
    /// with it what each of them would verify.
    pub fn start_check_log(&mut self) -> CheckLog {
        self.check_log.insert(CheckLog::default()).clone()
    }

    /// Verifies that `certificate` proves the seal that retires this set, and returns the next set.
    pub fn apply_change(
        self: &Arc<Self>,
        certificate: &CommitCertificate,
    ) -> Result<Arc<Self>, SetChangeError> {
        let SetChange { number, validators, .. } =
            SetChange::verify_certificate(self, certificate)?;
        let mut new_ids = (self.get_member_id_count() as u16..u16::MAX).map(MemberId);
        let members = validators.into_iter().map(|member| {
            let id = self.find_member_id(&member.name).or_else(|| new_ids.next())?;
            let Addresses { peer_address, api_address } =
                member.addresses.or_else(|| self.find_addresses(&member.name))?;
            let (public_key, vrf_key) = (member.keys.public_key, member.keys.vrf_key);
            let validator = ValidatorDescriptor { public_key, vrf_key, peer_address, api_address };
            Some(CommitteeMember { id, name: member.name, validator })
        });
        let validators: Vec<_> =
            members.collect::<Option<_>>().ok_or(SetChangeError::NotNextSet(number))?;
        Ok(Arc::new(Self {
            ledger_id: self.ledger_id,
            genesis_registry: self.genesis_registry.clone(),
            number,
            member_indexes: index_members(&validators, self.get_member_id_count()),
            hash: compute_set_hash(&validators),
            validators,
            origin: Some((self.clone(), certificate.clone())),
            verified: Arc::new(Mutex::new(GenerationalCache::new(CACHE_GENERATION_SIZE))),
            check_log: self.check_log.clone(),
        }))
    }

    /// Returns the number of changes since genesis.
    pub fn get_number(&self) -> u64 {
        self.number
    }

    /// Returns the validators, in order of index.
    pub fn get_validators(&self) -> &[CommitteeMember] {
        &self.validators
    }

    /// Returns the id of the member of `validator`.
    pub fn get_member_id(&self, validator: ValidatorIndex) -> Option<MemberId> {
        self.validators.get(validator.as_usize()).map(|member| member.id)
    }

    /// Returns the index of the validator of `member`, if that is in this set. It takes constant time.
    pub fn find_member_index(&self, member: MemberId) -> Option<ValidatorIndex> {
        *self.member_indexes.get(member.as_usize())?
    }

    /// Returns the id of the member `name`, if this set or an earlier one has it.
    pub fn find_member_id(&self, name: &str) -> Option<MemberId> {
        let mut members = self.iter_sets().flat_map(|set| &set.validators);
        members.find(|member| member.name == name).map(|member| member.id)
    }

    /// Returns the name of the member `id`, or `#ID` if neither this set nor an earlier one has it.
    pub fn format_member(&self, id: MemberId) -> String {
        let mut members = self.iter_sets().flat_map(|set| &set.validators);
        members.find(|it| it.id == id).map_or_else(|| format!("#{id}"), |it| it.name.clone())
    }

    /// Returns the number of members of this set and the earlier ones. Their ids are below it.
    pub fn get_member_id_count(&self) -> usize {
        self.member_indexes.len()
    }

    /// Returns the least height of a block that this set commits, or 0 for the first set.
    pub fn get_first_height(&self) -> Height {
        self.origin.as_ref().map_or(Height(0), |(_, seal)| seal.head.header.height.next())
    }

    /// Returns the first epoch in which this set votes.
    pub fn get_first_epoch(&self) -> Epoch {
        self.origin.as_ref().map_or(Epoch(0), |(_, seal)| seal.head.header.epoch.next().next())
    }

    /// Returns the previous set's certificate for the seal that starts this set.
    pub fn get_opening_seal(&self) -> Option<&CommitCertificate> {
        self.origin.as_ref().map(|(_, seal)| seal)
    }

    /// Returns the set that this one replaced.
    pub fn get_previous_set(&self) -> Option<&Arc<Self>> {
        self.origin.as_ref().map(|(previous, _)| previous)
    }

    /// Iterates over this set and the earlier ones, the newest first.
    pub fn iter_sets(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |set| set.get_previous_set().map(Arc::as_ref))
    }

    /// Returns the set that commits the block at `height`, unless an unknown change precedes it.
    pub fn get_set_at_height(&self, height: Height) -> &Self {
        self.iter_sets().find(|set| set.get_first_height() <= height).unwrap_or(self)
    }

    /// Returns the set that votes in `epoch`, unless an unknown change precedes it.
    pub fn get_set_at_epoch(&self, epoch: Epoch) -> &Self {
        self.iter_sets().find(|set| set.get_first_epoch() <= epoch).unwrap_or(self)
    }

    /// Returns the validator with `key`, from the newest set that has it.
    pub fn find_member(&self, key: &PublicKey) -> Option<&CommitteeMember> {
        self.iter_sets().find_map(|set| Some(&set.validators[set.find_validator(key)?.as_usize()]))
    }

    /// Returns the member of `key`, if the genesis file or a known set has that key.
    pub fn find_member_name(&self, key: &PublicKey) -> Option<&str> {
        let initial = self.get_genesis_registry().find_member_name(key);
        initial.or_else(|| Some(&self.find_member(key)?.name))
    }

    /// Returns the known set with this number.
    pub fn get_set_by_number(&self, number: u64) -> Option<&Self> {
        self.iter_sets().find(|set| set.number == number)
    }

    /// Returns, in order, the certificates of the changes that lead from set `number` to this set.
    pub fn get_changes_after(&self, number: u64) -> Vec<CommitCertificate> {
        let sets = self.iter_sets().take_while(|set| set.number > number);
        let mut changes: Vec<_> =
            sets.filter_map(|set| Some(set.origin.as_ref()?.1.clone())).collect();
        changes.reverse();
        changes
    }

    /// Returns the registry before the first entry.
    pub fn get_genesis_registry(&self) -> &Arc<Registry> {
        &self.genesis_registry
    }

    /// Returns the ledger id.
    pub fn get_ledger_id(&self) -> &Digest {
        &self.ledger_id
    }

    /// Returns the validator-set hash that headers carry.
    pub fn get_hash(&self) -> Digest {
        self.hash
    }

    /// Returns n, the number of validators.
    pub fn get_size(&self) -> usize {
        self.validators.len()
    }

    /// Returns f, the number of faulty validators that the ledger tolerates.
    pub fn get_fault_limit(&self) -> usize {
        self.get_size() - compute_quorum(self.get_size())
    }

    /// Returns q = n - f. Two sets of this size share an honest validator.
    pub fn get_quorum(&self) -> usize {
        compute_quorum(self.get_size())
    }

    /// Returns f + 1. A set of this size contains an honest validator.
    pub fn get_weak_quorum(&self) -> usize {
        self.get_fault_limit() + 1
    }

    /// Iterates over all validators.
    pub fn iter_validators(&self) -> impl Iterator<Item = ValidatorIndex> + Clone + use<> {
        (0..self.get_size() as u16).map(ValidatorIndex)
    }

    /// Returns whether `validator` is below the number of validators.
    pub fn contains(&self, validator: ValidatorIndex) -> bool {
        validator.as_usize() < self.get_size()
    }

    /// Returns the key of `validator`.
    pub fn get_public_key(&self, validator: ValidatorIndex) -> Option<&PublicKey> {
        self.validators.get(validator.as_usize()).map(|member| &member.validator.public_key)
    }

    /// Returns the validator whose key is `key`.
    pub fn find_validator(&self, key: &PublicKey) -> Option<ValidatorIndex> {
        self.iter_validators().find(|&validator| self.get_public_key(validator) == Some(key))
    }

    /// Verifies one signed statement.
    pub fn verify<T: Signable>(&self, signed: &Signed<T>) -> bool {
        self.find_invalid_signers(&signed.body, &[(signed.signer, signed.signature)]).is_empty()
    }

    /// Returns whether `signed` holds valid signatures of at least `threshold` distinct validators,
    /// in increasing order, and no other signature.
    pub fn verify_threshold<T: Signable>(
        &self,
        signed: &SignedByMany<T>,
        threshold: usize,
    ) -> bool {
        (threshold..=self.get_size()).contains(&signed.signatures.len())
            && signed.signatures.is_sorted_by(|first, second| first.0 < second.0)
            && self.find_invalid_signers(&signed.body, &signed.signatures).is_empty()
    }

    /// Verifies `signatures` of `body` as one batch, and returns the signers of the invalid ones.
    pub fn find_invalid_signers<T: Signable>(
        &self,
        body: &T,
        signatures: &[(ValidatorIndex, Signature)],
    ) -> Vec<ValidatorIndex> {
        let body = body.get_signed_body(&self.ledger_id);
        let message = frame_message(T::DOMAIN, &body);
        let mut invalid_signers = Vec::new();
        let mut batch = SignatureBatch::default();
        let mut batched = Vec::new();
        for (signer, signature) in signatures {
            let Some(key) = self.get_public_key(*signer) else {
                invalid_signers.push(*signer);
                continue;
            };
            let cache_key = Digest::hash_parts(&[&key.0, &signature.0, &message]);
            if !self.is_cached(&cache_key) {
                batch.push(key, T::DOMAIN, &body, signature);
                batched.push((*signer, cache_key));
            }
        }
        for ((signer, cache_key), is_valid) in batched.into_iter().zip(batch.verify_each()) {
            if is_valid {
                self.insert_cached(cache_key);
            } else {
                invalid_signers.push(signer);
            }
        }
        invalid_signers
    }

    /// Returns whether `proof` is the VRF proof of `validator` for `input`.
    pub fn verify_vrf(
        &self,
        validator: ValidatorIndex,
        input: &VrfInput,
        proof: &VrfProof,
    ) -> bool {
        let Some(member) = self.validators.get(validator.as_usize()) else { return false };
        let key = &member.validator.vrf_key;
        let message = input.get_signing_message(&self.ledger_id);
        let cache_key = Digest::hash_parts(&[&key.0, &proof.0, &message]);
        if self.is_cached(&cache_key) {
            return true;
        }
        let is_valid = key.verify(&message, proof);
        if is_valid {
            self.insert_cached(cache_key);
        }
        is_valid
    }

    fn find_addresses(&self, name: &str) -> Option<Addresses> {
        let member = self.validators.iter().find(|member| member.name == name)?;
        let ValidatorDescriptor { peer_address, api_address, .. } = member.validator.clone();
        Some(Addresses { peer_address, api_address })
    }

    fn is_cached(&self, cache_key: &Digest) -> bool {
        self.check_log.iter().for_each(|log| log.lock().push(*cache_key));
        self.verified.lock().get(cache_key).is_some()
    }

    fn insert_cached(&self, cache_key: Digest) {
        self.verified.lock().insert(cache_key, ());
    }
}

/// Returns q = n - f for `validator_count` validators.
pub(crate) fn compute_quorum(validator_count: usize) -> usize {
    validator_count - validator_count.saturating_sub(1) / 3
}

/// Returns the indexes of `validators` by member id, for at least `min_id_count` ids.
fn index_members(
    validators: &[CommitteeMember],
    min_id_count: usize,
) -> Vec<Option<ValidatorIndex>> {
    let id_counts = validators.iter().map(|member| member.id.as_usize() + 1);
    let mut indexes = vec![None; id_counts.fold(min_id_count, usize::max)];
    for (index, member) in (0..).map(ValidatorIndex).zip(validators) {
        indexes[member.id.as_usize()] = Some(index);
    }
    indexes
}

fn compute_set_hash(validators: &[CommitteeMember]) -> Digest {
    // The canonical encoding of a descriptor holds its two keys only.
    let descriptors: Vec<_> = validators.iter().map(|member| &member.validator).collect();
    Digest::hash_value("kiravale/validator-set/v1", &descriptors)
}
