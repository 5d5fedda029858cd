# K875: one entry per response stalled a read

**Found by.** A model-made test on real processes.

**Symptom.** A server that sent one true entry per response made `stream` time out, and kept `export` and `audit compare` from ending.

**Cause.** Only a timeline's page had to be full or complete.

**Fix.** A stream's page must be full or reach the first version. `read_range` asks further servers after a short range, and returns the longest of f + 1. It measures against the newest head that it knows, so replayed heads do not excuse one. `audit compare` ends a scan at the third short range. Rejecting every short range was no option: an honest one ends before it spans 32 MiB of empty blocks, and the reader cannot see that from the response.

**Tests.** `a_short_stream_page_is_replaced_by_a_complete_one`, `a_short_range_is_returned_only_if_no_server_has_a_longer_one`. The limit of `audit compare` has no test in the project; it was checked with a proxy on real processes.

**Cost.** A read near the head may ask a second server if the first lags.
