//! Checks that divergent responses lead to flags, and that nothing else does.

use std::collections::HashMap;
use std::time::Duration;

use kiravale_types::{Committee, ValidatorIndex};

use super::FlagDelay;
use super::fault_timeline::FaultTimeline;
use super::verdict::{ViolationLog, report_violation};
use crate::history::{DivergentResponse, FaultClass, Flag, History, Time};

const MAX_FLAG_DELAY: Duration = Duration::from_secs(30);

/// Returns the delay of each episode. An episode starts with a divergent response and includes the
/// later ones until an honest validator clears the flag.
pub fn check_flags(
    histories: &[History],
    committee: &Committee,
    timeline: &FaultTimeline,
    log: &mut ViolationLog,
) -> Vec<FlagDelay> {
    let is_byzantine = |validator| {
        timeline.iter_faults(validator).any(|fault| fault.class == FaultClass::Byzantine)
    };
    let flags = histories.iter().flat_map(|history| &history.flags);
    let flags: Vec<_> = flags.filter(|flag| !is_byzantine(flag.observer)).collect();
    for flag in &flags {
        check_justification(flag, timeline, log);
    }
    let responses = histories.iter().flat_map(|history| &history.divergent_responses);
    let mut responses: Vec<_> = responses.copied().collect();
    responses.sort_by_key(|response| response.served_at);
    let mut episode_ends: HashMap<ValidatorIndex, Option<Time>> = HashMap::new();
    let mut delays = Vec::new();
    for DivergentResponse { validator, served_at } in responses {
        if episode_ends.get(&validator).is_some_and(|end| end.is_none_or(|end| served_at < end)) {
            continue;
        }
        let episode_flags = flags.iter().filter(|flag| {
            flag.validator == validator && flag.cleared_at.is_none_or(|time| time > served_at)
        });
        let episode_end = episode_flags.clone().filter_map(|flag| flag.cleared_at).min();
        episode_ends.insert(validator, episode_end);
        let deadline = served_at.saturating_add(MAX_FLAG_DELAY);
        let mut observers = committee.iter_validators().filter(|&observer| {
            observer != validator
                && !is_byzantine(observer)
                && !timeline.is_faulty_during(observer, served_at..deadline)
        });
        let flagged_at = observers.try_fold(served_at, |latest_time, observer| {
            let own_flags = episode_flags.clone().filter(|flag| flag.observer == observer);
            Some(latest_time.max(own_flags.map(|flag| flag.raised_at).min()?))
        });
        let delay_s = flagged_at.map(|time| time.duration_since(served_at).as_secs_f64());
        delays.push(FlagDelay { validator, delay_s });
        // A run that ends without the flag gives no proof of the promise, however short it is.
        let is_late = flagged_at.is_none_or(|flagged_at| {
            let mut stable_parts = timeline.iter_stable_parts(served_at..flagged_at);
            stable_parts.any(|part| part.end.duration_since(part.start) > MAX_FLAG_DELAY)
        });
        if is_late {
            let served_at_s = timeline.get_offset_s(served_at);
            let delay = flagged_at.unwrap_or(timeline.get_end_time()).duration_since(served_at);
            report_violation!(
                log,
                DivergenceFlagged,
                "validator {validator} served a divergent response at {served_at_s:.3} s, and an \
                 honest validator had not flagged it {delay:.3?} later"
            );
        }
    }
    delays
}

fn check_justification(flag: &Flag, timeline: &FaultTimeline, log: &mut ViolationLog) {
    let &Flag { validator, observer, raised_at, .. } = flag;
    let is_justified = timeline.iter_faults(validator).any(|fault| {
        matches!(fault.class, FaultClass::Byzantine | FaultClass::EditedStorage)
            && fault.started_at <= raised_at
    });
    if !is_justified {
        let raised_at_s = timeline.get_offset_s(raised_at);
        report_violation!(
            log,
            NoHonestFlag,
            "validator {observer} flagged honest validator {validator} at {raised_at_s:.3} s"
        );
    }
}
