# K281: a start hid a certificate that was overwritten with the head's

**Found by.** A model-made review of the storage fixes.

**Symptom.** The record was erased or cut off, with no damage finding, and its certificate was never fetched.

**Cause.** Recovery took the first copy for the head's own record, or for one that a repair had moved.

**Fix.** The last copy is the head's record. An earlier one counts as moved only if the head's own record is erased under the storage
key. Otherwise it is zeroed, and the checks report and fetch it.

**Test.** `a_certificate_that_is_overwritten_with_the_head_is_reported_and_fetched`.

**Cost.** A crash during a repair can cause a second finding for the same damage.
