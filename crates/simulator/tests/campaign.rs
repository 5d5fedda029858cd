//! Fixed seeds of the random scenario, and checks of the simulator itself.

use std::time::Duration;

use kiravale_consensus::Behavior;
use kiravale_simulator::{Cluster, Settings, Violation, run_campaign, run_seed};

const TRACE_LINE_COUNT: usize = 300;

#[test]
fn fixed_seeds_pass_and_cross_epochs() {
    let seed_count = 300;
    let report = run_campaign(0..seed_count, None, 2);
    if let Some(failure) = report.failures.first() {
        panic!("{}\n{report}", run_seed(failure.seed, None, TRACE_LINE_COUNT));
    }
    assert!(report.three_epoch_run_count >= seed_count / 2, "{report}");
}

#[test]
fn seed_reproduces_a_run() {
    for seed in 1..=20 {
        let traced = run_seed(seed, None, usize::MAX);
        // Another thread has other hash keys and an empty signature cache.
        let repeated = std::thread::spawn(move || run_seed(seed, None, usize::MAX)).join().unwrap();
        assert!(traced == repeated, "seed {seed} gave two different runs");
        let untraced = run_seed(seed, None, 0);
        assert_eq!((untraced.head, untraced.branch_counts), (traced.head, traced.branch_counts));
    }
}

/// Two Byzantine validators of four can fork the ledger, and the invariants must notice.
#[test]
fn more_than_f_byzantine_validators_violate_commit_order() {
    let mut cluster = Cluster::new(Settings::new(4, 0)).unwrap();
    cluster
        .run_until("optimistic mode", Duration::from_secs(5), |cluster| {
            cluster.get_sequencer(0).is_some()
        })
        .unwrap();
    let sequencer = cluster.get_sequencer(0).unwrap();
    let peers: Vec<_> = cluster.iter_nodes().filter(|&node| node != sequencer).collect();
    // The first two peers receive different blocks.
    cluster.set_behavior(sequencer, Some(Behavior::VoteForEverything));
    cluster.set_behavior(peers[2], Some(Behavior::VoteForEverything));
    cluster.partition_nodes(&peers[..1], &peers[1..2]);
    cluster.set_request_rate(20.0);
    let violation = cluster.run_for(Duration::from_secs(5)).unwrap_err();
    assert!(matches!(violation, Violation::CommitOrder { .. }), "{violation}");
}
