//! The hardware of a simulated run, and what else the workload file leaves open.

use std::num::{NonZeroU16, NonZeroU32};
use std::time::Duration;

use clap::{ArgAction, Parser, value_parser};
use kiravale_workload::{NonNegative, Workload};

use super::Processor;

/// The arguments of [`super::run_workload`] besides the workload.
#[derive(Debug, Clone, Parser)]
pub struct LoadSettings {
    /// The cores of each machine.
    #[arg(long, default_value = "4")]
    pub cores: NonZeroU16,
    /// Runs all validators and the load generator on one machine, as `kiravale bench` does.
    #[arg(long)]
    pub shared_machine: bool,
    /// Gives the load generator a machine of its own.
    #[arg(long, requires = "shared_machine")]
    pub separate_generator: bool,
    /// The kind of processor.
    #[arg(long, value_enum, default_value_t)]
    pub processor: Processor,
    /// Multiplies the processor time of every operation.
    #[arg(long, default_value_t = 1.0, default_value_if("virtual_machines", "true", "1.3"), value_parser = parse_factor)]
    pub cost_scale: f64,
    /// The write rate of each validator's disk.
    #[arg(long, default_value = "650")]
    pub disk_mb_s: NonZeroU32,
    /// Sets `--cost-scale`, `--fsync-us`, `--steal-percent` and `--tunnel` to the values of the virtual machines of the measurements.
    #[arg(long, conflicts_with = "shared_machine")]
    pub virtual_machines: bool,
    /// The time of an fsync, without that of its bytes.
    #[arg(long, default_value_t = 250, default_value_if("virtual_machines", "true", "2000"))]
    pub fsync_us: u32,
    /// The time that the host takes from the worst machine. The others lose less, and most very little.
    #[arg(long, default_value_t = 0, default_value_if("virtual_machines", "true", "47"), value_parser = value_parser!(u8).range(..100))]
    pub steal_percent: u8,
    /// Charges each packet for the kernel and for a tunnel on the validator's cores.
    #[arg(long, action = ArgAction::Set, default_value_t = false, default_value_if("virtual_machines", "true", "true"))]
    pub tunnel: bool,
    /// The mean length of one burst of steal time.
    #[arg(long, default_value = "5")]
    pub steal_burst_ms: NonZeroU16,
    /// The receive buffer of each validator's UDP socket.
    #[arg(long, default_value_t = 4096)]
    pub socket_buffer_kib: u32,
    /// Each validator's `uplink_mbit_s`, if it differs from the speed of its link.
    #[arg(long)]
    pub configured_mbit_s: Option<NonZeroU32>,
    /// Keeps the cluster in BFT mode.
    #[arg(long)]
    pub pin_bft_mode: bool,
    /// Ends the load and the faults at this time, if the workload is longer.
    #[arg(long)]
    pub duration_s: Option<u32>,
    /// How long the run may continue after the workload's end.
    #[arg(long, default_value_t = 60)]
    pub drain_timeout_s: u32,
}

impl Default for LoadSettings {
    fn default() -> Self {
        Self::parse_from([""])
    }
}

impl LoadSettings {
    /// Applies `duration_s`.
    pub(super) fn truncate_workload(&self, workload: &Workload) -> Workload {
        let mut workload = workload.clone();
        let limit =
            self.duration_s.map_or(Duration::MAX, |limit| Duration::from_secs(limit.into()));
        workload.duration_s.0 = workload.duration_s.0.min(limit);
        let mut remaining = limit;
        workload.load.retain_mut(|phase| {
            phase.duration_s.0 = phase.duration_s.0.min(remaining);
            remaining -= phase.duration_s.0;
            !phase.duration_s.0.is_zero()
        });
        workload.faults.retain(|fault| fault.at_s.0 < limit);
        workload
    }
}

fn parse_factor(text: &str) -> anyhow::Result<f64> {
    Ok(NonNegative::try_from(text.parse::<f64>()?)?.0)
}
