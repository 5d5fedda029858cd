//! C8: faulty validators that lead consecutive terms.

use std::cell::RefCell;
use std::time::Duration;

use kiravale_consensus::{Behavior, TermLength};
use kiravale_simulator::{COMMIT_RESUME_TIMEOUT, LinkFaults, NodeId, Settings};
use kiravale_types::Epoch;
use kiravale_types::VoteKind::Propose;

use crate::script::{SEEDS, Script, has_kind, run_with_seed};

const VALIDATOR_COUNT: usize = 31;
const FAULT_LIMIT: usize = 10;
/// On these fast links the first term costs up to 1 s, and each later one 0.5 s.
const MAX_TIMELY_TERM_COUNT: usize = 8;

#[test]
fn ten_crashed_leaders_in_a_row_delay_no_commit_beyond_the_limit() {
    assert_timely_commit(FAULT_LIMIT, |script, node| script.kill_node(node));
}

#[test]
fn eight_leaders_in_a_row_with_late_empty_proposals_delay_no_commit_beyond_the_limit() {
    assert_timely_commit(MAX_TIMELY_TERM_COUNT, propose_late_and_empty);
}

#[test]
fn eight_stalling_leaders_in_a_row_delay_no_commit_beyond_the_limit() {
    assert_timely_commit(MAX_TIMELY_TERM_COUNT, |script, node| {
        script.set_behavior(node, Some(Behavior::StallWhenLeader));
    });
}

/// K5.
#[test]
#[should_panic(expected = "commits pause for over 5 s")]
fn ten_leaders_in_a_row_with_late_empty_proposals_delay_no_commit_beyond_the_limit() {
    assert_timely_commit(FAULT_LIMIT, propose_late_and_empty);
}

fn propose_late_and_empty(script: &mut Script, node: NodeId) {
    script.set_behavior(node, Some(Behavior::ProposeEmpty));
    let faults = LinkFaults { added_delay: Duration::from_millis(350), ..LinkFaults::default() };
    let nodes = script.list_nodes();
    script.set_link_faults(&[node], &nodes, faults);
}

fn assert_timely_commit(term_count: usize, inject_fault: impl Fn(&mut Script, NodeId)) {
    for seed in SEEDS {
        let pause = measure_pause(seed, term_count, &inject_fault);
        assert!(
            pause <= COMMIT_RESUME_TIMEOUT,
            "commits pause for over 5 s: {pause:?}, seed {seed}"
        );
    }
}

/// Returns the time to the next commit. The faulty validators are the leaders of exactly `term_count` consecutive
/// terms, and as many candidates of the slots as f permits.
fn measure_pause(
    seed: u64,
    term_count: usize,
    inject_fault: impl Fn(&mut Script, NodeId),
) -> Duration {
    let (leaders, pause) = (list_failing_leaders(seed, term_count + 1), RefCell::default());
    run_with_seed(VALIDATOR_COUNT, seed, pin_bft_mode, |script| {
        let candidates = script.list_leader_order(Epoch(0)).into_iter();
        let mut faulty = leaders[..term_count].to_vec();
        faulty.extend(candidates.filter(|it| !leaders.contains(it)).take(FAULT_LIMIT - term_count));
        let honest = Vec::from_iter(script.iter_nodes().filter(|it| !faulty.contains(it)));
        faulty.iter().for_each(|&node| inject_fault(script, node));
        let started_at = script.get_now();
        script.require_commit(&honest, 12 * COMMIT_RESUME_TIMEOUT)?;
        pause.replace(script.get_now() - started_at);
        let term = TermLength::DEFAULT.get_term(script.read_status(honest[0]).view);
        assert!(term > term_count as u64, "a faulty leader commits in term {term}");
        script.require_equal_ledgers(&honest, COMMIT_RESUME_TIMEOUT)
    });
    pause.into_inner()
}

/// Returns the first `count` distinct leaders of a run of `seed` in which every term fails.
fn list_failing_leaders(seed: u64, count: usize) -> Vec<NodeId> {
    let leaders = RefCell::new(Vec::new());
    run_with_seed(VALIDATOR_COUNT, seed, pin_bft_mode, |script| {
        script.drop_packets(|packet| has_kind(packet, Propose));
        script.submit_new_request(0);
        while leaders.borrow().len() < count {
            let get_leader = |script: &Script| script.read_status(0).leader.unwrap().as_usize();
            script.wait_until("another validator leads", |script| {
                !leaders.borrow().contains(&get_leader(script))
            })?;
            leaders.borrow_mut().push(get_leader(script));
        }
        Ok(())
    });
    leaders.into_inner()
}

fn pin_bft_mode(settings: &mut Settings) {
    settings.parameters.pin_bft_mode = true;
}
