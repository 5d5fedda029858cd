# K905: one timeout covered all pages of a stream

**Found by.** A model-made test on real processes.

**Symptom.** `stream` timed out after 30 s and 16 MiB while data arrived at the link's full rate.

**Cause.** `limit_stall` bounds the bytes that extend a timeout, and `prove_stream` was one read.

**Fix.** A read of several pages or look-ups records each verified one, and `limit_stall` then starts anew. A server cannot cause more steps than the result has full pages.

**Tests.** `each_completed_step_has_its_own_timeout_and_byte_limit`.

**Cost.** None.
