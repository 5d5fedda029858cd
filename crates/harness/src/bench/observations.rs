//! What a report needs besides the histories. Times count from time 0.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use kiravale_types::status::Blocker;
use kiravale_types::{AbortCause, Epoch, Mode, ValidatorIndex};
use serde::{Deserialize, Serialize};

use super::{ClusterView, EpochEntry};
use crate::history::{ModeSwitch, Recorder};
use crate::load::AuditorProgress;
use crate::report::{ConvictionReport, ResourceSeries};

/// The observations of one process, or of all.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Observations {
    pub offered_count: u64,
    pub events: ClusterEvents,
    pub auditors: Vec<AuditorProgress>,
    /// One series per sampling process.
    pub resources: Vec<ResourceSeries>,
}

/// What the validators reported to the monitor.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ClusterEvents {
    /// The epoch at time 0 and all later ones. It is empty if the process had no monitor.
    pub epochs: Vec<EpochRecord>,
    pub convictions: Vec<ConvictionReport>,
    /// What an honest validator reported to block optimistic mode at the end.
    pub blockers: Vec<Blocker>,
}

/// An [`EpochEntry`] with a portable time.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct EpochRecord {
    pub time: Duration,
    pub epoch: Epoch,
    pub mode: Mode,
    pub cause: Option<AbortCause>,
}

impl Observations {
    /// Adds the observations of another process. Only one process has a monitor.
    pub fn merge(&mut self, other: Self) {
        self.offered_count += other.offered_count;
        self.auditors.extend(other.auditors);
        self.resources.extend(other.resources);
        if self.events.epochs.is_empty() {
            self.events = other.events;
        }
    }
}

impl ClusterEvents {
    /// Returns the events in `view`, and adds its flags and mode switches to the history.
    pub fn record(
        view: &ClusterView,
        byzantine: &BTreeSet<ValidatorIndex>,
        recorder: &Recorder,
        start: Instant,
    ) -> Self {
        let early_count = view.epochs.partition_point(|entry| entry.observed_at < start);
        let epochs = &view.epochs[early_count.saturating_sub(1)..];
        recorder.update_history(|history| {
            history.flags = view.flags.list_flags(recorder);
            history.mode_switches.extend(epochs.iter().skip(1).map(|entry| {
                let observed_at = recorder.convert_instant(entry.observed_at);
                ModeSwitch { observed_at, epoch: entry.epoch, mode: entry.mode }
            }));
        });
        let convert_entry = |&EpochEntry { observed_at, epoch, mode, cause }| EpochRecord {
            time: observed_at - start,
            epoch,
            mode,
            cause,
        };
        let honest_status = view.iter_voting().find(|it| !byzantine.contains(&it.validator));
        Self {
            epochs: epochs.iter().map(convert_entry).collect(),
            convictions: view.flags.list_convictions(start),
            blockers: honest_status.map(|status| status.blockers.clone()).unwrap_or_default(),
        }
    }
}
