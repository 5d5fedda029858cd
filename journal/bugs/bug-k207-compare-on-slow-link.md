# K207: `audit compare` failed, or took three times too long, on a slow link

**Found by** the model-made test of the commands, as a lead.

**Symptom.** For one entry of 200 KB on 31 validators, it downloaded 19 MB in 80 s at 2 Mbit/s. At 0.8 Mbit/s it reported that no validator answered.

**Cause.** The check for a fork read the last entry twice more per validator. And 31 concurrent reads each got less than the 4 KiB/s that
extend a timeout.

**Fix.** The check uses the roots of the ranges that were read, and reads again only where those differ. Validators that have failed are read
four at a time. The two cases now take 27 s and 6.5 MB, and 98 s and 9.5 MB. One download per validator remains, because the command
checks the bytes that each one serves.

**Tests.** `test_compare_downloads_an_entry_once_from_each_validator` and `test_compare_completes_on_a_link_with_less_than_4_kib_s_per_validator`.
Both fail without the fix.

**Cost.** With more than four hanging validators, their retries take longer.
