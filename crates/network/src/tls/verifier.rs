//! Certificate verification against pinned keys.

use kiravale_types::{PublicKey, Signature};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible,
    SignatureScheme,
};

/// The DER bytes that precede the key in an Ed25519 SubjectPublicKeyInfo (RFC 8410).
const ED25519_SPKI_PREFIX: &[u8] =
    &[0x30, 0x2a, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x03, 0x21, 0x00];

/// Returns the Ed25519 key in `certificate`.
pub fn parse_certificate_key(certificate: &CertificateDer<'_>) -> Result<PublicKey, Error> {
    let key_info = ParsedCertificate::try_from(certificate)?.subject_public_key_info();
    let key = key_info.strip_prefix(ED25519_SPKI_PREFIX).and_then(|key| key.try_into().ok());
    key.map(PublicKey).ok_or(CertificateError::BadEncoding.into())
}

/// Accepts a peer that signs the handshake with the Ed25519 key in its certificate.
#[derive(Debug)]
pub(super) enum KeyVerifier {
    /// The key must be one of these.
    Pinned(Vec<PublicKey>),
    Unpinned,
}

impl KeyVerifier {
    fn check_key(&self, certificate: &CertificateDer<'_>) -> Result<PublicKey, Error> {
        let key = parse_certificate_key(certificate)?;
        if matches!(self, Self::Pinned(keys) if !keys.contains(&key)) {
            return Err(CertificateError::ApplicationVerificationFailure.into());
        }
        Ok(key)
    }
}

/// The methods that the two verifier traits have in common.
macro_rules! define_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOfferedOrEnabled.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = self.check_key(certificate)?;
            let signature = signed.signature().try_into().map(Signature);
            if signed.scheme != SignatureScheme::ED25519
                || !signature.is_ok_and(|signature| key.verify(message, &signature))
            {
                return Err(CertificateError::BadSignature.into());
            }
            Ok(HandshakeSignatureValid::assertion())
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }
    };
}

impl ServerCertVerifier for KeyVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(certificate).map(|_| ServerCertVerified::assertion())
    }

    define_signature_methods!();
}

impl ClientCertVerifier for KeyVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(certificate).map(|_| ClientCertVerified::assertion())
    }

    define_signature_methods!();
}
