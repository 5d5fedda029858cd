//! Encrypted payloads, disclosures and encryption key files.

use std::collections::BTreeMap;
use std::sync::Arc;

use kiravale_client::encryption::{
    Disclosure, EncryptedPayload, EncryptionContext, encrypt_payload,
};
use kiravale_client::{Consortium, EncryptionKey};
use kiravale_types::encoding::{format_json, parse_strict_json};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{Height, MemberId};

use crate::Target;
use crate::samples::CONSORTIUM;

const PLAINTEXT: &[u8] = b"EUR 100";

pub struct PayloadTarget;
pub struct DisclosureTarget(Arc<Consortium>);
pub struct EncryptionKeyTarget;

fn derive_keys() -> [EncryptionKey; 2] {
    [1, 2].map(|seed| EncryptionKey::from_bytes([seed; 32]))
}

fn build_context() -> EncryptionContext {
    EncryptionContext {
        ledger_id: *CONSORTIUM.committee.get_ledger_id(),
        member: MemberId(0),
        request_id: TestConsortium::build_content(1, b"").request_id,
    }
}

fn build_payload() -> Vec<u8> {
    let keys = ["a", "b"].into_iter().zip(derive_keys().map(|key| key.get_public_key()));
    encrypt_payload(&build_context(), &BTreeMap::from_iter(keys), PLAINTEXT).unwrap()
}

impl Target for PayloadTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        vec![build_payload()]
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        let Some(payload) = EncryptedPayload::parse_payload(input) else { return false };
        let content_key = payload.open_content_key(&build_context(), &derive_keys());
        let plaintext = content_key.and_then(|key| payload.decrypt_content(&build_context(), &key));
        plaintext.inspect(|it| assert_eq!(it, &PLAINTEXT, "a forgery decrypts")).is_ok()
    }
}

impl DisclosureTarget {
    pub fn new() -> Self {
        Self(Consortium::new(CONSORTIUM.genesis.clone()))
    }
}

impl Target for DisclosureTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        let request =
            CONSORTIUM.sign_request(0, &TestConsortium::build_content(1, &build_payload()));
        let certificate = CONSORTIUM.certify_single_entry(Height(1), request);
        vec![format_json(&Disclosure::new(certificate, &self.0, &derive_keys()).unwrap()).into()]
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        let disclosure = parse_strict_json::<Disclosure>(&String::from_utf8_lossy(input)).ok();
        let disclosure =
            disclosure.filter(|it| it.certificate.verify(&CONSORTIUM.committee).is_ok());
        let plaintext = disclosure.and_then(|it| it.decrypt_payload(&self.0).ok());
        plaintext.inspect(|it| assert_eq!(*it, PLAINTEXT, "a forgery verifies")).is_some()
    }
}

impl Target for EncryptionKeyTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("key.pem");
        derive_keys()[0].write_file(&path).unwrap();
        vec![std::fs::read(path).unwrap()]
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        EncryptionKey::from_pem(&String::from_utf8_lossy(input)).is_ok()
    }
}
