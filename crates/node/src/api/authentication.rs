//! The check of each call's access token. A connection's token is verified once, and its key's
//! registration at every call.

use std::collections::HashMap;
use std::sync::Arc;

use hyper::header::HeaderValue;
use kiravale_proto::{AccessClaims, TokenError};
use kiravale_types::{PublicKey, Role, Timestamp};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Handlers;

/// The most connections that one key may hold.
pub(super) const MAX_KEY_CONNECTION_COUNT: usize = 32;
/// After this many invalid signatures a connection's tokens are refused without verification.
const MAX_FAILURE_COUNT: usize = 8;

/// The registered key that made a call.
#[derive(Debug, Clone, Copy)]
pub(super) struct Caller {
    pub key: PublicKey,
    pub role: Role,
}

/// The connection limit of each key that has connected.
#[derive(Default, Clone)]
pub(super) struct KeyConnections(Arc<Mutex<HashMap<PublicKey, Arc<Semaphore>>>>);

/// The authentication state of one connection.
pub(super) struct Authenticator {
    handlers: Arc<Handlers>,
    key_connections: KeyConnections,
    /// A slot among the unauthenticated connections, then among those of the first caller's key.
    slot: OwnedSemaphorePermit,
    last_token: Option<(HeaderValue, AccessClaims)>,
    callers: HashMap<PublicKey, Caller>,
    failure_count: usize,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum AuthenticationError {
    #[error(transparent)]
    Token(#[from] TokenError),
    #[error("key {0} already has {MAX_KEY_CONNECTION_COUNT} connections")]
    ConnectionLimit(PublicKey),
}

impl Authenticator {
    pub fn new(
        handlers: Arc<Handlers>,
        key_connections: KeyConnections,
        unauthenticated_slot: OwnedSemaphorePermit,
    ) -> Self {
        let slot = unauthenticated_slot;
        Self {
            handlers,
            key_connections,
            slot,
            last_token: None,
            callers: HashMap::new(),
            failure_count: 0,
        }
    }

    /// Returns whether any call on the connection had a valid token.
    pub fn is_authenticated(&self) -> bool {
        self.last_token.is_some()
    }

    /// Returns the key that signed the token in `header`.
    pub fn authenticate_call(
        &mut self,
        header: Option<&HeaderValue>,
    ) -> Result<Caller, AuthenticationError> {
        let header = header.ok_or(TokenError::Malformed)?;
        let now = Timestamp::read_system_clock();
        if let Some((verified, claims)) = &self.last_token
            && verified == header
        {
            claims.check_expiry(now)?;
            return Ok(self.find_caller(claims.caller)?);
        }
        let (claims, caller) = self.verify_token(header, now)?;
        if !self.is_authenticated() {
            let mut limits = self.key_connections.0.lock();
            let limit = limits.entry(claims.caller);
            let limit = limit.or_insert_with(|| Arc::new(Semaphore::new(MAX_KEY_CONNECTION_COUNT)));
            let slot = limit.clone().try_acquire_owned();
            self.slot = slot.map_err(|_| AuthenticationError::ConnectionLimit(claims.caller))?;
        }
        self.last_token = Some((header.clone(), claims));
        self.callers.insert(caller.key, caller);
        Ok(caller)
    }

    /// Returns everyone who has made a call on the connection.
    pub fn list_callers(&self) -> Vec<Caller> {
        self.callers.values().copied().collect()
    }

    fn find_caller(&self, key: PublicKey) -> Result<Caller, TokenError> {
        let role = self.handlers.authority.get_role(&key).ok_or(TokenError::UnknownKey(key))?;
        Ok(Caller { key, role })
    }

    fn verify_token(
        &mut self,
        header: &HeaderValue,
        now: Timestamp,
    ) -> Result<(AccessClaims, Caller), TokenError> {
        let context = &self.handlers.context;
        let own_key = context.key.get_public_key();
        let (claims, signature) = AccessClaims::decode_header(header.as_bytes(), own_key)?;
        let caller = self.find_caller(claims.caller)?;
        claims.check_expiry(now)?;
        if self.failure_count >= MAX_FAILURE_COUNT {
            return Err(TokenError::Signature);
        }
        let verification = claims.verify_signature(context.committee.get_ledger_id(), &signature);
        verification.inspect_err(|_| self.failure_count += 1)?;
        Ok((claims, caller))
    }
}
