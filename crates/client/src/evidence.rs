//! The submission of evidence to several validators (T2).

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kiravale_types::evidence::{Evidence, Standing};
use rand::seq::SliceRandom;
use tokio::time::{sleep, timeout};

use crate::connection::{Connection, Identity};
use crate::{Error, ValidatorClient};

/// A validator that does not answer within this time is replaced by another. The measured
/// handshakes extend it, and so does each round, because a validator may be farther than the nearest.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
/// Each validator is tried this often, so that evidence outlasts a restart of all of them.
const ROUND_COUNT: usize = 4;
const RETRY_DELAY: Duration = Duration::from_secs(2);

/// Submits `evidence` until f + 1 validators other than the accused have taken it, so that an honest
/// one has. It returns the strongest standing that one of them reports.
pub(crate) async fn submit_evidence(
    identity: &Arc<Identity>,
    evidence: &Evidence,
) -> Result<Standing, Error> {
    submit_and_observe(identity, evidence, |_, _| {}).await
}

/// Like [`submit_evidence`], and passes each validator's answer to `observe_standing` at once.
pub(crate) async fn submit_and_observe(
    identity: &Arc<Identity>,
    evidence: &Evidence,
    observe_standing: impl Fn(ValidatorClient, Standing),
) -> Result<Standing, Error> {
    loop {
        let set_number = identity.consortium.get_set_number();
        let result = submit_within_set(identity, evidence, &observe_standing).await;
        if identity.consortium.get_set_number() == set_number {
            return result;
        }
    }
}

/// It returns early once a later validator set is known. A validator that fails is asked for one.
async fn submit_within_set(
    identity: &Arc<Identity>,
    evidence: &Evidence,
    observe_standing: &impl Fn(ValidatorClient, Standing),
) -> Result<Standing, Error> {
    let committee = identity.consortium.get_committee();
    let accused = committee.find_validator(&evidence.accused);
    let mut validators: Vec<_> =
        committee.iter_validators().filter(|&it| Some(it) != accused).collect();
    validators.shuffle(&mut rand::rng());
    let mut queue: VecDeque<_> = validators.into_iter().map(|validator| (validator, 1)).collect();
    let submit = |(validator, round): (_, usize)| async move {
        if round > 1 {
            sleep(RETRY_DELAY).await;
        }
        let client = ValidatorClient::new(Connection::new(identity.clone(), validator));
        let get_timeout = || identity.extend_timeout(round as u32 * ATTEMPT_TIMEOUT);
        let result = timeout(get_timeout(), client.submit_evidence(evidence)).await;
        match result {
            Ok(Ok(standing)) => observe_standing(client, standing),
            Ok(Err(Error::Unavailable { .. })) => {
                _ = timeout(get_timeout(), client.fetch_set_changes()).await
            }
            _ => {}
        }
        (validator, round, result.unwrap_or(Err(Error::new_unavailable(validator, "timeout"))))
    };
    let required_count = committee.get_weak_quorum();
    let mut attempts: FuturesUnordered<_> = queue.drain(..required_count).map(submit).collect();
    let (mut standings, mut rejection_count) = (Vec::new(), 0);
    loop {
        let (validator, round, result) = attempts.next().await.expect("an attempt is running");
        match result {
            _ if identity.consortium.get_set_number() != committee.get_number() => return result,
            Ok(standing) => standings.push(standing),
            Err(error) => {
                let is_rejection = matches!(error, Error::EvidenceRejected { .. });
                rejection_count += usize::from(is_rejection);
                queue.extend(
                    (!is_rejection && round < ROUND_COUNT).then_some((validator, round + 1)),
                );
                match queue.pop_front().filter(|_| rejection_count < required_count) {
                    Some(next) => attempts.push(submit(next)),
                    None => return Err(error),
                }
            }
        }
        if standings.len() == required_count {
            return Ok(standings.into_iter().min().expect("f + 1 is positive"));
        }
    }
}
