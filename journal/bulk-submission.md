# Request ids for rows of a file

**Problem.** `submit --file` must record nothing twice when it is run again, and most files have no id column.

| Option | Why not, or why |
|---|---|
| A progress file beside the input | Lost with the machine, stale after an edit, and wrong for rows in flight at a crash |
| Id from the file's hash and the row's index | Correcting or appending one row changes every id, so the second run duplicates all earlier rows. A duplicate payment release cannot be undone |
| Id from the path and the line | Tomorrow's file of the same name conflicts on every line |
| **Id from the row's content and its repetition count** | Survives edits, reordering and a change between CSV and JSON Lines |

The cost of the choice: a row that is byte for byte that of an earlier file is taken as the same record. The summary counts
such rows, and a `request_id` column overrides it. These ids are not increasing, so each costs the validators an index look-up.

The file is read twice, so that a bad last row is found before the first is sent. Rows are spread over several ordered
clients by `trade_id`: one stream holds 4,096 requests, and a trade's events must keep their order across a failover.

The `csv` crate was the first choice. It accepts a quote that is never closed and returns the rest of the file as one cell,
which would be recorded as a payload, so the parser is our own and strict. Of 69 re-saved variants of two sample files, none
was misread; those that changed a payload's bytes were recorded with those bytes.

**Rate.** With four clients that all used the member's own validator, 31 validators on one machine certified 23,000 to 25,000
rows/s, below the goal of 40,000. The command used 1.3 to 1.5 cores, and files of 22 KB rows ran at 22 to 25 MB/s, as did the Python
SDK at 18 MB/s. That points at the one lane, whose owner sends every byte to 30 peers. A large file now uses up to 16 validators.
That version has not been timed.
