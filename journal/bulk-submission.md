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

## Rate

The goal is 40,000 rows/s. All figures are for 31 validators on one 32-thread machine, with rows of 550 B of which half belong to
20 trades, or rows of 22 KB. *Paced* means the production default `uplink_mbit_s = 1000`, which gives each lane 2.5 MB/s. A
devnet does not pace, and that hid the largest problem. The first row is an earlier measurement; the others have one or two runs.

| Version | Rows/s | Paced | 22 KB rows, MB/s | Paced |
|---|---|---|---|---|
| Four clients, all at the member's validator | 23,000 to 25,000 | | 22 | |
| 16 validators, chosen by a hash of `trade_id` | 49,000 to 50,000 | 8,300 | 49 | 6 |
| Up to 32; a trade with no row in flight goes to the least loaded client; the client count also follows the bytes | 48,000 to 61,000 | 27,000 to 38,000 | 55 to 61 | 32 |
| **The same, and ordered requests are spared early refusals** | 66,000 to 68,000 (400,000 rows) | 45,000 to 55,000 | 61 to 90 | 41 |

- One lane's owner sends every byte to 30 peers, which limited the first version. Without pacing the others saturate the machine:
  the command takes about 10% of it, mostly to sign.
- A hash puts several busy trades on one lane, which then fills the shared window and is refused.
- An early refusal is meant to move one client at no cost (`skew.md`). An ordered client's later requests are already on their way.
  They use the uplink, are skipped for their missing predecessor, and are resent only when the old validator has answered all.
  The experiment, which gave 53,000 rows/s and the 41 MB/s, exempted ordered requests altogether.
  The code only ignores the first 250 ms of backlog for them, so that
  an overloaded lane still sheds such clients. The cost: while a file is submitted over short links, other requests can wait
  that long on its lanes.
- Wrong guess: that a smaller window would avoid the refusals. 4, 8 and 16 MiB gave 46,000, 21,000 and 33,000 to 38,000 rows/s,
  which is noise from the refusals. 4 MiB would also cap an intercontinental link at 13,000 rows/s.
