//! The search, and the stalls that it has found.

use kiravale_simulator::load::LoadSettings;
use kiravale_simulator::load::coalition::{
    Finding, MoveClass, Objective, SearchSettings, search_strategies,
};

use crate::coalitions::{assert_no_stall, read_strategy};
use crate::{read_workload, run_to_completion};

#[test]
fn search_finds_a_harmful_strategy_whose_file_reproduces_its_score() {
    let (workload, load_settings) = (read_workload("search/four"), LoadSettings::default());
    let settings = SearchSettings {
        objective: Objective::Latency,
        without: vec![MoveClass::Chains],
        run_count: 16,
        target_score: f64::INFINITY,
        search_seed: 0,
    };
    let findings =
        search_strategies(&workload, (&load_settings, &settings), Vec::new(), |_, _| Ok(()));
    let best @ Finding { score, .. } = &findings.unwrap()[0];
    let strategy = toml::from_str(&best.to_string()).unwrap();
    let [honest_wait, attacked_wait] = [None, Some(&strategy)]
        .map(|strategy| run_to_completion(&workload, &load_settings, strategy).longest_wait_s);
    assert_eq!(attacked_wait.end - attacked_wait.start, *score);
    assert!(*score > 3.0 * (honest_wait.end - honest_wait.start));
}

/// F6: the voter fetches the batches of all blocks of the init history at once.
#[test]
fn voter_whose_lanes_were_full_does_not_delay_the_handover() {
    require_no_stall("full_lane_at_one_voter");
}

#[test]
fn declared_overload_keeps_no_client_at_a_colluder() {
    require_no_stall("false_overload");
}

#[test]
fn announced_chains_do_not_delay_honest_lanes() {
    require_no_stall("announced_chains");
}

/// F7.
#[test]
fn batches_that_every_relay_is_asked_to_forward_reach_a_recipient_about_once() {
    let (workload, strategy) = (read_workload("search/seven"), read_strategy("relayed_chains"));
    let report = run_to_completion(&workload, &LoadSettings::default(), Some(&strategy));
    assert_no_stall(&report);
    let [sent_mbit_s, relayed_mbit_s] =
        ["own_batch", "relayed_batch"].map(|kind| report.total.traffic[kind][1]);
    assert!(
        relayed_mbit_s < sent_mbit_s / 2.0,
        "relayed_mbit_s is {relayed_mbit_s}, sent_mbit_s is {sent_mbit_s}"
    );
}

/// F6: the terms after the abort need these voters, who lack several certified blocks.
#[test]
fn starved_voters_fetch_all_missed_blocks_at_once() {
    require_no_stall("starved_voters");
}

fn require_no_stall(strategy_name: &str) {
    for workload_name in ["search/seven", "search/seven_world"] {
        let (workload, strategy) = (read_workload(workload_name), read_strategy(strategy_name));
        assert_no_stall(&run_to_completion(&workload, &LoadSettings::default(), Some(&strategy)));
    }
}
