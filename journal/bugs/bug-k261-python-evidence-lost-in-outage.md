# K261: Python dropped evidence after an outage of over 60 s

**Found by** the model-made client test. After an outage of 70 s, the liar was not flagged.

**Cause.** The retries covered 60 s. K225 had extended only those of the Rust SDK.

**Fix.** They cover the same 10 minutes.

**Test.** `test_evidence_outlasts_an_outage_of_nine_minutes`.

**Cost.** Evidence that validators reject is repeated for that long too, every 10 s.
