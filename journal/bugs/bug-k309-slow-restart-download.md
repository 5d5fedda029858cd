# K309: commits that needed a restarted validator resumed after over 5 s (reduced)

**Found by.** The model-made test of the catch-up fixes. It is a regression of K9's fix, after which a start closes its gap only by a download.

**Symptom.** If the f nearest peers hung just after the start, commits stopped for 5.8 to 8.5 s in 10 of 10 restarts. If f had hung before it,
at a round trip of 350 ms, they stopped for over 5 s in 14 of 15.

**Cause.** The download first waited 300 ms for the live path, whose fetches were paused. Hung peers then stayed sources for 2.5 s, and a
range kept the sources of its start, so each could cost a timeout of 2 s.

**Fix.** A validator that does not vote downloads at once. A peer that has missed a heartbeat is no source while f + 1 others remain, and
each request for a chunk uses the current sources. Sorting the late peers last, without that last change, left 4 of 10 restarts at about 6 s.

The second case then still took a median of 4.8 s, and 4.4 s before K9's fix. That part stays open. We let a starting validator that the quorum needs
also fetch a gap of up to 128 blocks, which gave a median of 4.0 s in 12 restarts. We undid that, because it doubled the time on a slow downlink (K318).

**Test.** `download_of_a_start_begins_at_once_and_drops_a_silent_source` covers the first two changes. With real processes on a busy machine, the first case took
0.7 to 3.9 s in 13 of 15 restarts, and 5.0 and 5.8 s in the others, which we did not trace. Ten later ones took at most 2.1 s. The second took
4.5 to 4.9 s in four restarts. Before K9's fix, 2 of 8 exceeded 5 s.

`test_commits_resume_within_5_s_of_a_restart_beside_a_hung_validator` is the expected failure of the second case. Emulated links lack TCP's handshake and slow
start, and took 2.7 to 4.2 s at 350 ms. So it uses a round trip of 1 s, at which the six remaining sequential round trips exceed the limit on any machine: 6.1 to 7.6 s in
ten runs, against about 2 s for a commit without a restart. Without its gap of 1 MB they took 5.5 to 6.2 s, so it mainly measures the links, the start-up query and the commit.

**Cost.** None known.

## The round trips, traced

A model-made trace of that test's messages, in round trips:

| Step | Before | Now |
|---|---|---|
| The next dial, TLS and the hello | 1.1 | 1.1 |
| The first range of 512 KiB. The start-up query runs beside it | 1 | 1 |
| The rest of the gap of 1 MB | 1 | 1 |
| The fetch of the pending batch, which a download pauses. No timer runs until a quorum holds it | 1 | 0 |
| Nullify votes, proposals, notarize votes and finalize votes | 2 | 2 |

**So a start-up query inside the handshake would gain nothing,** and we did not build it: the first range takes the same round trip.

**Fix.** An owner now sends a peer that connects its oldest uncommitted batches, up to 16 KiB, unless a quorum is healthy without that peer.
`starting_validator_that_a_quorum_needs_gets_the_pending_batch_without_a_fetch` takes 3.2 to 3.5 simulated round trips. It takes 4.2 without this change and K139's, and 3.7 with only that one.
The cost is up to 16 KiB from each owner for each connection, only while no quorum is healthy.

**What remains.** A validator must download its gap before it votes, and that takes a time that grows with the gap. Connection, download and commit depend on each other,
so some round trip and some gap exceed any limit. At 1 s and 1 MB they took 5.2 and 5.7 s, against 6.2 s before. That is too near the limit for a strict
expected failure, so the test now has 1.2 s, at which two runs took 6.2 and 9.5 s. A first range of 1 MiB would pass it at 1 s, and would fail at a gap of 1.1 MB. With real TCP, slow start takes that round trip in any case.

**A regression of the resend,** which CI found: a validator that was told of a connection to its own index sent its batches to itself, and four campaign tests failed. It now excludes itself.
