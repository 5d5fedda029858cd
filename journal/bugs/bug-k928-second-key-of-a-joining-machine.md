# K928: a joining machine did not vote with another key than that of `init --join`

**Found by.** A model-made test on real processes. It was a regression of the fix of [K802](bug-k802-wrong-key-loses-vote-log.md).

**Symptom.** The approved key is in `next-validator.key`, and `validator.key` holds one that no set has had. The process kept following, and warned twice a second.

**Cause.** `check_retired_key` refused every `validator.key` that was no earlier key of the member. That stops swapped key files, and an editor's key with a forged vote log.

**Fix.** A key that no set has had is replaced if the files are its own: `owner-public-key` or the ledger's key id names it. Swapped files fail that test. Its secret is never kept, and authenticates only an empty
vote log, since that key has never voted. An editor thus gains what `init` with the same key does, which D3 detects.

**Tests.** `test_a_joining_machine_votes_with_its_next_key`, the former expected failure, and `key_that_no_set_has_had_authenticates_only_an_empty_log`.

**Cost.** None.

**K955, a regression of this fix,** which a model-made test found. Release 0.4.0 had voted under the secret of such a key, which stayed in a read-only `validator.key`. The upgrade lost that log, and the second start was refused.
A secret that the approved key has wrapped is now trusted, and the key's signature in `key-succession` shows that it was the directory's
(`log_that_release_0_4_0_has_kept_under_an_unmoved_key_of_no_set_is_intact_at_each_start`).
