# K1054: "the sequencer was silent" stood under its successor's name

**Found by** a model-made test of release 0.5.0 in a browser.

**Cause.** Three causes of an abort blame the sequencer without naming it, and a status had only the current one.

**Fix.** A status has `aborted_sequencer`. `status` and the console share one text for all causes, and the console's own table of them is deleted.

| Source of the name | Verdict |
|---|---|
| The console remembers the last sequencer | Lost in a new console, and absent in `status` |
| The validator remembers it | Lost at a restart, and wrong after a catch-up across several epochs |
| A new field of `ChainState` | A new checkpoint format, for one sentence |
| The validator whose abort backoff was raised at the same time as the ledger's | **Chosen.** Checkpoints have both times. If two aborts had one timestamp, it names nobody |

**Tests.** `the_aborted_sequencer_is_known_until_the_next_abort`, and `test_the_last_abort_names_the_previous_sequencer` in `system_tests/test_console.py`, which fails without the fix.
