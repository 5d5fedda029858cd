# K158: datagrams stayed short after a path's MTU shrank

**Found by** the model-made review of loosened tests: one sent 30,000 packets before it checked the datagram length.

**Cause.** The receiver's loss estimate kept the datagrams that had been too long. The sender then chose short symbols for a loss that had ended.

**Fix.** The estimate restarts when the first probe of a new attempt is shorter than the last attempt's longest.

**Test.** `datagrams_fit_the_path_also_after_its_mtu_shrinks` is back without those packets, and fails without the fix.

**Cost.** On a path with jumbo frames, the random loss of the longest probes restarts the estimate too.
