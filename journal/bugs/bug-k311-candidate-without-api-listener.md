# K311: a candidate that could not bind its API address was added

**Found by.** The model-made storage test.

**Symptom.** After the seal it ran without listeners. With one crashed validator of four nothing committed.

**Cause.** K297's check bound only the peer address, but an instance needs both.

**Fix.** The check binds both addresses at once, except one that has a configured listen address.

**Test.** `test_an_api_address_that_cannot_be_bound`, which failed before.

**Cost.** None. A port that is taken after the Match still counts as a fault.
