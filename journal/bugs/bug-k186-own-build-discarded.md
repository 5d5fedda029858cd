# K186: the builder could discard a block that the core held as built

**Found by** the model-made review of the fix for K12, by reading.

**Cause.** `discard_failed_blocks` ignored an own build in flight. If that gave a failed block again, the builder ran the build
and then the discard, while the core saw them in the opposite order. A commit of that block would have failed.

**Fix.** A failed block is retained while an own build with the same inputs runs.

**Test.** `failed_block_that_the_own_build_repeats_stays_in_the_builder` fails without the fix.

**Cost.** Such a block stays until the next finalization.
