# K304: two uniform copies of a partly recorded mixed file recorded its rows twice

**Found by.** The model-made test of the fixes of K36.

**Symptom.** A file that mixed line ends was interrupted after 50 of 5,000 rows. Its LF and CRLF copies then ran at once, and the ledger got 9,950 records.

**Cause.** The file had records, so it needed no opening row, but they had the tag of no uniform form. At a tie of the recorded ids, each copy took its own form.

**Fix.** In that state every copy takes the uniform form with the most proven ids, and LF at a tie. That depends neither on the copy nor on `--matching-rows`.

**Test.** `test_all_copies_of_a_partly_recorded_mixed_file_use_the_same_ids`, of which four cases of six failed before.

**Cost.** None.
