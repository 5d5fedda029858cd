//! Deterministic sample values, and a Merkle tree computed as RFC 6962 defines it.

use std::convert::Infallible;
use std::sync::LazyLock;

use kiravale_types::fixtures::TestConsortium;
use kiravale_types::merkle::{self, Subtree};
use kiravale_types::{
    Batch, BatchHeader, BlockInputs, CommitCertificate, Digest, Entry, Header, Height, Incarnation,
    MemberId, Position, Request, RequestContent, RequestId, Timestamp,
};

pub static CONSORTIUM: LazyLock<TestConsortium> = LazyLock::new(|| TestConsortium::new(4, 2));

/// RFC 6962, section 2.1.
pub fn compute_reference_root(leaves: &[Digest]) -> Digest {
    match leaves {
        [] => Digest::hash_bytes(&[]),
        [leaf] => *leaf,
        _ => {
            let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
            Digest::hash_parts(&[
                &[1],
                &compute_reference_root(left).0,
                &compute_reference_root(right).0,
            ])
        }
    }
}

pub fn hash_subtree(leaves: &[Digest], subtree: Subtree) -> Result<Digest, Infallible> {
    let start = (subtree.index << subtree.level) as usize;
    Ok(compute_reference_root(&leaves[start..start + (1 << subtree.level)]))
}

pub fn build_path(leaves: &[Digest], index: usize) -> Vec<Digest> {
    let get_hash = |subtree| hash_subtree(leaves, subtree);
    merkle::build_inclusion_proof(index as u64, leaves.len() as u64, get_hash).unwrap()
}

/// Requests with an odd `number` have an `after`.
pub fn sign_request(number: u128) -> Request {
    let after = (number % 2 == 1).then(|| RequestId((number - 1).to_be_bytes()));
    let content = TestConsortium::build_content(number, b":20:LC-1");
    let expires_at = Timestamp(1_800_000_060_000);
    CONSORTIUM.sign_request(0, &RequestContent { after, expires_at, ..content })
}

pub fn sign_batch() -> Batch {
    let header = BatchHeader {
        owner: MemberId(1),
        incarnation: Incarnation { rejoin_position: Some(Position(2)), start_counter: 3 },
        sequence: 4,
        parent: Digest([5; 32]),
        clearance_head: Digest([6; 32]),
    };
    let requests: Vec<_> = (0..5).map(sign_request).collect();
    Batch::sign(
        header,
        &requests,
        CONSORTIUM.committee.get_ledger_id(),
        &CONSORTIUM.validator_keys[1],
    )
}

/// Returns the certificate of position 3 in a ledger whose one block holds [`sign_batch`].
pub fn build_certificate() -> CommitCertificate {
    let (height, timestamp, batch) = (Height(1), Timestamp(1_800_000_000_000), sign_batch());
    let requests = batch.get_requests().iter();
    let leaves: Vec<_> =
        requests.map(|request| Entry::hash_leaf(height, timestamp, request)).collect();
    let genesis = Header::new_genesis(&CONSORTIUM.committee);
    let inputs = BlockInputs { tips: vec![*batch.get_id()], ..BlockInputs::default() };
    let header = Header {
        height,
        parent: genesis.compute_hash(),
        timestamp,
        inputs_digest: inputs.compute_earlier_digest(),
        entry_count: leaves.len() as u64,
        tree_root: compute_reference_root(&leaves),
        ..genesis
    };
    let entry = Entry { position: Position(3), height, timestamp, request: sign_request(3) };
    CommitCertificate::new(entry, build_path(&leaves, 3), CONSORTIUM.certify_header(header).into())
}
