//! Evidence in both of its forms. Nothing convicts a validator that signed no offense.

use std::sync::Arc;

use kiravale_types::encoding::{decode, encode, format_json, parse_json};
use kiravale_types::evidence::Evidence;
use kiravale_types::{ConductRecord, Digest, Epoch, Header, ValidatorIndex};

use crate::Target;
use crate::samples::CONSORTIUM;

const ACCUSED: ValidatorIndex = ValidatorIndex(1);

pub struct EvidenceTarget;

impl Target for EvidenceTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        let head = CONSORTIUM.certify_header(Header::new_genesis(&CONSORTIUM.committee));
        let examples = [
            CONSORTIUM.sign_conflicting_votes(ACCUSED, Epoch(1)),
            CONSORTIUM.sign_conflicting_batches(ACCUSED, Digest::ZERO),
            CONSORTIUM.sign_invalid_batch(ACCUSED, Digest::ZERO),
            CONSORTIUM.sign_false_response(ACCUSED, Arc::new(head), 0..1),
        ];
        examples.iter().flat_map(|it| [encode(it), format_json(it).into_bytes()]).collect()
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        let binary = decode::<Evidence>(input).inspect(|it| assert_eq!(encode(it), input)).ok();
        let parse_text = || parse_json(str::from_utf8(input).ok()?).ok();
        let Some(evidence) = binary.or_else(parse_text) else { return false };
        // Both run on evidence that is not verified yet.
        evidence.get_standing(&ConductRecord::default(), Epoch(1));
        evidence.get_disputed_range();
        let result = evidence.verify_in_ledger(&CONSORTIUM.committee);
        result.inspect(|&accused| assert_eq!(accused, ACCUSED, "a forgery verifies")).is_ok()
    }
}
