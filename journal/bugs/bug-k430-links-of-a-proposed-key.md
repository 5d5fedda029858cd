# Links of a proposed key (K430)

**Problem.** A next key's links opened at its approval. In BFT mode the seal follows within a message delay, and three round trips of handshakes came after it.

| Option | Result |
|---|---|
| Delay the seal | Every rotation, also of a stolen key, would take a second longer |
| Open the links at f + 1 approvals | A script sends all approvals at once |
| **Open them at the proposal** | Approvals name the proposal's position, so they follow it by at least a commit |

One faulty member can propose any key. So such a link's frames stay unread until the approval, and up to f approvals each proposer gets one key. A dialer backs off to 5 s while
the other side lacks the key. Further rotations that one member proposes together get their links at f + 1 approvals.

**Measurement.** `key_rotation_small.toml` in BFT mode at 700 tx/s, rotating the farthest validator, whose requests are the slowest. Each pair ran at the same time on a shared machine,
and the newer build had other changes too. The p99.9 of the next 6 s was 1,294, 1,306 and 1,361 ms on ef10ebd, and 687, 615 and 542 ms with this.
