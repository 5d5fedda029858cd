# Flaky tests and the duration of CI

## A full disk that its validator never reported

`service_resumes_when_full_disks_have_space` failed three times with one validator silent about its disk. The test signals four validators in
turn. Once two have stopped, the others hear no quorum, so they cast no vote and write nothing. Filling two disks first reproduces it: the
other two logged nothing during 15 submissions, and both reported the failure as soon as the first two had returned.

The product is right: a validator cannot vote without the write that reveals the failure. The test now repairs each disk only after its validator
has reported it, which still requires all four reports, and a second test forces the order. A test in `crates/node` had a related flaw: it relied on
the first seal to cause a write, and that may have committed before the disks fill.

## Repeated runs

| Tests | Conditions | Result |
|---|---|---|
| `crates/node`, unit and cluster tests | Eight runs beside other builds and tests | No failure |
| `end_to_end` | Four runs at a load average near 50 to 100, on 32 threads | No failure |
| `end_to_end` | Two runs while the load average reached 440 | The demo timed out in both. Once, 70 MB of records took over 120 s |
| `end_to_end` | Two threads that other work also used | The demo and the other test with 31 validators under load timed out |

On two threads at a high priority the demo took 52 s. The test that kills all 31 had not ended after 140 s, at `e06d4d9` either, while the other
threads were saturated. It was not run on an idle two-core machine.

The cause of the slow 70 MB is not known: that test then passed eleven times, once beside 30 busy loops
on one thread. Its logs were gone, so a failed cluster test now prints them.

## Duration

CI took 15 to 18 minutes on 32 threads, mostly in waiting for timers, one cluster at a time. Both columns are from a busy machine:

| Step | Before | After | Change |
|---|---|---|---|
| `end_to_end` | 276 to 393 s | 83 s, twice | One cluster per six threads; four were measured |
| System tests | 229 s | 115 s, with the new examples | One worker per eight threads |
| Simulations, crates, clients, installation | In sequence | In parallel from 16 threads | Simulations and the release build run at the lowest priority |

The installation test adds a release build. With built dependencies the whole test took 223 s. On two cores every step still runs alone, so CI takes longer there.

## A liar that was never asked

`an_omitted_version_is_returned_and_becomes_evidence` failed in 27 of 600 contended runs. Its reader leaves the lying home validator if that is not among the first quorum to confirm the head,
so nobody lied. The test now repeats the read until the liar has served a search, and then requires the evidence.
