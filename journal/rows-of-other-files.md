# Input that is recorded exactly or refused

## A row that another file has recorded

**Problem.** Row ids depend only on content (`bulk-submission.md`), so February's instalment was taken for January's and
dropped with exit status 0. The command must tell a second run of one file from another file with the same row, before it
submits anything. So a recorded row must be found by its content, and must name its file.

| Option | Why not, or why |
|---|---|
| Infer it: an interrupted run leaves a prefix of each trade | So does another file that starts with the shared row |
| The file's hash in every id | Another file's row is never found, so a corrected file is recorded twice |
| Half content, half file hash in the id, found through timelines | Exact. But it reads each trade's whole history, and at peak load the trade index is not built until it is queried |
| A journal of runs on the client | A second run in a new container is always ambiguous |
| A marker record per file | It adds entries that nobody submitted, and does not attribute single rows |
| A new envelope field | Exact, but released verifiers could not read the certificates |
| Content ids as before, and 24 bits of the file's hash in `expires_at` | The first choice. No state, no new format, and the ids of files that are partly submitted stay the same |

The costs: two files that share a row are taken for one with probability 2^-24, and a faulty validator can hold back a signed
row for 4.8 hours instead of 5 minutes. Each further bit halves the first and doubles the second. Rows that version 0.1.0
recorded have no tag, so they count as another file's: the safe side.

`GetOutcome` costs 32 KiB of a key's read budget, which allows 1,900 rows/s (computed), against a goal of 40,000. So
`FindRequests` takes 4,096 ids. It names a prefix of the ledger, which makes all honest responses equal, and f + 1 equal
ones need no receipt. Two files that race past the look-up are caught by their certificates.

100,000 small rows on four validators, three alternated runs on a busy machine: 0.83 to 0.88 s before and 0.99 to 1.06 s
after; a second run of the file took 0.77 to 0.86 s and 1.54 to 1.61 s. The new command was a debug build, and the old one
optimized. None of 70 re-saved variants of two files was misread.

### From 24 bits to a proof

A silent loss with probability 2^-24 is still a wrong result, and a few thousand hashes construct one. No rule on the client can
remove it: if one row of an interrupted file is recorded, the ledger holds only those 24 bits. More bits had to be stored.

| Option | Why not, or why |
|---|---|
| A tag per row, and a refusal unless several match | It shows that the file ran before, but not which file recorded one given row |
| Half of the id from the content and half from the file, with a look-up by prefix | R2 no longer merges the rows, so a corrected file repeats those of an interrupted run that are still in flight |
| The file's hash in the signature's nonce | Only the same key can check it, and it needs our own nonce derivation |
| A system entry that maps each `expires_at` to its file | Exact. But client keys would author system entries, and each file would take one more commit |
| **A reserved class of `after` values, *labels*, that name no request** | Rows already form chains through `after`, and the first of a chain had none. It now has 88 more bits of the file's hash. The envelope and the number of entries are unchanged, and R1 gains one condition |

A chain has one end, so a row counts for at most one file. The tag stays for the opposite proof: after two files race for a row, the loser's
later rows lead to the winner's label, and without the tag `--matching-rows new` would record them twice. A row with this file's tag and no
chain to its label is refused under both the default and `new`. A collision now costs a refusal, so the tag shrank to 20 bits, and the longest
lifetime of a row from 4.8 hours to 23 minutes.

200,000 small rows on four validators, test builds on eight threads of a busy machine, three alternated runs. The later binary also has other changes to flow control:

| | First run | Its CPU time | Second run | Its CPU time |
|---|---|---|---|---|
| Tag only | 3.0, 3.1, 6.1 s | 9.9 to 10.5 s | 4.4, 3.7, 4.2 s | 10.3 to 10.9 s |
| With labels | 5.2, 4.2, 3.2 s | 9.8 to 10.1 s | 7.7, 9.2, 4.6 s | 10.2 to 11.7 s |

The cause of the two slow second runs was not isolated.

## Trade ids

The command trimmed ids, the SDKs did not, and searches did not. A validator cannot trim a signed id, so the only rule that
every interface can share is a refusal. Matching loosely in searches was rejected: it would turn receipts that honest
validators have signed into evidence of omission. Admission checks after the look-up, so a retry of a stored request still
gets its certificate. Letters that look alike across scripts are not refused, since that would exclude whole scripts.

## Integers in JSON

Refusing a large `expires_at` would leave stored certificates and evidence, whose numbers a faulty validator chooses, open
to rounding. Strings above 2^53 - 1 cover all of them. The first version also wrote 2^64 - 1 as a string. Every system entry
has that value, so a released SDK could not have read a `validator-sets.json` that the new command had updated. It stays a
number, and the one double that it rounds to is read back as it; the signature still decides.

## Timelines that honest validators could not serve

The suspect was the Python SDK, but the Rust SDK had the same check, and the cause was in the validator: it took the default
end from one head, waited for its index, and served a later head. It now serves the first head, which also mends released
clients. Both SDKs accept any end on a first page. Later pages name their end, so a liar still cannot stall a search.
