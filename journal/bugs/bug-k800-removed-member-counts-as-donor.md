# K800: `reconstruct-log` counted donors in a set that had ended

**Found by.** A model-made test. Of five members one was down and one was removed. The other three certified a record and lost their disks. The command accepted the
two remaining logs, and another record was certified at the same position.

**Cause.** Donors were counted in the newest set that their `vote-log/` proved. Only a voter of a set stored it there, so the removed member's copy named the old set. A donor
that stops between its vote for a seal and the commit has the same effect, for example when the set grows from 6 to 7 and f rises.

**Fix.**

- A committed seal was built by a quorum, and so by a donor. For each seal in the logs, f + 1 members of the set that it names must be donors. They never entered it, so it has no quorum.
- The core does not rotate its log at a committed seal, which would drop that block.
- A removed member stores the new set in `vote-log/`, so its copy proves it.
- Donors were matched by member name. The old machine of a member that was rebuilt with a new key, or removed and added again, stood for its lost log. A retired key's log now counts only if it has entered the set.

**A failed first attempt.** The check of a seal's set still matched donors by name. A second model-made test lost a record with the old machine of a rotated member, stopped before it saw
the seal commit. The seal must now name the donor's key (`log_of_a_key_that_a_seal_retires_is_no_donor_of_the_next_set`).

**Rejected.** Refusing every log with a seal. A loss during a set change could then never be repaired, although no certificate of the seal may exist.

**Cost.** Some choices of donors that were safe are refused: with a seal that never committed, or with a donor that was down during its own rotation.

**Tests.** `scripted/reconstruction_across_sets.rs` runs the rule on every choice of donors after an addition, a removal, a rotation and both changes of f, and resumes the cluster for each accepted one.
The deferred rotation has no test of its own.
