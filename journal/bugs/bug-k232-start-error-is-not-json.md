# K232: a start error was text in a JSON log

**Found by** the model-made operations test. `run --log-format json` ended with a line `error: ...`.

**Cause.** `main` printed the error after the log was closed. The panic hook printed text too.

**Fix.** Both are log events, unless `RUST_LOG` would hide them.

**Test.** `test_start_error_is_a_json_line` failed without the fix. No test covers the panic.

**Cost.** None.
