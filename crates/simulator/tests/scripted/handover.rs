//! A Byzantine sequencer `z` against the accept, abort and handover rules. `a`, `b` and `c` are
//! honest.

use std::time::Duration;

use kiravale_consensus::{AbortHistory, Message, Parameters, Phase};
use kiravale_simulator::{NodeId, Packet, Verdict, Violation};
use kiravale_types::{Epoch, Height, Timestamp, VoteKind};

use crate::script::{
    Outcome, Script, build_vote, has_kind, is_accusation, is_protocol_packet_from, run_optimistic,
};

/// A3, and T2: `a` accepts X1 and votes commit for Y1, which is legal.
#[test]
fn history_that_splices_two_chains_is_rejected() {
    run_optimistic(|script| {
        let [a, b, c, z] = script.assign_roles();
        // Evidence of the two proposals would abort the epoch early.
        script.drop_packets(move |packet| {
            is_protocol_packet_from(packet, z)
                || is_accusation(packet)
                || matches!(packet.get_message(), Some(Message::Fetch(_)))
        });
        let now = script.read_wall_clock(z);
        let (x, y) =
            (script.build_chain(z, now, 2), script.build_chain(z, Timestamp(now.0 + 1), 1));
        script.inject_proposals(z, &[a], &x);
        script.inject_proposals(z, &[b, c], &y);
        script.wait_for_votes(&[a], VoteKind::Commit, Epoch(1))?;
        assert_eq!(
            script.find_last_vote(a, VoteKind::Accept),
            Some(build_vote(VoteKind::Accept, &x[1]))
        );
        assert_eq!(
            script.find_last_vote(a, VoteKind::Commit),
            Some(build_vote(VoteKind::Commit, &y[0]))
        );
        script.wait_until("Y1 commits", |script| script.has_committed(b, &y[0]))?;

        abort_without_history_of_c(script, [a, b, c, z])?;
        let history = script.get_last_history(a);
        assert_eq!(
            history.commit.as_ref().map(|votes| votes.body.digest),
            Some(y[0].header.compute_hash())
        );
        assert_eq!(history.accepted, []);
        require_history_rejection(
            script,
            [a, b, c, z],
            AbortHistory { accepted: vec![x[1].header], ..history },
        )?;
        assert!(script.has_committed(a, &y[0]) && !script.has_committed(a, &x[1]));
        Ok(())
    });
}

/// A3.
#[test]
fn prepare_certificate_of_an_earlier_epoch_is_rejected() {
    run_optimistic(|script| {
        let [a, b, c, z] = script.assign_roles();
        let is_vote_of_epoch_1 = |packet: &Packet| {
            packet
                .get_vote()
                .is_some_and(|vote| vote.epoch == Epoch(1) && vote.kind != VoteKind::Abort)
        };
        script.drop_packets(move |packet| {
            let is_history_of_a = matches!(packet.get_message(),
                Some(Message::AbortHistory(history)) if history.vote.signer.as_usize() == a);
            is_history_of_a || (is_vote_of_epoch_1(packet) && packet.destination != a)
        });
        let now = script.read_wall_clock(z);
        let chain = script.build_chain(z, now, 50);
        script.inject_proposals(z, &[a, b], &chain);
        let last_commit_vote = Some(build_vote(VoteKind::Commit, &chain[49]));
        script.wait_until("a prepares the chain", |script| {
            script.find_last_vote(a, VoteKind::Commit) == last_commit_vote
        })?;
        script.inject_abort(z);
        script.require_progress(&[a, b, c])?;
        let prepare = script.get_last_history(a).prepare;
        assert!(prepare.is_some() && !script.has_committed(a, &chain[0]));

        script.deliver_all();
        script.wait_for_optimistic_mode()?;
        script.require_progress(&[a, b, c, z])?;
        assert!(script.read_state(a).header.height < chain[49].header.height);
        abort_without_history_of_c(script, [a, b, c, z])?;
        assert_ne!(script.get_last_history(a).prepare, prepare);
        require_history_rejection(
            script,
            [a, b, c, z],
            AbortHistory { commit: None, prepare, accepted: Vec::new() },
        )
    });
}

/// O2.
#[test]
fn validators_accept_one_window_and_hand_all_of_it_over() {
    run_optimistic(|script| {
        let [a, b, c, z] = script.assign_roles();
        script.drop_packets(move |packet| {
            is_protocol_packet_from(packet, z) || has_kind(packet, VoteKind::Accept)
        });
        let now = script.read_wall_clock(z);
        let chain = script.build_chain(z, now, 3 * Parameters::ACCEPT_WINDOW);
        script.inject_proposals(z, &[a, b, c], &chain);
        script.wait_for_votes(&[a, b, c], VoteKind::Abort, Epoch(1))?;
        let window = &chain[..Parameters::ACCEPT_WINDOW as usize];
        let headers: Vec<_> = window.iter().map(|block| block.header).collect();
        assert_eq!(script.get_last_history(a).accepted, headers);
        assert_eq!(Some(script.get_certifiable_head()), headers.last());
        script.require_progress(&[a, b, c])?;
        assert!(window.iter().all(|block| script.has_committed(a, block)));
        Ok(())
    });
}

/// A3, H2: `z` denies the block, and `c` is not heard.
#[test]
fn first_block_with_every_accept_vote_survives_an_immediate_abort() {
    run_optimistic(|script| {
        let [a, b, c, z] = script.assign_roles();
        script.drop_packets(move |packet| {
            let is_history_of_c = packet.source == c && has_kind(packet, VoteKind::Abort);
            is_protocol_packet_from(packet, z)
                || has_kind(packet, VoteKind::Accept)
                || is_history_of_c
        });
        let now = script.read_wall_clock(z);
        let chain = script.build_chain(z, now, 1);
        script.inject_proposals(z, &[a, b, c], &chain);
        script.wait_for_votes(&[a, b, c], VoteKind::Accept, Epoch(1))?;
        script.inject_abort(z);
        let denial = AbortHistory { commit: None, prepare: None, accepted: Vec::new() };
        script.inject_history(z, &[a, b, c], Epoch(1), denial);
        script.require_progress(&[a, b, c])?;
        assert!(script.has_committed(a, &chain[0]));
        Ok(())
    });
}

/// O2: `a` can fetch Y1 from `b`, but has accepted X1.
#[test]
fn validator_does_not_leave_its_accepted_chain() {
    run_optimistic(|script| {
        let [a, b, _, z] = script.assign_roles();
        script.drop_packets(move |packet| {
            is_protocol_packet_from(packet, z)
                || has_kind(packet, VoteKind::Accept) && packet.get_vote().unwrap().round == 2
        });
        let now = script.read_wall_clock(z);
        let (x, y) =
            (script.build_chain(z, now, 1), script.build_chain(z, Timestamp(now.0 + 1), 2));
        script.inject_proposals(z, &[b], &y);
        script.inject_proposals(z, &[a], &[x[0].clone(), y[1].clone()]);
        script.run_for_ms(500)?;
        assert_eq!(
            script.find_last_vote(b, VoteKind::Accept),
            Some(build_vote(VoteKind::Accept, &y[1]))
        );
        assert_eq!(
            script.find_last_vote(a, VoteKind::Accept),
            Some(build_vote(VoteKind::Accept, &x[0]))
        );
        Ok(())
    });
}

/// O2, A3: with the vote of `z`, the commit votes of `a` and `b` certify the block.
#[test]
fn prepare_certificate_survives_power_loss() {
    run_optimistic(|script| {
        let [a, b, c, z] = script.assign_roles();
        script.drop_packets(move |packet| {
            let is_hidden = has_kind(packet, VoteKind::Accept) && packet.destination == c;
            is_protocol_packet_from(packet, z) || has_kind(packet, VoteKind::Commit) || is_hidden
        });
        let now = script.read_wall_clock(z);
        let chain = script.build_chain(z, now, 1);
        script.inject_proposals(z, &[a, b], &chain);
        script.wait_for_votes(&[a, b], VoteKind::Commit, Epoch(1))?;
        script.drop_packets(|packet| {
            has_kind(packet, VoteKind::Accept) || has_kind(packet, VoteKind::Commit)
        });
        script.restart_after_power_loss(&[a, b], Duration::ZERO)?;
        script.wait_for_phase(a, Phase::Voting)?;
        script.inject_abort(z);
        script.require_progress(&[a, b, c])?;
        assert!(script.get_last_history(a).prepare.is_some() && script.has_committed(c, &chain[0]));
        Ok(())
    });
}

/// R5.
#[test]
fn blocks_dated_in_the_year_2100_get_no_vote() {
    run_optimistic(|script| {
        let [a, b, c, z] = script.assign_roles();
        script.drop_packets(move |packet| is_protocol_packet_from(packet, z));
        let chain = script.build_chain(z, Timestamp(4_102_444_800_000), 2);
        script.inject_proposals(z, &[a, b, c], &chain);
        script.require_progress(&[a, b, c])?;
        assert!(
            [a, b, c].iter().all(|&node| script.find_last_vote(node, VoteKind::Accept).is_none())
        );
        assert!(script.read_state(a).header.timestamp <= script.read_wall_clock(a));
        Ok(())
    });
}

/// A1.
#[test]
fn window_of_stale_blocks_after_an_outage_causes_an_abort() {
    run_optimistic(|script| {
        let [a, b, c, z] = script.assign_roles();
        script.partition_nodes(&[a, b, c, z], &[a, b, c, z]);
        for _ in 0..50 {
            script.submit_new_request(z);
            script.run_for_ms(12)?;
        }
        let stale_height = Height(script.find_last_vote(z, VoteKind::Accept).unwrap().round);
        assert!(stale_height.0 > 20);
        script.run_for(Duration::from_secs(60))?;
        assert_eq!(script.read_status(a).epoch, Epoch(1));
        script.heal_nodes(&[a, b, c, z])?;
        script.require_progress(&[a, b, c, z])?;
        assert_eq!(script.read_state(a).header.epoch, Epoch(2));
        Ok(())
    });
}

/// Two Byzantine validators of four can fork the ledger. The invariants must notice, although no
/// honest validator ever holds both certificates.
#[test]
fn invariants_detect_a_fork_by_more_than_f_validators() {
    run_optimistic(|script| {
        let [a, b, y, z] = script.assign_roles();
        script.drop_packets(|_| true);
        let now = script.read_wall_clock(z);
        for (offset_ms, node) in [(0, a), (1, b)] {
            let chain = script.build_chain(z, Timestamp(now.0 + offset_ms), 1);
            script.inject_proposals(z, &[node], &chain);
            let vote = script.sign(y, build_vote(VoteKind::Accept, &chain[0]));
            script.inject_message(y, &[node], Message::Vote(vote));
        }
        assert!(matches!(script.run_for_ms(100), Err(Violation::CommitOrder { .. })));
        Ok(())
    });
}

/// Afterwards `a` and `b` can complete a handover only with a history from `z`.
fn abort_without_history_of_c(script: &mut Script, [a, b, c, z]: [NodeId; 4]) -> Outcome {
    let epoch = script.read_state(z).epoch;
    script.drop_packets(move |packet| {
        let is_handover_step =
            has_kind(packet, VoteKind::Abort) || has_kind(packet, VoteKind::Propose);
        is_protocol_packet_from(packet, z) || (packet.source == c && is_handover_step)
    });
    script.inject_abort(z);
    script.wait_for_votes(&[a, b, c], VoteKind::Abort, epoch)
}

fn require_history_rejection(
    script: &mut Script,
    [a, b, c, z]: [NodeId; 4],
    history: AbortHistory,
) -> Outcome {
    let epoch = script.read_state(a).epoch;
    script.inject_history(z, &[a, b], epoch, history);
    script.run_for_ms(300)?;
    assert_eq!(script.count_branch("history_invalid"), 2);
    let has_proposed = |node| {
        script.find_last_vote(node, VoteKind::Propose).is_some_and(|vote| vote.epoch > epoch)
    };
    assert!(!has_proposed(a) && !has_proposed(b));
    script.kill_node(z);
    script.deliver_all();
    script.require_progress(&[a, b, c])
}

/// K371: `late` aborts before the proposal of a block arrives that the others accept.
#[test]
fn handover_fetches_no_block_whose_proposal_arrived_after_the_abort() {
    run_optimistic(|script| {
        let [late, a, b, sequencer] = script.assign_roles();
        script.filter_packets(move |packet| match packet.get_message() {
            Some(Message::OptimisticProposal(_)) if packet.destination == late => Verdict::Hold,
            Some(Message::AbortHistory(_)) => Verdict::Hold,
            Some(Message::Vote(_)) => Verdict::Drop,
            _ => Verdict::Deliver,
        });
        let epoch = script.read_state(a).epoch;
        let key = script.submit_new_request(a).get_key();
        script.wait_for_votes(&[a, b], VoteKind::Accept, epoch)?;
        script.inject_abort(a);
        script.wait_for_votes(&[late, a, b, sequencer], VoteKind::Abort, epoch)?;
        script.drop_packets(|it| matches!(it.get_message(), Some(Message::Block(_))));
        script.release_packets(|_| true);
        script.wait_until("`late` commits", |it| it.find_position(late, &key).is_some())?;
        assert_eq!(script.count_branch("caught_up"), 0);
        Ok(())
    });
}
