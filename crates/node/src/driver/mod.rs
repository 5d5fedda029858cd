//! The threads that perform the core's actions and produce its events.
//!
//! | Thread | Input | Output |
//! |---|---|---|
//! | `core` | events | actions, status |
//! | `vote-log` | `Log`, `Sync`, `RotateLog` | `Synced` |
//! | `ledger` | `Build`, `Commit`, imports | `BlockBuilt`, `CaughtUp` |
//! | `ledger-append` | the commits of `ledger` | decisions for the API |
//! | `log-pruner` | completed rotations | |
//! | `ledger-check` | `CheckLedger` | `LedgerChecked` |
//! | `ledger-scrub` | failed reads, changed files | `DamageFound`, `DamageRepaired` |
//! | `transport` | peers' frames | `Message`, `Batch`, `PeerConnected`, `PeerDisconnected`, `MessagesDelayed` |

pub mod core_thread;
mod stage_trace;

/// A third of the default scheduling weight, so that other programs cannot starve a ledger check.
const LOW_PRIORITY_NICE_VALUE: i32 = 5;

/// Lowers the CPU and I/O priority of the calling thread. Only Linux has a priority per thread.
pub fn lower_thread_priority() {
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(LOW_PRIORITY_NICE_VALUE)
    {
        tracing::warn!(%error, "cannot lower the priority of a background thread");
    }
}
