//! C7: a validator that has lost most of its processor time stops receiving batches.
//!
//! Pushed batches would fill its socket, and the proposals and votes behind them would be seconds late. It
//! downloads committed blocks at its own pace instead, and keeps voting for headers (C1).

use kiravale_kernel::compute_majority;

use crate::dissemination::Environment;
use crate::policy::{QUIET_BYTES_PER_S, SLOW_LOST_PERCENTS};

/// Returns whether to receive no batches. `is_shedding` is the previous result, and `holder_threshold` the
/// number of validators that must hold a block's batches.
///
/// At most q - m validators shed, so m honest ones receive batches whatever f others report. If more have
/// started at once, those with the highest indexes return. Nobody sheds if all are short of processors.
pub(super) fn should_shed(env: &Environment, is_shedding: bool, holder_threshold: usize) -> bool {
    let (peers, committee, own_percent) = (&env.peers, env.get_committee(), env.get_lost_percent());
    let [fast_percent, slow_percent] = SLOW_LOST_PERCENTS;
    if own_percent < if is_shedding { fast_percent } else { slow_percent } {
        return false;
    }
    let (mut holder_count, mut shedding_count, mut demand_bytes_s) = (0, 0, 0);
    for (peer, heartbeat) in
        peers.get_alive().iter().filter_map(|it| Some((it, peers.get_heartbeat(it)?)))
    {
        demand_bytes_s += u64::from(heartbeat.flow.demand_bytes_s);
        let is_slow = heartbeat.lost_percent >= fast_percent;
        if peers.is_far_behind(peer) && is_slow {
            let has_priority = !is_shedding || peer < env.config.own_index;
            *if has_priority { &mut shedding_count } else { &mut holder_count } += 1;
        } else if heartbeat.is_voting && !peers.is_far_behind(peer) {
            holder_count += usize::from(is_shedding || heartbeat.lost_percent < own_percent / 2);
        }
    }
    shedding_count < committee.get_quorum() - compute_majority(committee)
        && holder_count >= holder_threshold
        && (is_shedding || demand_bytes_s >= QUIET_BYTES_PER_S)
}
