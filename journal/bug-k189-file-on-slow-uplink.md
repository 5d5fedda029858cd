# K189: `submit --file` times out behind a slow uplink (open)

**Found by.** The model-made test of the client fixes.

**Symptom.** With ten validators and 2 Mbit/s, a file of 80 documents of 200 kB ended with "timeout after 30s" after 7
to 9 rows, as with bf8be8d. The link needs 64 s.

**Cause.** By the code, each of up to 32 clients has its own upload window, and allows its own ping 2 Mbit/s, although
all share one link. Each takes its validator for late or silent, and uploads again. A single stream also collapses at 2
Mbit/s, which was not traced.

**Fix.** None. Two attempts failed, and were dropped. A window for the whole file that starts at one document and grows
with timely certificates reached 25 rows, and timed out after 230 s and 57 MB. One that also shrinks with late
certificates had 29 rows after 320 s and 80 MB. So a window alone does not suffice: the timeouts probably must follow
the bytes that the sockets have delivered.

**Test.** `the_first_documents_of_a_file_pass_an_uplink_of_2_mbit_s_within_30_s` in
`crates/cli/src/commands/submit/file/scheduler.rs` is expected to fail. It shows the excess in flight, not the repeated
uploads.
