# L18: the mutant `set_change_ends_state_loss` survived

**Found by.** A model-made run of the mutants.

**Cause.** The product was right. Only a replay of the vote log runs the mutated line, and the test never restarted the rejoining validator.

**Fix.** `state_loss_outlasts_a_restart_after_a_set_change` restarts it, and also checks the replay alone, because peers can reveal the loss again.
