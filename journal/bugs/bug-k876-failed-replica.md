# K876, K906: a paused replica delayed every call

**Found by.** A model-made test on real processes.

**Symptom.** Each page and look-up waited 1.2 s for the replica, so `export --since` timed out and a timeline took 58 s instead of 0.4 s.

**Cause.** `read_until_proven_once` remembered no failure of the replica, and one timeout covered a whole bisection.

**Fix.** A replica that fails, sends a short range or is slower than a hedge is asked last for ten times the delay that it caused, and at most 10 s. A fixed 10 s would avoid a replica that has just started, although a refused connection costs nothing. Each look-up has [its own timeout](bug-k905-timeout-of-a-long-read.md).

**Tests.** `a_silent_replica_is_not_asked_first_again`.

**Cost.** A paused replica still delays the reads that start every 10 s.
