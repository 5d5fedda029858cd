//! What the clients of one process share: the genesis file and the heads verified so far.

use std::collections::HashMap;
use std::sync::Arc;

use borsh::BorshDeserialize;
use kiravale_types::encoding::decode;
use kiravale_types::{
    CertifiedHead, Committee, DecodeError, Digest, Genesis, Header, PublicKey, Request, Role,
};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::Error;

/// Heads per generation of the cache: about ten seconds at peak load.
const CACHE_GENERATION_SIZE: usize = 1024;

/// The root of trust of one ledger. Clients that share it verify each head's votes once.
pub struct Consortium {
    genesis: Genesis,
    committee: Arc<Committee>,
    roles: HashMap<PublicKey, Role>,
    /// The current and the previous generation of heads, by header hash.
    heads: Mutex<[HashMap<Digest, HeadCell>; 2]>,
    /// The highest of them, which dates read receipts (T1).
    newest_head: Mutex<Option<Arc<CertifiedHead>>>,
}

type HeadCell = Arc<OnceCell<Arc<CertifiedHead>>>;

impl Consortium {
    /// Returns the consortium that `genesis` defines.
    pub fn new(genesis: Genesis) -> Arc<Self> {
        let (committee, roles) = (Arc::new(Committee::new(&genesis)), genesis.build_role_map());
        let (heads, newest_head) = Default::default();
        Arc::new(Self { genesis, committee, roles, heads, newest_head })
    }

    /// Returns the genesis file.
    pub fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// Returns the validators.
    pub fn get_committee(&self) -> &Arc<Committee> {
        &self.committee
    }

    pub(crate) fn get_role(&self, key: &PublicKey) -> Option<Role> {
        self.roles.get(key).copied()
    }

    /// Checks that the signer of `request` may author its kind.
    pub(crate) fn check_author(&self, request: &Request) -> Result<(), Error> {
        let (client, kind) = (request.get_client(), request.get_kind());
        match self.get_role(&client) {
            Some(Role::Client { .. }) if kind.is_system() => Err(Error::SystemKind(kind)),
            Some(Role::Client { .. }) => Ok(()),
            _ => Err(Error::NotAuthor(client)),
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

    /// Like [`Self::verify_head`], for a head that is decoded already.
    pub(crate) async fn verify_decoded_head(
        &self,
        head: &Arc<CertifiedHead>,
    ) -> Result<Arc<CertifiedHead>, DecodeError> {
        self.verify_votes(&head.header, || Ok(head.clone())).await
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
            head.verify(&self.committee).map_err(|error| DecodeError(error.to_string()))?;
            let mut newest_head = self.newest_head.lock();
            if newest_head.as_ref().is_none_or(|newest| newest.header.height < header.height) {
                *newest_head = Some(head.clone());
            }
            Ok(head)
        });
        verification.await.cloned()
    }

    fn get_head_cell(&self, hash: Digest) -> HeadCell {
        let mut generations = self.heads.lock();
        if let Some(cell) = generations.iter().find_map(|generation| generation.get(&hash)) {
            return cell.clone();
        }
        if generations[0].len() >= CACHE_GENERATION_SIZE {
            generations.swap(0, 1);
            generations[0].clear();
        }
        generations[0].entry(hash).or_default().clone()
    }
}
