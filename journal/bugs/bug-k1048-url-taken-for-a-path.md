# K1048: `backup --output s3://bucket/ledger` wrote a local directory named `s3:`

**Found by** a model-made test.

**Symptom.** The command succeeded, so its operator believed in a remote backup that lay on the validator's own disk.

**Cause.** A URL is a valid relative path. `init`, `--key-directory` and every other path argument had the same fault.

**Fix.** `kiravale_types::local_path` refuses `SCHEME:/`. The command applies it to every argument that is a path or a key, by type, so a new argument needs no code. Key files, `KIRAVALE_KEY_PASSWORD_FILE`,
the paths in a PKCS#11 URI, the benchmark and the simulator use it too. `python -m kiravale` has the same rule as one regular expression. `config.toml` has no path.

One slash counts, because Python's `pathlib` turns `s3://bucket` into `s3:/bucket`. `s3:bucket` stays a local name, like `backup-16:30`.

**Tests.** `url_is_no_local_path`, `url_is_refused_unless_a_directory_precedes_it`, `test_a_url_is_no_local_path`.
