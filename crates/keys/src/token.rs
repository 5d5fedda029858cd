//! Signs with an Ed25519 key in a PKCS#11 token.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, bail, ensure};
use cryptoki::context::Pkcs11;
use cryptoki::error::{Error as TokenError, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use cryptoki::slot::Slot;
use cryptoki::types::AuthPin;
use futures::future::BoxFuture;
use kiravale_client::{Error, Signer};
use kiravale_types::{PublicKey, Signature};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::TokenUri;
use crate::module::{KeySession, Module, ModuleState, name_error};
use crate::secret::{prompt_for_secret, read_secret_file};

/// A session makes one signature at a time. Small tokens allow 16 sessions in all.
const MAX_SESSION_COUNT: usize = 8;

static NEXT_POOL_ID: AtomicU64 = AtomicU64::new(0);

/// A key in a PKCS#11 token. It logs in again after the token has lost its sessions.
pub struct TokenKey {
    public_key: PublicKey,
    pool: Arc<SessionPool>,
    permits: Arc<Semaphore>,
}

/// The error of a login with a wrong PIN. A few of them lock a token, so the caller must not repeat it.
#[derive(Debug)]
pub struct RejectedPin;

struct SessionPool {
    /// The key of its idle sessions in `module`.
    id: u64,
    uri: TokenUri,
    module: Arc<Module>,
    login: Mutex<Login>,
}

struct Login {
    /// `None` for a token with a keypad.
    pin: Option<AuthPin>,
    /// A rejected PIN is not tried again, because a few attempts lock a token.
    is_rejected: bool,
}

impl TokenKey {
    /// Logs in, and finds the one private key that `uri` matches.
    pub fn open(uri: TokenUri) -> Result<Self> {
        let module = Module::load_library(uri.get_module_path())?;
        let pin = read_pin(&module, &uri)?;
        let login = Mutex::new(Login { pin, is_rejected: false });
        let id = NEXT_POOL_ID.fetch_add(1, Ordering::Relaxed);
        let pool = SessionPool { id, uri, module, login };
        let public_key = {
            let state = pool.module.lock_state();
            let session = pool.open_session(&state.library)?;
            let public_key = session.read_public_key()?;
            pool.return_session(&state, session);
            public_key
        };
        let permits = Arc::new(Semaphore::new(MAX_SESSION_COUNT));
        Ok(Self { public_key, pool: Arc::new(pool), permits })
    }

    /// Returns the same key with one further session, whose calls wait for none of this one's.
    pub(crate) fn clone_with_own_queue(&self) -> Self {
        let permits = Arc::new(Semaphore::new(1));
        Self { public_key: self.public_key, pool: self.pool.clone(), permits }
    }

    pub(crate) fn sign_blocking(&self, message: &[u8]) -> Result<Signature> {
        self.pool.sign_message(&self.public_key, message)
    }
}

impl Signer for TokenKey {
    fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    fn sign_message<'a>(&'a self, message: &'a [u8]) -> BoxFuture<'a, Result<Signature, Error>> {
        Box::pin(async move {
            let permit = self.permits.clone().acquire_owned().await;
            let (pool, public_key, message) =
                (self.pool.clone(), self.public_key, message.to_vec());
            let task = tokio::task::spawn_blocking(move || {
                let _permit = permit;
                pool.sign_message(&public_key, &message)
            });
            let result = task.await.unwrap_or_else(|error| Err(error.into()));
            result.map_err(|error| Error::Signer(format!("{error:#}")))
        })
    }
}

impl SessionPool {
    fn sign_message(&self, public_key: &PublicKey, message: &[u8]) -> Result<Signature> {
        let signature = self.sign_in_any_session(message).or_else(|error| {
            if error.is::<RejectedPin>() {
                return Err(error);
            }
            self.module.reinitialize_library()?;
            self.sign_in_any_session(message)
        })?;
        ensure!(
            public_key.verify(message, &signature),
            "the token's signature is invalid for its public key {public_key}"
        );
        Ok(signature)
    }

    fn sign_in_any_session(&self, message: &[u8]) -> Result<Signature> {
        let state = self.module.lock_state();
        let idle_session = state.idle_sessions.lock().get_mut(&self.id).and_then(Vec::pop);
        match idle_session.map(|session| self.sign_in_session(&state, session, message)) {
            Some(Ok(signature)) => Ok(signature),
            // A restart of the token, or of the link to it, invalidates its sessions and handles.
            _ => self.sign_in_session(&state, self.open_session(&state.library)?, message),
        }
    }

    /// Only a session that succeeds returns to the pool.
    fn sign_in_session(
        &self,
        state: &ModuleState,
        session: KeySession,
        message: &[u8],
    ) -> Result<Signature> {
        let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        let bytes = session.session.sign(&mechanism, session.key, message).map_err(name_error)?;
        self.return_session(state, session);
        Ok(Signature(bytes[..].try_into().context("the token's signature lacks 64 bytes")?))
    }

    fn return_session(&self, state: &ModuleState, session: KeySession) {
        state.idle_sessions.lock().entry(self.id).or_default().push(session);
    }

    fn open_session(&self, library: &Pkcs11) -> Result<KeySession> {
        let slot = find_slot(library, &self.uri)?;
        let session = library.open_ro_session(slot).map_err(name_error)?;
        self.login.lock().authenticate_session(&session)?;
        let label = self.uri.get_value("object").map(|label| Attribute::Label(label.to_vec()));
        let id = self.uri.get_value("id").map(|id| Attribute::Id(id.to_vec()));
        match find_keys(&session, ObjectClass::PRIVATE_KEY, label.into_iter().chain(id))?[..] {
            [key] => Ok(KeySession { session, key }),
            ref keys => bail!("`object` and `id` match {} Ed25519 keys, expected 1", keys.len()),
        }
    }
}

impl Drop for SessionPool {
    fn drop(&mut self) {
        self.module.lock_state().idle_sessions.lock().remove(&self.id);
    }
}

impl fmt::Display for RejectedPin {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the token rejected the PIN")
    }
}

impl std::error::Error for RejectedPin {}

impl Login {
    fn authenticate_session(&mut self, session: &Session) -> Result<()> {
        use RvError::{PinIncorrect, PinInvalid, PinLenRange, UserAlreadyLoggedIn};
        if !self.is_rejected {
            match session.login(UserType::User, self.pin.as_ref()) {
                Ok(()) | Err(TokenError::Pkcs11(UserAlreadyLoggedIn, _)) => return Ok(()),
                Err(TokenError::Pkcs11(PinIncorrect | PinInvalid | PinLenRange, _)) => {}
                Err(error) => return Err(name_error(error)),
            }
        }
        self.is_rejected = true;
        bail!(RejectedPin)
    }
}

impl KeySession {
    /// The halves of a key pair share their id and usually their label. Either may be empty.
    fn read_public_key(&self) -> Result<PublicKey> {
        let Self { session, key } = self;
        let names = session.get_attributes(*key, &[AttributeType::Id, AttributeType::Label])?;
        for template in std::iter::once(&names[..]).chain(names.chunks(1)) {
            if let [key] = find_keys(session, ObjectClass::PUBLIC_KEY, template.to_vec())?[..]
                && let [Attribute::EcPoint(point)] =
                    &session.get_attributes(key, &[AttributeType::EcPoint])?[..]
            {
                // PKCS#11 3.0 wraps the point in a DER octet string, and 3.1 does not.
                let point = point.last_chunk().filter(|_| matches!(point.len(), 32 | 34));
                return Ok(PublicKey(*point.context("the key's curve is not Ed25519")?));
            }
        }
        bail!("the token has no single public key with the id or label of the private key")
    }
}

fn read_pin(module: &Module, uri: &TokenUri) -> Result<Option<AuthPin>> {
    let token = {
        let library = &module.lock_state().library;
        library.get_token_info(find_slot(library, uri)?).map_err(name_error)?
    };
    Ok(Some(match (uri.get_value("pin-value"), uri.get_pin_path()) {
        (Some(pin), _) => str::from_utf8(pin).context("pin-value is not UTF-8")?.into(),
        (None, Some(path)) => read_secret_file(path)?.as_str().into(),
        (None, None) if token.protected_authentication_path() => return Ok(None),
        (None, None) => {
            let prompt = format!("PIN of token {:?}: ", token.label());
            prompt_for_secret(&prompt, "add `&pin-source=FILE` to the URI")?.as_str().into()
        }
    }))
}

/// An ambiguous URI is an error, so that no other token gets the PIN.
fn find_slot(module: &Pkcs11, uri: &TokenUri) -> Result<Slot> {
    let library = module.get_library_info().map_err(name_error)?;
    let (mut slots, mut labels) = (Vec::new(), Vec::new());
    for slot in module.get_slots_with_initialized_token().map_err(name_error)? {
        let token = module.get_token_info(slot).map_err(name_error)?;
        let slot_info = module.get_slot_info(slot).map_err(name_error)?;
        let attributes = [
            ("token", token.label()),
            ("manufacturer", token.manufacturer_id()),
            ("model", token.model()),
            ("serial", token.serial_number()),
            ("slot-id", &slot.id().to_string()),
            ("slot-description", slot_info.slot_description()),
            ("slot-manufacturer", slot_info.manufacturer_id()),
            ("library-description", library.library_description()),
            ("library-manufacturer", library.manufacturer_id()),
            ("library-version", &library.library_version().to_string()),
        ];
        if attributes.iter().all(|(name, value)| uri.allows_value(name, value)) {
            slots.push(slot);
        }
        labels.push(token.label().to_owned());
    }
    let slot_count = slots.len();
    ensure!(slot_count == 1, "the URI matches {slot_count} of the tokens {labels:?}, expected 1");
    Ok(slots[0])
}

fn find_keys(
    session: &Session,
    class: ObjectClass,
    attributes: impl IntoIterator<Item = Attribute>,
) -> Result<Vec<ObjectHandle>> {
    let mut template = vec![Attribute::Class(class), Attribute::KeyType(KeyType::EC_EDWARDS)];
    template.extend(attributes);
    session.find_objects(&template).map_err(name_error)
}
