# K183: an outage that had ended delayed the repetition of catch-up requests

**Found by** the model-made review of the fix for K70, by reading.

**Cause.** Responses that an outage had delayed raised the hedge delay for a minute. A request to a source that hung
afterwards was not repeated for that long.

**Fix.** Past latencies count only for 4 s after the latest response. A latency that two requests reached without overlapping
shows a slow link, and adds four times itself to that time.

**Test.** `only_successive_slow_responses_keep_the_hedge_delay_raised` fails without the fix.

**Cost.** By reading, on a link with over 4 s between responses the second round of requests can be repeated at up to f + 1
sources, as the first already could.
