# K144: 32 idle Python followers locked their key out

**Found by.** The model-made client test.

**Symptom.** `submit` with that key timed out at every validator.

**Cause.** Each follower keeps an idle connection to every validator that it has asked for a head, and those counted
against the key.

**Fix.** As in `bug-k101-half-open-connections.md`.

**Test.** `key_at_its_limit_replaces_its_longest_idle_connection`.

**Cost.** That of K101.
