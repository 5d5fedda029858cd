# K102: concurrent files of one key blocked one another

**Found by.** The model-made command test.

**Symptom.** 16 of 20 concurrent runs of `submit --file` timed out on four healthy validators.

**Cause.** Each run held up to five connections per validator until its last row, and a key has 32.

**Fix.** The streams of a run share one connection per validator. The 20 runs then finished in 6 s.

**Test.** `clones_with_other_homes_share_one_connection_per_validator` in `crates/node/src/api/tests/client_connections.rs`. With a pool for each clone it fails, with 16 connections.

**Cost.** With fewer than 32 validators, up to four streams share the TLS work of one connection. This was not measured.
