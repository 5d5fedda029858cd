# Unreadable blocks, and a lasting record of damage

## Unreadable blocks

A file system with checksums answers a flipped bit with EIO. That counted as a disk failure, so the validator restarted every second and
never repaired it. Adding EIO to the errors that mean damage would also have covered failed writes, which must stop the validator. Instead a
read ends at the unreadable block, as at the end of a file, and the code for missing bytes does the rest.

The kernel reads a block before it changes a part of it, so the repair's write can fail too. The block is then filled with zeros, and the
check repairs its other bytes. Doing that at the failed read would be simpler, but a passing error would then destroy good data. The tests
emulate these errors; no real file system with checksums was tried.

## The record

A repaired edit left only a log line on the machine that the intruder controls.

| Option | Why not |
|---|---|
| Each validator stores its peers' damage reports | Unproven, different at each validator, and lost with a disk |
| A new kind of entry | Released SDKs refuse a range with an unknown kind |
| **A governance entry that the validator's key signs** | Chosen |

Released SDKs skip a governance payload that they cannot decode, and the search for governance entries already proves completeness against
f + 1 validators. Subscribers read all those entries at their start, so a validator may add one in 10 minutes. The first version submitted
the first finding at once, and the rest of the same edit then waited 10 minutes. A record now waits for 2 s without a finding.

Not recorded: a small file that is edited while the validator is stopped and that every start rewrites anyway, and a trade index whose first
page fails at a start, which a key rotation also causes.
