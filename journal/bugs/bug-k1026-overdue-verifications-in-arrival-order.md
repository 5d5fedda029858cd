# K1026: a signature flood made the draws of honest winners fail

**Found by** a model-made comparison of the load simulator with release 0.4.0's, which looked for timeouts that colluders can inflate. It was not run on real processes.

**Symptom.** Two of seven validators fill their lanes with the smallest requests, and then stop leading and voting. On two slow cores, commits paused for up to 6 s. In draw after draw
the voters waited for the data timeout, and most then voted for their own proposals.

**Cause.** A saturated voter verifies a batch only if the statements are late (L4), and only 512 signatures at a time. Those batches waited in one queue, in arrival order. An honest
batch of one request, which its owner had proposed, thus waited for seconds behind the colluders' backlog. The driver's pool shares its time between lanes, but never saw that batch.
Release 0.4.0 has the same queue. We did not trace why it suffered less: the rules of 1470fa63 make no difference.

**Fix.** The queue is a fair one, by lane and by signatures.

| 100 seeds | Gaps over 5 s | Longest gap, s | Seeds with a wait over 5 s | Longest wait, s |
|---|---|---|---|---|
| Release 0.4.0 | 0 | 4.2 | 1 | 5.1 |
| Before | 3 | 6.0 | 10 | 6.8 |
| After | 0 | 3.0 | 0 | 4.8 |

**Tests.** `signature_flood_does_not_delay_the_votes_of_a_draw` has five of the seeds that failed. Two unit tests cover the order of the queue.

**Cost.** While statements are late, a busy lane waits behind quiet ones. With `relayed_chains_with_full_pipeline` the mean of the longest waits of 14 seeds stayed at 3.4 s, and their maximum
went from 4.4 to 4.9 s. The effect at peak load on real processes is unmeasured.
