# K272: an HTTP request with a link got a 503 that no retry could end

**Found by.** A model-made test of the clients, as a lead. No release has it.

**Symptom.** A request whose `after` was a link to a recorded entry got 503 with `Retry-After` until it expired.

**Cause.** A link needs its hint, which has no JSON form. The builder skipped the request as if its predecessor were still to come.

**Fix.** Admission rejects a link without a hint, with 422 over HTTP, and the message names the plain `after`. The check follows the look-up, so a recorded request
still gets its certificate.

**Test.** `a_link_is_rejected_unless_its_request_is_recorded`, which fails without the check.

**Cost.** None.
