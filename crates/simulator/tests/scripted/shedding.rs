//! C7: a validator that has lost most of its processor time, while f others are down.

use kiravale_simulator::{NodeId, Settings, Violation};
use kiravale_types::governance::{GovernanceAction, GovernanceEntry};
use kiravale_types::{Addresses, VoteKind};

use crate::script::{Outcome, Script, run_with_seed};

/// Pauses `slow` for 150 of every 200 ms until `condition` holds, and returns whether it did in `duration_ms`.
fn run_with_slow_node(
    script: &mut Script,
    (slow, duration_ms): (NodeId, u64),
    condition: impl Fn(&Script) -> bool,
) -> Result<bool, Violation> {
    for _ in 0..duration_ms / 200 {
        for (is_paused, phase_ms) in [(true, 150), (false, 50)] {
            script.set_paused(slow, is_paused);
            script.run_for_ms(phase_ms)?;
        }
        if condition(script) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Runs `run` with the live nodes, the first of which sheds.
fn run_with_shedding(run: impl Fn(&mut Script, &[NodeId]) -> Outcome) {
    let edit_settings = |settings: &mut Settings| {
        (settings.parameters.pin_bft_mode, settings.payload_bytes) = (true, 60_000)
    };
    run_with_seed(7, 0, edit_settings, |script| {
        let mut nodes = script.list_nodes();
        nodes.rotate_left(script.read_status(0).leader.unwrap().as_usize() + 1);
        let (down, live) = nodes.split_at(2);
        down.iter().for_each(|&node| script.kill_node(node));
        script.set_request_rate(120.0);
        let is_shedding = |script: &Script| script.count_branch("sync_stage_downloading") > 0;
        assert!(run_with_slow_node(script, (live[0], 5000), is_shedding)?);
        script.set_request_rate(10.0);
        run(script, live)
    });
}

/// C3: a seal gets no header vote, so it needs the build of every live validator.
#[test]
fn set_change_commits_while_a_needed_validator_sheds() {
    run_with_shedding(|script, live| {
        let addresses =
            Addresses { peer_address: "moved:1".to_owned(), api_address: "moved:2".to_owned() };
        let member = script.get_member_name(live[1]);
        let action = GovernanceAction::ChangeAddresses { member, addresses };
        let entry = script.sign_governance_entry(live[1], &GovernanceEntry::Propose(action));
        script.submit_request(live[1], &entry);
        let is_due = |script: &Script| script.read_state(live[1]).registry.is_set_change_due();
        let has_changed = |script: &Script| script.get_newest_set().get_number() == 1;
        assert!(run_with_slow_node(script, (live[0], 3000), |it| is_due(it) || has_changed(it))?);
        assert!(run_with_slow_node(script, (live[0], 10_000), has_changed)?);
        Ok(())
    });
}

/// D1: the quorum needs the votes that were lost, and their sender downloads.
#[test]
fn commits_resume_after_a_needed_validator_that_sheds_reconnects() {
    run_with_shedding(|script, live| {
        let slow = live[0];
        script.drop_packets(move |packet| packet.source == slow || packet.destination == slow);
        run_with_slow_node(script, (slow, 3000), |_| false)?;
        let height = script.get_max_height(live);
        script.deliver_all();
        assert!(run_with_slow_node(script, (slow, 5000), |it| it.get_max_height(live) > height)?);
        assert!(script.find_last_vote(slow, VoteKind::Header).is_some());
        Ok(())
    });
}
