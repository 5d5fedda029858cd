# K874: forged votes of a cached header passed an audit

**Found by.** A model-made test on real processes.

**Symptom.** A validator signed receipts for heads with invalid votes whenever the reader knew the header, and `audit compare` approved it.

**Cause.** The cache of heads is keyed by the header, and ignored the served votes.

**Fix.** A head under a receipt is verified unless its votes equal the cached ones. Other valid votes are cached by the head's hash.

**Tests.** `forged_votes_of_a_cached_header_become_evidence`.

**Cost.** One verification per distinct certificate of a header, instead of one per header.
