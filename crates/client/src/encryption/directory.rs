//! The recipients' current keys, and the encryption of a record for them.
//!
//! A certificate proves that a key was registered, but not that it is still current. So the keys are
//! those that f + 1 validators report at a linearizable head.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kiravale_types::governance::{EncryptionPublicKey, KEY_GRACE_PERIOD, KeyHolder, RegistryView};
use kiravale_types::{Digest, MemberId, RequestId, RequestKey};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{EncryptionContext, EncryptionError, EncryptionKey, encrypt_payload};
use crate::reads::Reader;
use crate::tasks::run_in_task;
use crate::{Client, Error, RequestOutcome};

/// A request is sent for every key that was registered this long before.
pub const MAX_DIRECTORY_AGE: Duration = KEY_GRACE_PERIOD;
/// A download that outlasts `MAX_DIRECTORY_AGE` is current for this long, so that a slow client progresses.
const MIN_DIRECTORY_LIFETIME: Duration = Duration::from_secs(1);
/// From this age a record starts a download that it does not wait for.
const REFRESH_AGE: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct DirectoryCache {
    latest: Mutex<Option<Arc<Directory>>>,
    download_lock: Arc<tokio::sync::Mutex<()>>,
}

pub(crate) struct Directory {
    /// It reflects every entry that was certified before this time.
    requested_at: Instant,
    expires_at: Instant,
    ledger_id: Digest,
    sender_name: String,
    sender_id: MemberId,
    sender_key: RegisteredKey,
    /// By the name of each member and auditor.
    keys: HashMap<String, RegisteredKey>,
}

type RegisteredKey = Result<EncryptionPublicKey, EncryptionError>;

/// The keys for which a pending request is encrypted.
pub(crate) struct SelectedKeys {
    pub recipients: Vec<String>,
    /// In the order of the slots.
    keys: Vec<EncryptionPublicKey>,
}

/// A payload, and its keys unless it can never be recorded.
type EncryptedRecord = (Bytes, Option<Arc<SelectedKeys>>);

impl Client {
    /// Fails unless this client can encrypt for each of `recipients`.
    pub async fn check_recipients(&self, recipients: &[String]) -> Result<(), Error> {
        self.get_directory(recipients).await?.select_keys(recipients)?;
        Ok(())
    }

    /// A retry needs no key of a recipient. Its id is recorded, so its request only learns that outcome.
    pub(crate) async fn encrypt_record(
        &self,
        request_id: RequestId,
        recipients: &[String],
        plaintext: Bytes,
    ) -> Result<EncryptedRecord, Error> {
        let directory = self.get_directory(recipients).await?;
        let error = match directory.encrypt_record(request_id, recipients, &plaintext) {
            Err(error) if directory.select_keys(recipients).is_err() => error,
            result => return Ok(result?),
        };
        let client = self.get_reader().pool.identity.signer.get_public_key();
        let outcome = self.get_reader().get_outcome(RequestKey { client, request_id }, None).await;
        if let RequestOutcome::Absent(_) = outcome? {
            return Err(error.into());
        }
        let own_key = self.get_encryption_keys()[0].get_public_key();
        let names = collect_names(&directory.sender_name, recipients);
        let keys = names.into_iter().map(|name| (name, own_key)).collect();
        Ok((encrypt_payload(&directory.build_context(request_id), &keys, &plaintext)?.into(), None))
    }

    /// Returns a directory that was requested after this call began.
    pub(crate) async fn fetch_directory(&self) -> Result<Arc<Directory>, Error> {
        run_in_task(self.clone().wait_for_directory(Instant::now())).await
    }

    /// Only a directory from after the call began can show that a key is missing.
    async fn get_directory(&self, recipients: &[String]) -> Result<Arc<Directory>, Error> {
        if self.get_encryption_keys().is_empty() {
            return Err(EncryptionError::NoSenderKey.into());
        }
        let cached = self.get_directory_cache().get_current_directory();
        let Some(directory) = cached.filter(|it| it.select_keys(recipients).is_ok()) else {
            return self.fetch_directory().await;
        };
        self.get_reader().refresh_directory();
        Ok(directory)
    }

    /// Like a submission, it outlasts any outage. Concurrent calls share one download.
    async fn wait_for_directory(self, started_at: Instant) -> Result<Arc<Directory>, Error> {
        let cache = self.get_directory_cache();
        let _guard = cache.download_lock.lock().await;
        loop {
            let latest = cache.latest.lock().clone();
            if let Some(directory) = latest.filter(|it| it.requested_at >= started_at) {
                return Ok(directory);
            }
            match self.download_directory().await {
                Err(
                    Error::Unavailable { .. }
                    | Error::InvalidResponse { .. }
                    | Error::FalseResponse { .. },
                ) => sleep(RETRY_DELAY).await,
                result => result?,
            }
        }
    }

    async fn download_directory(&self) -> Result<(), Error> {
        let (identity, requested_at) = (&self.get_reader().pool.identity, Instant::now());
        let (signer, view) = (identity.signer.get_public_key(), self.get_registry(None).await?);
        let sender_name = self.find_member(signer).await?.ok_or(Error::NotAuthor(signer))?;
        let sender_id = self.get_consortium().get_committee().find_member_id(&sender_name);
        let sender_id = sender_id.ok_or(Error::NotAuthor(signer))?;
        let directory = Directory {
            requested_at,
            expires_at: (requested_at + MAX_DIRECTORY_AGE)
                .max(Instant::now() + MIN_DIRECTORY_LIFETIME),
            ledger_id: *self.get_consortium().get_ledger_id(),
            sender_key: find_sender_key(&view, &sender_name, &identity.config.encryption_keys),
            sender_name,
            sender_id,
            keys: index_keys(&view),
        };
        *self.get_directory_cache().latest.lock() = Some(Arc::new(directory));
        Ok(())
    }

    fn get_directory_cache(&self) -> &DirectoryCache {
        &self.get_reader().pool.identity.directory_cache
    }
}

impl Reader {
    /// Starts a download if the directory has `REFRESH_AGE`, unless one is in progress.
    pub(crate) fn refresh_directory(self: &Arc<Self>) {
        let cache = &self.pool.identity.directory_cache;
        let is_due =
            cache.latest.lock().as_ref().is_none_or(|it| it.requested_at.elapsed() >= REFRESH_AGE);
        if is_due && let Ok(guard) = cache.download_lock.clone().try_lock_owned() {
            let client = Client::from_reader(self.clone());
            tokio::spawn(async move {
                if client.download_directory().await.is_err() {
                    sleep(RETRY_DELAY).await;
                }
                drop(guard);
            });
        }
    }
}

impl DirectoryCache {
    pub fn get_current_directory(&self) -> Option<Arc<Directory>> {
        self.latest.lock().clone().filter(|directory| Instant::now() <= directory.expires_at)
    }
}

impl Directory {
    /// Returns whether each of the recipients of `selected` has a key, which may be another one.
    pub fn can_encrypt(&self, selected: &SelectedKeys) -> bool {
        self.select_keys(&selected.recipients).is_ok()
    }

    pub fn has_keys(&self, selected: &SelectedKeys) -> bool {
        self.select_keys(&selected.recipients).is_ok_and(|keys| keys.values().eq(&selected.keys))
    }

    pub fn encrypt_record(
        &self,
        request_id: RequestId,
        recipients: &[String],
        plaintext: &[u8],
    ) -> Result<EncryptedRecord, EncryptionError> {
        let keys = self.select_keys(recipients)?;
        let payload = encrypt_payload(&self.build_context(request_id), &keys, plaintext)?;
        let (recipients, keys) = (recipients.to_vec(), keys.into_values().collect());
        let selected = SelectedKeys { recipients, keys };
        Ok((payload.into(), Some(Arc::new(selected))))
    }

    fn build_context(&self, request_id: RequestId) -> EncryptionContext {
        EncryptionContext { ledger_id: self.ledger_id, member: self.sender_id, request_id }
    }

    /// The sender's name is ambiguous like any other if it is among `recipients`.
    fn select_keys<'a>(
        &'a self,
        recipients: &'a [String],
    ) -> Result<BTreeMap<&'a str, EncryptionPublicKey>, EncryptionError> {
        let mut keys = BTreeMap::from([(self.sender_name.as_str(), self.sender_key.clone()?)]);
        for name in recipients {
            let key = self.keys.get(name).cloned();
            keys.insert(name, key.ok_or_else(|| EncryptionError::UnknownRecipient(name.clone()))??);
        }
        Ok(keys)
    }
}

/// Returns the names of all who can read a record.
pub(super) fn collect_names<'a>(sender: &'a str, recipients: &'a [String]) -> BTreeSet<&'a str> {
    recipients.iter().map(String::as_str).chain([sender]).collect()
}

fn find_key(view: &RegistryView, holder: KeyHolder) -> RegisteredKey {
    let registered = view.encryption_keys.iter().find(|it| it.holder == holder);
    let (KeyHolder::Member(name) | KeyHolder::Auditor(name)) = holder;
    registered.map(|it| it.encryption_key).ok_or(EncryptionError::MissingKey(name))
}

fn find_sender_key(view: &RegistryView, name: &str, own_keys: &[EncryptionKey]) -> RegisteredKey {
    let key = find_key(view, KeyHolder::Member(name.to_owned()))?;
    match own_keys.iter().any(|it| it.get_public_key() == key) {
        true => Ok(key),
        false => Err(EncryptionError::SenderKey { member: name.to_owned(), key }),
    }
}

fn index_keys(view: &RegistryView) -> HashMap<String, RegisteredKey> {
    let mut keys = HashMap::new();
    for name in view.auditors.iter().map(|auditor| &auditor.name) {
        keys.insert(name.clone(), find_key(view, KeyHolder::Auditor(name.clone())));
    }
    for name in view.members.iter().map(|member| &member.validator.name) {
        let key = match keys.contains_key(name) {
            true => Err(EncryptionError::AmbiguousRecipient(name.clone())),
            false => find_key(view, KeyHolder::Member(name.clone())),
        };
        keys.insert(name.clone(), key);
    }
    keys
}
