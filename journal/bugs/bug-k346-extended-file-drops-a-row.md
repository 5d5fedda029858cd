# K346: an extended file lost a further identical row

**Found by.** The model-made review of K335's fix. It is a regression of that fix, and was in no release.

**Symptom.** February repeated January's instalment, and was then extended by a second one. With `existing`, the command matched both to records and exited with 0.

**Cause.** It took the file for a cumulative one unless January had another row in the file's trades. It cannot see January's other trades.

**Fix.** Every repeated row that matches another file's scoped record is refused.

**Test.** `test_a_further_identical_row_of_an_extended_file_is_not_dropped` fails without the fix. `test_a_cumulative_file_matches_scoped_records` required the guess.
It now requires the refusal, and the same positions once the rows have their ids.

**Cost.** A cumulative file needs a `request_id` in each repeated row.
