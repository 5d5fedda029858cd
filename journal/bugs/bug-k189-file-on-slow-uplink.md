# K189: `submit --file` times out behind a slow uplink

**Found by.** The model-made test of the client fixes.

**Symptom.** With ten validators and 2 Mbit/s, a file of 80 documents of 200 kB ended with "timeout after 30s" after 7
to 9 rows, as with bf8be8d. The link needs 64 s.

**Cause.** The command handed two lane quotas to up to 32 clients at once, although all share one link. Each took its validator for late
or silent, and uploaded again.

**Fix.** One window for the file starts at 64 KiB, and follows the rate at which certificates arrive with 0.5 s of queueing. Below 1 MiB,
documents go to one client in sequence, so that each certificate shows progress. The clients' timeouts allow for the documents of that
window. The look-ups before the submission have such a window too.

The file now takes 68 s and 17 MB, in 80 trades or in one, where bf8be8d took 178 s and 45 MB.
Half of it takes 68 s at 1 Mbit/s. These single runs limit only the command's packets.
The finder's script also limits the validators' calls to each other, which send 130 kB/s on average, and more as the ledger grows. It passes at
4 Mbit/s in 51 s. At 2 Mbit/s the command no longer times out, but the script ends it after 320 s with 50 rows.

That failure is the script's. Its filter selects every packet to an API port, so the client's 2 Mbit/s also carry the calls and TCP acknowledgements of all ten validators,
each of which reads a random range from a peer every second (T4). No client's uplink carries those. In a further pair of runs, the original ended with 36 rows after its class had
carried 80 MB, all that fits in 320 s. With a filter for only the command's packets, the file took 68 s and 17 MB, while the validators sent 7.9 MB to API ports.

Three attempts with only a window failed, the last with 48 rows after 320 s: a trace of the sockets showed two or three concurrent
uploads, of which none completed before its timeout. Not counting a look-up's answer as timely made `backlog_behind_a_slow_uplink_drains`
fail, and was dropped.

**Test.** `test_a_file_of_documents_is_not_uploaded_repeatedly` in `clients/python/tests/test_slow_uplink.py`, and
`the_first_documents_of_a_file_pass_an_uplink_of_2_mbit_s_within_30_s` in `scheduler.rs`, which was an expected failure.

**Cost.** A file needs several commits to reach its full rate. With documents of 200 kB the response timeout is 4.4 s instead of 1.2 s, so
the command leaves a failed validator later. Progress is measured in whole rows, so far below 1 Mbit/s a document can still be uploaded twice.
