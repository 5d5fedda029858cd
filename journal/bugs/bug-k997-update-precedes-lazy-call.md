# K997: in `AsyncClient`, an update passed the conflict of an earlier call

**Found by.** A model-made test of [the deletion of the order of appends](bug-k971-k981-implicit-order-of-appends.md), on real processes. It is a remainder of K971.

**Symptom.** `gather(submit(changed_document), submit(update))` recorded the update, whose `after` named the document.

**Cause.** A call with streams starts when it is made, and one without only when its coroutine runs. So the client got the document last.

**Fix.** A call with streams first starts the calls that its `after`s name. Any other call without streams stays unsent until it is awaited.

**Test.** `test_after_covers_the_content_of_a_call_whose_coroutine_has_not_run` in `test_streams.py`, which fails without the fix.

**Cost.** One entry of a weak dictionary for each record without streams. Unmeasured.
