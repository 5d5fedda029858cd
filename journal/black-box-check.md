# The black-box check in the repository

**Problem.** `tools/promise_check` sees only histories of `kiravale bench`, which has no streams, encryption, gateway, imports or upgrades. A model-made checker with
that coverage existed only outside the repository, so no change to the product had to keep it working.

**Decision.** It is now the package `black_box_check` beside `promise_check` ([manual](../docs/guarantees.md#black-box-check)). It takes tagged hashes, Merkle nodes and
signature verification from `promise_check`. We did not merge the rest: one checker parses `bench`'s binary history, and the other the JSON that clients receive, so their
ledger checks have different inputs. Both therefore verify heads and proofs with their own code. The Rust load was left out, because nobody had built it for 0.5.0.

CI applies only checks without time limits, to one run with a kill, and plants three violations in that history. The whole self-test needs a history of two minutes in which
rare events happen to occur, so it is not steady enough for CI.

## Review of three changes that followed failed runs

A model that wrote none of them made this review, by reading the checker, the manual and the product.

| Change | Verdict | Reason |
|---|---|---|
| A reinstated validator's Match is expected under its current key, not under its key at the approval | As strict. The old model was wrong | G3 ties the Match to the validator, and a rotation retires the old key. The old model would have accepted a Match of a retired key, which is now a violation. Seals need that validator's Match from the same entry on. Neither model checks the Match's height |
| A key that arrives after the approvals may sign receipts on an old connection until 4 s after its arrival | **Slightly looser, and now tightened** | The manual's 2 s count from the validator's switch, which cannot precede the key's arrival, and it looks for the key once a second. But the allowance also applied to a key that arrived before its seal, and so added up to 1 s to the usual 3 s. It now needs an arrival after the seal's timestamp. It only selects which of a validator's own keys may sign, and hides no wrong answer |
| With `power_loss`, "stopped voting" with EIO is no failure between the shutdown of the volume and the kill | As strict | The fault itself makes that EIO, at a time when a real machine would be off. Only those exact lines are exempt, with their timestamps. A panic, or an EIO after the restart, still fails, and all answers in that interval are still judged. Waiting until every thread has stopped would remove the exemption, but would never cut a sync in progress |

One more exemption is wider than its description: after `disk_full` or `file_limit`, that validator may log "stopped voting" for the rest of the run. The manual lists it as a blind spot.

## Changes for this release's fixes

The first run on the newer product failed in three ways. Each is a documented change, and we changed the checker to accept it. It requires only the third.

| Product | Checker |
|---|---|
| A gateway's `error` event repeats the id (K877) | The load tells it from a record by its type |
| A new governance key ends the member's encryption key | `revoke_keys` registers the next key, as the manual says. `true_encryption_error` allows the SDK's error only in a call that overlaps that interval for a recipient |
| An encrypted update has a content tag (K680) | The checker computes the tag, and requires the outcome that the tag implies. Before, it compared only lengths. A request without a marker always passes, so a product that stopped tagging would too |

A model that wrote none of them compared these with the earlier checker, by reading.

| Change | Verdict | Reason |
|---|---|---|
| The `error` event | As strict | Before, it was skipped because it had no id. Its id now extends the range in which no record may be missing. The checker does not require that id, which `test_an_error_event_repeats_the_id_from_which_to_resume` does |
| The end of an encryption key | **Accepts one more error, as the manual does** | That error always failed before. It is allowed from the submission of the replacement until the next key has committed, and the self-test plants one in a call that succeeded. Two more keys per member are reserved for this, so the other rotations are as many as before. The model of the registry does not end the key, so a client that kept using it in that interval would pass |
| The content tag | Stricter | It follows `formats.md`, and the lengths must still be equal. A retry with another tag must now get a conflict |

## Self-test

It found 65 of 66 planted violations in the first passing history. `stall_application` lengthened one call, and the check excuses the time before a pause of the ledger, which that
history had near its end. Lengthening every twentieth call was found in that history, but a model-made review judged it looser. It now lengthens only the call that ends the longest time
without a pause. The check itself is unchanged.

## False violations

A model-made test traced two to the checker.

| Seed | Cause | Change |
|---|---|---|
| 44003 | One in 256 rejections with a short lifetime has the marker of a content tag by chance. [formats.md](../docs/formats.md) counts a tag only 320 s before the expiry | The checker applies that rule too |
| 44002 | A power loss removed a `next-validator.key` that the check had not synced, so that validator could not vote | Every rotation syncs it, as one of them already did |

A third one showed in seeds 9103 and 9107: the check's snapshots followed symbolic links. After an upgrade and a rollback, `active-binary` was therefore a file, which a start refuses to execute. Snapshots now keep links.

Seed 9132 ended with an error of the check itself, which drew a reassignment on an idle ledger that had no stream. It now skips that fault.
