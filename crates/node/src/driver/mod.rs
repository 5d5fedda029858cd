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
mod stall_detector;
