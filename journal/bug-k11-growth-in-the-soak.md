# K11: processor use and memory grew during the soak (open, with no test)

**Found by** the model-made [soak](soak.md) of two hours: processor use at 10 tx/s rose by 40%, and the largest RSS from 283 to 532 MB.

**Cause.** Not known. Other work took that machine's load average to 440, and the run was invalid. The RSS had already reached 560 MB after
40 minutes, so it may be no leak. Two unbounded uses of memory, K12 and K23, have since been fixed, but nothing shows that the soak met them.

**Test.** None. The simulator's invariant of bounded memory covers the core and the builder. It has no allocator, transport, API or index, and
real processes need hours. `soak.toml` on an idle machine is the way to decide it.
