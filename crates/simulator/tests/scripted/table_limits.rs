//! The core's bounded tables at and beyond their limits.

use std::time::Duration;

use kiravale_consensus::Event;
use kiravale_simulator::{NodeId, Payload, Settings};
use kiravale_types::{ValidatorIndex, VoteKind};

use crate::script::{Outcome, Script, has_kind, run_bft, run_with_seed};

/// More than the limits of pending certificates (1,024), of a lane (768) and of the tree (512).
const BLOCK_COUNT: u64 = 1200;

fn disable_ledger_sync(settings: &mut Settings) {
    settings.max_ledger_sync_latency = Duration::from_secs(1 << 30);
    // A replay holds the whole vote log.
    settings.max_item_count_per_validator = 4 * BLOCK_COUNT as usize;
    settings.trace_line_count = 0;
}

fn commit_blocks(script: &mut Script, node: NodeId, block_count: u64) -> Outcome {
    let height = script.read_status(node).height.0 + block_count;
    while script.read_status(node).height.0 < height {
        script.require_commit(&[node], Duration::from_secs(5))?;
    }
    script.run_for_ms(100)
}

fn restart_without_ledgers(script: &mut Script) -> Outcome {
    script.iter_nodes().for_each(|node| script.cut_power_before_ledger_sync(node));
    script.deliver_all();
    script.iter_nodes().try_for_each(|node| script.start_node(node))
}

/// D1: every ledger is back in the BFT epoch, and the logs hold its seal and the next epoch.
#[test]
fn replay_of_more_certificates_than_the_limit_restores_every_block() {
    run_with_seed(4, 0, disable_ledger_sync, |script| {
        script.wait_for_optimistic_mode()?;
        commit_blocks(script, 0, BLOCK_COUNT)?;
        let (nodes, header) = (script.list_nodes(), script.read_state(0).header);
        restart_without_ledgers(script)?;
        script.require_progress(&nodes)?;
        assert!(nodes.iter().all(|&node| script.get_header(node, header.height) == Some(&header)));
        Ok(())
    });
}

/// D1: only the sequencer has its last proposals, which are far above its ledger.
#[test]
fn replay_keeps_the_own_proposals_beyond_the_depth_limit() {
    run_with_seed(4, 0, disable_ledger_sync, |script| {
        script.wait_for_optimistic_mode()?;
        let nodes @ [.., sequencer] = script.assign_roles();
        commit_blocks(script, sequencer, BLOCK_COUNT / 2)?;
        script.drop_packets(|packet| has_kind(packet, VoteKind::Accept));
        for _ in 0..3 {
            script.submit_new_request(sequencer);
            script.run_for_ms(50)?;
        }
        restart_without_ledgers(script)?;
        script.require_progress(&nodes)?;
        assert_eq!(script.count_branch("aborted"), 0);
        Ok(())
    });
}

/// F6: the batches of an earlier start of `a` lack their first one, so no block can order them.
#[test]
fn lane_that_is_full_of_unorderable_batches_admits_a_new_incarnation() {
    run_bft(|script| {
        let [a, peers @ ..] = script.assign_roles();
        for sequence in 1..BLOCK_COUNT {
            let Payload::Batch(batch) = script.sign_batch(a, sequence, &[]) else { unreachable!() };
            for peer in peers {
                script.push_event(peer, Event::Batch(ValidatorIndex(a as u16), batch.clone()));
            }
            script.run_for_ms(1)?;
        }
        assert!(script.count_branch("batch_refused") > 0);
        script.require_progress(&[a])
    });
}
