# Reconstruction when only a majority stores

## Problem

D6 needs f + 1 donors, because every quorum contains one. With header votes, all of them can hold a finalization and none of its data. The reconstructed
validators would then never build that block, and the ledger would halt with no message. It would not fork, because the notarization is in every new log.

The command reads only vote logs. A logged finalization without a block record means that the block is missing, or that it has committed and
a rotation has dropped the record, or that it was downloaded. A false refusal is worse than a false acceptance, because it abandons a ledger that could continue.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Require a donor among the attesters | A finalization replaces the notarization that names them, and a donor that built the block later is no attester |
| Require the donors' ledgers | The runbook would copy terabytes |
| Require n - m + 1 donors | It refuses every loss of 16 to 20 logs of 31, although the donors almost always store the head |
| Log the stored head at each rotation and download | One small record, and only in a set of protocol 6 |

The check applies only if the logs have a header vote at or above the highest notarization. Otherwise the donor among its voters has built the block, which
also covers every log of an earlier release.

## Limits

The record of a download waits for no sync. A power loss can keep it and lose the blocks, and the ledger then halts instead of the refusal. It can also lose the record
and keep the blocks, which causes a refusal only if no other donor has built or stored that head.
