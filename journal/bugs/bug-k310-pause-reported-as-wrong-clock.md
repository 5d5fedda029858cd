# K310: after a pause, a correct clock was reported as wrong

**Found by.** The model-made test of the storage and clock fixes.

**Symptom.** A validator was paused for 13 s while its peers failed. `/readyz` and `doctor` then blamed its clock, and not the missing quorum.

**Cause.** Heartbeats that had waited in its socket made the peers' clocks seem slow, and the status used the last reports of dead peers.

**Fix.** The status uses only live peers. K298 is the same find, and changed the order of the readiness checks.

**Test.** `delayed_heartbeats_of_failed_peers_show_no_wrong_clock`.

**Cost.** None. The wrong reason can still show for the silence timeout after the pause.
