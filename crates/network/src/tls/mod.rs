//! TLS 1.3 configurations that trust Ed25519 keys instead of certificate authorities.
//!
//! For these, a certificate only transports a key: its names, dates and issuer are ignored. Session
//! resumption is off, so every connection proves possession of the key.

#[cfg(feature = "validator")]
mod certificates;
#[cfg(feature = "validator")]
mod identity;
mod verifier;

use std::sync::Arc;

use kiravale_types::PublicKey;
use rustls::client::{Resumption, WantsClientCert};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ConfigBuilder};

#[cfg(feature = "validator")]
pub use certificates::build_trust_anchor;
#[cfg(feature = "validator")]
pub use identity::Identity;
use verifier::KeyVerifier;
pub use verifier::parse_certificate_key;

/// The DNS name in every validator's certificate.
pub const SERVER_NAME: &str = "validator.kiravale.invalid";
/// The ALPN protocol of gRPC.
pub const HTTP2_PROTOCOL: &[u8] = b"h2";
/// The ALPN protocol of an exchange of validator-set changes, on the port of the links.
#[cfg(feature = "validator")]
pub(crate) const SET_EXCHANGE_PROTOCOL: &[u8] = b"kiravale-sets";

/// Builds the configuration of a gRPC connection to the validator that holds `validator_key`.
pub fn build_api_client_config(validator_key: PublicKey) -> Arc<ClientConfig> {
    let config = start_client_config(KeyVerifier::Pinned(vec![validator_key]));
    finish_client_config(config.with_no_client_auth(), HTTP2_PROTOCOL)
}

/// Builds the configuration of a gRPC connection to the holder of any Ed25519 key. Use it only to
/// download data that proves itself.
pub fn build_unpinned_client_config() -> Arc<ClientConfig> {
    let config = start_client_config(KeyVerifier::Unpinned);
    finish_client_config(config.with_no_client_auth(), HTTP2_PROTOCOL)
}

/// Builds the configuration of an exchange of validator-set changes, which proves keys above TLS.
#[cfg(feature = "validator")]
pub(crate) fn build_set_exchange_client_config() -> Arc<ClientConfig> {
    let config = start_client_config(KeyVerifier::Unpinned);
    finish_client_config(config.with_no_client_auth(), SET_EXCHANGE_PROTOCOL)
}

/// Returns [`SERVER_NAME`] as the argument of `TlsConnector::connect`.
pub fn get_server_name() -> ServerName<'static> {
    ServerName::try_from(SERVER_NAME).expect("SERVER_NAME is a DNS name")
}

/// Returns the server name with which a dialer selects `key` among the keys of a peer.
#[cfg(feature = "validator")]
pub(crate) fn format_key_name(key: &PublicKey) -> String {
    let prefix = u64::from_be_bytes(std::array::from_fn(|index| key.0[index]));
    format!("{prefix:016x}.{SERVER_NAME}")
}

fn start_client_config(verifier: KeyVerifier) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    ClientConfig::builder_with_provider(build_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider supports TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
}

fn finish_client_config(mut config: ClientConfig, protocol: &[u8]) -> Arc<ClientConfig> {
    config.alpn_protocols = vec![protocol.to_vec()];
    config.resumption = Resumption::disabled();
    Arc::new(config)
}

fn build_provider() -> Arc<CryptoProvider> {
    use aws_lc_rs::kx_group::{SECP256R1, SECP384R1, X25519, X25519MLKEM768};
    // A client also sends a share of the first classical group. That of X25519 is part of the
    // hybrid share, whereas the default order costs a P-384 key per handshake.
    let kx_groups = vec![X25519MLKEM768, X25519, SECP256R1, SECP384R1];
    Arc::new(CryptoProvider { kx_groups, ..aws_lc_rs::default_provider() })
}
