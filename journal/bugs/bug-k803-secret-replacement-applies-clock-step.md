# K803: `replace-storage-secret` applied a clock step that was held back

**Found by.** A model-made test. The system clocks stepped a day ahead, and each validator in turn replaced its secret. Ledger time then stayed a day ahead.

**Cause.** `clock.json` has a MAC under the storage secret. The replacement did not rewrite it, and a start trusts the system clock if that MAC is wrong.

**Fix.** The replacement authenticates `clock.json` with the new secret while the secret file still holds both. A start loads the clock before it completes an
interrupted replacement, so it accepts either secret until then.

**Cost.** One more file write per replacement.

**Test.** `replacement_keeps_a_clock_step_held_back_after_a_crash_at_any_step`.
