# K1051: the mirror skipped records if its table was filled for another member

**Found by** a model-made review of release 0.5.0.

**Cause.** The mirror resumed after the table's highest position, whatever had filled the table. A table of another ledger had the same effect.

**Fix.** Each row has the column `member`, and another member is refused. An event is stored only if the table's next row is absent, or is that event. This one rule covers two more cases:

- A table of an earlier release gets the column, with nulls. The mirror resumes after the last row that has a member, so it compares each old row with the member's records, and labels it. That also finds
  a table that has already skipped records. Nothing is written after a difference.
- Each connection resumes before the last row, which so is compared with the ledger's record. That finds a table of another ledger.

Two mirrors could both find the table empty, so the first row is written under an advisory lock of its transaction. Later rows take none: a paused backend that held it would stop all mirrors.

| Option | Verdict |
|---|---|
| A second table with one row | `TRUNCATE mirror`, or a restore of one table, separates it from the rows |
| The table's comment | Users write comments, and `TRUNCATE` keeps it |
| An old table belongs to the first member that starts | That is the bug, once more |
| Compare only the last row of an old table | It accepts a table that has skipped records |

**Tests.** Six in `system_tests/test_shared_database.py`, which all fail without the fix.

**Cost.** One name per row. An old table is read from the ledger and updated once, before new records arrive.
