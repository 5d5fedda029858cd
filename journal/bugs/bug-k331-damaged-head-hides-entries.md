# K331: a damaged `head` hid certified entries from offline readers

**Found by.** The model-made operator test.

**Symptom.** `backup`, `audit verify` and `--from` omitted the entries after the last sparse certificate, with exit status 0.

**Cause.** The scanner skipped a corrupt record, and never read beyond the remaining certificates.

**Fix.** A scan fails if `head` is missing or damaged and intact blocks with entries follow. A restore of a snapshot counts them as omitted.
A `head` that is cut at a record boundary still passes, because an interrupted commit leaves the same. No fix was tried: refusing that state would fail
the backup of a running or killed validator. `head_file_truncated_at_a_record_boundary_hides_no_entries` is expected to fail.

**Test.** `damaged_head_file_fails_a_scan_only_if_it_hides_entries`.

**Cost.** After a power loss that tears `head`, those commands fail until the next start.
