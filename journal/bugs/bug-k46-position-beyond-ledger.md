# K46: `audit compare` and `timeline` vouched for positions beyond the ledger

**Found by** the model-made command test.

**Symptom.** With `--start-position 1000000` on a ledger of six entries, both printed that position as covered.

**Cause.** Both raised the end of the range to its start, and printed the end.

**Fix.** `audit compare` refuses such a start, as `export` does, and calls a validator complete only if its head reaches the
end. `timeline` prints at most the certified entry count, as it does with `--from`. The API and the SDKs still return an empty
page that ends at its start, because a caller resumes from that end.

**Test.** `test_no_command_vouches_for_a_position_beyond_the_ledger` fails on bf8be8d.

**Cost.** None.
