//! The recipients' current keys, and the encryption of a record for them.
//!
//! A certificate proves that a key was registered, but not that it is still current. So the keys are
//! those that f + 1 validators report at a linearizable head.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kiravale_types::governance::{EncryptionPublicKey, KeyHolder, RegistryView};
use kiravale_types::{MemberId, RequestId};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{EncryptionContext, EncryptionError, EncryptionKey, encrypt_payload};
use crate::tasks::run_in_task;
use crate::{Client, Error};

/// A record uses every key that was registered this long before its encryption began.
const MAX_DIRECTORY_AGE: Duration = Duration::from_secs(10);
/// From this age a record starts a download that it does not wait for.
const REFRESH_AGE: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct DirectoryCache {
    latest: Mutex<Option<Arc<Directory>>>,
    download_lock: Arc<tokio::sync::Mutex<()>>,
}

struct Directory {
    /// It reflects every entry that was certified before this time.
    requested_at: Instant,
    sender_name: String,
    sender_id: MemberId,
    /// By the name of each member and auditor.
    keys: HashMap<String, Result<EncryptionPublicKey, EncryptionError>>,
}

impl Client {
    /// Fails unless this client can encrypt for each of `recipients`.
    pub async fn check_recipients(&self, recipients: &[String]) -> Result<(), Error> {
        self.get_complete_directory(recipients).await.map(drop)
    }

    pub(crate) async fn encrypt_record(
        &self,
        request_id: RequestId,
        recipients: &[String],
        plaintext: Bytes,
    ) -> Result<Bytes, Error> {
        let directory = self.get_complete_directory(recipients).await?;
        let ledger_id = *self.get_consortium().get_ledger_id();
        let context = EncryptionContext { ledger_id, member: directory.sender_id, request_id };
        Ok(encrypt_payload(&context, &directory.select_keys(recipients)?, &plaintext)?.into())
    }

    /// Only a directory from after the call began can show that a key is missing.
    async fn get_complete_directory(&self, recipients: &[String]) -> Result<Arc<Directory>, Error> {
        if self.get_encryption_keys().is_empty() {
            return Err(EncryptionError::NoSenderKey.into());
        }
        let (cache, started_at) = (self.get_directory_cache(), Instant::now());
        let cached = cache.find_directory(started_at, MAX_DIRECTORY_AGE);
        let Some(directory) = cached.filter(|it| it.select_keys(recipients).is_ok()) else {
            let directory = run_in_task(self.clone().wait_for_directory(started_at)).await?;
            directory.select_keys(recipients)?;
            return Ok(directory);
        };
        if directory.requested_at.elapsed() >= REFRESH_AGE
            && let Ok(guard) = cache.download_lock.clone().try_lock_owned()
        {
            let client = self.clone();
            tokio::spawn(async move {
                if client.download_directory().await.is_err() {
                    sleep(RETRY_DELAY).await;
                }
                drop(guard);
            });
        }
        Ok(directory)
    }

    /// Like a submission, it outlasts any outage. Concurrent calls share one download.
    async fn wait_for_directory(self, started_at: Instant) -> Result<Arc<Directory>, Error> {
        let cache = self.get_directory_cache();
        let _guard = cache.download_lock.lock().await;
        loop {
            if let Some(directory) = cache.find_directory(started_at, Duration::ZERO) {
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
        let keys = index_keys(&view, &sender_name, &identity.config.encryption_keys);
        let directory = Directory { requested_at, sender_name, sender_id, keys };
        *self.get_directory_cache().latest.lock() = Some(Arc::new(directory));
        Ok(())
    }

    fn get_directory_cache(&self) -> &DirectoryCache {
        &self.get_reader().pool.identity.directory_cache
    }
}

impl DirectoryCache {
    fn find_directory(&self, now: Instant, max_age: Duration) -> Option<Arc<Directory>> {
        self.latest.lock().clone().filter(|directory| now <= directory.requested_at + max_age)
    }
}

impl Directory {
    fn select_keys<'a>(
        &'a self,
        recipients: &'a [String],
    ) -> Result<BTreeMap<&'a str, EncryptionPublicKey>, EncryptionError> {
        let find_key = |name: &'a str| match self.keys.get(name) {
            Some(key) => Ok((name, key.clone()?)),
            None => Err(EncryptionError::UnknownRecipient(name.to_owned())),
        };
        collect_names(&self.sender_name, recipients).into_iter().map(find_key).collect()
    }
}

/// Returns the names of all who can read a record.
pub(super) fn collect_names<'a>(sender: &'a str, recipients: &'a [String]) -> BTreeSet<&'a str> {
    recipients.iter().map(String::as_str).chain([sender]).collect()
}

fn index_keys(
    view: &RegistryView,
    sender_name: &str,
    sender_keys: &[EncryptionKey],
) -> HashMap<String, Result<EncryptionPublicKey, EncryptionError>> {
    let find_key = |holder: KeyHolder, name: &str| {
        let registered = view.encryption_keys.iter().find(|it| it.holder == holder);
        registered.map(|it| it.encryption_key).ok_or(EncryptionError::MissingKey(name.to_owned()))
    };
    let mut keys = HashMap::new();
    for name in view.auditors.iter().map(|auditor| &auditor.name) {
        keys.insert(name.clone(), find_key(KeyHolder::Auditor(name.clone()), name));
    }
    for name in view.members.iter().map(|member| &member.validator.name) {
        let is_sender = name == sender_name;
        let key = match find_key(KeyHolder::Member(name.clone()), name) {
            _ if !is_sender && keys.contains_key(name) => {
                Err(EncryptionError::AmbiguousRecipient(name.clone()))
            }
            Ok(key) if is_sender && sender_keys.iter().all(|it| it.get_public_key() != key) => {
                Err(EncryptionError::SenderKey { member: name.clone(), key })
            }
            key => key,
        };
        keys.insert(name.clone(), key);
    }
    keys
}
