# L17: the promise check refused a valid seal after a set change

**Found by** a model-made promise check of release 0.4.0, in which two of 99 runs at low load failed `match_before_return`. Those histories are gone, so we cannot prove that they had this cause.

**Symptom.** With a key rotation on an idle ledger, `tools/promise_check` reported "the Match of validator 0 is not of epoch 4". That took one run of 30 s with no request from 3 to 25 s.
Nine rotations at 20 tx/s did not show it.

**Cause.** The checker required that a Match names a block of the seal's epoch. A handover is the first block of its epoch, but a set change is the last block of the previous one.
If no block follows it, the validators check their ledgers up to that block, and the seal is its child. The product is right: each read began in the new epoch, and covers the whole ledger.

**Fix.** The checker accepts a Match that names the set change which opened the epoch, and no earlier block. That is the kernel's rule, `height >= epoch_start_height`.
The kernel also enforces each other condition of `_verify_seal`, except the head's hash, which voters compare with the recent heads that they know.

**Test.** `test_match_may_name_the_set_change_but_no_earlier_block` fails without the fix. **Cost.** None.
