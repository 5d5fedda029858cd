//! The `[[fault]]` table.

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use super::{NonNegative, Percent, Seconds, SecondsRange, Selector, Workload};

const MAX_REPEAT_COUNT: u32 = 10_000;
/// Ten years.
const MAX_CLOCK_OFFSET_S: f64 = 3.2e8;

/// One fault and its schedule.
#[derive(Debug, Clone, PartialEq, Deserialize)]
pub struct Fault {
    /// The time of the first injection, or the time from which the trigger is awaited.
    pub at_s: Seconds,
    /// Resolved at each injection.
    pub target: Vec<Selector>,
    /// The time from the first injection until all injections end.
    pub duration_s: Seconds,
    /// The name that `fault:LABEL` selectors use.
    pub label: Option<String>,
    /// The number of injections in all.
    pub repeat_count: Option<u32>,
    /// The time between injections.
    pub repeat_interval_s: Option<Seconds>,
    /// The event that precedes the injection.
    pub trigger: Option<Trigger>,
    /// The threshold of `catch_up_percent`.
    pub trigger_value: Option<Percent>,
    /// The time between the event and the injection.
    pub trigger_delay_s: Option<SecondsRange>,
    /// The run is invalid if the event does not occur within this time.
    pub trigger_timeout_s: Option<Seconds>,
    /// The `kind` key and the keys of that kind. It receives, and so rejects, all unknown keys.
    #[serde(flatten)]
    pub kind: FaultKind,
}

/// An event that a fault waits for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Trigger {
    /// The first validator enters a new epoch.
    ModeSwitchStarted,
    /// The first validator enters a new optimistic epoch.
    OptimisticModeEntered,
    /// A returning validator has downloaded `trigger_value` percent of the entries that it lacked.
    CatchUpPercent,
}

/// What a fault does. `docs/benchmarks.md` defines each kind and key.
#[derive(Debug, Clone, PartialEq, Deserialize, strum::IntoStaticStr)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
#[strum(serialize_all = "snake_case")]
#[allow(missing_docs)]
pub enum FaultKind {
    Crash {},
    Restart {},
    Pause {},
    PowerLoss {
        #[serde(default)]
        restart_spread_s: Seconds,
    },
    Flap {
        down_s: SecondsRange,
        up_s: Option<SecondsRange>,
    },
    SlowNetwork {
        #[serde(default)]
        added_delay_ms: NonNegative,
        final_added_delay_ms: Option<NonNegative>,
        #[serde(default)]
        loss_percent: Percent,
    },
    SlowDisk {
        fsync_delay_ms: NonNegative,
    },
    SlowCpu {
        cpu_percent_of_normal_use: NonNegative,
    },
    Partition {
        #[serde(default)]
        one_way: bool,
    },
    DegradeLinks {
        peer_sites: Option<Vec<String>>,
        #[serde(default)]
        added_round_trip_ms: NonNegative,
        #[serde(default)]
        loss_percent: Percent,
    },
    BlockUdp {},
    ClockSkew {
        offset_s: Vec<f64>,
    },
    RotateKey {},
    AddValidator {},
    RemoveValidator {},
    Upgrade {
        binary: std::path::PathBuf,
    },
    EmptyDisk {},
    OldDisk {
        backup_age_bytes: u64,
    },
    EditHistory {
        edit: HistoryEdit,
        record_count: Option<u64>,
        index_fraction: Option<NonNegative>,
        #[serde(default)]
        recompute_hashes: bool,
        #[serde(default)]
        while_stopped: bool,
        first_read_after_s: Option<Seconds>,
    },
    InvalidRequests {
        rate: NonNegative,
        variants: Option<Vec<InvalidVariant>>,
    },
    ConflictingRequests(ClientFault),
    ReplayRequests(ClientFault),
    StalledReaders(ClientFault),
    Byzantine(ByzantineFault),
}

/// The keys of `conflicting_requests`, `replay_requests` and `stalled_readers`.
#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientFault {
    /// Operations per second, from all of the fault's clients. Only `stalled_readers` may omit it.
    pub rate: Option<NonNegative>,
    /// The minimum age of the ledger entry that an operation refers to.
    #[serde(default)]
    pub min_age_s: Seconds,
}

/// The keys of `byzantine`. Each behavior uses at most one of the optional ones.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct ByzantineFault {
    pub behavior: BehaviorName,
    pub honest_split: Option<[usize; 2]>,
    pub served_honest_count: Option<usize>,
    pub censored_member_ranks: Option<Vec<usize>>,
    pub timeout_fraction: Option<NonNegative>,
    pub rate: Option<NonNegative>,
    pub corrupt_percent: Option<Percent>,
    pub affected_auditor_count: Option<usize>,
    pub index_fraction: Option<NonNegative>,
    pub accused: Option<Vec<Selector>>,
}

/// The values of `behavior`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[allow(missing_docs)]
pub enum BehaviorName {
    DuplicateInstance,
    Withhold,
    StallWhenLeader,
    SplitVote,
    ProposeEmpty,
    FalsifyHandover,
    Censor,
    DelayBelowTimeout,
    FalseReply,
    RequestSwitches,
    CorruptStateTransfer,
    SplitView,
    ServeFalseHistory,
    FalseAccusation,
}

/// The values of `edit`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum HistoryEdit {
    ModifyPayload,
    SwapRecords,
    DeleteRecords,
    TruncateSuffix,
}

/// The values of `variants`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize, Serialize, strum::VariantArray)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum InvalidVariant {
    BadSignature,
    UnknownKey,
    OtherLedgerIdentity,
    OtherMemberIdentity,
    Oversized,
    Truncated,
}

impl Fault {
    /// Returns the number of additional clients that the fault uses.
    pub fn get_client_count(&self) -> usize {
        let get_count =
            |selector: &Selector| if let Selector::Clients(count) = selector { *count } else { 0 };
        self.target.iter().map(get_count).sum()
    }

    pub(super) fn validate(&self, workload: &Workload) -> Result<()> {
        ensure!(!self.target.is_empty(), "`target` is empty");
        for selector in &self.target {
            if self.kind.has_client_target() {
                let is_clients = matches!(selector, Selector::Clients(1..));
                ensure!(is_clients, "the target of this kind must be clients:K, with K above 0");
            } else {
                selector.validate(workload).context("target")?;
            }
        }
        if let Some(label) = &self.label {
            let use_count =
                workload.faults.iter().filter(|other| other.label == self.label).count();
            ensure!(use_count == 1, "{use_count} faults have the label {label:?}, expected one");
        }
        let (at, end) = (self.at_s.0, workload.duration_s.0);
        ensure!(at < end, "at_s is {at:?}, expected less than the workload's duration_s, {end:?}");
        self.validate_schedule()?;
        self.validate_kind(workload)
    }

    fn validate_schedule(&self) -> Result<()> {
        let repeat_count = self.repeat_count.unwrap_or(1);
        ensure!(
            (1..=MAX_REPEAT_COUNT).contains(&repeat_count),
            "repeat_count is {repeat_count}, expected 1 to {MAX_REPEAT_COUNT}"
        );
        ensure!(
            repeat_count == 1 || self.repeat_interval_s.is_some() || self.trigger.is_some(),
            "repeat_count needs repeat_interval_s or a trigger"
        );
        let last_offset = self.repeat_interval_s.unwrap_or_default().0 * (repeat_count - 1);
        let duration = self.duration_s.0;
        ensure!(
            last_offset <= duration,
            "the last repeat starts after {last_offset:?}, but duration_s is {duration:?}"
        );
        ensure!(
            self.repeat_count.is_some() || self.repeat_interval_s.is_none(),
            "repeat_interval_s needs repeat_count"
        );
        ensure!(
            self.trigger.is_some()
                || (self.trigger_delay_s.is_none() && self.trigger_timeout_s.is_none()),
            "trigger_delay_s and trigger_timeout_s need a trigger"
        );
        ensure!(
            (self.trigger == Some(Trigger::CatchUpPercent)) == self.trigger_value.is_some(),
            "trigger_value is required with trigger = \"catch_up_percent\", and only with it"
        );
        Ok(())
    }

    fn validate_kind(&self, workload: &Workload) -> Result<()> {
        match &self.kind {
            FaultKind::Flap { down_s, up_s } => {
                ensure!(!down_s.max.is_zero(), "the maximum of down_s must be above 0");
                ensure!(up_s.is_some() || self.trigger.is_some(), "flap needs up_s or a trigger");
            }
            FaultKind::DegradeLinks { peer_sites: Some(names), .. } => {
                for name in names {
                    workload.topology.find_site(name).context("peer_sites")?;
                }
            }
            FaultKind::ClockSkew { offset_s } => ensure!(
                !offset_s.is_empty()
                    && offset_s.iter().all(|offset| offset.abs() <= MAX_CLOCK_OFFSET_S),
                "offset_s is {offset_s:?}, expected one offset per target, each at most \
                 {MAX_CLOCK_OFFSET_S} s in magnitude"
            ),
            FaultKind::InvalidRequests { variants: Some(variants), .. } => {
                ensure!(!variants.is_empty(), "`variants` is empty");
            }
            FaultKind::ConflictingRequests(keys) | FaultKind::ReplayRequests(keys) => {
                ensure!(keys.rate.is_some(), "missing field `rate`");
            }
            FaultKind::EditHistory { edit, record_count, index_fraction, .. } => {
                ensure!(*record_count != Some(0), "record_count is 0, expected at least 1");
                let NonNegative(fraction) = index_fraction.unwrap_or_default();
                ensure!(fraction <= 1.0, "index_fraction is {fraction}, expected 0 to 1");
                ensure!(
                    *edit != HistoryEdit::TruncateSuffix || index_fraction.is_none(),
                    "truncate_suffix takes no index_fraction"
                );
            }
            FaultKind::Byzantine(keys) => keys.validate(workload)?,
            _ => {}
        }
        Ok(())
    }
}

impl FaultKind {
    /// Returns the value of the `kind` key.
    pub fn get_name(&self) -> &'static str {
        self.into()
    }

    /// Returns whether additional clients, and not validators, perform this kind.
    pub fn has_client_target(&self) -> bool {
        matches!(
            self,
            Self::InvalidRequests { .. }
                | Self::ConflictingRequests(_)
                | Self::ReplayRequests(_)
                | Self::StalledReaders(_)
        )
    }
}

impl ByzantineFault {
    /// Fails if a key belongs to another behavior. Such a table parses, but it cannot be honored.
    pub fn check_unused_keys(&self) -> Result<()> {
        use BehaviorName as Name;
        let keys = [
            ("honest_split", self.honest_split.is_some(), Name::DuplicateInstance),
            ("served_honest_count", self.served_honest_count.is_some(), Name::Withhold),
            ("censored_member_ranks", self.censored_member_ranks.is_some(), Name::Censor),
            ("timeout_fraction", self.timeout_fraction.is_some(), Name::DelayBelowTimeout),
            ("rate", self.rate.is_some(), Name::RequestSwitches),
            ("corrupt_percent", self.corrupt_percent.is_some(), Name::CorruptStateTransfer),
            ("affected_auditor_count", self.affected_auditor_count.is_some(), Name::SplitView),
            ("index_fraction", self.index_fraction.is_some(), Name::ServeFalseHistory),
            ("accused", self.accused.is_some(), Name::FalseAccusation),
        ];
        for (key, is_present, owner) in keys {
            if is_present && owner != self.behavior {
                bail!("{key} belongs to behavior {owner}, but the behavior is {}", self.behavior);
            }
        }
        Ok(())
    }

    fn validate(&self, workload: &Workload) -> Result<()> {
        let validator_count = workload.topology.get_validator_count();
        let honest_counts = self.honest_split.into_iter().flatten().chain(self.served_honest_count);
        for count in honest_counts {
            ensure!(
                count < validator_count,
                "honest_split or served_honest_count has {count}, expected below {validator_count}"
            );
        }
        for rank in self.censored_member_ranks.iter().flatten() {
            ensure!(
                (1..=validator_count).contains(rank),
                "censored_member_ranks has {rank}, expected 1 to {validator_count}"
            );
        }
        let fractions =
            [("timeout_fraction", self.timeout_fraction), ("index_fraction", self.index_fraction)];
        for (key, fraction) in fractions {
            let NonNegative(fraction) = fraction.unwrap_or_default();
            ensure!(fraction <= 1.0, "{key} is {fraction}, expected 0 to 1");
        }
        let mut accused = self.accused.iter().flatten();
        accused.try_for_each(|selector| selector.validate(workload)).context("accused")
    }
}
