//! `kiravale token`.

use std::time::Duration;

use anyhow::{Result, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use kiravale_client::Signer;
use kiravale_proto::AccessClaims;
use kiravale_types::{Digest, Signable, Timestamp, ValidatorDescriptor};

use super::connection::CredentialArguments;
use crate::output::print_line;

/// The DER encoding of an Ed25519 SubjectPublicKeyInfo, up to the key (RFC 8410, section 4).
const PUBLIC_KEY_INFO_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    credentials: CredentialArguments,
    /// The index of the one validator that accepts the token
    #[arg(long, value_name = "INDEX")]
    validator: u16,
    /// How long the token is valid. A validator refuses more than an hour by its own clock
    #[arg(long, value_name = "SECONDS", default_value_t = 1800)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=AccessClaims::MAX_LIFETIME.as_secs()))]
    lifetime_s: u64,
    /// Print a file for `curl --config`, with the token and the validator's address and pinned key
    #[arg(long)]
    curl_config: bool,
}

pub fn print_token(arguments: &Arguments) -> Result<()> {
    let (consortium, key) = arguments.credentials.read_credentials()?;
    let committee = consortium.get_committee();
    let validator = super::get_validator(&committee, arguments.validator)?;
    let lifetime = Duration::from_secs(arguments.lifetime_s);
    let claims = AccessClaims {
        validator: validator.public_key,
        caller: key.get_public_key(),
        expires_at: Timestamp::read_system_clock().saturating_add(lifetime),
    };
    let signature = key.sign_blocking(&claims.get_signing_message(committee.get_ledger_id()))?;
    let header_value = claims.encode_header(&signature);
    if arguments.curl_config {
        print_line(format_curl_config(validator, &header_value)?)
    } else {
        print_line(header_value.trim_start_matches("Bearer "))
    }
}

/// `insecure` turns off only the check against certificate authorities. curl still enforces
/// `pinnedpubkey`, before it sends anything.
fn format_curl_config(validator: &ValidatorDescriptor, header_value: &str) -> Result<String> {
    let address = &validator.api_address;
    let is_plain = address.chars().all(|c| c.is_ascii_alphanumeric() || ".-_:[]".contains(c));
    ensure!(is_plain, "the validator's api_address is {address:?}, expected HOST:PORT");
    let key_info = [PUBLIC_KEY_INFO_PREFIX, &validator.public_key.0].concat();
    let pin = BASE64_STANDARD.encode(Digest::hash_bytes(&key_info).0);
    Ok(format!(
        r#"connect-to = "::{address}"
proto = "=https"
noproxy = "*"
insecure
pinnedpubkey = "sha256//{pin}"
header = "Authorization: {header_value}""#
    ))
}
