# Recovery from more than f lost vote logs

## Problem

A validator that has lost its log votes only after its Rejoin commits (D4). With f + 1 such validators
no quorum is left to commit one, and the ledger stops for good.

## Options

| Option | Verdict |
|---|---|
| Delete all logs, and continue from the longest ledger | Loses confirmed records: a lost validator can have issued a certificate for a block that the others had only prepared |
| Run `init` again on the lost validators | Forks: they can nullify a view that they finalized. D3 also finds their signatures in the head certificate, and declares the loss again |
| Sign a new head or epoch offline | Needs a second kind of certificate in every verifier, and still has to find the highest block that may have committed |
| Derive each lost log from the surviving ones (D6) | Chosen. It needs f + 1 survivors, and changes neither the ledger format nor the clients |

## Details

- The Rejoin mark could not be reused. It also forbids the abort vote of its epoch, and the handover
  needs q abort histories. So there is a record of its own, `Reconstructed`.
- The first idea was to sign the donors' highest accept vote again with the lost key. Storing it as a
  plain value keeps `Voter` the only code that signs votes.
- The procedure is not Byzantine fault tolerant. Whoever keeps the lost validators' last votes can
  combine them with new ones, and no local rule can exclude that, because their rounds are unknown.

## Evidence

`reconstruction.rs` in the simulator hides votes from f + 1 donors, cuts all power and reconstructs all
other logs: 144 runs at n = 4 and 7, in optimistic mode, handover and BFT mode. Each part of the new log
was then left out in turn:

| Left out | Result |
|---|---|
| The accept vote | Two tests fail: a handover omits a certifiable block |
| The mark | All four fail: D3 finds the validator's signature in the head, and declares the loss again. No test isolates the mark's other purpose, which is to forbid votes in earlier views |
| The certificates | Nothing fails: the donors resend them. They stay, because the argument for D6 should not depend on delivery |
