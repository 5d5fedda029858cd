# K101: half-open connections locked a key out

**Found by.** The model-made test of other systems' failure reports.

**Symptom.** After its host lost power, a key's new connections were refused for 38 s.

**Cause.** The 33rd connection of a key was refused even if others were idle.

**Fix.** It replaces the key's longest idle connection. `connections_are_limited_per_key` asserted that 32 idle
connections lock the key out, against LI2; its connections now each hold a call, with the same assertions.

**Test.** `key_at_its_limit_replaces_its_longest_idle_connection`.

**Cost.** Over 32 clients of one key reconnect more often. A dead connection with an open stream still counts until its
ping fails.
