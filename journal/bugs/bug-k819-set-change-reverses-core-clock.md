# K819: a delay during a set change moved the core's time back

**Found by.** A model-made test, which delayed the supervisor by 1 s. The core panicked with `overflow when subtracting durations`.

**Cause.** The set change advanced the core's clock, and booked the delay as a suspension. The restarted driver then passed the earlier arrival time of a
queued heartbeat, from which the core subtracted the suspension too.

**Fix.** `Environment::advance_time` never lowers the time, whatever a driver passes. The node's driver also starts each run from the current time.

**Cost.** None.

**Test.** `time_never_decreases_whatever_the_driver_passes`.
