//! The text of `/metrics`. `docs/monitoring.md` lists the metrics.

use std::sync::atomic::Ordering;

use kiravale_consensus::{PeerStatus, Phase};
use kiravale_network::Channel;
use kiravale_network::session::LinkEvent;
use kiravale_network::uplink::TrafficClass;
use kiravale_types::Mode;
use prometheus::process_collector::ProcessCollector;
use prometheus::{Gauge, GaugeVec, IntCounter, IntCounterVec, Registry, Result, TextEncoder, opts};
use strum::IntoEnumIterator;

use super::Monitor;
use super::disk_forecast::compute_days_until_full;
use crate::api::Api;
use crate::common::logging::count_dropped_lines;
use crate::storage::volumes::measure_disk_spaces;

/// The metrics of one scrape.
struct Scrape(Registry);

pub(super) fn encode_metrics(monitor: &Monitor) -> Result<String> {
    let (api, damage) = (&monitor.get_api(), &monitor.damage_reporter);
    let scrape = Scrape(Registry::new_custom(Some("kiravale".to_owned()), None)?);
    let version = [([env!("CARGO_PKG_VERSION")], 1.0)];
    scrape.add_gauges("build_info", "The version of the binary.", ["version"], version)?;
    scrape.add_gauge("ready", "1 if /readyz succeeds.", monitor.check_readiness().is_ok())?;
    let help = "How long the thread has been in its current step.";
    let steps = monitor.probes.measure_steps().into_iter();
    let steps = steps.map(|(name, duration)| ([name], duration.as_secs_f64()));
    scrape.add_gauges("thread_step_seconds", help, ["thread"], steps)?;
    let help = "The log lines that were dropped because standard error was blocked.";
    let dropped_line_count = IntCounter::new("log_dropped_lines_total", help)?;
    dropped_line_count.inc_by(count_dropped_lines());
    scrape.0.register(Box::new(dropped_line_count))?;
    let help = "1 while it recovers from its files, at a start or after a disk failure.";
    scrape.add_gauge("recovering", help, api.is_none())?;
    let help = "The attempts to recover from its files that have failed in a row.";
    let failure_count = monitor.failed_recovery_count.load(Ordering::Relaxed);
    scrape.add_gauge("failed_recoveries", help, failure_count)?;
    let spaces = measure_disk_spaces(&monitor.data_directory).unwrap_or_default();
    if let Some(space) = spaces.iter().min_by_key(|it| it.get_available_percent()) {
        let help = "The free space of the data directory's fullest file system.";
        scrape.add_gauge("disk_available_bytes", help, space.available_bytes as f64)?;
        let help = "The size of the data directory's fullest file system.";
        scrape.add_gauge("disk_size_bytes", help, space.size_bytes as f64)?;
    }
    let help = "The edits and other damage that this process has found in its files.";
    let finding_count = IntCounter::new("damage_findings_total", help)?;
    finding_count.inc_by(damage.log.get_finding_count());
    scrape.0.register(Box::new(finding_count))?;
    let help = "When it last found damage in its files, also before a restart, or 0.";
    let found_at = damage.get_last_time().map_or(0.0, |time| time.0 as f64 / 1e3);
    scrape.add_gauge("damage_found_timestamp_seconds", help, found_at)?;
    if let Some(api) = api {
        let help =
            "The time until the ledger fills a file system, at its growth of the last 30 days.";
        let growth = *api.get_context().core.metrics.ledger_growth.lock();
        scrape.add_gauge(
            "disk_time_until_full_seconds",
            help,
            86_400.0 * compute_days_until_full(&spaces, growth),
        )?;
        scrape.add_ledger_metrics(api)?;
        // A follower observes no mode and no peers, and their defaults would raise alerts.
        if api.get_context().get_membership().is_voter {
            scrape.add_consensus_metrics(api)?;
            scrape.add_peer_metrics(api)?;
            scrape.add_link_metrics(api)?;
        }
    }
    let process = Registry::new();
    process.register(Box::new(ProcessCollector::for_self()))?;
    TextEncoder.encode_to_string(&[scrape.0.gather(), process.gather()].concat())
}

impl Scrape {
    fn add_ledger_metrics(&self, api: &Api) -> Result<()> {
        let context = api.get_context();
        let committee = &context.get_membership().committee;
        let status = context.core.get_status();
        let phases = [
            ("starting", Phase::Starting),
            ("rejoining", Phase::Rejoining),
            ("voting", Phase::Voting),
            ("replica", Phase::Replica),
        ];
        let phases = phases.map(|(name, phase)| ([name], f64::from(phase == status.phase)));
        self.add_gauges("phase", "1 for the current phase.", ["phase"], phases)?;
        self.add_gauge("height", "The committed height.", status.height.0 as f64)?;
        let entry_count = IntCounter::new("entries_total", "The entries in the ledger.")?;
        entry_count.inc_by(status.entry_count);
        self.0.register(Box::new(entry_count))?;
        let registry = &api.get_chain_state().registry;
        let counts = committee.get_validators().iter().map(|member| {
            let summary = registry.get_damage_summary(&member.name);
            ([member.name.as_str()], summary.map_or(0.0, |summary| summary.record_count as f64))
        });
        let help = "The ledger's records of damage that the member's validator found in its files.";
        self.add_gauges("damage_records", help, ["member"], counts)?;
        let protocol = registry.get_protocol_state();
        self.add_gauge(
            "active_protocol",
            "The validator protocol of the ledger.",
            protocol.active,
        )?;
        let help = "The later protocol that a quorum has approved, or 0.";
        self.add_gauge("approved_protocol", help, protocol.approved.unwrap_or(0))?;
        let stagings = committee.get_validators().iter().map(|member| {
            ([member.name.as_str()], protocol.staged.get(&member.name).map_or(0.0, |&it| it.into()))
        });
        let help = "The protocol that the member's validator has staged, or 0.";
        self.add_gauges("staged_protocol", help, ["member"], stagings)?;
        let proposal_count = registry.iter_proposals(context.clock.read_block_time()).count();
        self.add_gauge("open_proposals", "The open governance proposals.", proposal_count as f64)?;
        let help = "How far the timestamp of the head is ahead of its clock.";
        self.add_gauge("ledger_time_lead_seconds", help, api.get_ledger_time_lead().as_secs_f64())?;
        let help = "The part of a forward step of the system clock that it holds back.";
        let held_step = context.clock.read_time().get_held_step();
        self.add_gauge("clock_held_step_seconds", help, held_step.as_secs_f64())?;
        let ledger_bytes = context.ledger.get_byte_count() as f64;
        self.add_gauge("ledger_bytes", "The size of the stored ledger.", ledger_bytes)
    }

    fn add_consensus_metrics(&self, api: &Api) -> Result<()> {
        let context = api.get_context();
        let committee = &context.get_membership().committee;
        let status = context.core.get_status();
        let is_optimistic = status.mode != Mode::Bft;
        self.add_gauge("optimistic_mode", "1 in optimistic mode, 0 in BFT mode.", is_optimistic)?;
        self.add_gauge("epoch", "Each mode switch starts an epoch.", status.epoch.0 as f64)?;
        self.add_gauge("view", "The BFT view, or 0 in optimistic mode.", status.view.0 as f64)?;
        let help = "The bytes that its lane still admits.";
        self.add_gauge("lane_free_window_bytes", help, status.free_window_bytes as f64)?;
        let conviction_count = (status.convictions.len() + status.replica_convictions.len()) as f64;
        self.add_gauge("convictions", "The evidence entries in the ledger.", conviction_count)?;
        let quorum = committee.get_quorum() as f64;
        self.add_gauge("quorum_size", "The validators that a commit needs.", quorum)?;
        let help = "The age of the oldest job that waits for signature verification.";
        let backlog = context.verification.get_backlog();
        self.add_gauge("verification_backlog_seconds", help, backlog.as_secs_f64())?;
        let core_metrics = context.core.metrics.core.lock().clone();
        for (name, help, value) in core_metrics.gauges {
            self.add_gauge(name, help, value)?;
        }
        let help = "Commits by rule, complaints, nullify votes by reason, fallbacks and penalties.";
        let events = IntCounterVec::new(opts!("consensus_events_total", help), &["event"])?;
        for (name, count) in core_metrics.event_counts {
            events.with_label_values(&[name]).inc_by(count);
        }
        self.0.register(Box::new(events))?;
        context.core.metrics.admission.register_metrics(api.get_admission_statistics(), &self.0)?;
        context.core.metrics.register_metrics(&self.0)
    }

    fn add_peer_metrics(&self, api: &Api) -> Result<()> {
        let context = api.get_context();
        let committee = &context.get_membership().committee;
        let status = context.core.get_status();
        let add_peer_gauges = |name, help, get_value: fn(&PeerStatus) -> Option<f64>| {
            let peers = committee.get_validators().iter().zip(&status.peers);
            let values =
                peers.filter_map(|(member, peer)| Some(([member.name.as_str()], get_value(peer)?)));
            self.add_gauges(name, help, ["member"], values)
        };
        add_peer_gauges("peer_alive", "1 if the member's validator is heard.", |peer| {
            Some(peer.is_alive.into())
        })?;
        add_peer_gauges("peer_flagged", "1 if committed evidence flags it.", |peer| {
            Some(peer.is_flagged.into())
        })?;
        add_peer_gauges("peer_lag_seconds", "How far its commits are behind.", |peer| {
            Some(peer.lag.as_secs_f64())
        })?;
        add_peer_gauges("peer_round_trip_seconds", "The round trip to it.", |peer| {
            Some(peer.round_trip?.as_secs_f64())
        })
    }

    fn add_link_metrics(&self, api: &Api) -> Result<()> {
        let context = api.get_context();
        let committee = &context.get_membership().committee;
        let Some(transport) = &context.transport else { return Ok(()) };
        let help = "What its links to validators have sent, lost and repaired.";
        let events = IntCounterVec::new(opts!("link_events_total", help), &["channel", "event"])?;
        let mut paths = Vec::new();
        for (channel, channel_name) in [(Channel::Control, "control"), (Channel::Lane, "lane")] {
            for event in LinkEvent::iter() {
                let count = transport.get_counters(channel).get_count(event);
                events.with_label_values(&[channel_name, event.into()]).inc_by(count);
            }
            let datagram_peers = transport.get_datagram_peers(channel, committee);
            for peer in transport.get_connected_peers(channel, committee).iter() {
                let member = committee.get_validators()[peer.as_usize()].name.as_str();
                let is_udp = datagram_peers.contains(peer);
                paths.push(([member, channel_name, "udp"], f64::from(is_udp)));
                paths.push(([member, channel_name, "tcp"], f64::from(!is_udp)));
            }
        }
        self.0.register(Box::new(events))?;
        let help = "1 for the path on which it sends to a connected validator.";
        self.add_gauges("link_path", help, ["member", "channel", "path"], paths)?;
        let help = "How long the uplink takes for the queued batches.";
        let backlog = transport.get_uplink_backlog();
        self.add_gauge("uplink_backlog_seconds", help, backlog.as_secs_f64())?;
        let help = "The estimated rate of its link.";
        let rates = transport.get_uplink().get_link_rates();
        let rates = [(["uplink"], rates.uplink as f64), (["downlink"], rates.downlink as f64)];
        self.add_gauges("link_rate_bytes_per_second", help, ["direction"], rates)?;
        let help = "How late the transport thread is.";
        let backlog = transport.get_thread_backlog();
        self.add_gauge("transport_backlog_seconds", help, backlog.as_secs_f64())?;
        let help = "The bytes that it has sent, with parity and packet headers.";
        let sent_bytes = IntCounterVec::new(opts!("uplink_sent_bytes_total", help), &["class"])?;
        for class in TrafficClass::ALL {
            let byte_count = transport.get_uplink().get_sent_bytes(class);
            sent_bytes.with_label_values(&[class.get_name()]).inc_by(byte_count);
        }
        self.0.register(Box::new(sent_bytes))
    }

    fn add_gauge(&self, name: &str, help: &str, value: impl Into<f64>) -> Result<()> {
        let gauge = Gauge::new(name, help)?;
        gauge.set(value.into());
        self.0.register(Box::new(gauge))
    }

    fn add_gauges<'a, const LABEL_COUNT: usize>(
        &self,
        name: &str,
        help: &str,
        label_names: [&str; LABEL_COUNT],
        values: impl IntoIterator<Item = ([&'a str; LABEL_COUNT], f64)>,
    ) -> Result<()> {
        let gauges = GaugeVec::new(opts!(name, help), &label_names)?;
        for (labels, value) in values {
            gauges.with_label_values(&labels).set(value);
        }
        self.0.register(Box::new(gauges))
    }
}
