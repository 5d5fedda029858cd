# A seal that only one validator committed

Seed 4294969419 of the campaign at `97ab834` halted forever. One validator saw the seal of a key rotation finalized.
The other three learned of the new set through its API, dropped their cores and became followers. It then lost its disk.
The last two blocks were in the others' vote logs, but a follower only downloads from ledgers. Version 0.1.0 has the same
defect, and one faulty validator could cause it on purpose.

A validator that learns of a later set now gives the seal's certificate to its core first. At least f + 1 honest
validators built the seal before they voted for it, so they commit it with no message from anyone.

| Alternative | Why not |
|---|---|
| Leave only once f + 1 peers report the set | With four validators, a rotated key and a crash, only one peer can report it |
| Keep the core until the ledger has the seal, and download through the API beside it | It needs no timeout, and is the better design. Catch-up has one source of blocks per instance, so it is a larger change |

The halt remains possible if every honest voter needs more than 2 s to append blocks that it has already built.
The scripted test runs the real core, but the simulator's model of the node. No test forces this order on real processes.
