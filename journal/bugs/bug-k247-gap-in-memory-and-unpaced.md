# K247: a certificate gap was fetched into memory, and copied at full speed

**Found by** the model-made server test. The first part is a regression of K218's fix.

**Symptom.** All ledgers were lost, and the only backup lacked 95% of its certificates. Each restored validator took 1.9 GiB for a ledger
of 620 MB. `backup --max-mb-s 20` copied 196 MiB of such a gap in 0.9 s.

**Cause.** A missing certificate was fetched with the entries up to the peer's next certificate. A copy was paced only at certificates.

**Fix.** That repair fetches only the range header. It takes each certificate's offset from the tables, once the segments confirm it, and
otherwise fetches the entries as before. The scan reports its progress after every block.

**Test.** `the_entries_of_a_gap_that_the_peers_share_are_not_fetched` and `a_copy_reports_its_progress_within_a_gap` fail without their fixes.
With 310 MB, the restored validators' peak fell from 1,227 to 228 MiB.

**Second part.** A served range still ended at a certificate. If every peer had the gap, catch-up held it in memory, and by reading no
peer served one of over 1 GiB or 12 MiB of block headers.

A source now cuts a range where the next certificate is 64 blocks and 64 MiB away, and attaches that certificate. The receiver proves the
cut backward along the hash chain with the new `Ancestors` query, and keeps one hash per 512 blocks. So one honest source suffices, which
f + 1 matching claims would not allow. It first compares f + 1 offers, and prefers one that ends at a certificate.

The ledger's head always has a certificate, so such blocks are staged: up to 64 MiB in memory, and then in an unnamed file. At the certificate they
move to the segments, and the instance restarts, so that recovery indexes them as it does for a restore. Writing them to the segments at once would
have raced with commits and checks, and made a crash look like damage. Repairs use the same ranges, and keep the ledger's own certificates beyond them.

**Tests.** `a_range_within_a_gap_has_about_the_requested_length` was the expected failure. `catch_up/tests/certificate_gaps.rs` and
`tests/ledger/certificate_gaps.rs` cover the download, a forged cut, forged ancestors, concurrent commits, shorter sources and repairs.
On four processes with a gap of 300 MB, the peak of an empty validator fell from 585 to 349 MiB. No gap of over 1 GiB was run.

**Cost.** A change of validator protocol 3. One restart of the instance per long gap; a restart before it repeats the gap's download. A follower
of 0.2.0 cannot pass a gap of over 1 GiB. A check still reads from each segment of a gap to its end, so its time is quadratic in the gap.
