# K817: a staged node that missed the activation never passed the seal

**Found by.** A model-made test. A node that was down at the seal logged `stopped following the ledger`, and stayed in its old binary for good.

**Cause.** A range ended at the first sparse certificate after the seal. A source that had imported or restored the seal while it knew the next set
had not stored the seal's certificate there. Its range went on into blocks of the next protocol, and the old binary refused that whole commit, with the seal.

**Fix.** The source ends the range with the certificate in `validator-sets.json`, which is never pruned. That covers existing ledgers, and receivers of
release 0.4.0.

**Rejected.** Storing the certificate in the sparse file at each import: ledgers that 0.4.0 wrote would still lack it. Splitting a commit at a known seal in the
receiver was built and removed. Since protocol 5 a block's inputs digest names its protocol, so an earlier binary refuses the header of a range that passes the
seal, and asks another source. That alone is no fix, because every source may lack the certificate.

**Cost.** None.

**Tests.** `source_that_imported_a_seal_ends_its_range_there`, and with the real binary of 0.4.0 `test_release_0_4_0_activates_this_one_and_then_the_next`.

K700, a timeout in one run of the promise check, may have had this cause. That run was not traced or repeated.

**Reproduction.** Both scripts pass with one adaptation: they approve protocol 6, because a new ledger has protocol 5.
