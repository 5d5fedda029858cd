# Leads of release 0.4.0 that have no entry of their own

A model-made reading listed them. Each row states how far it was traced.

| Id | Lead | Result |
|---|---|---|
| L20 | A rollback of the vote log at a seal can pass D3 | A model-made test on real processes did not reproduce it. If it occurs, no peer refutes the old log, which is the limit K1 |
| L20 | A verification job of a dropped core reports an id of the old set | Refuted by reading. The pool verifies with the keys of the current set, an id includes the batch's digest, and `handle_verified` ignores an id that it does not hold, also one beyond the set |
| L19 | `test_every_rust_call_completes_or_names_the_paused_validator` failed once | It lists the Rust methods, and failed on a commit that is not in this history. It has passed in every full run since |
| L21 | Two tests failed with another batch interval | Not traced. That interval is not in the product |
| L21 | Colluders without a provable fault get the larger relay budgets | No such strategy was searched for |
| L21 | About 100 needless `evidence_invalid` per rotation | Not traced. [K923](bug-k923-forged-omission-of-a-retired-set.md) is a likely cause |
| L33 | Five single observations | [K903](bug-k903-null-condition.md), [K907](bug-k907-governance-key-gateway.md), [K908](bug-k908-line-separator-in-an-event.md) and [K913](bug-k913-doctor-passes-failing-start.md). An exhausted quota is still a 504, whose message names `QuotaExhausted` |
| L34 | False text in the manual | Corrected; see [the review](../review-of-the-promises-0.5.md#contradictions) |
| L16 | An ordered client keeps every refused id | It has the bound of [K661](bug-k590-k760-k829-k838-guessed-predecessors.md) |
| K363 | New handshakes wait for up to 4 s after a pause under 2,000 clients of one address | [Reduced](../links-outlive-sets.md#abandoned-handshakes-k363-reduced), and not traced further |
| K721, K770 | Known only as ids | We take them for [L11](bug-l11-returning-validators-stay-behind.md) and [K11](bug-k11-growth-in-the-soak.md) |
