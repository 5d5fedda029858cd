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

**Still open.** Two cases, which `docs/bulk.md` names:

- *A converted copy runs while the original has rows in flight.* Only equal ids can merge two requests in flight. The released ids of the LF
  and CRLF forms differ, so no id equals both that of an earlier release's run and that of the copy. The unchanged file needs no conversion
  and no race, so it has priority. The expected failure is in `test_a_row_that_commits_after_the_rerun_is_not_recorded_twice`.
- *bf8be8d recorded only rows with one kind of line end from a file that mixes them, and the copy runs with `--matching-rows new`.* The ledger
  then looks as it does after last month's file, for which `new` exists. Without the option the copy is refused. The expected failure is in
  `test_a_file_whose_payloads_differ_in_line_ends_resumes_after_a_conversion`.
