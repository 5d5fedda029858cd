//! Challenges of an honest, a lying and a refusing peer.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use kiravale_consensus::{Event, PeerStatus, Phase, Status};
use kiravale_proto::v1;
use kiravale_types::status::Blocker;
use kiravale_types::status::BlockerReason::{ApiUnreachable, RangeUnserved};
use kiravale_types::{Position, ValidatorIndex};

use super::cluster::{Cluster, wait_for};
use crate::api::FalseHistorySettings;
use crate::common::core_handle::CoreHandle;
use crate::sync::challenges::challenge_peers;

#[tokio::test]
async fn only_wrong_bytes_and_repeated_refusal_fail_a_challenge() {
    let cluster = Cluster::start().await;
    cluster.submit_records(&cluster.create_client(1), 6).await;
    let settings = FalseHistorySettings { start: Position(0), readers: None, log_path: None };
    cluster.validators[2].api.set_false_history(Some(settings));
    cluster.validators[3].update_status(|status| status.phase = Phase::Starting);
    let peer =
        PeerStatus { is_alive: true, required_range: Some((2..5).into()), ..Default::default() };
    let core = CoreHandle::new(Status {
        phase: Phase::Voting,
        peers: vec![peer; 4],
        ..Default::default()
    });
    let key = cluster.fixture.validator_keys[0].clone();
    let challenger =
        challenge_peers(cluster.consortium.clone(), ValidatorIndex(0), key, core.clone());

    let (mut results, mut accused) = (BTreeMap::new(), Vec::new());
    let started_at = Instant::now();
    let collect_events = async {
        while results.len() < 3 {
            tokio::time::sleep(Duration::from_millis(10)).await;
            for queued in core.inbox.take_all(Some(Instant::now())).unwrap() {
                match queued.event {
                    Event::ChallengeFinished { peer, range, is_passed } => {
                        let peer = cluster.fixture.committee.find_validator(&peer).unwrap();
                        assert_eq!(range, (2..5).into());
                        assert_eq!(is_passed, peer.0 == 1, "validator {peer}");
                        results.entry(peer.0).or_insert(started_at.elapsed());
                    }
                    Event::Evidence(evidence) => {
                        accused.push(
                            evidence.verify(&cluster.fixture.committee).unwrap().name.clone(),
                        );
                    }
                    event => panic!("unexpected event {event:?}"),
                }
            }
        }
    };
    tokio::select! {
        () = challenger => panic!("the challenger ended"),
        () = wait_for(collect_events) => {}
    }
    assert!(results[&3] >= Duration::from_secs(3), "a refusal was not retried");
    accused.dedup();
    assert_eq!(accused, ["member-2"]);

    let blockers =
        [2, 3].map(|peer| Blocker { reason: RangeUnserved, validator: Some(ValidatorIndex(peer)) });
    core.publish_status(Status { blockers: blockers.into(), ..Default::default() }.into());
    let status = Status::try_from(&v1::ValidatorStatus::from(&*core.get_status())).unwrap();
    let reasons: Vec<_> = status.blockers.iter().map(|blocker| blocker.reason).collect();
    assert_eq!(reasons, [RangeUnserved, ApiUnreachable]);
}
