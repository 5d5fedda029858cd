//! The proof of a stream's history.

use kiravale_types::encoding::{format_json, parse_json};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::receipt::{ReadReceipt, SearchQuery, ServedContent, ServedSearch};
use kiravale_types::stream::{AppliedUpdates, StreamKey, StreamOutcome, StreamProof, StreamUpdate};
use kiravale_types::{Digest, Height, MemberId, Position};

use crate::Target;
use crate::samples::CONSORTIUM;

pub struct StreamProofTarget(StreamProof);

impl StreamProofTarget {
    pub fn new() -> Self {
        let (name, writer, committee) = ("title", MemberId(0), &CONSORTIUM.committee);
        let content = TestConsortium::build_content(1, b"issued");
        let request = CONSORTIUM.sign_updates(0, &content, &[StreamUpdate::new(name)]);
        let updates = request.iter_updates().flat_map(|it| it.check_conditions(writer, None));
        let outcome = StreamOutcome::Applied(AppliedUpdates { writer, updates: updates.collect() });
        let record = CONSORTIUM.certify_single_entry(Height(1), request.with_outcome(&outcome));
        let query = SearchQuery::Stream(StreamKey::resolve_name(name, committee).unwrap().get_id());
        let search = ServedSearch {
            positions: vec![Position(0)],
            ..ServedSearch::new_empty(query, Position(1))
        };
        let (head, content) = (Some(record.head.clone()), ServedContent::Search(search));
        let receipt = ReadReceipt { recent_head: Digest::ZERO, head: head.clone(), content };
        let keys = CONSORTIUM.validator_keys[..committee.get_weak_quorum()].iter();
        Self(StreamProof {
            version: StreamProof::VERSION,
            name: name.to_owned(),
            head,
            entries: vec![record],
            receipts: keys
                .map(|key| receipt.clone().sign(committee.get_ledger_id(), key))
                .collect(),
            set_changes: Vec::new(),
        })
    }
}

impl Target for StreamProofTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        vec![format_json(&self.0).into()]
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        let text = String::from_utf8_lossy(input);
        let Ok(proof) = parse_json::<StreamProof>(&text) else { return false };
        let is_valid = proof.verify(&CONSORTIUM.committee).is_ok();
        assert!(!is_valid || proof == self.0, "a forgery verifies");
        is_valid
    }
}
