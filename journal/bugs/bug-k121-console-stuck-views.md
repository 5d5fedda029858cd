# K121: the console kept errors after an outage

**Found by.** The model-made console test.

**Symptom.** A failed read was never repeated, the search did not work on a page that was opened during an outage, and
paging and the back button misbehaved.

**Cause.** Reads ran once per change of the address, and the handlers were installed only after the first overview.

**Fix.** Each successful overview repeats the reads that failed for a transient cause, and the handlers are installed at
once. The paging buttons keep their space and pass the focus on. Results have their time. The banner appears only when
the shown state is 4 s old. Closing an entry leaves its history item.

**Test.** In Chromium: `test_failed_reads_are_repeated` and `test_paging_and_closing_an_entry_keep_the_view`.

**Cost.** An outage is shown up to 3 s later.
