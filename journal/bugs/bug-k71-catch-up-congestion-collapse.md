# K71: catch-up requested the same bytes again and imported nothing

**Found.** By the model-made core test: no block in 130 s for a gap of 40 MB at 15 Mbit/s.

**Cause.** The first window of 16 MiB timed out as a whole, late chunks were discarded, and one failed chunk discarded
its range. The live path also fetched the same blocks repeatedly.

**Fix.** Chunks follow the rule of K70, and the window starts at f + 1 chunks, at least 4. A closed connection fails its
requests at once. A follower's calls no longer have the SDK's timeout of 20 s.

**Test.** That of K70, and `test_a_validator_catches_up_although_each_chunk_is_overdue`. With four validators, a round
trip of 300 ms and gaps beyond the live path, 13 MB took 69 s at 2 Mbit/s, 32 MB took 40 s at 8 Mbit/s, and 42 MB took
10 s at 50 Mbit/s. A replica of 13 validators received 10.9 MB for 10.1 MB at 2 Mbit/s.

The original case took 55 to 65 s with these changes, because the live path still fetched about 140 MB. Since the core
sends no duplicate batches, it takes 33 s, with 34 MB of fetches.

**Cost.** Up to three more round trips until the window is fully open. Three ranges are now buffered instead of five,
which bounds memory behind a slow import. The peak rate was not measured again.
