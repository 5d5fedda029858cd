//! Every route against every kind of bad credential, and the effects of revocation.

use futures::future::{join, try_join};
use futures::{StreamExt, TryStreamExt};
use hyper::StatusCode;
use kiravale_client::{Client, Error, SubscriptionFilter, ValidatorClient};
use kiravale_proto::{AUTHORIZATION_HEADER, AccessClaims};
use kiravale_types::governance::{GovernanceAction, GovernanceEntry, Proposal, ProvenKey};
use kiravale_types::{Position, SecretKey, Timestamp, ValidatorIndex};
use tonic::Code;
use tonic::body::Body;
use tonic::codegen::Service;

use super::authentication::{build_claims, open_channel, sign_token};
use super::cluster::{Cluster, build_config, build_record, wait_for};

const OPENAPI_DOCUMENT: &str = include_str!("../../../../../docs/openapi.yaml");
const SERVICES: [(&str, &str); 2] = [
    ("Ledger", include_str!("../../../../../proto/kiravale/v1/ledger.proto")),
    ("Governance", include_str!("../../../../../proto/kiravale/v1/governance.proto")),
];

/// Returns the paths of every RPC and HTTP route, from their specifications.
fn list_paths() -> Vec<String> {
    let rpc_paths = SERVICES.iter().flat_map(|(service, proto)| {
        let rpcs =
            proto.lines().filter_map(|line| line.trim().strip_prefix("rpc ")?.split_once('('));
        rpcs.map(move |(method, _)| format!("/kiravale.v1.{service}/{method}"))
    });
    let routes = OPENAPI_DOCUMENT.lines().filter_map(|line| line.strip_prefix("  /v1/"));
    let http_paths = routes.map(|route| format!("/v1/{}", route.replace(['{', '}', ':'], "")));
    rpc_paths.chain(http_paths).collect()
}

/// Returns whether validator 0 refuses a call of `path` as unauthenticated.
async fn is_refused(cluster: &Cluster, path: &str, token: Option<&String>) -> bool {
    let mut request = hyper::Request::get(format!("https://validator{path}"));
    if !path.starts_with("/v1/") {
        request = request.method("POST").header("content-type", "application/grpc");
    }
    if let Some(token) = token {
        request = request.header(AUTHORIZATION_HEADER, token);
    }
    let call = open_channel(cluster).await.call(request.body(Body::empty()).unwrap());
    let response = wait_for(call).await.unwrap();
    let code = tonic::Status::from_header_map(response.headers()).map(|status| status.code());
    response.status() == StatusCode::UNAUTHORIZED || code == Some(Code::Unauthenticated)
}

fn create_member_client(cluster: &Cluster, member: usize) -> Client {
    cluster.create_configured_client(&cluster.fixture.governance_keys[member], build_config())
}

async fn propose_action(cluster: &Cluster, action: &GovernanceAction) -> Result<Position, Error> {
    let (client, entry) =
        (create_member_client(cluster, 0), GovernanceEntry::Propose(action.clone()));
    Ok(wait_for(client.submit_governance(&entry)).await?.entry.position)
}

async fn pass_action(cluster: &Cluster, action: GovernanceAction) {
    let id = Proposal::compute_id(propose_action(cluster, &action).await.unwrap(), &action);
    for client in [1, 2].map(|member| create_member_client(cluster, member)) {
        wait_for(client.submit_governance(&GovernanceEntry::Approve(id))).await.unwrap();
    }
}

fn connect_auditor(cluster: &Cluster) -> ValidatorClient {
    let client = cluster.create_configured_client(&cluster.auditor_key, build_config());
    client.select_validator(ValidatorIndex(0))
}

#[tokio::test]
async fn every_route_refuses_a_missing_expired_foreign_or_revoked_credential() {
    let cluster = Cluster::start().await;
    let claims =
        AccessClaims { caller: cluster.auditor_key.get_public_key(), ..build_claims(&cluster) };
    let sign =
        |claims| sign_token(claims, &cluster.auditor_key, cluster.consortium.get_ledger_id());
    let other_validator = cluster.fixture.validator_keys[1].get_public_key();
    let expires_at = Timestamp(Timestamp::read_system_clock().0 - 1);
    let valid = sign(claims);
    let expired = sign(AccessClaims { expires_at, ..claims });
    let foreign = sign(AccessClaims { validator: other_validator, ..claims });
    let paths = list_paths();
    assert!(paths.len() >= 19, "{paths:?}");
    for path in &paths {
        assert!(!is_refused(&cluster, path, Some(&valid)).await, "{path}");
        for token in [None, Some(&expired), Some(&foreign)] {
            assert!(is_refused(&cluster, path, token).await, "{path} accepts {token:?}");
        }
    }
    pass_action(&cluster, GovernanceAction::RemoveAuditor { auditor: "auditor".into() }).await;
    for path in &paths {
        assert!(is_refused(&cluster, path, Some(&valid)).await, "{path} accepts a revoked key");
    }
}

#[tokio::test]
async fn suspension_ends_an_open_stream_and_reinstatement_restores_access() {
    let cluster = Cluster::start().await;
    cluster.submit_records(&cluster.create_client(0), 1).await;
    let auditor = connect_auditor(&cluster);
    let mut ranges = auditor.follow(Some(Position(0)));
    wait_for(ranges.next()).await.unwrap().unwrap();

    pass_action(&cluster, GovernanceAction::SuspendAuditor { auditor: "auditor".into() }).await;
    wait_for(async { while ranges.next().await.unwrap().is_ok() {} }).await;
    assert!(matches!(auditor.get_head().await, Err(Error::Unauthenticated { .. })));
    pass_action(&cluster, GovernanceAction::ReinstateAuditor { auditor: "auditor".into() }).await;
    auditor.get_head().await.unwrap();
}

#[tokio::test]
async fn removal_ends_a_follower_and_a_subscription_with_an_error() {
    let cluster = Cluster::start().await;
    cluster.submit_records(&cluster.create_client(0), 1).await;
    let auditor = cluster.create_configured_client(&cluster.auditor_key, build_config());
    let mut ranges = auditor.follow(Some(Position(0))).map_ok(drop);
    let mut updates = auditor.subscribe(Position(0), SubscriptionFilter::default()).map_ok(drop);
    wait_for(try_join(ranges.try_next(), updates.try_next())).await.unwrap();

    pass_action(&cluster, GovernanceAction::RemoveAuditor { auditor: "auditor".into() }).await;
    let results = wait_for(join(ranges.try_collect::<()>(), updates.try_collect::<()>())).await;
    for result in [results.0, results.1] {
        assert!(matches!(result, Err(Error::Unauthenticated { .. })), "{result:?}");
    }
}

#[tokio::test]
async fn registered_client_submits_until_it_is_revoked() {
    let (cluster, key) = (Cluster::start().await, SecretKey::generate());
    let member = "member-0".to_owned();
    let proof = ProvenKey::prove_possession(&key, cluster.consortium.get_ledger_id(), &member);
    let registration = GovernanceAction::RegisterClient { member: member.clone(), key: proof };
    propose_action(&cluster, &registration).await.unwrap();
    let client = cluster.create_configured_client(&key, build_config());
    cluster.submit_records(&client, 3).await;

    let revocation = GovernanceAction::RevokeClient { member, public_key: key.get_public_key() };
    let position = propose_action(&cluster, &revocation).await.unwrap();
    let outcome = wait_for(client.submit(build_record(0))).await;
    assert!(matches!(outcome, Err(Error::Unauthenticated { .. })), "{outcome:?}");
    let outcome = propose_action(&cluster, &registration).await;
    assert!(
        matches!(outcome, Err(Error::GovernanceRejected(reason)) if reason.contains("revoked"))
    );
    assert_eq!(cluster.get_entry_count(), position.0 + 2, "only the cancellation follows");
}

#[tokio::test]
async fn governance_key_that_replaces_itself_gets_its_certificate() {
    let (cluster, new_key) = (Cluster::start().await, SecretKey::generate());
    let member = "member-0".to_owned();
    let key = ProvenKey::prove_possession(&new_key, cluster.consortium.get_ledger_id(), &member);
    let replacement = GovernanceAction::ReplaceGovernanceKey { member, key };
    propose_action(&cluster, &replacement).await.unwrap();
    let outcome = propose_action(&cluster, &replacement).await;
    assert!(matches!(outcome, Err(Error::Unauthenticated { .. })), "{outcome:?}");
}
