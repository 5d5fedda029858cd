# K292: Python rejected evidence about a request with several hints

**Found by.** A model-made review of the changed tests, by reading. No release has hints.

**Symptom.** The Python SDK and the promise check rejected valid `invalid_batch` evidence if the invalid request, or an earlier one of its run,
had two or more hints. A faulty validator can choose that. A comparison with Rust's parser found a second case: Rust convicts the signer of a
run that ends within a signature or payload, also in 0.2.0, and the SDK did not. The promise check differed for some such runs, and convicted for a
request with an unknown kind or a `trade_id` that is not UTF-8. No honest validator signs any of these.

**Cause.** Both skipped one hint, and an exclusion has up to eight. Neither parsed the run with Rust's padding, which docs/formats.md omitted.

**Fix.** Both now parse a run as Rust does, and docs/formats.md states that rule. Rust is unchanged, so recorded evidence stays valid.

**Honest validators.** A link without a hint is refused only at admission (K272). It is no offense in any of the three verifiers, and neither
is a `trade_id` that 0.1.0 admitted. The offenses and the signature rules are those of 0.2.0, and a released batch has no hints, so its runs parse as before.

**Tests.** 13 new vectors `evidence-batch-*`, which Rust, the SDK and the promise check all run. Without the fix the SDK fails five and the promise
check seven. The 0.2.0 binary gives the same result for each one that has no hint.

**Cost.** None.
