# Tests that had been loosened

Model-made reviews listed tests whose limits, workloads or assertions had been weakened. None of these restorations changed the product.

## Restored, and passing

| Had been loosened | Now |
|---|---|
| Six goodput tests used 1,000 large requests per second | They use 40,000 tx/s |
| `leader_only` stalled in a run of 18 s, and was tested for 10 s | `batches_for_the_leader_alone_cause_no_stall_in_18_s_of_peak_load`, with seed 2 |
| `lost_draws` had only an expected failure | `fewer_than_two_lost_draws_cause_no_stall`, over 12 seeds |
| `search/four.toml` and `seven.toml` had 6 s at 15 tx/s | 8 s at 20 tx/s. Four found stalls also run on the earlier four sites, as `seven_world.toml` |
| Both history checkers counted a proof of expiry as progress | Only commits count. `deadlines` passed twice, with gaps of 0.21 and 0.14 s: one run with the restored promise check, one with both checkers |
| Failed disks were repaired one by one | Two more tests repair all four at once |
| A higher mark excused any vote without a durable record | It excuses only a vote that this disk had synced earlier. No mutant tells the two rules apart |
| `Trade.submit_file` did not read `new_count` | It does |
| `match_from_before_its_signers_rejoin_permits_no_seal` forged `can_seal` in every role | Only for the leader |
| Three tests of concurrent files had a timeout of 120 s | The default of 30 s. They passed 25 runs on two saturated cores |
| `test_a_quorum_replaces_a_key_whose_thief_copies_the_proof` did not compare the published proof with the thief's | It does |
| No test had `audit verify` refuse a truncated ledger that was synced, or that no reboot followed | `verify_refuses_a_truncation_that_no_power_loss_explains` |
| The checkers' two tests of proofs of expiry were deleted with that exemption | `counts_no_expiry_proof_as_progress` and `test_expiry_proof_is_no_progress` expect a commit gap in the same histories |

## Replaced, because the old test was wrong

- **Four reports of a failed disk before any repair.** A validator that hears no quorum casts no vote, so it may not write. The simultaneous
  repair waits for two reports, and the other tests still require four.
- **`terms_rotate_through_the_validators_nearest_to_a_quorum`** fails at the first seal with the simulator's observation window of 400 ms. A ledger check
  starts 500 ms before the window ends, so up to f Matches of that seal were signed at once, with the default round trip of 300 ms (four of four seeds).
  A node's window is 5 s and has no setting. With it, every round trip in the first seal was within 3 ms of the measured one. The test now checks the first
  seal with that window, and another checks the second seal with the short one. A seal just after a restart was not examined.
- **`pause_of_the_client_is_not_silence`** permitted one ping and nothing else. Since an overdue ping starts a probe instead of a move, that forbids a
  harmless message. With the same pauses it now permits only pings, lets the probe's target answer first, and requires the next request to go to the same validator.
- **`allowances_total_one_window_right_after_an_overload`** required exactly 1 KiB per stream 10 ms after an overload. Allowances are now zero then, which is safer.
  Its replacement limits their sum to one window at every 10 ms of the first second, and still requires 64 KiB each at 2 s.

## Not fully restored

- **The uplink's queue of 5 ms** was 3 ms of lead and a turn of 1 ms. Turns became 3 ms because short ones [cost 20% parity](uplink-scheduler.md),
  and docs/links.md states 6 ms. The limit of 5 ms holds again for senders that take turns of 1 ms. With full turns it is 6.25 ms instead of 7.
- **The first new request under overload.** In 1,748 overloaded seeds below 100,000 it committed within 5 s in all but one. Seed 12,586 took 5.098 s: commits
  resumed after 2.3 s with gaps of at most 1.2 s, and full lanes had refused the request, as L5 permits. So the campaign cannot require that limit of every
  seed. `first_new_request_of_fixed_overloaded_seeds_commits_within_5_s` requires it of the first 50. We tried five scripts for an expected failure, with outages,
  long links and sustained load, and none exceeded 5 s. One seed with a margin of 98 ms would stop failing at the next change of timing. The wait behind a backlog is the open
  [K10](bugs/bug-k10-backlog-after-a-pause.md), which has an expected failure.
- **The model check.** CI gains a second handover of two blocks on two branches (175 s of CPU time), and three views on three branches (41 s).
  Two blocks on three branches take 9 minutes, and stay `#[ignore]`. Pipelined terms at depth 2 [did not finish](safety-kernel.md), and the first abort is still one fixed execution.
