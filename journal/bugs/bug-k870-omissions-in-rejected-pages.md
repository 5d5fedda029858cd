# K870: a signed omission in a malformed page was not flagged

**Found by.** A model-made test on real processes.

**Symptom.** A validator signed a stream's page without one version, or a timeline with another trade's record. The result was right, but nobody was flagged.

**Cause.** Three reads each collected receipts for themselves, and only from responses that they had accepted.

**Fix.** `SearchReceipts` is a parameter of the verification of every page, and gets the receipt before the page is judged. Each read compares the receipts with its result. The repeated read of outdated evidence does the same.

**Tests.** `an_omission_in_a_malformed_stream_page_becomes_evidence`, `a_substitution_in_a_timeline_becomes_evidence`.

**Cost.** None. A page that only adds a foreign record is rejected, but no kind of evidence covers it. An omission outside the page that the read returns is not seen.
