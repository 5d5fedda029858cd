# K359: the 129th open client of one key timed out

**Found by.** A model-made test on real processes.

**Symptom.** With four validators, 128 open clients of one key committed. The submission of the next timed out.

**Cause.** An idle client keeps its stream open, and a validator replaced none of a key's 32 connections while each had an open call.

**Failed attempt.** The timeout [named that cause](../standby-connections.md), and nothing freed a connection.

**Fix.** A `SubmitStream` that has had no pending request for 1 s no longer protects its connection. The validator decides that, so it also serves clients of earlier releases, and an idle
client keeps its stream while its key is below the limit.

**Tests.** `idle_clients_of_one_key_leave_connections_for_further_ones`, and `test_more_than_128_open_clients_of_one_key_can_submit` on real processes.

**Cost.** A client whose connection is replaced sends its next requests to another validator for 4 s. A validator still serves at most 32 busy clients of one key.
