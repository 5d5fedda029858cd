# K56: `follow` yielded a head below a linearizable read

**Found by.** The model-made client test.

**Symptom.** With the home validator cut off, `get_latest_head` covered 7 entries, and the next `follow(None)` yielded a head
with 2.

**Cause.** The Rust follower ignored the reader's minimum height.

**Fix.** It skips heads below that height, also those that an open stream has buffered. It leaves a source that serves
entries under a head below the minimum at the stream's creation. The Python SDK's streams yield no heads.

**Test.** `follower_yields_no_head_below_a_linearizable_read` in `crates/node/src/api/tests/reads.rs`, which fails without
the fix.

**Cost.** If the preferred validator is cut off, the first head takes the 2 s after which a follower compares validators.
