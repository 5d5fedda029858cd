# K257: a distant Rust client never delivered evidence

**Found by** the model-made client test. At a round trip of 1.6 s, `audit follow` and `evidence submit` timed out, and the liar was not flagged.

**Cause.** Each attempt had a fixed 3 s for a new connection and the call, which take three round trips.

**Fix.** The timeout grows by 3 s in each of the four rounds, and includes three measured handshakes.

**Test.** `an_evidence_submission_reaches_a_distant_validator` fails without the fix.

**Cost.** If fewer than f + 1 validators answer, the call fails later.
