//! Reads and proofs of a stream that a quorum has reassigned.

use kiravale_client::{Record, StreamUpdate, Writers};
use kiravale_types::governance::{GovernanceAction, GovernanceEntry, Proposal};
use kiravale_types::stream::{PendingReassignment, StreamGrant, StreamKey, WriterSet};
use kiravale_types::{EntryKind, MemberId};

use super::cluster::{Cluster, build_config, wait_for};
use super::lying_server::Tampering;
use super::receipts::create_pinned_auditor;

fn build_writers(member: usize) -> Writers {
    Writers::from_names([format!("member-{member}")])
}

async fn claim_title(cluster: &Cluster, member: usize) {
    let update = StreamUpdate::new("title").with_may_create().with_writers(build_writers(member));
    let record = Record::new(EntryKind::ShipmentHandoff, "LC-1", "claimed").with_stream(update);
    wait_for(cluster.create_client(member).submit(record)).await.unwrap();
}

/// Member 0 creates the stream `title`, and a quorum gives it to member 1.
async fn reassign_title(cluster: &Cluster) -> PendingReassignment {
    claim_title(cluster, 0).await;
    let stream_id = StreamKey::resolve_name("title", &cluster.fixture.committee).unwrap().get_id();
    let grant = StreamGrant { expected_version: None, writers: WriterSet::new_single(MemberId(1)) };
    let action = GovernanceAction::ReassignStream { stream_id, grant };
    let submit_entry = async |member: usize, entry| {
        let key = &cluster.fixture.governance_keys[member];
        let client = cluster.create_configured_client(key, build_config());
        wait_for(client.submit_governance(&entry)).await.unwrap().entry.position
    };
    let position = submit_entry(0, GovernanceEntry::Propose(action.clone())).await;
    let approval = GovernanceEntry::Approve(Proposal::compute_id(position, &action));
    submit_entry(1, approval.clone()).await;
    let position = submit_entry(2, approval).await;
    PendingReassignment { position, previous_writers: build_writers(0) }
}

#[tokio::test]
async fn no_single_validator_hides_a_pending_reassignment() {
    let cluster = Cluster::start().await;
    let (pending, committee) = (Some(reassign_title(&cluster).await), &cluster.fixture.committee);
    for tampering in [Tampering::ReassignmentDenial, Tampering::ReassignmentOmission] {
        for validator in &cluster.validators {
            *validator.tampering.lock() = Some(tampering);
            let client = cluster.create_client(0);
            let (status, proof) = wait_for(client.prove_stream("title")).await.unwrap();
            assert_eq!(status.writers, Some(build_writers(1)));
            assert_eq!(status.pending_reassignment, pending);
            let stream = proof.verify(committee).unwrap();
            let proven =
                stream.state.unwrap().describe_writers(stream.last_reassignment, committee);
            assert_eq!(proven, (build_writers(1), pending.clone()));
            *validator.tampering.lock() = None;
        }
    }
    claim_title(&cluster, 1).await;
    let status = wait_for(cluster.create_client(0).get_stream("title")).await.unwrap();
    assert_eq!((status.writers, status.pending_reassignment), (Some(build_writers(1)), None));
}

/// K995.
#[tokio::test]
#[should_panic(expected = "the denial is no evidence")]
async fn a_signed_denial_of_a_reassignment_becomes_evidence() {
    let cluster = Cluster::start().await;
    let pending = reassign_title(&cluster).await;
    *cluster.validators[0].tampering.lock() = Some(Tampering::ReassignmentDenial);
    let (auditor, archive) = create_pinned_auditor(&cluster).await;
    let status = wait_for(auditor.get_stream("title")).await.unwrap();
    assert_eq!(status.pending_reassignment, Some(pending));
    assert!(!archive.evidence.lock().is_empty(), "the denial is no evidence");
}

#[tokio::test]
async fn without_receipts_a_read_replays_the_governance_entries() {
    let cluster = Cluster::start().await;
    let pending = reassign_title(&cluster).await;
    for validator in &cluster.validators {
        *validator.tampering.lock() = Some(Tampering::ReassignmentOmission);
    }
    let (status, proof) = wait_for(cluster.create_client(0).prove_stream("title")).await.unwrap();
    assert_eq!((status.pending_reassignment, proof.version), (Some(pending), 1));
    proof.verify(&cluster.fixture.committee).unwrap();
}
