//! Whether clients should use this validator.

use std::time::Duration;

use kiravale_consensus::{Phase, RefusalReason, Status};

/// The default lifetime of a request, which then expires on arrival.
pub(crate) const MAX_LEDGER_TIME_LEAD: Duration = Duration::from_secs(300);

/// Returns why clients should use another validator now. A full window is no such reason: it
/// passes within a round trip, and a load balancer would move the overload to the next validator.
pub(crate) fn check_readiness(
    status: &Status,
    ledger_time_lead: Duration,
) -> Result<(), &'static str> {
    // Without a quorum the estimates are old, and a pause before their receipt may have skewed them.
    if status.has_wrong_clock && status.refusal != Some(RefusalReason::NoQuorum) {
        return Err("its clock or its ledger_time_offset_s is over 10 s from that of its peers");
    }
    if ledger_time_lead > MAX_LEDGER_TIME_LEAD {
        return Err("ledger time is over 5 minutes ahead of its clock");
    }
    match (status.phase, status.refusal) {
        (Phase::Starting, _) => Err("starting"),
        (Phase::Rejoining, _) => Err("rejoining after state loss"),
        (Phase::Voting, Some(RefusalReason::NotReady)) => Err("catching up or stopping"),
        (Phase::Voting, Some(RefusalReason::NoQuorum)) => Err("no quorum is reachable"),
        (Phase::Voting, Some(RefusalReason::WindowFull) | None) | (Phase::Replica, _) => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readiness_blames_no_clock_without_a_quorum() {
        let status = Status {
            phase: Phase::Voting,
            refusal: Some(RefusalReason::NoQuorum),
            has_wrong_clock: true,
            ..Status::default()
        };
        assert_eq!(check_readiness(&status, Duration::ZERO), Err("no quorum is reachable"));
    }
}
