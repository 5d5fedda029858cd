# Review of the fixes for wrong answers

A model-made review, by a reviewer who wrote none of the fixes. It ran four validators on loopback with the command, the Python SDK
and curl, tried each reported input and others of its kind, and read the tests that changed since 0.1.0.

## Found and fixed

| Finding | Fix |
|---|---|
| All validators restart, the sequencer with an older vote log. It proposed a second block at one height and **was convicted**, with no faulty validator (simulated). Its peers held its first vote in a logged prepare certificate, but showed only votes received directly since their own start | Answers include the votes in logged and held certificates |
| A valid row above the CSV header was dropped with exit status 0, if its middle cell had several lines, or if a title and a byte-order mark preceded it | Both are refused |
| Release 0.1.0 passed `optimistic_mode_does_not_return_while_an_edit_is_on_disk` in 2 of 3 runs, probably because the scrub reached offset 20 first | The edits are late in the files. 0.1.0 fails 4 of 4 runs, and this version passes 3 of 3 |
| Seven mutants of rules that still exist (A1, B2, D6, H4, T5) were deleted with four of removed mechanisms | Restored. They, three new ones and five rewritten ones are all caught |

## Gaps that remain

**A replaced vote log.** A cut log without its `sync-mark`, an older copy, and an empty version-1 log without `vote-log-version`
each led to a Rejoin and no evidence. But if none of the q - 1 peers that answer has the forgotten vote, the validator can still vote
twice and be convicted. Files cannot prove that they are the newest: that needs a monotonic counter in hardware, or a Rejoin at
every start, which halts the ledger after a power loss on all. A MAC on the mark would not help, since an older copy has one. By reading,
unsigned records that are planted in a version-1 log can also make it report a false abort history or vote for a faulty leader's invalid
block. Either way it is one of the f. A `ledger/format` of version 1 only causes a rebuild; an edited checkpoint beside it had no effect.

**The file tag.** Two files with equal tags, found in 7,000 attempts by varying both, lose their shared row with exit status 0 and
"1 already recorded". Unrelated files do so with probability 6e-8. A tag per row does not help a single shared row, and demanding several
tagged rows would refuse the far more common run that was interrupted early. An exact answer needs a new envelope field. Edited, extended and
partial files, and those that 0.1.0 submitted, are refused until `--matching-rows` is given. The 0.1.0 command counts rows that this version
has recently recorded as new, but records nothing twice.

**Rewritten sectors.** The last sector of the last segment, `certificates` and `head` was zeroed on 1, 3 and 4 of 4 validators. One and
three recovered everything. With four, one run recovered, and one stopped committing and certified nothing further. That needs the same
loss at every honest holder, and is now a stated assumption. A copy of the last sector at each sync would remove it, for two more fsyncs.

**A 0.1.0 client with a replacement key** times out, also after its request has expired. It reports neither absence nor expiry, so it
gives no reason to use a new id. Otherwise the 0.1.0 command works, also across a damage record, and its SDK passes 30 of its own tests
against this version's validators.

## Suspicions that were wrong

- A faulty leader cannot reach the builder's first rules. A block counts as voted only with a certificate, an own vote, or q - f abort
  histories. `repeated_ids.rs` tests a child block, a false abort history and the rebuild.
- Both history checkers and the simulator test exactly-once by member. The checkers know only the genesis file's client keys, and
  report any other as invalid.
- Sequential submissions once slowed to 1.15 s each. That SDK was an unreleased one, older than its validators; the matching one and
  0.1.0 took 20 ms.

## Tests against 0.1.0

The tests for edited files, member ids and names, file input, trade ids, JSON integers, commit gaps, the lock, revocation and timelines
were run against 0.1.0, and fail there. Those for the vote log's sectors use its new interface, and were only read.

## Changed tests

| Tests | Verdict |
|---|---|
| Vote log, repair, recovery, tampering | As strict. They still cover every byte, and a false absence is now an error |
| Stability, fetching, lanes | Two deadlines are tighter. Slow builds on all validators now cause an abort, and slow links no refusal, as flow control specifies; requests must still commit |
| The API's window | The fair share is tested in `crates/flow`. Early refusals are gone |
| Transport | Tick counts scale with the tick. Only batches may now pass each other |
| Command, Python and system tests | As strict |
| Model check | **Narrower:** three epochs at depth 0, where it had four at depth 2, and no second abort. It now runs the real kernel, which makes the old bounds too slow |
| Failover from a censor, new since 0.1.0 | **Loosened** in c35fb77, from 3 to 4.5 s, and with accomplices from 5 to 6.5 s |
