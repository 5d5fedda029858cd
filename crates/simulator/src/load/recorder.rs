//! Collects the times of certificates, the mode switches and samples of the counters.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use kiravale_consensus::{Action, Message, Status, TermLength};
use kiravale_types::{Epoch, Mode, ValidatorIndex, View, VoteKind};

use super::links::LinkId;
use super::processors::{Thread, sum_process_time};
use super::report::{ControlRates, FailedTerm, IntervalReport, Latencies, LoadReport, ModeSwitch};
use super::requests::RequestIndex;
use super::{Environment, Task};
use crate::BranchCounts;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// The period over which `slow_cpu` measures the normal use.
const RECENT_DURATION: Duration = Duration::from_secs(10);

/// Its times count from `origin`.
#[derive(Default)]
pub(super) struct Recorder {
    /// Time 0 of the workload, once the validators have started.
    pub(super) origin: Option<Duration>,
    pub(super) branch_counts: BranchCounts,
    /// By validator: the signatures of control messages that its core has verified.
    pub(super) check_counts: Vec<u64>,
    /// By validator: the bytes of the batches that it has received.
    pub(super) batch_bytes: Vec<u64>,
    /// By request. `Duration::MAX` until it has a certificate.
    certificate_times: Vec<Duration>,
    certified_count: usize,
    /// The first request without a certificate.
    oldest_pending: usize,
    /// The highest block of a certificate, and the time of its first certificate.
    progress: (usize, Duration),
    /// By their end: the times with a pending request and no certificate of a new highest block.
    commit_gaps: Vec<(Duration, Duration)>,
    epoch: Epoch,
    mode_switches: Vec<ModeSwitch>,
    failed_terms: BTreeMap<(Epoch, u64), FailedTerm>,
    /// By honest validator: its first votes since time 0.
    vote_counts: BTreeMap<ValidatorIndex, usize>,
    samples: BTreeMap<Duration, Sample>,
}

/// The counters at one time.
struct Sample {
    certified_count: usize,
    height: usize,
    traffic: BTreeMap<&'static str, [u64; 2]>,
    wire_bytes: Vec<[u64; 2]>,
    control_traffic: Vec<[u64; 2]>,
    check_counts: Vec<u64>,
    batch_bytes: Vec<u64>,
    processor_times: Vec<[Duration; Thread::ALL.len()]>,
    /// The longest of any downlink, and of any uplink.
    link_backlogs: [Duration; 2],
}

impl Recorder {
    pub(super) fn new(validator_count: usize) -> Self {
        let zeros = vec![0; validator_count];
        Self { check_counts: zeros.clone(), batch_bytes: zeros, ..Self::default() }
    }

    pub(super) fn is_complete(&self) -> bool {
        self.certified_count == self.certificate_times.len()
    }
}

impl Environment {
    /// Makes the present time 0 of the workload.
    pub(super) fn start_recording(&mut self) {
        let now = self.get_now();
        self.recorder.origin = Some(now);
        self.recorder.certificate_times = vec![Duration::MAX; self.arrivals.len()];
        for interval in self.list_phase_intervals() {
            self.scheduler.schedule_at(now + interval.end, Task::TakeSample);
        }
        self.take_sample();
    }

    /// Returns the time since time 0 of the workload.
    pub(super) fn get_offset(&self) -> Duration {
        self.recorder.origin.map_or(Duration::ZERO, |origin| self.get_now() - origin)
    }

    /// Returns the cores that `validator` has used in the last [`RECENT_DURATION`] of the workload.
    pub(super) fn compute_recent_cores(&self, validator: ValidatorIndex) -> f64 {
        let offset = self.get_offset();
        let mut samples = self.recorder.samples.range(offset.saturating_sub(RECENT_DURATION)..);
        let (start, sample) = samples.next().expect("each second has a sample");
        let time = self.processors.get_process_time(validator)
            - sum_process_time(&sample.processor_times[validator.as_usize()]);
        time.as_secs_f64() / (offset - *start).max(SAMPLE_INTERVAL).as_secs_f64()
    }

    /// Records the new epoch and the failed term, if any, in a round of the core of `validator`.
    pub(super) fn record_round(
        &mut self,
        validator: ValidatorIndex,
        [previous, status]: [&Status; 2],
        actions: &[Action],
    ) {
        let (at_s, is_faulty) =
            (self.get_offset().as_secs_f64(), self.coalition.contains(validator));
        let recorder = &mut self.recorder;
        if status.epoch > recorder.epoch {
            recorder.epoch = status.epoch;
            let cause = status.last_abort.filter(|_| status.mode == Mode::Bft);
            let switch = ModeSwitch { at_s, to: status.mode, cause };
            recorder.mode_switches.extend(recorder.origin.and(Some(switch)));
        }
        let is_first_vote = |action: &&Action| matches!(action, Action::Send(_, Message::Vote(vote)) if matches!(vote.body.kind, VoteKind::Accept | VoteKind::Notarize | VoteKind::Header));
        if !is_faulty && recorder.origin.is_some() {
            *recorder.vote_counts.entry(validator).or_default() +=
                actions.iter().filter(is_first_vote).count();
        }
        let nullifications = actions.iter().filter_map(|action| match action {
            Action::Send(_, message) => message.get_certified_vote(),
            _ => None,
        });
        for vote in nullifications.filter(|vote| vote.kind == VoteKind::Nullify) {
            let term = TermLength::DEFAULT.get_term(View(vote.round));
            if let Some(leader) =
                previous.leader.filter(|_| !is_faulty && recorder.origin.is_some())
                && (previous.epoch, TermLength::DEFAULT.get_term(previous.view))
                    == (vote.epoch, term)
            {
                let failure =
                    FailedTerm { at_s, leader, is_colluder: self.coalition.contains(leader) };
                recorder.failed_terms.entry((vote.epoch, term)).or_insert(failure);
            }
        }
    }

    pub(super) fn record_certificate(&mut self, request: RequestIndex) {
        let height = self.ledger.find_height(request).expect("a certified request is committed");
        if height > self.recorder.progress.0 {
            self.end_commit_gap(height);
        }
        let (offset, recorder) = (self.get_offset(), &mut self.recorder);
        if recorder.certificate_times[request as usize] == Duration::MAX {
            recorder.certificate_times[request as usize] = offset;
            recorder.certified_count += 1;
            let later_times = recorder.certificate_times[recorder.oldest_pending..].iter();
            recorder.oldest_pending +=
                later_times.take_while(|&&time| time < Duration::MAX).count();
        }
    }

    pub(super) fn take_sample(&mut self) {
        let (now, offset) = (self.get_now(), self.get_offset());
        let link_backlogs = [false, true].map(|is_uplink| {
            let validators = self.workload.topology.iter_validators();
            let backlogs = validators
                .map(|validator| self.links.get_backlog(LinkId { validator, is_uplink }, now));
            backlogs.max().unwrap_or_default()
        });
        let sample = Sample {
            certified_count: self.recorder.certified_count,
            height: self.ledger.blocks.len(),
            traffic: self.links.traffic.clone(),
            wire_bytes: self.links.wire_bytes.clone(),
            control_traffic: self.links.control_traffic.clone(),
            check_counts: self.recorder.check_counts.clone(),
            batch_bytes: self.recorder.batch_bytes.clone(),
            processor_times: self.processors.times.clone(),
            link_backlogs,
        };
        if self.recorder.samples.insert(offset, sample).is_none() && offset.subsec_nanos() == 0 {
            self.scheduler.schedule_at(now + SAMPLE_INTERVAL, Task::TakeSample);
        }
    }

    pub(super) fn build_report(mut self) -> LoadReport {
        self.end_commit_gap(usize::MAX);
        let (end, mut phases) = (self.get_offset(), self.list_phase_intervals());
        let load_end = phases.last().map_or(Duration::ZERO, |interval| interval.end);
        phases.extend((load_end < end).then_some(load_end..end));
        let seconds = (0..end.as_secs()).map(Duration::from_secs);
        let waits = self.arrivals.iter().zip(&self.recorder.certificate_times);
        let waits = waits.map(|(arrival, &time)| arrival.offset..time.min(end));
        let longest_wait = waits.max_by_key(|wait| wait.end - wait.start).unwrap_or_default();
        let vote_counts = self.recorder.vote_counts.values();
        let max_vote_count = vote_counts.clone().copied().max().unwrap_or(0);
        LoadReport {
            abstainer_count: vote_counts.filter(|&&count| 2 * count < max_vote_count).count(),
            colluders: self.coalition.members.clone(),
            longest_wait_s: longest_wait.start.as_secs_f64()..longest_wait.end.as_secs_f64(),
            failed_terms: self.recorder.failed_terms.values().copied().collect(),
            offered_count: self.arrivals.len(),
            certified_count: self.recorder.certified_count,
            total: self.summarize_interval(Duration::ZERO..end),
            phases: phases.into_iter().map(|phase| self.summarize_interval(phase)).collect(),
            timeline: seconds
                .map(|start| self.summarize_interval(start..start + SAMPLE_INTERVAL))
                .collect(),
            mode_switches: self.recorder.mode_switches,
            branch_counts: self.recorder.branch_counts,
        }
    }

    fn end_commit_gap(&mut self, height: usize) {
        let (offset, recorder) = (self.get_offset(), &mut self.recorder);
        if let Some(oldest) = self.arrivals.get(recorder.oldest_pending) {
            let gap = offset.saturating_sub(oldest.offset.max(recorder.progress.1));
            recorder.commit_gaps.push((offset, gap));
        }
        recorder.progress = (height, offset);
    }

    fn list_phase_intervals(&self) -> Vec<Range<Duration>> {
        let mut end = Duration::ZERO;
        let phases = self.workload.load.iter().map(|phase| {
            end += phase.duration_s.0;
            end - phase.duration_s.0..end
        });
        phases.collect()
    }

    fn summarize_interval(&self, interval: Range<Duration>) -> IntervalReport {
        let (recorder, duration_s) =
            (&self.recorder, (interval.end - interval.start).as_secs_f64());
        let [first, last] = [interval.start, interval.end].map(|time| {
            recorder.samples.range(time..).next().expect("the last sample is at the end").1
        });
        let [start_index, end_index] = [interval.start, interval.end]
            .map(|time| self.arrivals.partition_point(|arrival| arrival.offset < time));
        let validator_count = first.wire_bytes.len();
        let mut by_member = vec![Vec::new(); validator_count];
        for index in start_index..end_index {
            let (arrival, time) = (&self.arrivals[index], recorder.certificate_times[index]);
            let latency = if time == Duration::MAX { time } else { time - arrival.offset };
            by_member[arrival.client as usize % validator_count].push(latency);
        }
        let compute_cores = |validator: usize, thread: Thread| {
            let [before, after] =
                [first, last].map(|sample| sample.processor_times[validator][thread as usize]);
            (after - before).as_secs_f64() / duration_s
        };
        let compute_mbit_s = |byte_count: u64| byte_count as f64 * 8e-6 / duration_s;
        let list_link_rates = |direction: usize| {
            let pairs = first.wire_bytes.iter().zip(&last.wire_bytes);
            pairs
                .map(|(before, after)| compute_mbit_s(after[direction] - before[direction]))
                .collect()
        };
        let traffic = last.traffic.iter().map(|(&kind, &[count, byte_count])| {
            let [old_count, old_bytes] = first.traffic.get(kind).copied().unwrap_or_default();
            (
                kind,
                [(count - old_count) as f64 / duration_s, compute_mbit_s(byte_count - old_bytes)],
            )
        });
        let gaps = recorder.commit_gaps.iter();
        let gaps = gaps.filter(|&&(end, gap)| end > interval.start && end - gap < interval.end);
        let validator_threads = Thread::ALL.into_iter().filter(|thread| thread.is_in_process());
        let count_control = |validator: usize| {
            let [before, after] = [first, last].map(|sample| {
                let [byte_count, packet_count] = sample.control_traffic[validator];
                [byte_count, packet_count, sample.check_counts[validator]]
            });
            [0, 1, 2].map(|index| after[index] - before[index])
        };
        let control_counts =
            Vec::from_iter((0..validator_count).map(count_control).filter(|it| it[0] > 0));
        let compute_mean = |index: usize| {
            let sum: u64 = control_counts.iter().map(|counts| counts[index]).sum();
            sum as f64 / control_counts.len().max(1) as f64 / duration_s
        };
        IntervalReport {
            start_s: interval.start.as_secs_f64(),
            end_s: interval.end.as_secs_f64(),
            offered_tx_s: (end_index - start_index) as f64 / duration_s,
            goodput_tx_s: (last.certified_count - first.certified_count) as f64 / duration_s,
            blocks_per_s: (last.height - first.height) as f64 / duration_s,
            latencies: Latencies::compute(by_member.concat()),
            member_latencies: by_member.into_iter().map(Latencies::compute).collect(),
            max_commit_gap_s: gaps.map(|&(_, gap)| gap).max().unwrap_or_default().as_secs_f64(),
            thread_cores: Thread::ALL
                .map(|thread| {
                    (thread, (0..validator_count).map(|it| compute_cores(it, thread)).sum())
                })
                .into(),
            validator_cores: (0..validator_count)
                .map(|it| validator_threads.clone().map(|thread| compute_cores(it, thread)).sum())
                .collect(),
            downlink_mbit_s: list_link_rates(0),
            uplink_mbit_s: list_link_rates(1),
            batch_mbit_s: (0..validator_count)
                .map(|it| compute_mbit_s(last.batch_bytes[it] - first.batch_bytes[it]))
                .collect(),
            link_backlogs_ms: last.link_backlogs.map(|backlog| 1e3 * backlog.as_secs_f64()),
            traffic: traffic.collect(),
            control: ControlRates {
                mbit_s: 8e-6 * compute_mean(0),
                packets_per_s: compute_mean(1),
                checks_per_s: compute_mean(2),
            },
        }
    }
}
