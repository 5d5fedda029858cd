# K35: a governance entry was reported as expired, and then committed

**Found by** the model-made history and client tests.

**Symptom.** A partition or a disk stall spanned `expires_at`. The command printed "expired without being recorded", and the
block that held the entry committed afterwards.

**Cause.** Validators reject an expired request by their own clocks. The SDK took f + 1 such rejections as final, and
ignored both the head and the failure of the look-up that followed.

**Fix.** An expiry needs f + 1 reports of absence at a certified head later than `expires_at` (R3), as for records. The other
outcomes had the same gap:

- A rejection counts only from validators at the latest head, and needs a successful look-up there. A lagging validator
  rejects a new governance key, and "expired" no longer counts toward the f + 1.
- A refused token ends the submission only if a quorum refuses it. Before, one validator could end it.
- A conflict is returned. Before, it was retried without end.

A rejection cannot be final before the expiry, which for a signed file is up to 30 days away. So the command states that limit.

**Test.** `expiry_is_reported_only_at_a_head_later_than_expires_at`, which fails if the look-up ignores `expires_at`.

**Cost.** A rejection takes a second round and two linearizable reads. Without a quorum the command waits for its timeout.
