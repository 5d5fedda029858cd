//! Bearer tokens, which prove to one validator that the caller holds a registered key.

use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use borsh::BorshSerialize;
use kiravale_types::encoding::{decode, encode};
use kiravale_types::{Digest, PublicKey, Signable, Signature, Timestamp};

/// The metadata key of a token.
pub const AUTHORIZATION_HEADER: &str = "authorization";

const SCHEME: &str = "Bearer ";
const VERSION: u8 = 1;

/// What the caller signs. Naming the validator keeps that validator from using the token elsewhere.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize)]
pub struct AccessClaims {
    /// The key of the validator that is called.
    pub validator: PublicKey,
    /// The key that signs the token.
    pub caller: PublicKey,
    /// No call can start after this time.
    pub expires_at: Timestamp,
}

/// Why a token is refused.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum TokenError {
    #[error("`authorization` metadata is missing or is not a version {VERSION} bearer token")]
    Malformed,
    #[error("token key {0} is not registered, or is revoked or suspended")]
    UnknownKey(PublicKey),
    #[error("token signature is invalid, or is for another validator or ledger")]
    Signature,
    #[error(
        "token expires_at is {expires_at}, expected within one hour after {now}; \
         renew the token, or correct the caller's clock"
    )]
    Expiry { expires_at: Timestamp, now: Timestamp },
}

impl TokenError {
    /// Returns `now` of the [`TokenError::Expiry`] whose text is `message`.
    pub fn parse_validator_time(message: &str) -> Option<Timestamp> {
        let (_, suffix) = message.split_once("expected within one hour after ")?;
        suffix.split_once(';')?.0.parse().ok().map(Timestamp)
    }
}

impl Signable for AccessClaims {
    const DOMAIN: &str = "kiravale/access-token/v1";
}

impl AccessClaims {
    /// The furthest that `expires_at` may be ahead of the validator's clock.
    pub const MAX_LIFETIME: Duration = Duration::from_secs(3600);

    /// Returns the header value for these claims and the caller's `signature` of them.
    pub fn encode_header(&self, signature: &Signature) -> String {
        let token = encode(&(VERSION, self.caller, self.expires_at, signature));
        format!("{SCHEME}{}", BASE64_URL_SAFE_NO_PAD.encode(token))
    }

    /// Decodes a header value that was sent to `validator`. It verifies nothing.
    pub fn decode_header(
        header: &[u8],
        validator: PublicKey,
    ) -> Result<(Self, Signature), TokenError> {
        // RFC 9110, section 11: a scheme has any letter case, and one or more spaces follow it.
        let text = match header.split_at_checked(SCHEME.len()) {
            Some((scheme, text)) if scheme.eq_ignore_ascii_case(SCHEME.as_bytes()) => {
                text.trim_ascii_start()
            }
            _ => return Err(TokenError::Malformed),
        };
        let token = BASE64_URL_SAFE_NO_PAD.decode(text).map_err(|_| TokenError::Malformed)?;
        match decode(&token) {
            Ok((VERSION, caller, expires_at, signature)) => {
                Ok((Self { validator, caller, expires_at }, signature))
            }
            _ => Err(TokenError::Malformed),
        }
    }

    /// Verifies the caller's signature of these claims.
    pub fn verify_signature(
        &self,
        ledger_id: &Digest,
        signature: &Signature,
    ) -> Result<(), TokenError> {
        let is_valid = self.caller.verify(&self.get_signing_message(ledger_id), signature);
        if is_valid { Ok(()) } else { Err(TokenError::Signature) }
    }

    /// Checks that the token is valid at time `now`.
    pub fn check_expiry(&self, now: Timestamp) -> Result<(), TokenError> {
        let is_valid = (now..=now.saturating_add(Self::MAX_LIFETIME)).contains(&self.expires_at);
        if is_valid { Ok(()) } else { Err(TokenError::Expiry { expires_at: self.expires_at, now }) }
    }
}
