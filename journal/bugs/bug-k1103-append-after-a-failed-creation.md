# K1103: before protocol 6, an append creates a stream after its client's creation has failed

**Open. Found by** a model-made test of the Python SDK on a ledger of protocol 5.

**Symptom.** A record with `may_create` is rejected for another of its streams, or refused for an unknown writer. A later update of that name without the flag, by the same client,
is certified and creates the stream. A mistyped transfer is affected only if that client has asked to create the mistyped name. The gateway refused the same sequence, and protocol 6 rejects it.

**Cause.** `CreationGuard::note_creations` counts a name as known from the call on, so that appends can be pipelined, and no failure removes it.

**Why it is open.** A fix must follow every end of a call, in batches and in ordered mode, for a guard that the activation ends.

**Test.** `test_no_append_creates_a_stream_after_a_rejected_creation`, an expected failure.
