//! The elements of a fault's `target` list.

use anyhow::{Context, Error, Result, bail, ensure};
use kiravale_types::ValidatorIndex;
use serde::Deserialize;

use super::Workload;

/// Also bounds the nesting of `nearest`.
const MAX_SELECTOR_BYTES: usize = 256;

/// Names the validators or clients that a fault applies to.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum Selector {
    /// `validator:N`
    Validator(ValidatorIndex),
    /// `site:NAME`
    Site(String),
    /// `all`
    All,
    /// `random:K`
    Random(usize),
    /// `leader`: the sequencer, or the current leader.
    Leader,
    /// `next_leaders:K`: the scheduled leaders of the next BFT terms (C8).
    NextLeaders(usize),
    /// `busiest_ingress`: the validator of the most active member.
    BusiestIngress,
    /// `farthest`: the validator with the highest mean round trip to the others.
    Farthest,
    /// `nearest:K:SELECTOR`
    Nearest(usize, Box<Selector>),
    /// `fault:LABEL`: the targets of another fault.
    Fault(String),
    /// `clients:K`: additional clients.
    Clients(usize),
}

impl Selector {
    /// Checks that the selector can name validators of `workload`.
    pub(super) fn validate(&self, workload: &Workload) -> Result<()> {
        let validator_count = workload.topology.get_validator_count();
        match self {
            Self::Validator(validator) => ensure!(
                validator.as_usize() < validator_count,
                "validator:{validator} is out of range, expected an index below {validator_count}"
            ),
            Self::Site(name) => _ = workload.topology.find_site(name)?,
            Self::Random(count) | Self::NextLeaders(count) | Self::Nearest(count, _) => ensure!(
                (1..=validator_count).contains(count),
                "a selector has K = {count}, expected 1 to {validator_count}"
            ),
            Self::Fault(label) => ensure!(
                workload.faults.iter().any(|fault| fault.label.as_ref() == Some(label)),
                "no fault has the label {label:?}"
            ),
            Self::Clients(_) => bail!("clients:K does not select validators"),
            Self::All | Self::Leader | Self::BusiestIngress | Self::Farthest => {}
        }
        if let Self::Nearest(_, origin) = self { origin.validate(workload) } else { Ok(()) }
    }
}

impl TryFrom<String> for Selector {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        ensure!(text.len() <= MAX_SELECTOR_BYTES, "selector exceeds {MAX_SELECTOR_BYTES} bytes");
        let parse_number = |number: &str| -> Result<u16> {
            let message = || format!("selector {text:?} has {number:?}, expected an integer");
            number.parse().with_context(message)
        };
        Ok(match text.split_once(':').unwrap_or((&text, "")) {
            ("all", "") => Self::All,
            ("leader", "") => Self::Leader,
            ("busiest_ingress", "") => Self::BusiestIngress,
            ("farthest", "") => Self::Farthest,
            ("validator", index) => Self::Validator(ValidatorIndex(parse_number(index)?)),
            ("site", name) => Self::Site(name.to_owned()),
            ("fault", label) => Self::Fault(label.to_owned()),
            ("random", count) => Self::Random(parse_number(count)?.into()),
            ("next_leaders", count) => Self::NextLeaders(parse_number(count)?.into()),
            ("clients", count) => Self::Clients(parse_number(count)?.into()),
            ("nearest", arguments) if let Some((count, origin)) = arguments.split_once(':') => {
                Self::Nearest(parse_number(count)?.into(), Box::new(origin.to_owned().try_into()?))
            }
            _ => bail!(
                "unknown selector {text:?}, expected validator:N, site:NAME, all, random:K, leader, \
                 next_leaders:K, busiest_ingress, farthest, nearest:K:SELECTOR, fault:LABEL or \
                 clients:K"
            ),
        })
    }
}
