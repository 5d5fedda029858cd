//! Which answers to the start-up query count (D3), and which Rejoin ends a state loss (D4).

use std::time::Duration;

use kiravale_consensus::{Event, Message, Phase, TermLength};
use kiravale_simulator::{Disk, Packet, Settings};
use kiravale_types::{Digest, Epoch, Signed, ValidatorIndex, View, Vote, VoteKind};

use crate::script::{Script, run_bft, run_with_settings};

/// D3: `b` answers each start, and the answers of `c` and `d` are for the previous one.
#[test]
fn start_waits_for_a_quorum_of_answers_with_its_own_nonce() {
    run_bft(|script| {
        let [a, b, _, _] = script.assign_roles();
        let is_withheld = move |packet: &Packet| is_answer(packet) && packet.source != b;
        script.hold_packets(is_withheld);
        script.restart_after_power_loss(&[a], Duration::ZERO)?;
        script.run_for(Duration::from_secs(2))?;
        assert_eq!(script.read_status(a).phase, Phase::Starting);

        script.drop_packets(is_withheld);
        script.restart_after_power_loss(&[a], Duration::ZERO)?;
        script.run_for(Duration::from_secs(1))?;
        script.release_packets(|_| true);
        script.run_for(Duration::from_secs(1))?;
        assert_eq!(script.read_status(a).phase, Phase::Starting);
        script.deliver_all();
        script.wait_for_phase(a, Phase::Voting)
    });
}

/// D3: with four validators, the wait for 2f holders of the log identity would hide a missing answer.
#[test]
fn start_among_five_validators_casts_no_vote_with_two_answers() {
    let edit_settings = |settings: &mut Settings| settings.parameters.pin_bft_mode = true;
    run_with_settings(5, edit_settings, |script| {
        let (a, peers) = (0, [1, 2, 3, 4]);
        script.hold_packets(|packet| is_answer(packet) && packet.source > 2);
        script.restart_after_power_loss(&[a], Duration::ZERO)?;
        let last_vote = script.find_last_vote(a, VoteKind::Notarize);
        script.run_for(Duration::from_secs(2))?;
        script.require_progress(&peers)?;
        assert_eq!(script.find_last_vote(a, VoteKind::Notarize), last_vote);

        script.deliver_all();
        script.release_packets(|_| true);
        script.wait_for_phase(a, Phase::Voting)?;
        script.require_progress(&peers)?;
        assert_ne!(script.find_last_vote(a, VoteKind::Notarize), last_vote);
        Ok(())
    });
}

/// D3: every ledger loses its blocks. `a` was down while they committed, so its log lacks them too.
#[test]
fn start_waits_for_the_blocks_in_the_own_and_the_answering_vote_logs() {
    let edit_settings = |settings: &mut Settings| {
        settings.parameters.pin_bft_mode = true;
        settings.max_ledger_sync_latency = Duration::from_secs(1 << 30);
    };
    run_with_settings(4, edit_settings, |script| {
        let nodes @ [a, b, c, d] = script.assign_roles();
        script.kill_node(a);
        (0..20).try_for_each(|_| script.require_progress(&[b, c, d]))?;
        let height = script.get_max_height(&nodes);
        nodes.iter().for_each(|&node| script.cut_power_before_ledger_sync(node));
        for node in nodes {
            script.start_node(node)?;
            script.set_build_delay(node, Duration::from_millis(100));
        }
        script.wait_until("all validators vote", |script| {
            let statuses = nodes.map(|node| script.read_status(node));
            for status in &statuses {
                // The last certificate was unsynced, so only the voters know of its block.
                assert!(
                    status.phase == Phase::Starting || status.height >= height,
                    "a validator serves less than the certified height"
                );
            }
            statuses.iter().all(|status| status.phase == Phase::Voting)
        })
    });
}

/// D4: `z` shows a vote of `a` that `z` itself signed.
#[test]
fn forged_vote_in_an_answer_is_no_state_loss() {
    run_bft(|script| {
        let [a, _, _, z] = script.assign_roles();
        script.hold_packets(move |packet| is_answer(packet) && packet.source == z);
        script.restart_after_power_loss(&[a], Duration::ZERO)?;
        script.wait_until("z answers", |script| !script.get_held_packets().is_empty())?;
        let Some(&Message::RecoveryAnswer { nonce, .. }) =
            script.get_held_packets()[0].get_message()
        else {
            unreachable!("only answers are held");
        };
        let vote =
            Vote { kind: VoteKind::Nullify, epoch: Epoch(0), round: 99, digest: Digest::ZERO };
        let votes = vec![Signed { signer: ValidatorIndex(a as u16), ..script.sign(z, vote) }];
        script.inject_message(
            z,
            &[a],
            Message::RecoveryAnswer {
                nonce,
                head: None,
                votes,
                log_identity: None,
                barrier_vote: None,
            },
        );
        script.run_for(Duration::from_secs(1))?;
        assert_eq!(script.count_branch("state_loss_detected"), 0);
        assert_eq!(script.read_status(a).phase, Phase::Voting);
        Ok(())
    });
}

/// D4: the Rejoin raises the marks above the lost votes, which `d` shows only afterwards. A vote that
/// an earlier answer has shown never counts again, so `d` adds a pipelined one that no other peer holds.
#[test]
fn lost_vote_shown_after_the_rejoin_is_no_second_state_loss() {
    run_bft(|script| {
        let nodes @ [a, _, _, d] = script.assign_roles();
        script.hold_packets(move |packet| packet.source == a && packet.get_vote().is_some());
        script.require_progress(&nodes)?;
        script.release_packets(|packet| packet.destination == d);
        script.run_for_ms(100)?;
        script.hold_packets(move |packet| is_answer(packet) && packet.source == d);
        script.replace_disk(a, Disk::new_empty());
        script.start_node(a)?;
        script.wait_until("d answers", |script| script.get_held_packets().iter().any(is_answer))?;
        script.wait_for_phase(a, Phase::Voting)?;
        let packet = script.get_held_packets().iter().find(|packet| is_answer(packet));
        let mut answer = packet.and_then(Packet::get_message).unwrap().clone();
        let Message::RecoveryAnswer { votes, .. } = &mut answer else { unreachable!() };
        let View(round) = TermLength::DEFAULT.get_last_view(View(1));
        let vote = Vote { kind: VoteKind::Notarize, epoch: Epoch(0), round, digest: Digest::ZERO };
        votes.push(script.sign(a, vote));
        script.inject_message(d, &[a], answer);
        script.run_for(Duration::from_secs(1))?;
        assert_eq!(script.count_branch("state_loss_detected"), 0);
        Ok(())
    });
}

/// D4.
#[test]
fn second_state_loss_needs_a_second_rejoin() {
    run_bft(|script| {
        let nodes @ [a, ..] = script.assign_roles();
        for _ in 0..2 {
            script.require_progress(&nodes)?;
            script.drop_packets(|packet| matches!(packet.get_message(), Some(Message::Rejoin(_))));
            script.replace_disk(a, Disk::new_empty());
            script.start_node(a)?;
            script.run_for(Duration::from_secs(3))?;
            assert_eq!(script.read_status(a).phase, Phase::Rejoining);
            script.deliver_all();
            script.wait_for_phase(a, Phase::Voting)?;
        }
        Ok(())
    });
}

fn is_answer(packet: &Packet) -> bool {
    matches!(packet.get_message(), Some(Message::RecoveryAnswer { .. }))
}

/// D3: the first two answers are those of `b` and of `z`, which names a vote that no head can cover.
#[test]
fn false_barrier_vote_delays_a_start_only_until_the_next_honest_answer() {
    run_bft(|script| {
        let [a, _, c, z] = script.assign_roles();
        script.hold_packets(move |packet| {
            [c, z].contains(&packet.source)
                && matches!(packet.get_message(), Some(Message::RecoveryAnswer { .. }))
        });
        script.restart_after_power_loss(&[a], Duration::ZERO)?;
        let find_answer = |script: &Script| {
            script.get_held_packets().iter().find(|it| it.source == z)?.get_message().cloned()
        };
        script.wait_until("z answers", |it| find_answer(it).is_some())?;
        let mut answer = find_answer(script).unwrap();
        let Message::RecoveryAnswer { barrier_vote, .. } = &mut answer else { unreachable!() };
        *barrier_vote = Some(((Epoch(u64::MAX), u64::MAX), Digest([1; 32])));
        script.inject_message(z, &[a], answer);
        script.run_for(Duration::from_secs(3))?;
        assert_eq!(script.read_status(a).phase, Phase::Starting);
        script.release_packets(|packet| packet.source == c);
        script.wait_for_phase(a, Phase::Voting)
    });
}

/// D1: a full send queue reports its loss only to the sender, so `a` repeats no query. The ledger is
/// idle, so no later head replaces the lost ones.
#[test]
fn lost_heads_are_resent_to_a_downloading_peer_when_the_transport_reports_the_loss() {
    run_bft(|script| {
        let [a, peers @ ..] = script.assign_roles();
        script.kill_node(a);
        script.require_progress(&peers)?;
        script.drop_packets(move |packet| {
            packet.destination == a && !matches!(packet.get_message(), Some(Message::Heartbeat(_)))
        });
        script.start_node(a)?;
        script.run_for(Duration::from_secs(3))?;
        assert_eq!(script.read_status(a).phase, Phase::Starting);
        script.drop_packets(|_| false);
        for peer in peers {
            script.push_event(peer, Event::PeerConnected(ValidatorIndex(a as u16)));
        }
        script.run_for(Duration::from_secs(2))?;
        assert_eq!(script.read_status(a).phase, Phase::Voting);
        Ok(())
    });
}
