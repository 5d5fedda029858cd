# K296: certificates that the source lacked counted as a disk failure and as damage

**Found by.** A model-made review of K247's fix.

**Symptom.** After catch-up through a long gap, a healthy validator logged "stopped voting after a disk failure", and recorded damage.
A restore from a backup with such a gap recorded it too.

**Cause.** The planned reopening was an untyped I/O error, and the records that it left for the certificates were zeros, like lost ones.

**Fix.** The reopening has its own error type, which the ledger records before it closes its files, so every thread receives it. The records
are placeholders with a MAC under the storage key. A check fetches them as before, and reports nothing. An editor cannot forge one.
By reading, storing a gap for over 10 s also failed `/healthz`, so each of its file operations now counts as one step.

**Test.** `certificates_that_the_source_lacked_are_no_damage`, which failed before.
`a_gap_is_imported_in_parts_and_its_certificates_are_fetched_later` checks the error type, and
`a_gap_of_all_sources_is_downloaded_in_ranges_of_the_requested_length` the liveness probe.

**Cost.** One more kind of record in ledger format 3. Placeholders that a key rotation found unresolved counted as damage until K327.
