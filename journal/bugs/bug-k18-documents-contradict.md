# K18: the documents contradicted one another

**Found by** the model-made list of the promises.

**Cause.** A fact was stated on several pages, and a change corrected only one. No test compared the versions.

**Fix.** Each page now states what the code does.

| Contradiction | What holds |
|---|---|
| Upgrade one at a time, or all together | Together if the validator protocol changes, as it has in each release. The package restarts at once |
| All n ledgers must match, or not the suspended ones | Suspended validators are exempt |
| A lost `ledger/` is downloaded, or needs `vote-log/` moved away | A restart suffices. In one run with four processes and three records, the validator voted and served again, and recorded the damage |
| One `init` per key, or a second after a lost disk | A second one causes a rejoin, since [K1](bug-k1-undetected-old-vote-log.md) |
| A lag of 2 s ends optimistic mode, or does not | Only 2 s without advancing do. A lag delays the return |
| Edited files may cause a flag, or never do | Never. The promise check reports such a flag. The checker of `bench` still tolerates it, which its page now says |
| With credit, overload refuses nothing | It does at the queue's limit of 64 MiB |
| A refused key needs a quorum, or f + 1 | A quorum for 2 s in Rust, and f + 1 of the newest set in Python |
| Up to 256 validators, or 64 | 256 at the founding. A set grows to 64, or to twice its founding size up to 256 |
| Every read has a receipt | Reads of entries and heads do. `FindRequests` does not |
| `checkpoint keys` needs the network | It does not |
| Key mode 0600, or also 0440 | Keys are written with 0600, and also read with 0440 |
| `/v1/follow` has no end | It ends with its token or its key |
| bf8be8d is released, or "Unreleased" | It is 0.2.0, although it prints 0.1.0. This release is 0.3.0 |

**Test.** `test_the_binary_the_python_package_and_the_changelog_have_one_version` in `system_tests/test_manual.py` fails with the
binary of bf8be8d. The other rows changed only text, and have no test.

**Cost.** None.
