//! B1, B7: memory stays bounded while views keep failing, and commits resume afterwards.

use std::time::Duration;

use kiravale_simulator::NodeId;
use kiravale_types::VoteKind;

use crate::script::{Outcome, Script, has_kind, run_bft, run_optimistic};

/// Runs until `node` has passed `term_count` terms, and returns the most items that it held.
fn measure_peak_item_count(script: &mut Script, node: NodeId, term_count: u64) -> usize {
    let (last_view, mut peak_count) = (script.read_status(node).view.0 + 128 * term_count, 0);
    let deadline = script.get_now() + Duration::from_secs(30 * term_count);
    while script.read_status(node).view.0 < last_view {
        assert!(script.get_now() < deadline, "the views do not advance");
        script.run_for_ms(50).unwrap();
        peak_count = peak_count.max(script.count_buffered_items(node));
    }
    peak_count
}

fn assert_items_are_bounded(script: &mut Script, node: NodeId) {
    let request = script.submit_new_request(node);
    // The count is mostly below 140. Failing handovers have peaks of 50 more, about once in 75 terms.
    let [first, second] = [(); 2].map(|()| measure_peak_item_count(script, node, 200));
    assert_eq!(script.find_position(node, &request.get_key()), None);
    assert!(first < 200 && second < first + 20, "the item count grew from {first} to {second}");
}

fn recover_from_wrong_clock(script: &mut Script) -> Outcome {
    let [a, b, c, leader] = script.assign_roles();
    script.run_for(Duration::from_secs(20))?;
    script.set_clock_offset(c, 60_000);
    script.kill_node(leader);
    assert_items_are_bounded(script, a);
    script.set_clock_offset(c, 0);
    script.require_progress(&[a, b, c])
}

#[test]
fn views_that_a_wrong_clock_fails_use_bounded_memory() {
    run_bft(recover_from_wrong_clock);
}

#[test]
fn handovers_that_a_wrong_clock_fails_use_bounded_memory() {
    run_optimistic(recover_from_wrong_clock);
}

/// `d` misses every view. The quorum then needs it, and its peers have only their vote logs.
#[test]
fn views_without_notarizations_use_bounded_memory() {
    run_bft(|script| {
        let nodes @ [a, b, c, d] = script.assign_roles();
        script.require_progress(&nodes)?;
        script.kill_node(d);
        script.drop_packets(|packet| has_kind(packet, VoteKind::Notarize));
        assert_items_are_bounded(script, a);
        script.kill_node(c);
        script.restart_after_power_loss(&[a, b, d], Duration::from_secs(1))?;
        script.deliver_all();
        script.require_progress(&[a, b, d])
    });
}
