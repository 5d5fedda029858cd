//! Decoders without state. What they accept must be canonical, and only originals may verify.

use std::ffi::OsString;
use std::fs;

use bytes::Bytes;
use kiravale_consensus::LinkEvent;
use kiravale_keys::{KeySource, TokenUri};
use kiravale_node::NodeConfig;
use kiravale_types::encoding::{encode, format_json, parse_json};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::key_file::{read_key_file, write_key_file};
use kiravale_types::stream::{
    AppliedUpdates, StreamCondition, StreamOutcome, StreamRejection, StreamUpdate, Writers,
};
use kiravale_types::{
    Batch, CommitCertificate, Committee, Genesis, MemberId, Position, Request, RequestContent,
    RequestId,
};
use tempfile::TempDir;

use crate::Target;
use crate::samples::{self, CONSORTIUM};

pub struct RequestTarget;
pub struct BatchTarget;
pub struct MessageTarget;
pub struct GenesisTarget;
pub struct CertificateTarget;
pub struct KeyFileTarget(TempDir);
pub struct ConfigTarget;
pub struct TokenUriTarget;

impl Target for RequestTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        let after = Some(RequestId([1; 16]));
        let dependent = RequestContent { after, ..TestConsortium::build_content(2, b"") };
        let updates = [
            StreamUpdate::new("invoice")
                .with_may_create()
                .with_writers(Writers::from_names(["member-1"])),
            StreamUpdate::new("@member-0/payment").with_expected_version(0),
        ];
        let (pending, writer) = (CONSORTIUM.sign_updates(0, &dependent, &updates), MemberId(0));
        let updates = pending.iter_updates().flat_map(|it| it.check_conditions(writer, None));
        let applied = AppliedUpdates { writer, updates: updates.collect() };
        let rejection = StreamRejection::new(1, StreamCondition::Owner, None);
        let requests = [
            samples::sign_request(0),
            CONSORTIUM.sign_request(0, &dependent),
            pending.with_outcome(&StreamOutcome::Applied(applied)),
            pending.with_outcome(&StreamOutcome::Rejected(rejection)),
            pending,
        ];
        requests.iter().map(|request| request.as_bytes().to_vec()).collect()
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        let Ok(request) = Request::parse(Bytes::copy_from_slice(input)) else { return false };
        assert_eq!(parse_json::<Request>(&format_json(&request)).unwrap(), request);
        let is_valid = request.verify(CONSORTIUM.committee.get_ledger_id()).is_ok();
        // The leaf covers a stream outcome, and the signature does not.
        let is_signed = |seed: Vec<u8>| {
            let seed = Request::parse(seed.into()).unwrap();
            seed == request
                || (request.has_updates()
                    && seed.to_envelope() == request.to_envelope()
                    && seed.get_signature() == request.get_signature())
        };
        assert!(!is_valid || self.build_seeds().into_iter().any(is_signed), "a forgery verifies");
        assert!(
            request.iter_stream_states(Default::default()).count()
                <= request.iter_updates().count()
        );
        is_valid
    }
}

impl Target for BatchTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        let requests = [0, 1].map(samples::sign_request);
        let batches = [samples::sign_batch(0, &[]), samples::sign_batch(1, &requests)];
        let encodings = batches.iter().flat_map(|it| [it.as_bytes(), it.get_packed_bytes()]);
        encodings.map(|bytes| bytes.to_vec()).collect()
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        let Ok(batch) = Batch::parse(Bytes::copy_from_slice(input)) else { return false };
        assert_eq!(batch.get_parent_id().is_none(), batch.get_id().sequence == 0);
        // Binding restores the version byte, which is not signed.
        let batch = batch.bind_to_set(&CONSORTIUM.committee).unwrap_or(batch);
        let bytes = batch.as_bytes().to_vec();
        if batch.get_packed_bytes() != batch.as_bytes() {
            assert!(batch.get_packed_bytes().len() < bytes.len());
            assert_eq!(Request::find_payload_mismatch(batch.get_requests()), None);
        }
        let is_valid = Batch::verify_each(&[batch], &CONSORTIUM.committee)[0];
        assert!(!is_valid || self.build_seeds().contains(&bytes), "a forgery verifies");
        is_valid
    }
}

impl Target for MessageTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        samples::build_messages(3)
            .iter()
            .map(|it| it.encode_frame(&CONSORTIUM.committee).to_vec())
            .collect()
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        let Ok(LinkEvent::Message(set_number, message)) = LinkEvent::decode_control_frame(input)
        else {
            return false;
        };
        assert_eq!(encode(&(set_number as u32, message)), input);
        true
    }
}

impl Target for GenesisTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        vec![include_bytes!("../../../types/tests/formats/fixtures/genesis.json").into()]
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        let Ok(genesis) = Genesis::from_json(&String::from_utf8_lossy(input)) else { return false };
        assert_eq!(Genesis::from_json(&genesis.to_json()).unwrap(), genesis);
        let committee = Committee::new(&genesis);
        assert!(committee.get_genesis_registry().iter_roles().count() >= committee.get_size());
        true
    }
}

impl Target for CertificateTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        let (ledger, _directory) = samples::create_ledger(4);
        let head = ledger.get_head().unwrap();
        let certificate = ledger.get_reader().read_certificate(Position(2), &head).unwrap();
        vec![format_json(&certificate).into()]
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        let text = String::from_utf8_lossy(input);
        let Ok(certificate) = parse_json::<CommitCertificate>(&text) else { return false };
        let is_included = certificate.verify_inclusion().is_ok();
        let is_valid = certificate.verify(&CONSORTIUM.committee).is_ok();
        if is_valid {
            assert!(is_included);
            let entry = certificate.entry;
            assert_eq!(entry.request, samples::sign_request(entry.position.0));
        }
        is_valid
    }
}

impl KeyFileTarget {
    pub fn new() -> Self {
        let directory = samples::create_directory();
        for name in ["seed", "input"] {
            write_key_file(&directory.path().join(name), &CONSORTIUM.client_keys[0]).unwrap();
        }
        Self(directory)
    }
}

impl Target for KeyFileTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        vec![fs::read(self.0.path().join("seed")).unwrap()]
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        let path = self.0.path().join("input");
        fs::write(&path, input).unwrap();
        let Ok(key) = read_key_file(&path) else { return false };
        assert!(key.get_public_key().verify(input, &key.sign(input)));
        true
    }
}

impl Target for TokenUriTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        vec![
            b"pkcs11:token=A%20B;id=%01;type=private?module-path=/m.so&pin-source=file:/p".to_vec(),
        ]
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        let text = String::from_utf8_lossy(input).into_owned();
        let is_valid = text.parse::<TokenUri>().is_ok();
        let displayed_text = KeySource::from(OsString::from(text)).to_string();
        assert!(!is_valid || !displayed_text.contains('?'), "the query is displayed");
        is_valid
    }
}

impl Target for ConfigTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        let config = NodeConfig {
            peer_listen_address: "127.0.0.1:7100".parse().ok(),
            api_listen_address: "[::1]:7200".parse().ok(),
            pin_bft_mode: true,
            ..NodeConfig::default()
        };
        vec![config.to_toml().into()]
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        let Ok(config) = NodeConfig::from_toml(&String::from_utf8_lossy(input)) else {
            return false;
        };
        assert_eq!(NodeConfig::from_toml(&config.to_toml()).unwrap(), config);
        true
    }
}
