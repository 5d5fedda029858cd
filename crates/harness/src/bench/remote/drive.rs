//! Runs one machine's share of the clients and auditors.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kiravale_client::{Client, ClientConfig, Connector, Consortium, Phase, TcpConnector};
use kiravale_cluster::{ClusterDirectory, ModeKind};
use kiravale_node::raise_open_file_limit;
use kiravale_types::{Position, ValidatorIndex};
use tokio::time::{sleep, sleep_until, timeout, timeout_at};

use super::{
    SHARE_FILE, SHARE_PREFIX, Share, check_remote_support, convert_start_time, read_genesis,
    write_json_file,
};
use crate::bench::directories::prepare_output_directory;
use crate::bench::execution::{
    AUDITOR_TIMEOUT, assign_client_members, sample_resources_during, wait_for_convergence,
};
use crate::bench::observations::{ClusterEvents, Observations};
use crate::bench::remote_options::DriveOptions;
use crate::bench::{ClusterView, Monitor, PROGRESS_TIMEOUT};
use crate::faults::create_limited_connector;
use crate::history::{Recorder, Time};
use crate::load::{
    AuditorGroup, LoadGenerator, LoadSetup, Participant, Schedule, assign_auditor_validators,
};
use crate::workload::Workload;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The clients and auditors of this machine, each with its index in the workload.
struct Participants {
    clients: Vec<(usize, Participant)>,
    auditors: Vec<(usize, Participant)>,
}

/// The share with client 0 also monitors the validators.
pub(super) async fn drive_share(options: &DriveOptions) -> Result<()> {
    let DriveOptions { cluster_directory, recording, parameters, .. } = options;
    let mut workload = parameters.read_workload(&options.workload)?;
    check_remote_support(&workload)?;
    let genesis = read_genesis(cluster_directory)?;
    let (member_count, expected) = (genesis.members.len(), workload.topology.get_validator_count());
    ensure!(
        member_count == expected,
        "the cluster has {member_count} members, expected {expected}"
    );
    let Participants { clients, auditors } = Participants::select(&workload, options)?;
    let (client_indexes, clients): (Vec<_>, Vec<_>) = clients.into_iter().unzip();
    let name = format!("{SHARE_PREFIX}{}", client_indexes[0]);
    prepare_output_directory(&recording.results_directory, Some(&name))?;
    let schedule = select_schedule(&mut workload, &client_indexes)?;
    let offered_count = schedule.arrivals.len() as u64;

    raise_open_file_limit();
    let recorder = Recorder::new(genesis.clone(), options.keep_raw_bytes);
    let (consortium, start) = (Consortium::new(genesis), convert_start_time(recording.start_time));
    ensure!(Instant::now() < start, "--start-time {} has passed", recording.start_time);
    let monitor = if client_indexes[0] == 0 {
        let key = Arc::new(ClusterDirectory::read_key(cluster_directory, "monitor")?);
        let client = Client::new(consortium.clone(), key, ClientConfig::default())?;
        let monitor = Monitor::start(&client, &workload.topology, |_| None);
        wait_for_mode(&monitor, parameters.mode.into(), member_count, start).await?;
        Some(monitor)
    } else {
        None
    };
    let head_client = clients[0].create_client(&consortium)?;
    for home in BTreeSet::from_iter(clients.iter().map(|client| client.home)) {
        let result = timeout_at(start.into(), wait_until_voting(&head_client, home)).await;
        result.with_context(|| format!("at --start-time validator {home} does not vote"))?;
    }
    let preloaded_count = count_entries(&head_client).await?;
    recorder.update_history(|history| {
        history.started_at = Time(u64::from(recording.start_time) * 1_000_000);
        history.clock_error = Duration::from_millis(options.clock_error_ms.into());
        history.preloaded_entry_count = preloaded_count;
    });

    eprintln!("connecting {} clients and signing {offered_count} requests", clients.len());
    let auditors = AuditorGroup::start(
        &workload,
        &consortium,
        &auditors,
        &recorder,
        Position(preloaded_count),
    )?;
    let setup = LoadSetup {
        consortium,
        clients,
        recorder: recorder.clone(),
        has_random_ids: parameters.random_request_ids,
        streams: workload.streams,
        start: Some(start),
    };
    let generator = LoadGenerator::start(&workload, schedule, setup, async || Ok(())).await?;
    let drain = async {
        sleep_until((start + workload.duration_s.0).into()).await;
        generator.drain(PROGRESS_TIMEOUT).await;
    };
    let ((), resources) = sample_resources_during(Vec::new, start, drain).await;

    let (mut errors, mut events) = (Vec::new(), ClusterEvents::default());
    if let Some(monitor) = monitor {
        let byzantine = BTreeSet::new();
        errors.extend(wait_for_convergence(&monitor, &workload, &byzantine).await);
        events =
            monitor.read_view(|view| ClusterEvents::record(view, &byzantine, &recorder, start));
    }
    let entry_count = count_entries(&head_client).await.unwrap_or_default();
    let auditors = auditors.stop(entry_count, AUDITOR_TIMEOUT).await;
    recorder.take_history().write_to_directory(&recording.results_directory, &name)?;
    let observations = Observations { offered_count, events, auditors, resources: vec![resources] };
    let share = Share { parameters: *parameters, clients: client_indexes, errors, observations };
    write_json_file(&recording.results_directory.join(name).join(SHARE_FILE), &share)
}

impl Participants {
    fn select(workload: &Workload, options: &DriveOptions) -> Result<Self> {
        let DriveOptions { members, share_count, share_index, .. } = options;
        let member_count = workload.topology.get_validator_count();
        ensure!(
            members.iter().all(|&member| usize::from(member) < member_count),
            "--members is {members:?}, expected indexes below {member_count}"
        );
        ensure!(
            *share_index < share_count.get(),
            "--share-index is {share_index}, expected below --share-count {share_count}"
        );
        let select_group = |role: &str, homes: Vec<ValidatorIndex>, read_mbit_s: Option<f64>| {
            let create_participant = |(index, home)| {
                let name = format!("{role}-{index}");
                let key = ClusterDirectory::read_key(&options.cluster_directory, &name)?;
                let connector: Arc<dyn Connector> = match read_mbit_s {
                    Some(rate) => create_limited_connector(member_count, rate),
                    None => Arc::new(TcpConnector),
                };
                Ok((index, Participant { key, home, connector }))
            };
            let mut homes: Vec<_> = homes.into_iter().enumerate().collect();
            homes.retain(|(_, home)| members.is_empty() || members.contains(&home.0));
            // In this order every share gets an even part of each member's load.
            homes.sort_by_key(|&(_, home)| home);
            let own_homes = homes.into_iter().skip(*share_index).step_by(share_count.get());
            BTreeSet::from_iter(own_homes)
                .into_iter()
                .map(create_participant)
                .collect::<Result<Vec<_>>>()
        };
        let auditor_homes = assign_auditor_validators(workload, workload.auditors.count);
        let read_mbit_s = workload.auditors.read_mbit_s.map(|rate| rate.0);
        let clients = select_group("client", assign_client_members(workload), None)?;
        let (_, first) = clients.first().context("this share has no client")?;
        ensure!(
            workload.clients.dependent_percent.as_fraction() == 0.0
                || clients.iter().any(|(_, client)| client.home != first.home),
            "dependent_percent needs clients of two members in each share"
        );
        Ok(Self { clients, auditors: select_group("auditor", auditor_homes, read_mbit_s)? })
    }
}

/// Returns the arrivals of `clients`, and scales the rates of `workload` to them.
fn select_schedule(workload: &mut Workload, clients: &[usize]) -> Result<Schedule> {
    let schedule = Schedule::generate(workload)?;
    let selection = schedule.select_clients(clients, workload.topology.get_validator_count());
    let count_arrivals = |schedule: &Schedule| schedule.arrivals.len().max(1) as f64;
    workload.scale_load(count_arrivals(&selection) / count_arrivals(&schedule))?;
    Ok(selection)
}

async fn wait_for_mode(
    monitor: &Monitor,
    mode: ModeKind,
    validator_count: usize,
    deadline: Instant,
) -> Result<()> {
    let count_ready = |view: &ClusterView| {
        view.iter_voting().filter(|status| ModeKind::from(status.mode) == mode).count()
    };
    let ready = monitor.wait_until(|view| (count_ready(view) == validator_count).then_some(()));
    timeout_at(deadline.into(), ready).await.with_context(|| {
        let ready_count = monitor.read_view(count_ready);
        format!(
            "at --start-time {ready_count} of {validator_count} validators vote in {mode:?} mode"
        )
    })
}

async fn wait_until_voting(client: &Client, validator: ValidatorIndex) {
    let client = client.select_validator(validator);
    while !client.get_status().await.is_ok_and(|status| status.phase == Phase::Voting) {
        sleep(POLL_INTERVAL).await;
    }
}

async fn count_entries(client: &Client) -> Result<u64> {
    let head = timeout(PROGRESS_TIMEOUT, client.get_head()).await;
    let head = head.context("no validator answers")?.context("cannot read the ledger's head")?;
    Ok(head.map_or(0, |head| head.header.entry_count))
}
