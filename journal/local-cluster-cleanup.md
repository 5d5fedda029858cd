# Local clusters: process cleanup and ports

## Problem

The demo, the devnet, the benchmark and the tests each start up to 256 validator processes. None may
survive its parent, even if the parent gets SIGKILL while a validator is paused with SIGSTOP. Several
clusters start at once on one machine, and a killed validator must get its ports back on restart.

## Cleanup

The options were compared on their documented behavior. None was timed.

| Option | Result |
|---|---|
| `Drop` and signal handlers | Nothing runs after SIGKILL. |
| The validator exits when its standard input closes | A paused validator reads nothing. Kept as a second mechanism. |
| The kernel's SIGHUP and SIGCONT to an orphaned process group | Not sent if the new parent is in the same session, as a container's init or a subreaper can be. |
| `PR_SET_PDEATHSIG` in `pre_exec` | Fires when the spawning *thread* ends, needs `unsafe`, and makes `std` use `fork` instead of `posix_spawn`. A restart would then copy the page tables of a load generator that holds gigabytes of signed requests. |
| **A watchdog as process group leader** | `sh` reads a pipe from the parent, then sends SIGKILL to its own group. It works for paused processes and needs no `unsafe`. |

The separate group also keeps the terminal's SIGINT from the validators. Otherwise they would exit
before the parent knows why, and be reported as crashed.

## Ports

Binding port 0 and closing the socket yields an ephemeral port. Any of a benchmark's thousands of
outgoing connections can take it before the validator binds it, or while the validator is down. So
ports come from below the ephemeral range, in blocks of 16. The owner listens on a block's first port
as a lock: the kernel arbitrates between processes and users, and releases the lock on any exit.
