# K45: `audit follow` accepted a ledger that had lost verified entries

**Found by** the model-made command test.

**Symptom.** After all validators had lost their data, `--once` printed "verified 21 entries" for a ledger of two.

**Cause.** The linearizable head was never compared with the saved length, and a validator without the last verified entry
counted as lagging.

**Fix.** A linearizable head below the verified length is an error, at the start of `--once` and in every cross-check. If
`--once` finds no new entry, it must read the saved root from a validator; before, it also succeeded if every cross-check
failed. A failed run no longer prints the saved state as its result.

**Test.** `test_follow_fails_if_the_ledger_has_lost_verified_entries`, with and without `--once`. It fails on bf8be8d.

**Cost.** One linearizable read every 5 s.
