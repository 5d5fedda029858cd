# K107: commands ignored SIGTERM while their output was blocked

**Found by** the model-made command test.

**Symptom.** `subscribe` and `export` on a stalled pipe ended only by SIGKILL. So did `get`.

**Cause.** The signal handler stays installed for the life of the process, and the thread that receives signals was blocked
in a write. Every command that had waited for a response was affected.

**Fix.** Installing the handler starts one thread. After a signal it checks the standard streams every second, and applies
the signal's default action if one is blocked. The exit status then shows the signal, because the last line may be
incomplete.

**Test.** `test_a_signal_ends_a_blocked_write`, for those three commands. It fails on bf8be8d.

**Cost.** One idle thread.
