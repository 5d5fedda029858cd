# K950: one in 256 retries of a rejection of release 0.4.0 was a conflict

**Found by.** A model-made test of [K680](bug-k680-rejected-retry-ignores-plaintext.md)'s first fix, which introduced it.

**Cause.** An arbitrary `expires_at` had the content tag's marker of 8 bits once in 256 cases.

**First fix.** A tag counted only if the entry was recorded at least 320 s before its expiry, which left the clients with a longer lifetime. No exact fix existed beside a tag: the same entry arises
from a tagged request with other content and from an untagged one with this content.

**Fix.** The tag is deleted, so no comparison reads `expires_at`. K680's test covers it.
