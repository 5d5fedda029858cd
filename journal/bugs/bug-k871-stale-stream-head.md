# K871: one validator chose the head of a stale stream read

**Found by.** A model-made test on real processes.

**Symptom.** With `--allow-stale`, a replayed head made a stream not exist.

**Cause.** `read_stream_status` took its end from `get_head`, one server's answer.

**Fix.** It takes the highest head of f + 1 validators.

**Tests.** `a_replayed_head_hides_no_version_from_a_stale_read`.

**Cost.** f more calls per stale stream read.
