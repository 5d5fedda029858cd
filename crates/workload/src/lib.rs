//! The workload file: topology, clients, load, auditors and faults (`docs/benchmarks.md`).

mod example;
mod fault;
mod random_faults;
mod schedule;
mod selector;
mod set_changes;
mod stream_model;
mod streams;
mod targets;
#[cfg(test)]
mod tests;
mod topology;
mod values;

use std::path::Path;

use anyhow::{Context, Result, ensure};
use kiravale_types::Digest;
use kiravale_types::limits::{MAX_PAYLOAD_BYTES, MAX_REGISTERED_KEY_COUNT};
use kiravale_types::text_file::parse_text_file;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;
use toml::{Table, Value};

pub use fault::{
    BehaviorName, ByzantineFault, ClientFault, Fault, FaultKind, HistoryEdit, InvalidVariant,
    Trigger,
};
use random_faults::RandomFaults;
pub use schedule::{Arrival, Schedule, rank_members, sample_interarrival_s};
pub use selector::Selector;
pub use stream_model::{StreamCounts, StreamModel};
pub use streams::Streams;
pub use targets::{Leadership, TargetContext};
pub use topology::Topology;
pub use values::{NonNegative, Percent, Seconds, SecondsRange};

const MAX_TRADE_COUNT: u32 = 1_000_000_000;
const MAX_AUDITOR_COUNT: usize = 1000;

/// A parsed and validated workload.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    /// The name in the report.
    pub name: String,
    /// Free text.
    #[serde(default)]
    pub description: String,
    /// Determines the arrivals, the payloads, the random faults and their targets.
    #[serde(default)]
    pub seed: u64,
    /// The time from 0 until all faults end and the drain starts.
    pub duration_s: Seconds,
    /// Certified payload bytes on every validator before time 0.
    #[serde(default)]
    pub preload_bytes: u64,
    /// The time after which a client stops retrying and queries the outcome.
    pub request_deadline_s: Option<Seconds>,
    /// The load phases, in order.
    pub load: Vec<LoadPhase>,
    /// The payload sizes.
    pub payload: Vec<PayloadSize>,
    /// The sites and their links.
    pub topology: Topology,
    /// The share of `topology.validator_mbit_s` that the validators' links really carry.
    pub link_capacity_percent: Option<Percent>,
    /// The member systems.
    pub clients: Clients,
    /// The requests with conditions.
    #[serde(default)]
    pub streams: Streams,
    /// The readers.
    #[serde(default)]
    pub auditors: Auditors,
    /// The `[[fault]]` tables, and then the faults drawn from `random_faults`.
    #[serde(skip)]
    pub faults: Vec<Fault>,
    /// The number of `[[fault]]` tables.
    #[serde(skip)]
    listed_fault_count: usize,
    random_faults: Option<RandomFaults>,
}

/// A period with a constant mean arrival rate.
#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LoadPhase {
    /// The length of the phase.
    pub duration_s: Seconds,
    /// Requests per second, from all clients.
    pub rate: NonNegative,
}

/// One payload size and its relative frequency.
#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct PayloadSize {
    pub bytes: u32,
    pub weight: NonNegative,
}

/// The `[clients]` table.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Clients {
    /// The number of clients. Client `i` belongs to member `i % count_permanent_validators()`.
    pub count: usize,
    /// How members are ranked for `member_skew`.
    #[serde(default)]
    pub member_order: MemberOrder,
    /// The Zipf exponent of the members' shares of the load.
    #[serde(default)]
    pub member_skew: NonNegative,
    /// The number of distinct trade ids.
    pub trade_count: u32,
    /// The Zipf exponent of the trades' shares of the load.
    #[serde(default)]
    pub trade_skew: NonNegative,
    /// The requests that are sent again, to another validator, 0 to 10 s later.
    #[serde(default)]
    pub retry_duplicate_percent: Percent,
    /// The requests that are sent only once another member's request is certified.
    #[serde(default)]
    pub dependent_percent: Percent,
}

/// The assignment of Zipf ranks to members.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberOrder {
    /// A permutation derived from the seed.
    #[default]
    Seeded,
    /// Rank 1 is validator 0.
    Index,
}

/// The `[auditors]` table.
#[derive(Debug, Default, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Auditors {
    /// The number of auditors.
    pub count: usize,
    /// What each one reads.
    #[serde(default)]
    pub mode: AuditorMode,
    /// The rate of each auditor in `lookup` mode.
    pub lookups_per_s: Option<NonNegative>,
    /// The download bandwidth of each auditor.
    pub read_mbit_s: Option<NonNegative>,
}

/// The read pattern of an auditor.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AuditorMode {
    /// Every new entry.
    #[default]
    Tail,
    /// Every entry from a random position.
    Scan,
    /// Single entries, half of them from the last minute.
    Lookup,
}

impl Workload {
    /// Reads and validates a workload file.
    pub fn read_file(path: &Path) -> Result<Self> {
        let directory = path.parent().unwrap_or(Path::new(""));
        Ok(parse_text_file(path, |text| Self::parse(text, directory))?)
    }

    /// Parses and validates `text`. A topology path is relative to `directory`.
    pub fn parse(text: &str, directory: &Path) -> Result<Self> {
        let mut table = parse_table(text)?;
        table.remove("expect");
        if let Some(Value::String(relative_path)) = table.get("topology") {
            let topology = parse_text_file(&directory.join(relative_path), parse_table)?;
            table.insert("topology".to_owned(), topology.into());
        }
        let fault_tables: Option<Vec<Table>> = (table.remove("fault").map(Value::try_into))
            .transpose()
            .context("`fault` must be an array of tables")?;
        let mut workload: Self = table.try_into()?;
        for (index, table) in fault_tables.into_iter().flatten().enumerate() {
            workload.faults.push(table.try_into().with_context(|| format!("fault[{index}]"))?);
        }
        workload.listed_fault_count = workload.faults.len();
        workload.apply_seed(workload.seed)?;
        workload.streams.member_count =
            workload.count_permanent_validators().min(workload.clients.count) as u32;
        Ok(workload)
    }

    /// Replaces the seed and the random faults, and validates the result.
    pub fn apply_seed(&mut self, seed: u64) -> Result<()> {
        self.seed = seed;
        self.faults.truncate(self.listed_fault_count);
        if let Some(random_faults) = &self.random_faults {
            let mut rng = self.derive_rng("random faults", 0);
            self.faults.extend(random_faults.draw_faults(&mut rng).context("random_faults")?);
        }
        self.validate()
    }

    /// Multiplies the rate of every load phase by `factor`.
    pub fn scale_load(&mut self, factor: f64) -> Result<()> {
        let factor = NonNegative::try_from(factor).context("--load-scale")?;
        for phase in &mut self.load {
            phase.rate = (phase.rate.0 * factor.0).try_into().context("--load-scale")?;
        }
        Ok(())
    }

    /// Returns the real bandwidth of each validator, each way, or `None` if it is unlimited.
    pub fn get_link_mbit_s(&self) -> Option<f64> {
        let percent = self.link_capacity_percent.map_or(100.0, |percent| percent.0);
        self.topology.validator_mbit_s.map(|rate| rate.0 * percent / 100.0)
    }

    /// Returns the random stream that the seed determines for `purpose` and `index`.
    pub fn derive_rng(&self, purpose: &str, index: usize) -> ChaCha8Rng {
        ChaCha8Rng::from_seed(Digest::hash_value(purpose, &(self.seed, index as u64)).0)
    }

    fn validate(&self) -> Result<()> {
        self.topology.validate().context("topology")?;
        if let Some(percent) = self.link_capacity_percent {
            ensure!(percent.0 > 0.0, "link_capacity_percent must be above 0");
            ensure!(
                self.topology.validator_mbit_s.is_some(),
                "link_capacity_percent needs topology.validator_mbit_s"
            );
        }
        let duration_s = self.duration_s.0.as_secs_f64();
        let load_s: f64 = self.load.iter().map(|phase| phase.duration_s.0.as_secs_f64()).sum();
        ensure!(
            load_s <= duration_s + 1e-6,
            "the load phases last {load_s} s, expected at most duration_s = {duration_s}"
        );
        for (index, phase) in self.load.iter().enumerate() {
            ensure!(!phase.duration_s.0.is_zero(), "load[{index}].duration_s must be above 0");
        }
        ensure!(
            self.request_deadline_s.is_none_or(|deadline| !deadline.0.is_zero()),
            "request_deadline_s must be above 0"
        );
        for (index, PayloadSize { bytes, .. }) in self.payload.iter().enumerate() {
            ensure!(
                *bytes as usize <= MAX_PAYLOAD_BYTES,
                "payload[{index}].bytes is {bytes}, expected at most {MAX_PAYLOAD_BYTES}"
            );
        }
        ensure!(
            self.payload.iter().any(|size| size.weight.0 > 0.0),
            "`payload` needs a size with a weight above 0"
        );
        self.clients.validate()?;
        self.streams.validate()?;
        self.auditors.validate()?;
        for (index, fault) in self.faults.iter().enumerate() {
            fault.validate(self).with_context(|| format!("fault[{index}]"))?;
        }
        self.validate_set_changes()
    }
}

impl Clients {
    fn validate(&self) -> Result<()> {
        let Self { count, trade_count, .. } = *self;
        ensure!(
            (1..=MAX_REGISTERED_KEY_COUNT).contains(&count),
            "clients.count is {count}, expected 1 to {MAX_REGISTERED_KEY_COUNT}"
        );
        ensure!(
            (1..=MAX_TRADE_COUNT).contains(&trade_count),
            "clients.trade_count is {trade_count}, expected 1 to {MAX_TRADE_COUNT}"
        );
        ensure!(
            count > 1 || self.dependent_percent.0 == 0.0,
            "clients.dependent_percent needs the clients of two members, but clients.count is 1"
        );
        Ok(())
    }
}

impl Auditors {
    fn validate(&self) -> Result<()> {
        let count = self.count;
        ensure!(
            count <= MAX_AUDITOR_COUNT,
            "auditors.count is {count}, expected at most {MAX_AUDITOR_COUNT}"
        );
        ensure!(
            (self.mode == AuditorMode::Lookup) == self.lookups_per_s.is_some(),
            "auditors.lookups_per_s is required with mode = \"lookup\", and only with it"
        );
        ensure!(
            self.read_mbit_s.is_none_or(|rate| rate.0 > 0.0),
            "auditors.read_mbit_s must be above 0"
        );
        Ok(())
    }
}

fn parse_table(text: &str) -> Result<Table> {
    let mut table: Table = text.parse()?;
    table.iter_mut().for_each(|(_, value)| convert_whole_floats(value));
    Ok(table)
}

/// Serde accepts an integer for a float field but not the reverse, and the schema permits both.
fn convert_whole_floats(value: &mut Value) {
    match value {
        Value::Float(number) if (*number as i64) as f64 == *number => {
            *value = Value::Integer(*number as i64);
        }
        Value::Array(values) => values.iter_mut().for_each(convert_whole_floats),
        Value::Table(table) => table.iter_mut().for_each(|(_, value)| convert_whole_floats(value)),
        _ => {}
    }
}
