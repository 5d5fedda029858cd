//! The check of each call's access token. A connection's token is verified once, and its key's
//! registration at every call.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use hyper::header::HeaderValue;
use kiravale_proto::{AccessClaims, TokenError};
use kiravale_types::{PublicKey, Role};

use super::Handlers;
use super::governance::KeyRefusal;
use super::limits::{Connection, LimitError};
use crate::common::clock::ClockReading;

/// After this many invalid signatures a connection's tokens are refused without verification.
const MAX_FAILURE_COUNT: usize = 8;

/// The registered key that made a call.
#[derive(Debug, Clone, Copy)]
pub(super) struct Caller {
    pub key: PublicKey,
    pub role: Role,
    /// When its token expires.
    pub deadline: Instant,
}

/// The authentication state of one connection.
pub(super) struct Authenticator {
    handlers: Arc<Handlers>,
    connection: Arc<Connection>,
    /// The key of the TLS handshake, which tokens name.
    server_key: PublicKey,
    last_token: Option<(HeaderValue, AccessClaims)>,
    callers: HashMap<PublicKey, Caller>,
    failure_count: usize,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum AuthenticationError {
    #[error(transparent)]
    Token(#[from] TokenError),
    #[error(transparent)]
    Limit(#[from] LimitError),
    #[error("token key {0} has no access in this server's ledger, which may be out of date")]
    UndecidedKey(PublicKey),
}

impl Authenticator {
    pub fn new(
        handlers: Arc<Handlers>,
        connection: Arc<Connection>,
        server_key: PublicKey,
    ) -> Self {
        Self {
            handlers,
            connection,
            server_key,
            last_token: None,
            callers: HashMap::new(),
            failure_count: 0,
        }
    }

    /// Returns the key that signed the token in `header`.
    pub fn authenticate_call(
        &mut self,
        header: Option<&HeaderValue>,
    ) -> Result<Caller, AuthenticationError> {
        let header = header.ok_or(TokenError::Malformed)?;
        let now = self.handlers.context.clock.read_time();
        if let Some((verified, claims)) = &self.last_token
            && verified == header
        {
            return self.check_claims(claims, now);
        }
        let (claims, caller) = self.verify_token(header, now)?;
        if self.last_token.is_none() {
            self.connection.assign_caller(caller)?;
        }
        self.last_token = Some((header.clone(), claims));
        self.callers.insert(caller.key, caller);
        Ok(caller)
    }

    /// Returns everyone who has made a call on the connection.
    pub fn list_callers(&self) -> Vec<Caller> {
        self.callers.values().copied().collect()
    }

    fn check_claims(
        &self,
        claims: &AccessClaims,
        now: ClockReading,
    ) -> Result<Caller, AuthenticationError> {
        let key = claims.caller;
        let role = self.handlers.decide_role(&key).map_err(|refusal| match refusal {
            KeyRefusal::Unregistered => TokenError::UnknownKey(key).into(),
            KeyRefusal::Undecided => AuthenticationError::UndecidedKey(key),
        })?;
        // While a step is held back either clock may be the right one, so a token may follow either.
        let check_expiry =
            |now| claims.check_expiry(now).map(|()| claims.expires_at.duration_since(now));
        let lifetime = check_expiry(now.system_time).or_else(|_| check_expiry(now.time))?;
        Ok(Caller { key, role, deadline: Instant::now() + lifetime })
    }

    fn verify_token(
        &mut self,
        header: &HeaderValue,
        now: ClockReading,
    ) -> Result<(AccessClaims, Caller), AuthenticationError> {
        let context = &self.handlers.context;
        let (claims, signature) = AccessClaims::decode_header(header.as_bytes(), self.server_key)?;
        let caller = self.check_claims(&claims, now)?;
        if self.failure_count >= MAX_FAILURE_COUNT {
            return Err(TokenError::Signature.into());
        }
        let verification = claims.verify_signature(&context.ledger_id, &signature);
        verification.inspect_err(|_| self.failure_count += 1)?;
        Ok((claims, caller))
    }
}
