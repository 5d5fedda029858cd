# Validators refuse old programs

It replaces the special cases of K17, K55, K150, K159, K194 and K299.

**Problem.** Validators tried to keep the programs of 0.1.0 and 0.2.0 correct. They withheld ranges from old replicas, ended a subscription just
before a record that an old SDK would skip, and replaced some outcomes by errors. Each rule guessed the program from absent headers, and each left an
open bug. Release 0.4.0 adds governance actions and entry kinds, which would have needed one more layer of them.

**Decision.** Every gRPC call of an SDK, command or replica before 0.4.0 is refused, with a message that says to upgrade. All of them call the
authority `kiravale` with no `user-agent`, or with `kiravale-client/0.3.0`. Current ones send their version in every call. The status is `UNAUTHENTICATED`,
because old SDKs retry every other code silently. A catch-up request gets `INVALID_ARGUMENT`, which a 0.3.0 replica reports as a wrong version.

| Option | Why not |
|---|---|
| Require a version header from every caller | It breaks curl and stock gRPC programs, which replay nothing |
| Refuse only `Follow` and catch-up | An old `submit --file` can omit rows, and the server cannot tell it from another submission |
| Refuse only once the ledger holds a new kind of entry | The program would fail at an arbitrary later time, and not during the upgrade |

**Limit.** A running replica of 0.2.0 or earlier ignores every refusal and stays ready, so its operator must stop it. After a restart it never becomes ready.

**Check.** In a model-made test, four validators of 0.3.0 were upgraded while its replica ran. That replica stopped being ready and named the cause,
also after a restart. Ten commands of 0.3.0, `submit` and `subscribe` among them, each failed within 3 s with the message.
