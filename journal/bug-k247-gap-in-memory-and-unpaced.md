# K247: a certificate gap was fetched into memory, and copied at full speed

**Found by** the model-made server test. The first part is a regression of K218's fix.

**Symptom.** All ledgers were lost, and the only backup lacked 95% of its certificates. Each restored validator took 1.9 GiB for a ledger
of 620 MB. `backup --max-mb-s 20` copied 196 MiB of such a gap in 0.9 s.

**Cause.** A missing certificate was fetched with the entries up to the peer's next certificate. A copy was paced only at certificates.

**Fix.** That repair fetches only the range header. It takes each certificate's offset from the tables, once the segments confirm it, and
otherwise fetches the entries as before. The scan reports its progress after every block.

**Test.** `the_entries_of_a_gap_that_the_peers_share_are_not_fetched` and `a_copy_reports_its_progress_within_a_gap` fail without their fixes.
With 310 MB, the restored validators' peak fell from 1,227 to 228 MiB.

**What remains.** A served range still ends at a certificate. If every peer has the gap, catch-up holds it in memory. By reading, no peer
serves one of over 1 GiB or 12 MiB of block headers, so catch-up and this repair wait for ever, and optimistic mode does not return. A fix needs
ranges that are verified backward along the hash chain, which is a new protocol, and was not tried.
`a_range_within_a_gap_has_about_the_requested_length` is its expected failure.

**Cost.** None.
