//! Seals whose Matches are correctly signed, but do not satisfy S3.

use kiravale_types::{LedgerMatch, Seal};

use super::require_rejection;
use crate::script::Script;

#[test]
fn seal_with_fewer_than_a_quorum_of_ready_statements_is_rejected() {
    require_rejection(|script, _, seal| {
        (0..2).for_each(|signer| edit_match(script, seal, signer, |body| body.is_ready = false));
    });
}

#[test]
fn seal_with_an_expired_match_is_rejected() {
    require_rejection(|script, _, seal| {
        edit_match(script, seal, 0, |body| body.checked_at.0 -= 16_000);
    });
}

fn edit_match(script: &Script, seal: &mut Seal, signer: usize, edit: impl Fn(&mut LedgerMatch)) {
    let mut body = seal.matches[signer].body.clone();
    edit(&mut body);
    seal.matches[signer] = script.sign(signer, body);
}
