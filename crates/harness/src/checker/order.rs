//! Checks the ledger's order against real time and against declared dependencies.

use std::collections::{HashMap, HashSet};

use kiravale_types::{Digest, RequestId, RequestKey};

use super::reference::{IndexedEntry, ReferenceLedger};
use super::verdict::{ViolationLog, report_violation};
use crate::history::{History, LatestHeadRead, Purpose, Time};

/// The committed length of the ledger as one process knew it, as a step function of its clock.
/// Both the times and the entry counts increase.
struct KnownLength(Vec<(Time, u64)>);

/// Checks the linearizability of writes and of head reads, dependents and `after`.
///
/// An entry violates linearizability if some process knew that its position was taken before
/// *every* submission of it began. A certificate reveals the whole length of its head, so this
/// includes "certified before another was first sent implies the lower position".
pub fn check_order(
    histories: &[History],
    head_entry_counts: &HashMap<Digest, u64>,
    reference: &ReferenceLedger,
    log: &mut ViolationLog,
) {
    let known_lengths: Vec<_> =
        histories.iter().map(|history| KnownLength::new(history, head_entry_counts)).collect();
    // Between processes, an observation counts from its latest possible time, and a submission
    // from its earliest.
    let latest_steps = known_lengths.iter().zip(histories).flat_map(|(known_length, history)| {
        let steps = known_length.0.iter();
        steps.map(|&(time, length)| (time.saturating_add(history.clock_error), length))
    });
    let global_length = KnownLength::from_steps(latest_steps);
    let get_known_length = |history_index: usize, time: Time| {
        let earliest_time = time.saturating_sub(histories[history_index].clock_error);
        let own_length = known_lengths[history_index].get_length_before(time);
        own_length.max(global_length.get_length_before(earliest_time))
    };
    let entries = reference.get_entries();
    let mut lowest_positions: Vec<Option<u64>> = vec![None; entries.len()];
    for (history_index, history) in histories.iter().enumerate() {
        for &LatestHeadRead { auditor, started_at, entry_count, .. } in &history.latest_heads {
            let length = get_known_length(history_index, started_at);
            if entry_count < length {
                report_violation!(
                    log,
                    LinearizableRead,
                    "auditor {auditor} read a head of {entry_count} entries, but {length} entries \
                     were certified before the read began"
                );
            }
        }
        for submission in &history.submissions {
            let index =
                submission.request.and_then(|request| reference.find_content_index(&request));
            let Some(index) = index.filter(|_| submission.purpose != Purpose::Invalid) else {
                continue;
            };
            let length = get_known_length(history_index, submission.sent_at);
            let lowest_position = lowest_positions[index].get_or_insert(length);
            *lowest_position = length.min(*lowest_position);
            if let Purpose::Dependent(prerequisite) = &submission.purpose {
                check_prerequisite(&entries[index], prerequisite, reference, log);
            }
        }
    }
    for (entry, lowest_position) in entries.iter().zip(lowest_positions) {
        if entry.is_preloaded {
            continue;
        }
        let IndexedEntry { key, position, .. } = entry;
        if let Some(length) = lowest_position.filter(|&length| position.0 < length) {
            report_violation!(
                log,
                Linearizability,
                "{key:?} is at position {position}, but {length} entries were certified before it \
                 was first sent"
            );
        }
        if let Some(request_id) = entry.after.filter(|after| !after.is_label()) {
            check_prerequisite(entry, &RequestKey { request_id, ..*key }, reference, log);
        }
    }
    check_links(reference, log);
}

/// Checks that each link hashes an earlier entry of the same member.
fn check_links(reference: &ReferenceLedger, log: &mut ViolationLog) {
    let entries = reference.get_entries();
    let get_link = |entry: &IndexedEntry| entry.after.filter(RequestId::is_link);
    let Some(last_index) = entries.iter().rposition(|it| get_link(it).is_some()) else { return };
    let mut links = HashSet::new();
    for entry @ IndexedEntry { key, position, .. } in &entries[..=last_index] {
        let member_key = reference.normalize_key(key).client;
        if get_link(entry).is_some_and(|link| !links.contains(&(member_key, link))) {
            report_violation!(
                log,
                DependencyOrder,
                "{key:?} is at position {position}, and its link matches no earlier entry"
            );
        }
        links.insert((member_key, RequestId::new_link(key.request_id, entry.after)));
    }
}

fn check_prerequisite(
    entry: &IndexedEntry,
    prerequisite: &RequestKey,
    reference: &ReferenceLedger,
    log: &mut ViolationLog,
) {
    let IndexedEntry { key, position, .. } = entry;
    let prerequisite_position = reference.find_entry(prerequisite).map(|entry| entry.position);
    if prerequisite_position.is_none_or(|prerequisite_position| prerequisite_position >= *position)
    {
        report_violation!(
            log,
            DependencyOrder,
            "{key:?} is at position {position}, and its prerequisite {prerequisite:?} is at \
             {prerequisite_position:?}"
        );
    }
}

impl KnownLength {
    fn new(history: &History, head_entry_counts: &HashMap<Digest, u64>) -> Self {
        let mut first_observations: HashMap<Digest, Time> = HashMap::new();
        let certificates = history.submissions.iter().filter_map(|submission| {
            Some((submission.outcome.get_inclusion()?.head, submission.completed_at))
        });
        let reads = history.reads.iter().filter_map(|read| Some((read.head?, read.completed_at)));
        for (head, time) in certificates.chain(reads) {
            let first_time = first_observations.entry(head).or_insert(time);
            *first_time = time.min(*first_time);
        }
        let head_steps = first_observations
            .into_iter()
            .filter_map(|(head, time)| Some((time, *head_entry_counts.get(&head)?)));
        let read_steps = history
            .reads
            .iter()
            .map(|read| (read.completed_at, read.start.0.saturating_add(read.entry_count)));
        let latest_steps = history.latest_heads.iter().map(|it| (it.completed_at, it.entry_count));
        Self::from_steps(head_steps.chain(read_steps).chain(latest_steps))
    }

    fn from_steps(steps: impl Iterator<Item = (Time, u64)>) -> Self {
        let mut steps: Vec<_> = steps.collect();
        steps.sort_unstable();
        steps.dedup_by(|step, previous_step| step.1 <= previous_step.1);
        Self(steps)
    }

    fn get_length_before(&self, time: Time) -> u64 {
        let step_count = self.0.partition_point(|&(observed_at, _)| observed_at < time);
        self.0[..step_count].last().map_or(0, |&(_, length)| length)
    }
}
