# K1050: the relay and the mirror changed the application's database sessions

**Found by** a model-made test of release 0.5.0 behind PgBouncer in transaction mode.

**Symptom.** The application's transactions ran with `synchronous_commit = off` and `lock_timeout = 100ms`, and an acknowledged outbox row was gone after a crash of PostgreSQL.

**Cause.** Both programs ran `SET`, which stays on the server connection for the pool's next client. The JDBC driver left more state: `SET extra_float_digits`, and a named
prepared statement from the fifth use. Neither program used `LISTEN` or a session's advisory lock.

**Fix.** `set_config(..., true)` precedes each statement in the same call, which the driver runs as one transaction. `prepareThreshold=0` and `assumeMinServerVersion` end the driver's state.

| Option | Verdict |
|---|---|
| Delete the settings | The relay has one connection, so it would store one row per WAL flush, and a locked row would stop it |
| `BEGIN`, `SET LOCAL`, `COMMIT` | Further round trips, between which a paused relay would hold a row lock that the other relay needs |
| `set_config` inside the statement | The planner decides whether it runs before the lock wait |
| Defaults of a database role | The safe setup would be the optional one |

**Test.** `test_no_program_leaves_state_in_a_pooled_connection` in `system_tests/test_shared_database.py`, which fails without the fix. Its pool has one server connection. Triggers show that both
programs still write with their settings.

**Cost.** PostgreSQL plans each statement again. The relay is unmeasured. The mirror, with K1051's fix too, copied 20,000 events of a mock into an empty table at 1,406 to 1,518 rows/s,
and that of 0.5.0 at 332 to 434, in three alternating runs on an overloaded machine. A slowdown was expected. The likely cause is a cached plan for the empty table, which was not checked.
