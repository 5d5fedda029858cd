# K151: `submit --file` took its own rows for another file's

**Found by.** The model-made client test.

**Symptom.** Another system recorded a row with a `request_id` between the look-up and the upload. The command, and every
rerun, then reported the later rows as "from a file that cannot be identified".

**Cause.** The next row named that id in `after`, and the recorded copy did not lead to the file's label.

**Fix.** A row without a `request_id` never names one that has it. It names the label, and is sent once the earlier rows of
its trade are certified.

**Test.** `test_a_row_never_depends_on_an_id_of_another_trade_or_submitter` in `clients/python/tests/test_ordering.py`, which
fails without the fix.

**Cost.** One commit wherever a trade changes from a row with an id to one without.

**Later change.** The links of [K150](bug-k150-concurrent-row-order.md) ended the wait: a row commits only behind this file's copy of its
predecessor. The test now requires that link.
