//! X.509 certificates in which a validator's key is the certificate authority of its own host, so
//! that a stock TLS library can verify what the SDKs verify with a pinned key.

use kiravale_types::PublicKey;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyUsagePurpose, PublicKeyData,
    SigningKey,
};
use rustls::pki_types::CertificateDer;

use super::SERVER_NAME;

/// Returns a root certificate for `validator_key` in PEM format. Its signature is zero, because
/// path validation takes only the name and the key from a trust anchor (RFC 5280, section 6.1.1).
pub fn build_trust_anchor(validator_key: PublicKey) -> String {
    let key = AnchorKey(validator_key);
    describe_authority(&key).self_signed(&key).expect("the parameters are valid").pem()
}

/// Certifies `subject_key` for [`SERVER_NAME`], and for the host of `address` if X.509 can name it.
pub(super) fn issue_certificate(
    subject_key: &impl PublicKeyData,
    address: Option<&str>,
    validator_key: &impl SigningKey,
) -> CertificateDer<'static> {
    let host = address.and_then(|it| it.rsplit_once(':')).map(|it| it.0.trim_matches(['[', ']']));
    let names: Vec<_> = host.into_iter().chain([SERVER_NAME]).map(str::to_owned).collect();
    let mut parameters = CertificateParams::new(names)
        .or_else(|_| CertificateParams::new([SERVER_NAME.to_owned()]))
        .expect("SERVER_NAME is a DNS name");
    parameters.distinguished_name.push(DnType::CommonName, SERVER_NAME);
    parameters.use_authority_key_identifier_extension = true;
    let issuer = Issuer::new(describe_authority(validator_key), validator_key);
    parameters.signed_by(subject_key, &issuer).expect("the parameters are valid").into()
}

fn describe_authority(key: &impl PublicKeyData) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    // A common name has at most 64 characters.
    let key_prefix = u128::from_be_bytes(*key.der_bytes().first_chunk().expect("it has 32 bytes"));
    let name = format!("Kiravale validator {key_prefix:032x}");
    parameters.distinguished_name.push(DnType::CommonName, name);
    // The default derives from the subject's key, which one certificate of this issuer shares.
    parameters.serial_number = Some(1.into());
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}

/// A validator's key without its private half.
struct AnchorKey(PublicKey);

impl PublicKeyData for AnchorKey {
    fn der_bytes(&self) -> &[u8] {
        &self.0.0
    }

    fn algorithm(&self) -> &'static rcgen::SignatureAlgorithm {
        &rcgen::PKCS_ED25519
    }
}

impl SigningKey for AnchorKey {
    fn sign(&self, _: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        Ok(vec![0; 64])
    }
}
