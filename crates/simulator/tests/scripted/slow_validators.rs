//! A1, B7: validators whose disks or builds are slow.

use std::time::Duration;

use kiravale_ledger::DiskFaults;
use kiravale_simulator::NodeId;

use crate::script::{Outcome, Script, run_optimistic, run_with_settings};

fn set_fsync_delay(script: &mut Script, nodes: &[NodeId], fsync_delay: Duration) -> Outcome {
    let faults = DiskFaults { fsync_delay, ..DiskFaults::default() };
    nodes.iter().try_for_each(|&node| script.set_disk_faults(node, faults))
}

/// Commits three requests in turn, each within `timeout`.
fn commit_requests(script: &mut Script, node: NodeId, timeout: Duration) -> Outcome {
    for _ in 0..3 {
        let key = script.submit_new_request(node).get_key();
        assert!(script.try_run_until(timeout, |it| it.find_position(node, &key).is_some())?);
    }
    Ok(())
}

#[test]
fn quorum_commits_however_slow_its_disks_are() {
    for (validator_count, down_count, slow_count) in [(4, 1, 1), (7, 2, 1), (4, 0, 2), (4, 0, 4)] {
        for delay in [1250, 4000, 20_000].map(Duration::from_millis) {
            run_with_settings(
                validator_count,
                |_| {},
                |script| {
                    script.wait_for_optimistic_mode()?;
                    let nodes = script.list_nodes();
                    let (down, running) = nodes.split_at(down_count);
                    down.iter().for_each(|&node| script.kill_node(node));
                    set_fsync_delay(script, &running[..slow_count], delay)?;
                    commit_requests(script, validator_count - 1, 20 * delay)?;
                    set_fsync_delay(script, running, Duration::ZERO)?;
                    // The sync that is running keeps its delay.
                    script.run_for(delay)?;
                    script.require_progress(running)
                },
            );
        }
    }
}

#[test]
fn quorum_that_needs_slow_builds_commits() {
    run_optimistic(|script| {
        let [a, b, slow, down] = script.assign_roles();
        let delay = Duration::from_secs(4);
        script.kill_node(down);
        script.set_build_delay(slow, delay);
        commit_requests(script, a, 20 * delay)?;
        script.start_node(down)?;
        script.require_progress(&[a, b, down])
    });
}

#[test]
fn slow_disk_aborts_once_and_only_at_the_sequencer() {
    for (slow_range, expected_epoch) in [(0..1, 1), (3..4, 3), (0..4, 1)] {
        run_optimistic(|script| {
            let nodes = script.assign_roles();
            set_fsync_delay(script, &nodes[slow_range.clone()], Duration::from_millis(100))?;
            script.set_request_rate(20.0);
            script.run_for(Duration::from_secs(15))?;
            assert_eq!(script.read_status(nodes[1]).epoch.0, expected_epoch);
            script.drain_clients()
        });
    }
}
