# K226: the log of a fresh `init` counted as a donor

**Found by** the model-made operations test. A validator lost its disk, ran `init` and started alone. `reconstruct-log`
accepted its log, and the ledger resumed without three certified entries.

**Cause.** Since K127 an identity makes a donor, but a log gets its identity before the check for a state loss (D3).

**Fix.** A donor needs a completed start or a vote. Such an unstarted log may itself be replaced by a reconstruction.
Released versions log their start before D3, and a log from a backup has one too. So a donor is also refused if another
donor holds a later, valid vote of it that no Rejoin or reconstruction explains. An old log whose later votes no other donor
has seen equals that of a validator that was stopped, so no check can refuse it.

**Test.** `donor_must_have_started_and_must_hold_its_witnessed_votes`.

**Cost.** None.
