//! What the clients of one process share: the genesis file, the validator sets and the heads verified so far.

use std::collections::HashMap;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::BorshDeserialize;
use kiravale_types::encoding::{decode, encode, format_json};
use kiravale_types::governance::{GovernanceAction, GovernanceEntry, verify_member_proof};
use kiravale_types::text_file::FileError;
use kiravale_types::{
    CertificateError, CertifiedHead, CommitCertificate, Committee, DecodeError, Digest, Entry,
    EntryKind, GenerationalCache, Genesis, Header, PublicKey, Request, RequestKey, Role,
    ValidatorSetHistory,
};
use parking_lot::{Mutex, RwLock};
use tokio::sync::OnceCell;

use crate::Error;
use crate::status_reports::ReportCache;

/// Heads per generation of the cache: about ten seconds at peak load.
const CACHE_GENERATION_SIZE: usize = 1024;

/// The root of trust of one ledger. Clients that share it verify each head's votes once.
pub struct Consortium {
    genesis: Genesis,
    first_set: Arc<Committee>,
    committee: RwLock<Arc<Committee>>,
    /// The number of `committee`, which every call and submission reads.
    set_number: AtomicU64,
    history_path: Option<PathBuf>,
    pub(crate) status_reports: ReportCache,
    /// Recent heads by header hash, and those with other valid votes by the hash of their encoding.
    heads: Mutex<GenerationalCache<HeadCell>>,
    /// The highest of them, which dates read receipts (T1).
    newest_head: Mutex<Option<Arc<CertifiedHead>>>,
    /// The member and its proof for keys that governance entries registered. The registry bounds it.
    members: RwLock<HashMap<PublicKey, (String, Vec<CommitCertificate>)>>,
    /// Held while many proofs are fetched, so that concurrent readers fetch each once.
    pub(crate) member_fetch_lock: tokio::sync::Mutex<()>,
}

type HeadCell = Arc<OnceCell<Arc<CertifiedHead>>>;

impl Consortium {
    /// Returns the consortium that `genesis` defines. It learns later validator sets from the
    /// validators, which needs one of the genesis file to have kept its address.
    pub fn new(genesis: Genesis) -> Arc<Self> {
        let committee = Arc::new(Committee::new(&genesis));
        Self::from_committee(genesis, committee)
    }

    /// Like [`Consortium::new`], starting from `committee`, a set of the same ledger.
    pub fn from_committee(genesis: Genesis, committee: Arc<Committee>) -> Arc<Self> {
        Arc::new(Self::build(genesis, committee, None))
    }

    /// Like [`Consortium::new`], but starts from the changes in the file at `history_path`, if it
    /// exists, and writes each newer set to it. Retired keys then stay refused across restarts.
    pub fn open(genesis: Genesis, history_path: &Path) -> Result<Arc<Self>, FileError> {
        let first_set = Arc::new(Committee::new(&genesis));
        let committee = ValidatorSetHistory::load_committee(history_path, first_set)?;
        Ok(Arc::new(Self::build(genesis, committee, Some(history_path.to_owned()))))
    }

    /// Returns the genesis file.
    pub fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// Returns the ledger id.
    pub fn get_ledger_id(&self) -> &Digest {
        self.first_set.get_ledger_id()
    }

    /// Returns the newest known validator set.
    pub fn get_committee(&self) -> Arc<Committee> {
        self.committee.read().clone()
    }

    /// Returns the number of that set.
    pub fn get_set_number(&self) -> u64 {
        self.set_number.load(Ordering::Acquire)
    }

    /// Returns the member of `key`, if the genesis file, a validator set or an added proof shows it.
    pub fn find_member(&self, key: &PublicKey) -> Option<String> {
        let proven = self.members.read().get(key).map(|(member, _)| member.clone());
        proven.or_else(|| self.committee.read().find_member_name(key).map(str::to_owned))
    }

    /// Like [`Consortium::find_member`] for the signer of `entry`, but no later validator set counts.
    /// So a candidate's Match has no member, whenever it is read.
    pub fn find_entry_member(&self, entry: &Entry) -> Option<String> {
        let (key, committee) = (entry.request.get_client(), self.get_committee());
        let proven = self.members.read().get(&key).map(|(member, _)| member.clone());
        let set = committee.get_set_at_height(entry.height);
        proven.or_else(|| set.find_member_name(&key).map(str::to_owned))
    }

    /// Like [`Consortium::find_member`], but only for a client key.
    pub fn find_client_member(&self, key: &PublicKey) -> Option<String> {
        let is_registration = |certificate: &CommitCertificate| {
            matches!(
                GovernanceEntry::decode(certificate.entry.request.get_payload()),
                Ok(GovernanceEntry::Propose(GovernanceAction::RegisterClient { key: it, .. } | GovernanceAction::RegisterReadOnlyClient { key: it, .. }))
                    if it.public_key == *key
            )
        };
        let is_client = matches!(self.get_initial_role(key), Some(Role::Client { .. }))
            || self.members.read().get(key).is_some_and(|(_, it)| it.iter().any(is_registration));
        self.find_member(key).filter(|_| is_client)
    }

    /// Returns the remembered proof for `key`. A key of the genesis file has an empty one.
    pub(crate) fn get_member_proof(&self, key: &PublicKey) -> Vec<CommitCertificate> {
        self.members.read().get(key).map(|(_, proof)| proof.clone()).unwrap_or_default()
    }

    /// Returns the member that `proof` shows for `key` (G6). It verifies and remembers only the entries
    /// on which that depends, so that no server decides the size of a certificate or of evidence.
    pub fn add_member_proof(
        &self,
        key: PublicKey,
        proof: Vec<CommitCertificate>,
    ) -> Result<Option<String>, CertificateError> {
        let committee = self.get_committee();
        let proof = committee.reduce_member_proof(&key, &proof)?;
        let member = verify_member_proof(&committee, &key, &proof)?;
        if let Some(member) = member.clone().filter(|_| !proof.is_empty()) {
            self.members.write().insert(key, (member, proof));
        }
        Ok(member)
    }

    /// Returns `certificate` in version 2, with every known set change that it needs. One of version 1
    /// gets the result of [`Consortium::find_member`].
    pub fn attribute_certificate(&self, mut certificate: CommitCertificate) -> CommitCertificate {
        let (key, committee) = (certificate.entry.request.get_client(), self.get_committee());
        if certificate.set_changes.len() as u64 > committee.get_number() {
            return certificate;
        }
        if certificate.version == CommitCertificate::ATTRIBUTED_VERSION {
            let (member, proof) =
                (certificate.member.take(), std::mem::take(&mut certificate.member_proof));
            return certificate.with_member(member, proof, &committee);
        }
        let (member, proof) = self.members.read().get(&key).cloned().unzip();
        let member = member.or_else(|| committee.find_member_name(&key).map(str::to_owned));
        certificate.with_member(member, proof.unwrap_or_default(), &committee)
    }

    /// Returns whether `recorded` is known to have the id of `key`, and its signer (R2). Only the
    /// client keys of a member share their ids.
    pub(crate) fn is_same_request(&self, key: &RequestKey, recorded: &Request) -> bool {
        let RequestKey { client, request_id } = recorded.get_key();
        let has_member = |member| self.find_client_member(&client) == Some(member);
        key.request_id == request_id
            && (key.client == client
                || (!recorded.get_envelope_kind().is_system()
                    && self.find_client_member(&key.client).is_some_and(has_member)))
    }

    /// Verifies and adopts those of the consecutive encoded `changes` that are new.
    pub(crate) fn apply_changes(&self, changes: &[impl AsRef<[u8]>]) -> Result<(), DecodeError> {
        for change in changes {
            let (change, committee) =
                (decode::<CommitCertificate>(change.as_ref())?, self.get_committee());
            if change.head.header.height >= committee.get_first_height() {
                let next_set = committee.apply_change(&change);
                self.adopt_committee(next_set.map_err(|error| DecodeError(error.to_string()))?);
            }
        }
        Ok(())
    }

    /// Makes `committee` the newest set, unless a later one is known.
    pub(crate) fn adopt_committee(&self, committee: Arc<Committee>) {
        let mut current = self.committee.write();
        if committee.get_number() <= current.get_number() {
            return;
        }
        *current = committee.clone();
        self.set_number.store(committee.get_number(), Ordering::Release);
        // A retired set may have signed a cached head above its seal.
        *self.heads.lock() = GenerationalCache::new(CACHE_GENERATION_SIZE);
        self.newest_head.lock().take_if(|head| head.verify(&committee).is_err());
        if let Some(path) = &self.history_path
            && let Err(error) = store_history(path, committee)
        {
            tracing::warn!(?path, %error, "cannot store the validator-set changes");
        }
    }

    /// Returns the role of `key` in the genesis file. A key never gets another role, but the index
    /// in it is that of the first set.
    pub(crate) fn get_initial_role(&self, key: &PublicKey) -> Option<Role> {
        self.first_set.get_genesis_registry().get_role(key)
    }

    /// Fails if `key` can never author entries of `kind`. Whether it is registered now is for the
    /// validators to say.
    pub(crate) fn check_author(&self, key: PublicKey, kind: EntryKind) -> Result<(), Error> {
        match self.get_initial_role(&key) {
            role if kind == EntryKind::Governance && role.is_none_or(Role::may_sign_governance) => {
                Ok(())
            }
            Some(Role::Client { .. }) | None if kind.is_system() => Err(Error::SystemKind(kind)),
            Some(Role::Client { .. }) | None => Ok(()),
            Some(_) => Err(Error::NotAuthor(key)),
        }
    }

    fn build(genesis: Genesis, committee: Arc<Committee>, history_path: Option<PathBuf>) -> Self {
        let sets = std::iter::successors(Some(&committee), |set| set.get_previous_set());
        let first_set = sets.last().unwrap_or(&committee).clone();
        let set_number = committee.get_number().into();
        let (committee, newest_head) = (committee.into(), Mutex::default());
        let heads = Mutex::new(GenerationalCache::new(CACHE_GENERATION_SIZE));
        Self {
            status_reports: ReportCache::default(),
            genesis,
            first_set,
            committee,
            set_number,
            history_path,
            heads,
            newest_head,
            members: RwLock::default(),
            member_fetch_lock: Default::default(),
        }
    }

    /// Returns a verified head with the header in `bytes`. If that header is cached, the votes in
    /// `bytes` are ignored and the result holds the cached ones, so it always verifies offline.
    pub(crate) async fn verify_head(
        &self,
        bytes: &[u8],
    ) -> Result<Arc<CertifiedHead>, DecodeError> {
        let header = Header::deserialize(&mut &*bytes)?;
        self.verify_votes(&header, || decode(bytes)).await
    }

    /// Like [`Self::verify_head`], for a head that a receipt covers. It fails if the votes of
    /// `head` are invalid, even if its header is cached.
    pub(crate) async fn verify_decoded_head(
        &self,
        head: &Arc<CertifiedHead>,
    ) -> Result<Arc<CertifiedHead>, DecodeError> {
        let verified = self.verify_votes(&head.header, || Ok(head.clone())).await?;
        if verified.votes != head.votes {
            let verify = async || {
                let result = head.verify(&self.get_committee());
                result.map(|()| head.clone()).map_err(|error| DecodeError(error.to_string()))
            };
            self.get_head_cell(Digest::hash_bytes(&encode(head))).get_or_try_init(verify).await?;
        }
        Ok(verified)
    }

    /// Returns the highest head that any client of this process has verified.
    pub fn get_newest_head(&self) -> Option<Arc<CertifiedHead>> {
        self.newest_head.lock().clone()
    }

    async fn verify_votes(
        &self,
        header: &Header,
        get_head: impl FnOnce() -> Result<Arc<CertifiedHead>, DecodeError>,
    ) -> Result<Arc<CertifiedHead>, DecodeError> {
        let cell = self.get_head_cell(header.compute_hash());
        // Concurrent callers wait for the first; if its votes are invalid the next tries its own.
        let verification = cell.get_or_try_init(async || {
            let head = get_head()?;
            head.verify(&self.get_committee()).map_err(|error| DecodeError(error.to_string()))?;
            let mut newest_head = self.newest_head.lock();
            if newest_head.as_ref().is_none_or(|newest| newest.header.height < header.height) {
                *newest_head = Some(head.clone());
            }
            Ok(head)
        });
        verification.await.cloned()
    }

    fn get_head_cell(&self, hash: Digest) -> HeadCell {
        let mut heads = self.heads.lock();
        heads.get(&hash).cloned().unwrap_or_else(|| {
            let cell = HeadCell::default();
            heads.insert(hash, cell.clone());
            cell
        })
    }
}

/// Atomically replaces the file at `path`. Another process may have stored a later set in it.
fn store_history(path: &Path, committee: Arc<Committee>) -> io::Result<()> {
    let newest = ValidatorSetHistory::load_committee(path, committee).map_err(io::Error::other)?;
    let permissions = std::os::unix::fs::PermissionsExt::from_mode(0o666);
    let directory = path.parent().unwrap_or(path);
    let mut file = tempfile::Builder::new().permissions(permissions).tempfile_in(directory)?;
    file.write_all(format_json(&ValidatorSetHistory::from_committee(&newest)).as_bytes())?;
    file.as_file().sync_all()?;
    Ok(file.persist(path).map(drop)?)
}
