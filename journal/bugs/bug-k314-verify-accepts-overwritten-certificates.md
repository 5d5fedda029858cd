# K314: `audit verify` accepted certificates that were overwritten with the head's

**Found by.** The model-made storage test.

**Symptom.** It exited with 0, and `backup` did not replace them. No entry was affected.

**Cause.** The scan took the first copy for the head's own record. So did the check that a source has all certificates of a gap.

**Fix.** The last copy ends the gap, as in recovery (K281). A source fills a gap only if the record after it is in order.

**Test.** Three more edits in `lost_certificates_are_found_and_refilled_from_an_intact_source`, which failed before.

**Cost.** The reported gap extends to the head.
