# K927: a row that was reported as not recorded committed later

**Found by.** A model-made test on real processes. Release 0.4.0 gave no result for such a row.

**Symptom.** A row had an `after` that named a rejection, and its trade's next row was held by a validator that was cut off. Both were reported as not recorded. Once the
first was submitted again without its `after`, the second committed.

**Cause.** `Chain::attach_entry` named the first pending row by its plain id, which any copy satisfies. That suffices only if nothing precedes the row, and its own `after` does.

**Fix.** The successor of such a row gets a link, which covers that `after`.

**Test.** `the_successor_of_a_row_with_its_own_after_is_linked_to_that_copy` in `client/src/ordering/chain.rs`. It fails without the fix.

**Lead.** By reading, the successor of a row that has expired stays valid until its own expiry.
