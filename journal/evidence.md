# Evidence and flags

## Size

Evidence is one ledger entry, so it has at most 256 KiB. A batch has up to 512 KiB, and its signature
covered one hash of all of its bytes, so proving an invalid or a doubled batch needed the whole batch.

| Option | Verdict |
|---|---|
| A larger limit for evidence entries | Circular: the entry travels in a batch, and that batch can be invalid too |
| Evidence in the block inputs, beside handovers | Every proposal of an open view would carry up to 512 KiB, and a leader could omit it |
| f + 1 signed statements that a batch is invalid | Needs another round, and proves nothing if more than f collude |
| Fixed 16 KiB chunks under the signature | A verifier cannot tell where a request starts. A client could put an invalid request inside its payload and frame an honest validator |
| A digest per request | One more SHA-256 padding block per request on every validator |
| Digests of runs of whole requests, with payloads above 64 KiB hashed apart | Chosen. Each byte is still hashed once. The largest evidence is a run of 129 KiB |

A receipt names entries by hashes, so an honest one has a few KiB. But a liar can pad its proof to the
message limit, and the first version judged such a response and built evidence that no validator would
take. Receipts above 192 KiB now count as unsigned, which a reader treats like silence.

## Dating a batch (a change to L1)

Old evidence must not convict again after a clearance. The design dates a batch by a recent head hash.
Block building would then need the height of any hash, or a certificate for it, and the core keeps neither.

| Option | Verdict |
|---|---|
| New if the batch is above its lane's tip at the clearance | Wrong: an invalid batch is never ordered, so it stays above the tip, and its replay convicts twice |
| The batch names the header that cleared its owner's last flag | Chosen. Nobody can sign that hash earlier, and the check is one comparison |

Either way the owner chooses the date, so a faulty one can avoid a second conviction for batches. Such
batches harm only its own lane.

Votes are dated by their epoch. Votes for a future epoch would be new after every clearance, so they
count only once that epoch has begun.

## Aborting (a change to A2)

The design makes new evidence an abort certificate. The handover entry would then embed up to 256 KiB, and
voters with different committed prefixes could disagree on whether it is new. Instead a validator that
holds new evidence, or sees a flag, complains. That costs one message delay and keeps the certificate small.

## An invented validator set

A liar can serve a head that names a validator set that nobody knows, which is undecided offline. In a
block it is an offense: the evidence is older than the block, and a later set certifies nothing before
the block's own set has ended. Readers therefore submit undecided receipts too.

## Ready after a flag

S3 as designed asks only that the flagged validator's Match follow its flag. A Ready is valid for 15 s, so
a flag in BFT mode could be cleared at once by statements whose signers had never challenged the disputed
range. A Ready now counts only if it is later than every flag.

## Wrong guesses

- Votes of a peer that had sent an invalid message were at first not compared, like its other signed
  messages. One junk message then bought 30 s of equivocation. Comparisons now have a budget per peer.
- The first vote in a slot is stored unverified. A forged copy could hide the real one, so two different
  signatures in one slot are both verified, and a forged first one is replaced.
