# K1007: a small import timed out on a slow link

**Found by.** A model-made test of an attempted fix of [L1](bug-l1-earlier-import-recorded-twice.md), which introduced it.

**Symptom.** At 2 Mbit/s, a new import of 8 rows of 30 bytes failed after 30 s, and so did each rerun. Each row had three lines, and each trade already held 1 MB of documents.

**Cause.** The command first read those trades' timelines concurrently, and no page ended within the timeout.

**Fix.** The search is undone. It stopped plain imports, whereas L1 needs a converted copy of a file of release 0.3.0 in which every row mixes line ends.

**Test.** `test_a_new_import_downloads_no_earlier_record_of_its_trade` in `system_tests/test_import_reruns.py`, which fails with the search.

**Cost.** That case of L1 stays open.
