//! The checks that call the validators: reachability, this validator's state, and the clock.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::join_all;
use kiravale_client::{Client, ClientConfig, Consortium, Error, ValidatorStatus};
use kiravale_network::resolver::resolve_address;
use kiravale_network::socket::connect_stream;
use kiravale_proto::TokenError;
use kiravale_types::{CommitteeMember, Timestamp, ValidatorIndex};
use tokio::time::timeout;

use super::governance::check_pending_changes;
use super::{Finding, Severity, Subject};
use crate::DataDirectory;
use crate::api::{MAX_LEDGER_TIME_LEAD, check_readiness};
use crate::common::clock::{MAX_STEP_MS, STEP_ADVICE};

const NOT_RUNNING: &str = "it is not running";
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const WARNING_CLOCK_OFFSET_MS: u64 = 1_000;
/// Beyond it a validator counts as faulty (R5).
const MAX_CLOCK_OFFSET_MS: u64 = 5_000;
/// Twice the clock error that the protocol tolerates.
const WARNING_LEDGER_TIME_LEAD: Duration = Duration::from_secs(10);

struct Probe {
    status: ValidatorStatus,
    /// The local clock minus the validator's, at the middle of the call.
    clock_offset_ms: i64,
}

/// A probe may reveal a later validator set, whose validators are then probed instead.
pub(super) async fn check_cluster(mut subject: Subject) -> Result<Vec<Finding>> {
    let genesis = subject.directory.genesis.clone();
    let consortium = Consortium::from_committee(genesis, subject.committee.clone());
    loop {
        let findings = check_validator_set(&subject, consortium.clone()).await;
        if consortium.get_set_number() == subject.committee.get_number() {
            return findings;
        }
        subject = Subject::new(subject.directory, consortium.get_committee())?;
    }
}

async fn check_validator_set(
    subject: &Subject,
    consortium: Arc<Consortium>,
) -> Result<Vec<Finding>> {
    let Subject { directory, committee, key, own_index, .. } = subject;
    let client = Client::new(consortium, Arc::new(key.clone()), ClientConfig::default())?;
    let members: Vec<_> = committee.iter_validators().zip(committee.get_validators()).collect();
    let probes = members.iter().map(async |&(index, member)| {
        // The resolver has its own timeouts, and its result serves the probe.
        let validator = &member.validator;
        tokio::try_join!(
            resolve_address(&validator.peer_address),
            resolve_address(&validator.api_address)
        )?;
        let probe = timeout(PROBE_TIMEOUT, probe_validator(&client, index, member)).await;
        probe.with_context(|| format!("no answer within {PROBE_TIMEOUT:?}"))?
    });
    let probes = join_all(probes).await;
    let mut findings = Vec::new();
    if let Some(index) = own_index.map(ValidatorIndex::as_usize) {
        let state = check_own_state(directory, index, &probes[index]);
        findings.push(Finding::new("validator", state));
    } else if !directory.is_locked()? {
        findings.push(Finding::new("validator", Ok((Severity::Warning, NOT_RUNNING.to_owned()))));
    }
    let running_index = own_index.map(ValidatorIndex::as_usize).filter(|&it| probes[it].is_ok());

    let mut clock_offsets_ms = Vec::new();
    let mut reachable_count = 0;
    for (&(index, member), probe) in
        members.iter().zip(&probes).filter(|it| Some(it.0.0) != *own_index)
    {
        clock_offsets_ms.extend(find_clock_offset_ms(probe));
        let misses_own = |probe: &Probe| {
            running_index.and_then(|it| probe.status.peers.get(it)).is_some_and(|it| !it.is_alive)
        };
        let problem = match probe {
            Err(error) => format!("{error:#}"),
            Ok(probe) if misses_own(probe) && probe.status.version != env!("CARGO_PKG_VERSION") => {
                let version = &probe.status.version;
                format!("it does not hear this validator, and runs another release: {version:?}")
            }
            Ok(probe) if misses_own(probe) => {
                "it does not hear this validator; check the firewall of peer_address".to_owned()
            }
            Ok(_) => {
                reachable_count += 1;
                continue;
            }
        };
        let message = format!("validator {index} ({}): {problem}", member.name);
        findings.push(Finding::new("peer", Ok((Severity::Warning, message))));
    }
    let own_count = usize::from(own_index.is_some());
    let (peer_count, required_count) =
        (committee.get_size() - own_count, committee.get_quorum() - own_count);
    let severity = if reachable_count < required_count { Severity::Error } else { Severity::Ok };
    let message = format!(
        "{reachable_count} of {peer_count} peers are reachable; a quorum needs {required_count}"
    );
    findings.push(Finding::new("peers", Ok((severity, message))));
    findings.push(Finding::new("clock", Ok(check_clock(clock_offsets_ms))));
    let leads_ms = probes.iter().flatten().map(|probe| probe.status.ledger_time_lead_ms);
    if let Some(lead_ms) = find_median(leads_ms.collect()) {
        findings.push(Finding::new("ledger time", Ok(check_ledger_time(lead_ms))));
    }
    if reachable_count >= required_count
        && let Ok(Ok(view)) = timeout(PROBE_TIMEOUT, client.get_registry(None)).await
    {
        findings.push(Finding::new(
            "governance",
            Ok(check_pending_changes(&view, key.get_public_key())),
        ));
    }
    Ok(findings)
}

async fn probe_validator(
    client: &Client,
    index: ValidatorIndex,
    member: &CommitteeMember,
) -> Result<Probe> {
    let address = &member.validator.peer_address;
    connect_stream(address)
        .await
        .with_context(|| format!("cannot reach peer_address {address}"))?;
    let client = client.select_validator(index);
    // The first call includes the handshakes, which would skew the estimate of the clock.
    client.get_status().await?;
    let started_at = Timestamp::read_system_clock();
    let status = client.get_status().await?;
    let local_time_ms = started_at.0.midpoint(Timestamp::read_system_clock().0);
    Ok(Probe { clock_offset_ms: local_time_ms.wrapping_sub(status.wall_clock.0) as i64, status })
}

/// A validator refuses the token of a caller whose clock is far off, and then states its own time.
fn find_clock_offset_ms(probe: &Result<Probe>) -> Option<i64> {
    let error = match probe {
        Ok(probe) => return Some(probe.clock_offset_ms),
        Err(error) => error,
    };
    let Error::Unauthenticated { message, .. } = error.downcast_ref()? else { return None };
    let peer_time = TokenError::parse_validator_time(message)?;
    Some(Timestamp::read_system_clock().0.wrapping_sub(peer_time.0) as i64)
}

fn check_own_state(
    directory: &DataDirectory,
    own_index: usize,
    probe: &Result<Probe>,
) -> Result<(Severity, String)> {
    let own_id = directory.compute_id()?;
    let status = match (directory.is_locked()?, probe) {
        (false, Err(_)) => return Ok((Severity::Warning, NOT_RUNNING.to_owned())),
        (is_running, Ok(Probe { status, .. }))
            if !is_running || is_other_directory(&status.version, status.directory_id, own_id) =>
        {
            bail!("its key answers from another data directory; never run a key twice")
        }
        (true, Err(error)) => bail!("it runs, but not at its public addresses: {error:#}"),
        (_, Ok(Probe { clock_offset_ms, .. })) if *clock_offset_ms > MAX_STEP_MS => {
            bail!("it holds back a clock step of {clock_offset_ms} ms; {STEP_ADVICE}")
        }
        (_, Ok(probe)) => &probe.status,
    };
    if status.peers.get(own_index).is_some_and(|peer| peer.is_flagged) {
        bail!("committed evidence flags it; see docs/runbooks.md");
    }
    Ok(match check_readiness(status, Duration::from_millis(status.ledger_time_lead_ms)) {
        Ok(()) => (Severity::Ok, format!("it votes, at height {}", status.height)),
        Err(reason) => (Severity::Warning, format!("it is not ready: {reason}")),
    })
}

/// Releases before 0.4.0 state no `directory_id`, or one that they compute differently.
fn is_other_directory(version: &str, directory_id: u64, own_id: u64) -> bool {
    directory_id != own_id && !["0.1.0", "0.2.0", "0.3.0"].contains(&version)
}

/// The median is within the range of the honest values while most of those that answer are honest.
fn find_median<T: Ord + Copy>(mut values: Vec<T>) -> Option<T> {
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}

fn check_ledger_time(lead_ms: u64) -> (Severity, String) {
    let severity = match Duration::from_millis(lead_ms) {
        lead if lead > MAX_LEDGER_TIME_LEAD => Severity::Error,
        lead if lead > WARNING_LEDGER_TIME_LEAD => Severity::Warning,
        _ => return (Severity::Ok, "it is not ahead of the validators' clocks".to_owned()),
    };
    let message = format!(
        "it is {} s ahead of the validators' clocks, so requests expire early; see \"A wrong clock\" \
         in docs/runbooks.md",
        lead_ms.div_ceil(1000)
    );
    (severity, message)
}

fn check_clock(offsets_ms: Vec<i64>) -> (Severity, String) {
    let Some(offset_ms) = find_median(offsets_ms) else {
        return (Severity::Warning, "no peer answered, so it was not compared".to_owned());
    };
    let message = format!("it differs by {offset_ms:+} ms from the median of the peers' clocks");
    let severity = match offset_ms.unsigned_abs() {
        ..=WARNING_CLOCK_OFFSET_MS => return (Severity::Ok, message),
        offset_ms if offset_ms <= MAX_CLOCK_OFFSET_MS => Severity::Warning,
        _ => Severity::Error,
    };
    (severity, format!("{message}; the limit is {MAX_CLOCK_OFFSET_MS} ms, so check NTP"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directory_id_of_an_early_release_shows_no_second_process() {
        assert!(!is_other_directory("0.1.0", 0, 7) && !is_other_directory("0.3.0", 8, 7));
        assert!(is_other_directory("0.4.0", 8, 7) && !is_other_directory("0.4.0", 7, 7));
    }

    #[test]
    fn clock_is_judged_by_the_median_offset() {
        assert_eq!(check_clock(vec![i64::MIN, 3, -4, 9, i64::MAX]).0, Severity::Ok);
        assert_eq!(check_clock(vec![0, 2_000, 2_100]).0, Severity::Warning);
        assert_eq!(check_clock(vec![-6_000, -6_100, 0]).0, Severity::Error);
        assert_eq!(check_clock(Vec::new()).0, Severity::Warning);
    }
}
