# K36: a file with converted line ends was recorded twice

**Found by.** The model-made command test.

**Symptom.** A CSV file of three payments with two-line payloads was submitted, converted from LF to CRLF, and submitted
again. The ledger had six payments.

**Cause.** A row's id hashes the line ends inside its payload, and rows were found only by their ids.

**Fix.** Every row keeps the id that both releases derive, and a file with a multi-line row is matched by recorded text. The new
call `FindRows` lists a digest of the text of each record in the file's trades. A file that mixes line ends carries the label of its LF form.

| Option | Why not |
|---|---|
| Ids of the LF form, the first fix | An earlier release recorded an unchanged CRLF file again (K175), as did this one while the other had rows in flight |
| Look-ups under four kinds of line end, with LF ids for mixed CSV cells, the second and third fix | A mixed payload has too many forms to enumerate, and each exception broke a neighbouring case (K203) |
| The existing timelines | They take f + 1 calls and two round trips for each trade, and download every payload |

**Test.** `test_any_conversion_of_an_interrupted_file_records_each_row_once_and_in_order` in `clients/python/tests/test_released_files.py`
draws the line ends of each line, the format, the conversions and the interruption point, for each release that can begin a file.
`test_a_json_payload_with_mixed_line_ends_is_recognized_after_a_conversion` in `system_tests/test_input.py` was an expected failure.

**Cost.** Such a file needs the trade index of f + 1 validators, which then keep it current for 24 hours. After a long peak the command
can time out, with the index's progress, until that has caught up. Validators read every entry of the file's trades, and the command reads the
file a third time. bf8be8d refuses to resume a file with mixed line ends that this release began, unless it gets `--matching-rows existing`.
60,000 two-line rows in as many trades take 7 to 13 s, against 3 to 10 s before: six alternated runs against four test-build validators on a busy
machine. They took 17 to 88 s until the trade index kept its recent entries sorted and searched its runs by interpolation.

## Rows in flight

A converted copy that ran before the original had any record chose other ids. Four concurrent copies recorded their rows several times, with status 0.

**Fix.** A block rule. An `after` may be an *exclusion*: the hash of up to eight hinted ids, of which at most one is recorded with that `after`. The index
already holds each entry's link hash, so no stored format changes. A file without a record first submits one row with the exclusion of that row's ids in
all four forms. A copy that loses finds the winner's record, and continues with the winner's ids.

| Option | Why not |
|---|---|
| LF ids for new files, or only for their first row | K175 again: 0.2.0 records an unchanged file twice, with no race |
| A block rule that compares payloads without line ends | One file, or two Base64 rows, may hold both forms as two events. It also misses scoped ids |
| A marker entry per file | Subscribers would get records that nobody submitted |
| A second index key, or a table of labels | New stored state for every client key to fill, and it does not give a copy the ids of a mixed file |
| A register in the validators' memory | A restart forgets it, while the lanes keep the rows |

**Test.** `test_concurrent_copies_with_other_line_ends_record_each_row_once`, of which five cases of six failed before, and
`test_the_opening_row_excludes_its_ids_in_every_converted_copy`, which failed too. `an_exclusion_admits_one_of_its_ids_with_any_hints` forces the order in the builder.

**Cost.** A new file with a multi-line row takes one more commit, one more upload of its opening row, and a second look-up after its last row. 0.2.0 resumes it only with
`--matching-rows existing`. An exclusion costs a build eight look-ups, so a block checks at most 32 per member.

## A mixed file of 0.2.0

Its label hashes line ends that a conversion has removed, so the copy took its records for another file's.

**Fix.** The records show their own line ends. The command combines them with each uniform form of the remaining rows, and resumes if that gives a recorded label.
If not, `new` is refused for a row that an earlier release recorded with other line ends, unless that file has a row which this one lacks. Labels of 0.3.0 carry
a marker, so its files cause no such refusal.

**Test.** `test_a_converted_file_that_mixed_line_ends_resumes` (11 cases of 12 failed before) replaces the expected failure of that case, and a test that required
the refusal of the same file. `test_a_converted_file_whose_unrecorded_rows_mixed_line_ends_is_refused` has the assertions of the latter, for a file that is still ambiguous.

## Still open

- *The rows in flight are of an earlier release, or of a file that mixes line ends, or the copy has another opening row.* A released request excludes nothing, and a
  copy cannot derive the ids of line ends that it has lost. Only ids without line ends would merge them, which is K175 or K203. The command now looks the rows up again at its
  end, and exits with 1 if it finds both records (`test_a_row_that_two_copies_have_recorded_is_reported`). It cannot see a later commit. The expected failure is in
  `test_a_row_that_commits_after_the_rerun_is_not_recorded_twice`.
- *The conversion changed no row that 0.2.0 had recorded, and the copy runs with `--matching-rows new`.* The ledger and the input then differ from those of
  last month's file and this month's only in a hash of lost bytes. One needs the rows recorded, and the other does not. A refusal would end the documented
  use of `new` for every multi-line file that repeats a row of 0.2.0. Without the option the copy is refused. The expected failure is in
  `test_a_converted_file_whose_unrecorded_rows_mixed_line_ends_is_refused`.
