# K318: fetches at a start duplicated the download on a slow downlink

**Found by.** The model-made test of the consensus fixes. It is a regression of the second fix of K309, and was in no release.

**Symptom.** With f validators down, another restarted 4 MB behind on a downlink of 10 Mbit/s. Commits resumed after 6.0 to 8.6 s
instead of 4.1 to 5.0 s, and it received up to 10.2 MB.

**Cause.** A starting validator that the quorum needed fetched its gap beside the download. Time and block count bounded the
fetches, but their size did not, and the queued answers shared the link with the download.

**Fix.** That change is reverted. A fetch names batches and not their sizes, so we found no small rule that bounds the bytes.

**Test.** `start_fetches_no_batch_of_its_gap_even_if_the_quorum_needs_it`. With real processes, four restarts took 4.0 to 4.3 s and
received 4.3 MB each.

**Cost.** At a round trip of 350 ms, the median of such a restart with a small gap is 4.8 s again instead of 4.0 s (K309).
