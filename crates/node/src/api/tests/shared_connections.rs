//! A proxy sends the calls of several keys over one connection.

use futures::channel::mpsc;
use kiravale_proto::v1;
use kiravale_types::governance::{GovernanceAction, GovernanceEntry};
use tonic::Code;

use super::authentication::{build_call, build_claims, open_stub, sign_token};
use super::cluster::{Cluster, build_config, wait_for};

fn build_token(cluster: &Cluster, caller_index: usize, signer_index: usize) -> String {
    let (keys, mut claims) = (&cluster.fixture.client_keys, build_claims(cluster));
    claims.caller = keys[caller_index].get_public_key();
    sign_token(claims, &keys[signer_index], cluster.consortium.get_ledger_id())
}

#[tokio::test]
async fn invalid_tokens_do_not_affect_a_later_valid_one() {
    let cluster = Cluster::start().await;
    let (mut stub, message) = (open_stub(&cluster).await, v1::GetStatusRequest {});
    for caller_index in 0..3 {
        let token = build_token(&cluster, caller_index, caller_index);
        wait_for(stub.get_status(build_call(message, &token))).await.unwrap();
        for _ in 0..20 {
            let result = stub.get_status(build_call(message, &build_token(&cluster, 0, 3))).await;
            assert_eq!(result.unwrap_err().code(), Code::Unauthenticated);
        }
    }
}

#[tokio::test]
async fn a_revocation_ends_only_the_streams_of_its_key() {
    for revoked_index in 0..2 {
        let cluster = Cluster::start().await;
        let (mut stub, mut streams) = (open_stub(&cluster).await, Vec::new());
        for index in 0..2 {
            let (sender, requests) = mpsc::unbounded();
            let call =
                stub.submit_stream(build_call(requests, &build_token(&cluster, index, index)));
            streams.push((sender, wait_for(call).await.unwrap().into_inner()));
        }
        let member = format!("member-{revoked_index}");
        let public_key = cluster.fixture.client_keys[revoked_index].get_public_key();
        let entry = GovernanceEntry::Propose(GovernanceAction::RevokeClient { member, public_key });
        let key = &cluster.fixture.governance_keys[revoked_index];
        let governor = cluster.create_configured_client(key, build_config());
        wait_for(governor.submit_governance(&entry)).await.unwrap();
        wait_for(streams[revoked_index].1.message()).await.unwrap_err();

        let (sender, responses) = &mut streams[1 - revoked_index];
        sender.unbounded_send(v1::SubmitRequest { tag: 7, ..Default::default() }).unwrap();
        assert_eq!(wait_for(responses.message()).await.unwrap().unwrap().tag, 7);
    }
}
