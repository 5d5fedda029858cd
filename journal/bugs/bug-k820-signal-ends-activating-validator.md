# K820: a signal during an activation ended the validator

**Found by.** A model-made test. SIGHUP ended the process with that signal, which systemd takes for a clean exit, and SIGTERM did not give status 0.

**Cause.** `exec` resets each handler to the default action, until the new binary installs its own.

**Fix.** The four handled signals are blocked before `exec`, and unblocked after the new handlers are installed, so a pending one reaches them. A stop signal that
another thread takes just before `exec` exits with 0. The validator has stopped or not started by then.

**Rejected.** Ignoring the signals, which `exec` also keeps. It would lose a SIGTERM.

**Limit.** The old binary makes the call, so the window remains when 0.4.0 executes 0.5.0. No code of 0.5.0 runs in that process before it.
The signal then acts as a crash, and the next start executes the activated binary.
No fix exists there: the kernel resets the handlers in `exec`, and only the caller can block the signals before the new binary's first instruction.
`test_a_signal_does_not_end_release_0_4_0_while_it_executes_the_activated_binary` in `system_tests/test_released_bugs.py` is the expected failure.

**Cost.** The node depends on `nix`, because `rustix` has no stable call for the signal mask.

**Test.** `test_signals_during_the_execution_reach_the_new_binary` stages a wrapper that signals itself before the new binary starts.

**Reproduction.** The script of the signal passes with one adaptation: it approves protocol 6, because a new ledger has protocol 5.
