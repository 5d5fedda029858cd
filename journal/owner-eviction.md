# An owner evicted its own batches

## Problem

Five of 100,100 seeds lost liveness at bd058a4, after several campaigns of 2,000 to 8,000 had passed. All five were overloaded.

We traced seed 65158. After a power loss, a validator's lane was full of restored batches. It signed new ones, and evicted them to make
room for a proposal's, as did its peers. No copy was left, so the lane could never commit again. Its send window then reported a
permanent backlog, which took its grant to the minimum. With one faulty validator beside it, the other lanes fell to 35 KB/s.

## Decision

An owner never evicts a batch that its process signed. Its own window bounds those. Peers can always fetch them again.
Starting a new incarnation when a lane is stuck would also recover, but needs another timer.

The five seeds are a test, and seeds 0 to 149,999 pass. We did not trace the other four to the same eviction. A test by seed stops
covering the case when the policy's timing changes, so it still needs a script.
