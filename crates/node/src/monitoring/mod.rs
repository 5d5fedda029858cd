//! What operators observe: readiness.

use kiravale_consensus::{Phase, RefusalReason, Status};

/// Returns why clients should use another validator now. A full window is no such reason: it
/// passes within a round trip, and a load balancer would move the overload to the next validator.
pub(crate) fn check_readiness(status: &Status) -> Result<(), &'static str> {
    match (status.phase, status.refusal) {
        (Phase::Starting, _) => Err("starting"),
        (Phase::Rejoining, _) => Err("rejoining after state loss"),
        (Phase::Voting, Some(RefusalReason::NotReady)) => Err("catching up or stopping"),
        (Phase::Voting, Some(RefusalReason::NoQuorum)) => Err("no quorum is reachable"),
        (Phase::Voting, Some(RefusalReason::WindowFull) | None) => Ok(()),
    }
}
