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
| Give the core 2 s | The first fix. The halt remained if every honest voter needed longer to rebuild and append its blocks |
| Keep the core until the ledger has the seal, and download through the API beside it | A range can extend into the next set, and its receipts have that set's keys, so catch-up would need two committees |
| Keep it if the seal's chain is in its vote log | A logged block whose batches a full lane has dropped would hold the validator in the old set for ever |
| **Keep it until the ledger has the seal, or until it has the certificate and builds nothing** | No timeout. A core that builds nothing waits for peers, and a follower can do that too |

`commits_a_seal_that_no_peer_serves` forces the order on whole validators, with real sockets and files.
