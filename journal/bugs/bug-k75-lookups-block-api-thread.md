# K75: one key's look-ups blocked the API thread

**Found by.** The model-made stress test.

**Symptom.** Look-ups of a 256 KiB document delayed other members' calls by 5 to 20 s.

**Cause.** A look-up of 127 bytes made the API thread read and hash the document, with no budget.

**Fix.** What a reply holds beyond its request is a debt of the caller's member, which is paid as a bulk read whenever
it exceeds 1 MiB. The largest possible reply is charged before the read, so neither concurrent nor cancelled calls
escape. Reserving each reply by itself was rejected: the many small look-ups after a mode switch would each wait behind
the auditors' ranges.

**Test.** `lookups_and_conflicts_of_a_document_are_paced_by_the_read_budget`.

**Cost.** Two uncontended locks per reply. A member's replies wait while it pays its debt.
