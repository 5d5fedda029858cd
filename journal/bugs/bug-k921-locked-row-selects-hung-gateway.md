# K921: one locked row sent all of the relay's calls back to a hung gateway

**Found by.** A model-made test of the rewritten relay. With one of two gateways paused, under 90 of 3,000 rows were recorded in 110 s.

**Cause.** Every exception advanced the shared gateway index, also the lock timeout of one row.

**Fix.** A failure of the database changes no gateway. Status 424, the other failure that belongs to a row, is now stored as its error.

**Test.** `test_a_locked_row_does_not_make_the_relay_leave_its_gateway`.

**Cost.** None.
