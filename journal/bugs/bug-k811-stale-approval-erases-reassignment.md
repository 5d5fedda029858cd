# K811, K813: a reassignment was approved without an effect

**Found by** a model-made test on real processes.

**Symptom.** The last approval of an outdated proposal erased a valid reassignment, and the dispossessed bank transferred the title (K811).
The reassignment of a stream with no record succeeded, and never applied (K813).

**Cause.** The registry keeps one grant per stream, and every last approval replaced it. Whether a grant applies was decided only at the stream's next update.

**Fix.** From protocol 5, the builder looks the stream up at the last approval, and skips that unless the grant takes effect (G8). So the one slot only ever
gets a grant that applies.

**Test.** `crates/ledger/tests/ledger/protocols.rs`: `from_protocol_5_a_stale_approval_is_refused_and_keeps_the_valid_reassignment`,
`from_protocol_5_the_reassignment_of_an_absent_stream_is_refused`, and the seeded `each_recorded_reassignment_decides_the_next_writer`.

**Cost.** One index look-up per executed reassignment. A quorum cannot reserve a stream that has no record. A reassignment that protocol 4 erased stays erased.

**Rejected.** Keeping every grant changes the checkpoint's format, and would still record approvals that do nothing. Refusing the proposal too would forbid
one for a version that the stream is about to reach.
