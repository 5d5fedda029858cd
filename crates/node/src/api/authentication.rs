//! The check of each call's access token. A connection may carry the calls of many keys, so no
//! token's result depends on another's.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::poll_immediate;
use hyper::header::HeaderValue;
use kiravale_proto::{AccessClaims, TokenError};
use kiravale_types::{MemberId, PublicKey, Role, Signature};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::Handlers;
use super::governance::KeyRefusal;
use super::limits::{Call, Connection, LimitError};

/// After this many invalid signatures in a row, a connection's verifications are paced.
const MAX_FAILURE_COUNT: usize = 8;
/// The time between two paced verifications of all connections together.
const PACED_VERIFICATION_INTERVAL: Duration = Duration::from_millis(1);
/// The most recent tokens of a connection that need no second verification.
const MAX_CACHED_TOKEN_COUNT: usize = 32;

/// The registered key that made a call.
#[derive(Debug, Clone, Copy)]
pub(super) struct Caller {
    pub key: PublicKey,
    /// An index in it is out of date after a set change, which the call may outlive.
    pub role: Role,
    /// `None` for an auditor, and for a member that no set has had.
    pub member: Option<MemberId>,
    /// When its token expires.
    pub deadline: Instant,
}

/// The authentication state of one connection.
pub(super) struct Authenticator {
    handlers: Arc<Handlers>,
    connection: Arc<Connection>,
    /// The key of the TLS handshake, which tokens name.
    server_key: PublicKey,
    signatures: Mutex<SignatureResults>,
    /// Its holder waits for `Handlers::verification_queue`, so connections take turns.
    verification_queue: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct SignatureResults {
    /// The newest is first.
    valid_tokens: VecDeque<(AccessClaims, Signature)>,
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
        let (signatures, verification_queue) = Default::default();
        Self { handlers, connection, server_key, signatures, verification_queue }
    }

    /// Returns a new call, and the key that signed the token in `header`. Until that is known, and
    /// after an error, the call is charged to the connection's address.
    pub async fn open_call(
        &self,
        header: Option<&HeaderValue>,
        cancellation: Option<Arc<Notify>>,
    ) -> (Arc<Call>, Result<Caller, AuthenticationError>) {
        let open_anonymous_call =
            || Call::open_anonymous(self.connection.clone(), cancellation.clone());
        let result = async {
            let mut authentication = pin!(self.authenticate_token(header));
            let caller = match poll_immediate(&mut authentication).await {
                Some(result) => result?,
                None => {
                    let call = open_anonymous_call();
                    call.pause_input()?;
                    authentication.await?
                }
            };
            Ok((Call::open(self.connection.clone(), caller, cancellation.clone())?, caller))
        };
        match result.await {
            Ok((call, caller)) => (call, Ok(caller)),
            Err(error) => (open_anonymous_call(), Err(error)),
        }
    }

    async fn authenticate_token(
        &self,
        header: Option<&HeaderValue>,
    ) -> Result<Caller, AuthenticationError> {
        let header = header.ok_or(TokenError::Malformed)?;
        let (claims, signature) = AccessClaims::decode_header(header.as_bytes(), self.server_key)?;
        let (key, now) = (claims.caller, self.handlers.context.clock.read_time());
        // While a step is held back either clock may be the right one, so a token may follow either.
        let check_expiry =
            |now| claims.check_expiry(now).map(|()| claims.expires_at.duration_since(now));
        let lifetime = check_expiry(now.system_time).or_else(|_| check_expiry(now.time))?;
        let deadline = Instant::now() + lifetime;
        // The refusal of a role, and its delay, would tell anybody whether a key is registered.
        let is_cached = self.signatures.lock().valid_tokens.contains(&(claims, signature));
        if !is_cached {
            self.verify_signature(claims, signature).await?;
        }
        let role = self.handlers.decide_role(&key).await.map_err(|refusal| match refusal {
            KeyRefusal::Unregistered => TokenError::UnknownKey(key).into(),
            KeyRefusal::Undecided => AuthenticationError::UndecidedKey(key),
        })?;
        if !is_cached {
            self.cache_token(claims, signature);
        }
        let name = self.handlers.find_member(&key);
        let member =
            name.and_then(|it| self.handlers.authority.get_newest_set().find_member_id(&it));
        Ok(Caller { key, role, member, deadline })
    }

    async fn verify_signature(
        &self,
        claims: AccessClaims,
        signature: Signature,
    ) -> Result<(), TokenError> {
        if self.signatures.lock().failure_count >= MAX_FAILURE_COUNT {
            let _connection_guard = self.verification_queue.lock().await;
            let _listener_guard = self.handlers.verification_queue.lock().await;
            sleep(PACED_VERIFICATION_INTERVAL).await;
        }
        // Anybody can sign with a new key, so a token counts as a failure until its role is known.
        self.signatures.lock().failure_count += 1;
        claims.verify_signature(&self.handlers.context.ledger_id, &signature)
    }

    fn cache_token(&self, claims: AccessClaims, signature: Signature) {
        let mut signatures = self.signatures.lock();
        signatures.failure_count = 0;
        signatures.valid_tokens.truncate(MAX_CACHED_TOKEN_COUNT - 1);
        signatures.valid_tokens.push_front((claims, signature));
    }
}
