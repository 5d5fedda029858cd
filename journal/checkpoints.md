# Checkpoints and archives from commit certificates

**Problem.** A C2SP verifier needs Ed25519 signatures of a three-line text. Votes sign a header instead.

| Option | Why not, or why |
|---|---|
| Validators sign a checkpoint with every vote | One more signature per vote on a write path that is already saturated |
| The client sends a certified head, and validators sign its root | Each call verifies q votes, and only block boundaries can be checkpoints |
| **The client names a size, and each validator derives that root from an entry's proof** | No cost unless called, and any size works |

The left siblings on the path of entry N - 1 are the frontier of the tree of size N. So two certificates give every hash of an
inclusion or consistency proof under any checkpoint, and the ledger needed no new read. An archive uses the same fact: it holds
the certificates of its first and last entries, not a proof and a head per chunk.

A note has f + 1 signatures, not q: one honest signer suffices, and Go refuses a note with more than 100, which q exceeds
above 150 validators. The client verifies them without the cofactor, because one signature that only ZIP-215 accepts would make
Go refuse the whole note.
