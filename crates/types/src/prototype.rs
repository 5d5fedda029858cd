//! The environment variables that select a design under measurement (`journal/skew.md`,
//! `journal/vote-aggregation.md`, `journal/signature-verification.md`). Every process of a
//! cluster must have the same values.

use std::str::FromStr;
use std::sync::LazyLock;

/// The selected designs. With no variable set, the system is unchanged.
pub static SWITCHES: LazyLock<Switches> = LazyLock::new(|| Switches {
    relay_groups: read_variable("KIRAVALE_RELAY_GROUPS")
        .map(|text: String| text.split(',').map(parse_group).collect()),
    data_shard_count: read_variable("KIRAVALE_DATA_SHARD_COUNT"),
    uses_bls_votes: read_variable("KIRAVALE_BLS_VOTES").unwrap_or(false),
    aggregates_votes: read_variable("KIRAVALE_AGGREGATE_VOTES").unwrap_or(false),
    verifies_every_batch: read_variable("KIRAVALE_VERIFY_EVERY_BATCH").unwrap_or(false),
    verification_interval_ms: read_variable("KIRAVALE_VERIFICATION_INTERVAL_MS"),
});

/// See [`SWITCHES`].
pub struct Switches {
    /// A busy lane sends each batch to one relay per group. The format of a group is
    /// `RELAYS:MEMBERS`, and that of both parts is `FIRST-LAST[+FIRST-LAST...]`.
    pub relay_groups: Option<Vec<RelayGroup>>,
    /// A busy lane sends one shard to each validator, and this many restore the batch.
    pub data_shard_count: Option<usize>,
    /// Votes are BLS signatures, and a certificate holds their aggregate.
    pub uses_bls_votes: bool,
    /// Optimistic votes go to the sequencer alone, which broadcasts the certificates.
    pub aggregates_votes: bool,
    /// Every validator verifies every batch, and ignores the others' statements.
    pub verifies_every_batch: bool,
    /// The shortest time between two rounds of the verification pool.
    pub verification_interval_ms: Option<u64>,
}

/// Validator indexes that share one copy of a batch.
pub struct RelayGroup {
    /// The members that forward, in rotation.
    pub relays: Vec<u16>,
    /// The recipients.
    pub members: Vec<u16>,
}

impl Switches {
    /// Returns how many times the length of a batch a busy owner sends.
    pub fn get_copy_count(&self, validator_count: usize) -> f64 {
        let peer_count = (validator_count - 1).max(1) as f64;
        match (&self.relay_groups, self.data_shard_count) {
            (Some(groups), _) => groups.len() as f64,
            // Each peer gets its own shard and the owner's.
            (None, Some(data_shard_count)) => 2.0 * peer_count / data_shard_count as f64,
            (None, None) => peer_count,
        }
    }
}

fn read_variable<T: FromStr>(name: &str) -> Option<T> {
    let text = std::env::var(name).ok()?;
    Some(text.parse().unwrap_or_else(|_| panic!("{name} has the invalid value {text:?}")))
}

fn parse_group(text: &str) -> RelayGroup {
    let parse_range = |range: &str| {
        let (first, last) = range.split_once('-').expect("a range is FIRST-LAST");
        first.parse::<u16>().expect("FIRST is an index")..=last.parse().expect("LAST is an index")
    };
    let parse_ranges = |ranges: &str| ranges.split('+').flat_map(parse_range).collect();
    let (relays, members) = text.split_once(':').expect("a group is RELAYS:MEMBERS");
    RelayGroup { relays: parse_ranges(relays), members: parse_ranges(members) }
}
