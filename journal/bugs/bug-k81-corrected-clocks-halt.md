# K81: the ledger stayed halted after differently slow clocks were corrected

**Found by** the model-made test of other systems' failure reports, with clocks 0, 12, 24 and 36 s slow at the boot.

**Cause.** A held step applied only as a whole, once f + 1 validators had the new time. Until then each kept its own offset,
so no timestamp suited a quorum.

**Fix.** A validator that holds a step advances at once to the (f + 1)-th latest filtered clock, which an honest validator has,
and never beyond its system clock. All but f then agree, which is a quorum. A step that all share is still held back.

**What remains.** Ledger time stays behind by that clock's error until the slew or the runbook ends it. Meanwhile the at most f
validators with the right time count as faults.

**Test.** `commits_after_differently_slow_clocks_are_corrected` fails without the fix.

**Cost.** None.
