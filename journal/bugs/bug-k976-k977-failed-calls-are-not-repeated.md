# K976, K977: a trickle still holds a read after a failed call

**Found by.** A model-made test of the fix of K962, on real processes.

**Symptom.** With two or more trickling validators, an honest one that had failed was not called again (K976). Nor was one that had refused for the read budget (K977).
The read then waited for minutes.

**Cause.** The repetition required an empty queue, to which each redundant transfer returns. It also left out those refusals.

**Fix.** It requires only that every validator has had a call, and covers every `Error::Unavailable`.

**Tests.** `several_trickles_do_not_prevent_the_repetition_of_a_failed_call` and `a_refusal_for_the_read_budget_is_repeated_during_a_trickle`. Both fail without the fix.

**Cost.** One call per refusing validator and 5 s, during a long transfer.
