//! Sites, the validators in each, and the links between them.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kiravale_types::ValidatorIndex;
use kiravale_types::limits::{MAX_VALIDATOR_COUNT, MIN_VALIDATOR_COUNT};
use serde::Deserialize;

use super::{NonNegative, Percent};

/// The `topology` table. Sites are identified by their index in `sites`.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    /// The names of the sites.
    pub sites: Vec<String>,
    /// Validators are numbered from 0 in this order.
    pub validators_per_site: Vec<u16>,
    /// The round trips between different members, by site.
    pub round_trip_ms: Vec<Vec<NonNegative>>,
    /// The upper bound of a uniform addition to the round trip.
    #[serde(default)]
    pub jitter_ms: NonNegative,
    /// The packet loss between sites, each way.
    #[serde(default)]
    pub loss_percent: Percent,
    /// The mean number of consecutive datagrams that one loss takes. Up to 1, losses are independent.
    #[serde(default)]
    pub loss_burst_length: NonNegative,
    /// Whether no datagram passes between validators.
    #[serde(default)]
    pub is_udp_blocked: bool,
    /// The nominal bandwidth of each validator, each way, which is also its `uplink_mbit_s`.
    pub validator_mbit_s: Option<NonNegative>,
}

impl Topology {
    /// Returns the number of validators.
    pub fn get_validator_count(&self) -> usize {
        self.validators_per_site.iter().map(|&count| usize::from(count)).sum()
    }

    /// Iterates over all validators.
    pub fn iter_validators(&self) -> impl Iterator<Item = ValidatorIndex> + Clone + use<> {
        (0..self.get_validator_count() as u16).map(ValidatorIndex)
    }

    /// Returns the site of `validator`, which must be in range.
    pub fn get_site(&self, validator: ValidatorIndex) -> usize {
        let mut end = 0;
        let contains_validator = |count: &u16| {
            end += count;
            validator.0 < end
        };
        self.validators_per_site.iter().position(contains_validator).expect("validator is in range")
    }

    /// Returns the index of the site called `name`.
    pub fn find_site(&self, name: &str) -> Result<usize> {
        let index = self.sites.iter().position(|site| site == name);
        index.with_context(|| format!("unknown site {name:?}, expected one of {:?}", self.sites))
    }

    /// Returns the round trip between two members, which is zero within one.
    pub fn get_round_trip(&self, from: ValidatorIndex, to: ValidatorIndex) -> Duration {
        if from == to {
            return Duration::ZERO;
        }
        self.round_trip_ms[self.get_site(from)][self.get_site(to)].as_milliseconds()
    }

    pub(super) fn validate(&self) -> Result<()> {
        let site_count = self.sites.len();
        for (index, name) in self.sites.iter().enumerate() {
            ensure!(self.find_site(name)? == index, "site {name:?} is listed twice");
        }
        ensure!(
            self.validators_per_site.len() == site_count,
            "validators_per_site has {} elements, expected one for each of {site_count} sites",
            self.validators_per_site.len()
        );
        ensure!(
            self.round_trip_ms.len() == site_count
                && self.round_trip_ms.iter().all(|row| row.len() == site_count),
            "round_trip_ms must have {site_count} rows of {site_count} elements"
        );
        let validator_count = self.get_validator_count();
        ensure!(
            (MIN_VALIDATOR_COUNT..=MAX_VALIDATOR_COUNT).contains(&validator_count),
            "validators_per_site totals {validator_count}, expected {MIN_VALIDATOR_COUNT} to \
             {MAX_VALIDATOR_COUNT}"
        );
        ensure!(
            self.validator_mbit_s.is_none_or(|rate| rate.0 > 0.0),
            "validator_mbit_s must be above 0"
        );
        Ok(())
    }
}
