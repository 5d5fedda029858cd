//! The configurations in which a validator proves that it holds its key.

use std::sync::Arc;

use kiravale_types::{PublicKey, SecretKey};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ClientHello, NoClientAuth, NoServerSessionStorage, ResolvesServerCert};
use rustls::sign::{CertifiedKey, Signer, SigningKey, SingleCertAndKey};
use rustls::{ClientConfig, ServerConfig, SignatureAlgorithm, SignatureScheme};

use super::certificates::issue_certificate;
use super::{
    HTTP2_PROTOCOL, KeyVerifier, SET_EXCHANGE_PROTOCOL, build_provider, finish_client_config,
    start_client_config,
};

/// The ALPN protocol of validator links.
const PEER_PROTOCOL: &[u8] = b"kiravale-peer";

/// A validator's key with a certificate for it.
#[derive(Debug, Clone)]
pub struct Identity {
    signer: KeySigner,
    peer_certificate: Arc<SingleCertAndKey>,
}

/// The certificates of the client API.
#[derive(Debug)]
struct ApiCertificates {
    /// It holds the validator's key, which clients may pin.
    ed25519: Arc<CertifiedKey>,
    /// For libraries such as BoringSSL, which accept Ed25519 from an issuer but not in a handshake.
    ecdsa: Arc<CertifiedKey>,
}

impl ResolvesServerCert for ApiCertificates {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let has_ed25519 = hello.signature_schemes().contains(&SignatureScheme::ED25519);
        Some(if has_ed25519 { &self.ed25519 } else { &self.ecdsa }.clone())
    }
}

impl Identity {
    /// Creates the certificate.
    pub fn new(key: &SecretKey) -> Self {
        Self::from_signer(KeySigner { public_key: key.get_public_key(), key: key.clone() })
    }

    pub(crate) fn get_public_key(&self) -> PublicKey {
        self.signer.public_key
    }

    /// Builds the configuration of the client API, whose certificates name the host of
    /// `api_address`. Clients are authenticated above TLS.
    pub fn build_api_server_config(&self, api_address: Option<&str>) -> Arc<ServerConfig> {
        let ecdsa_key = rcgen::KeyPair::generate().expect("the provider supports P-256");
        let chain = vec![issue_certificate(&ecdsa_key, api_address, &self.signer)];
        let ecdsa = CertifiedKey::from_der(chain, ecdsa_key.into(), &build_provider());
        let certificates = ApiCertificates {
            ed25519: Arc::new(self.signer.certify_own_key(api_address)),
            ecdsa: Arc::new(ecdsa.expect("the certificate holds the key")),
        };
        let protocols = [HTTP2_PROTOCOL, b"http/1.1"];
        Self::build_server_config(Arc::new(certificates), Arc::new(NoClientAuth), &protocols)
    }

    /// Builds the configuration that accepts links from the holder of any key. The caller must check which.
    pub fn build_peer_server_config(&self) -> Arc<ServerConfig> {
        let verifier = Arc::new(KeyVerifier::Unpinned);
        Self::build_server_config(self.peer_certificate.clone(), verifier, &[PEER_PROTOCOL])
    }

    /// Builds the configuration of a link to the holder of `peer_key`.
    pub fn build_peer_client_config(&self, peer_key: PublicKey) -> Arc<ClientConfig> {
        let config = start_client_config(KeyVerifier::Pinned(vec![peer_key]));
        let config = config.with_client_cert_resolver(self.peer_certificate.clone());
        finish_client_config(config, PEER_PROTOCOL)
    }

    /// Builds the configuration that accepts an exchange of validator-set changes from anyone.
    pub(crate) fn build_set_exchange_server_config(&self) -> Arc<ServerConfig> {
        let (certificate, verifier) = (self.peer_certificate.clone(), Arc::new(NoClientAuth));
        Self::build_server_config(certificate, verifier, &[SET_EXCHANGE_PROTOCOL])
    }

    fn from_signer(signer: KeySigner) -> Self {
        Self { peer_certificate: Arc::new(signer.certify_own_key(None).into()), signer }
    }

    fn build_server_config(
        certificates: Arc<dyn ResolvesServerCert>,
        verifier: Arc<dyn ClientCertVerifier>,
        protocols: &[&[u8]],
    ) -> Arc<ServerConfig> {
        let mut config = ServerConfig::builder_with_provider(build_provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider supports TLS 1.3")
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(certificates);
        config.alpn_protocols = protocols.iter().map(|protocol| protocol.to_vec()).collect();
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Arc::new(config)
    }
}

/// Signs with the key that also signs votes. The domains are disjoint (R4): a TLS 1.3 signature
/// input starts with 64 spaces, and a certificate with a DER sequence tag.
#[derive(Debug, Clone)]
struct KeySigner {
    key: SecretKey,
    public_key: PublicKey,
}

impl KeySigner {
    fn certify_own_key(&self, address: Option<&str>) -> CertifiedKey {
        CertifiedKey::new(vec![issue_certificate(self, address, self)], Arc::new(self.clone()))
    }
}

impl SigningKey for KeySigner {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered.contains(&SignatureScheme::ED25519).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl Signer for KeySigner {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rustls::Error> {
        Ok(self.key.sign(message).0.to_vec())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

impl rcgen::PublicKeyData for KeySigner {
    fn der_bytes(&self) -> &[u8] {
        &self.public_key.0
    }

    fn algorithm(&self) -> &'static rcgen::SignatureAlgorithm {
        &rcgen::PKCS_ED25519
    }
}

impl rcgen::SigningKey for KeySigner {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        Ok(self.key.sign(message).0.to_vec())
    }
}

#[cfg(test)]
mod tests {
    use tokio_rustls::{TlsAcceptor, TlsConnector};

    use super::*;

    #[tokio::test]
    async fn certificate_with_a_pinned_key_is_refused_without_its_private_key() {
        let key = SecretKey::generate();
        let public_key = key.get_public_key();
        let valid = Identity::new(&key);
        let invalid = Identity::from_signer(KeySigner { key: SecretKey::generate(), public_key });
        for (client, server) in [(&valid, &invalid), (&invalid, &valid)] {
            let (client_socket, server_socket) = tokio::io::duplex(1 << 16);
            let connector = TlsConnector::from(client.build_peer_client_config(public_key));
            let acceptor = TlsAcceptor::from(server.build_peer_server_config());
            let (client, server) = tokio::join!(
                connector.connect(crate::tls::get_server_name(), client_socket),
                acceptor.accept(server_socket),
            );
            let error = client.err().or(server.err()).unwrap();
            assert!(error.to_string().contains("BadSignature"), "{error}");
        }
    }
}
