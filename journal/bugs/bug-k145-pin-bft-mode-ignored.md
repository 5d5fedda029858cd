# K145: `pin_bft_mode` had no effect after a quick restart

**Found by** the model-made history test.

**Cause.** The setting only withheld Matches. A restart of under 2 s causes no complaint, so the optimistic epoch never ended.

**Fix.** A pinned validator that votes in an optimistic epoch sends its fault report (A2).

**Test.** `validator_that_restarts_with_bft_mode_pinned_ends_optimistic_mode` fails without the fix.

**Cost.** The abort counts against that validator's observation window, as a slow restart did.
