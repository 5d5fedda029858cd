//! The proof of a stream's history.

use kiravale_types::encoding::{decode, encode, format_json, parse_json};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::receipt::{ReadReceipt, SearchQuery, ServedContent, ServedSearch};
use kiravale_types::stream::{
    AppliedUpdates, Reassignment, ReassignmentClaim, ReassignmentReceipt, StreamGrant, StreamKey,
    StreamOutcome, StreamProof, StreamUpdate, WriterSet,
};
use kiravale_types::{Digest, Height, MemberId, Position};

use crate::Target;
use crate::samples::CONSORTIUM;

pub struct StreamProofTarget(StreamProof);

impl StreamProofTarget {
    pub fn new() -> Self {
        let (name, writer, committee) = ("title", MemberId(0), &CONSORTIUM.committee);
        let content = TestConsortium::build_content(1, b"issued");
        let request =
            CONSORTIUM.sign_updates(0, &content, &[StreamUpdate::new(name).with_may_create()]);
        let updates = request.iter_updates().flat_map(|it| it.check_conditions(writer, None));
        let outcome = StreamOutcome::Applied(AppliedUpdates { writer, updates: updates.collect() });
        let record = CONSORTIUM.certify_single_entry(Height(1), request.with_outcome(&outcome));
        let stream_id = StreamKey::resolve_name(name, committee).unwrap().get_id();
        let query = SearchQuery::Stream(stream_id);
        let grant = StreamGrant { expected_version: None, writers: WriterSet::new_single(writer) };
        let last = Some(Reassignment { grant, position: Position(0) });
        let claim = ReassignmentClaim { stream_id, end: Position(1), last };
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
            reassignment_receipts: (keys.clone())
                .map(|key| claim.sign_claim(committee.get_ledger_id(), key))
                .collect(),
            receipts: keys
                .map(|key| receipt.clone().sign(committee.get_ledger_id(), key))
                .collect(),
            set_changes: Vec::new(),
        })
    }
}

impl Target for StreamProofTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        vec![format_json(&self.0).into(), encode(&self.0.reassignment_receipts[0])]
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        if let Ok(receipt) = decode::<ReassignmentReceipt>(input) {
            let is_valid = receipt.verify_signature(CONSORTIUM.committee.get_ledger_id());
            assert!(!is_valid || receipt == self.0.reassignment_receipts[0], "a forgery verifies");
            return is_valid;
        }
        let text = String::from_utf8_lossy(input);
        let Ok(proof) = parse_json::<StreamProof>(&text) else { return false };
        let is_valid = proof.verify(&CONSORTIUM.committee).is_ok();
        assert!(!is_valid || proof == self.0, "a forgery verifies");
        is_valid
    }
}
