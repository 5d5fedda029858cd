# K950: one in 256 retries of a rejection of release 0.4.0 was a conflict

**Found by.** A model-made test of [K680](bug-k680-rejected-retry-ignores-plaintext.md)'s fix, which introduced it.

**Cause.** An arbitrary `expires_at` has the marker of 8 bits once in 256 cases.

**Fix.** A tag counts only if the entry was recorded at least 320 s before its expiry, which the default lifetime of 0.4.0 excludes. A tagged request expires 60 s later for
that. The old rate remains for a 0.4.0 client whose lifetime was raised above 320 s.

**No exact fix exists beside a tag.** A client of 0.4.0 with a long lifetime can sign any `expires_at`, and all other fields of its envelope can equal those of a new client. So the same entry arises from a tagged request with
other content and from an untagged one with this content. Calling it a rejection is K680, and calling it a conflict is this bug. Each bit that moves from the tag to the marker halves one and doubles the other.

**Test.** `a_tag_never_excludes_its_content_and_excludes_nearly_all_other` has 10,000 such requests. `an_untagged_request_with_a_long_lifetime_excludes_no_content` is the expected failure.

**Cost.** 60 s more until an encrypted update expires. One that waits over 40 s before its rejection may be compared by its length only.
