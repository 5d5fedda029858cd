//! Resolves a fault's selectors to validators.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use kiravale_types::ValidatorIndex;
use rand::Rng;
use rand::seq::SliceRandom;

use crate::{Selector, Workload, rank_members};

/// Who leads now and who leads next.
#[derive(Debug, Default)]
pub struct Leadership {
    /// The sequencer or the current leader, if known.
    pub leader: Option<ValidatorIndex>,
    /// All validators, as the scheduled leaders of the next terms (C8).
    pub rotation: Vec<ValidatorIndex>,
}

/// The state of a run at the time of an injection.
pub struct TargetContext<'a> {
    /// The workload.
    pub workload: &'a Workload,
    /// Every selector skips these, except `validator:N` and `fault:LABEL`.
    pub faulty: BTreeSet<ValidatorIndex>,
    /// Whether `site:NAME` and `all` include faulty validators too.
    pub includes_whole_sites: bool,
    /// The targets of the labeled faults so far.
    pub labels: &'a HashMap<String, Vec<ValidatorIndex>>,
    /// For `leader` and `next_leaders:K`.
    pub leadership: Leadership,
}

impl TargetContext<'_> {
    /// Returns distinct validators, in the order of `selectors`.
    pub fn resolve_selectors(
        &self,
        selectors: &[Selector],
        rng: &mut impl Rng,
    ) -> Result<Vec<ValidatorIndex>> {
        let mut targets = Vec::new();
        for selector in selectors {
            let is_excluded =
                |validator| self.faulty.contains(&validator) || targets.contains(&validator);
            for validator in self.resolve_selector(selector, &is_excluded, rng)? {
                if !targets.contains(&validator) {
                    targets.push(validator);
                }
            }
        }
        ensure!(!targets.is_empty(), "the target names no validator that is not yet faulty");
        Ok(targets)
    }

    fn resolve_selector(
        &self,
        selector: &Selector,
        is_excluded: &dyn Fn(ValidatorIndex) -> bool,
        rng: &mut impl Rng,
    ) -> Result<Vec<ValidatorIndex>> {
        let topology = &self.workload.topology;
        let sum_round_trips = |origins: &[ValidatorIndex], validator| -> Duration {
            origins.iter().map(|&origin| topology.get_round_trip(origin, validator)).sum()
        };
        let Leadership { leader, rotation } = &self.leadership;
        let all: Vec<_> = self.workload.iter_permanent_validators().collect();
        let mut candidates = all.clone();
        let count = match selector {
            Selector::Validator(validator) => return Ok(vec![*validator]),
            Selector::Fault(label) => {
                let message = || format!("the fault with the label {label:?} has no target yet");
                return self.labels.get(label).cloned().with_context(message);
            }
            Selector::Clients(_) => bail!("clients:K does not select validators"),
            Selector::All => None,
            Selector::Site(name) => {
                let site = topology.find_site(name)?;
                candidates.retain(|&validator| topology.get_site(validator) == site);
                None
            }
            Selector::Random(count) => {
                candidates.shuffle(rng);
                Some(*count)
            }
            Selector::Leader => {
                candidates = leader.iter().chain(rotation).copied().collect();
                Some(1)
            }
            Selector::NextLeaders(count) => {
                candidates = rotation.clone();
                Some(*count)
            }
            Selector::BusiestIngress => {
                candidates = rank_members(self.workload);
                Some(1)
            }
            Selector::Farthest => {
                candidates.sort_by_cached_key(|&validator| sum_round_trips(&all, validator));
                candidates.reverse();
                Some(1)
            }
            Selector::Nearest(count, origin) => {
                // An origin is only a location, so it may be faulty.
                let origins = self.resolve_selector(origin, &|_| false, rng)?;
                candidates.retain(|validator| !origins.contains(validator));
                candidates.sort_by_cached_key(|&validator| sum_round_trips(&origins, validator));
                Some(*count)
            }
        };
        if count.is_some() || !self.includes_whole_sites {
            candidates.retain(|&validator| !is_excluded(validator));
        }
        if let Some(count) = count {
            ensure!(
                candidates.len() >= count,
                "selector {selector:?} needs {count} validators, but {} are not yet faulty",
                candidates.len()
            );
            candidates.truncate(count);
        }
        Ok(candidates)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn resolve_texts(texts: &[&str], faulty: &[u16]) -> Result<Vec<u16>> {
        let workload = Workload::build_example();
        let context = TargetContext {
            workload: &workload,
            faulty: faulty.iter().copied().map(ValidatorIndex).collect(),
            includes_whole_sites: false,
            labels: &HashMap::from([("first".to_owned(), vec![ValidatorIndex(5)])]),
            leadership: Leadership {
                leader: Some(ValidatorIndex(2)),
                rotation: [4, 6, 2, 1, 0, 3, 5].map(ValidatorIndex).into(),
            },
        };
        let selectors: Vec<_> =
            texts.iter().map(|&text| text.to_owned().try_into().unwrap()).collect();
        let targets = context.resolve_selectors(&selectors, &mut workload.derive_rng("test", 0))?;
        Ok(targets.iter().map(|validator| validator.0).collect())
    }

    #[test]
    fn resolves_each_selector() {
        let cases: [(&[&str], &[u16], &[u16]); 12] = [
            (&["validator:3", "validator:3"], &[3], &[3]),
            (&["fault:first"], &[5], &[5]),
            (&["site:west"], &[4], &[3, 5]),
            (&["validator:6", "all"], &[0, 1], &[6, 2, 3, 4, 5]),
            (&["leader"], &[], &[2]),
            (&["leader"], &[2], &[4]),
            (&["leader", "next_leaders:3"], &[], &[2, 4, 6, 1]),
            (&["busiest_ingress"], &[], &[0]),
            (&["busiest_ingress"], &[0], &[1]),
            (&["farthest"], &[], &[6]),
            (&["nearest:2:fault:first"], &[5], &[3, 4]),
            (&["nearest:2:leader"], &[2, 0], &[1, 3]),
        ];
        for (texts, faulty, expected) in cases {
            assert_eq!(resolve_texts(texts, faulty).unwrap(), expected, "{texts:?}, {faulty:?}");
        }
    }

    #[test]
    fn random_targets_are_distinct_and_not_yet_faulty() {
        let mut targets = resolve_texts(&["leader", "random:4"], &[0, 6]).unwrap();
        targets.sort();
        assert_eq!(targets, [1, 2, 3, 4, 5]);
    }

    #[test]
    fn fails_without_enough_validators() {
        assert!(resolve_texts(&["leader", "random:5"], &[0, 6]).is_err());
        assert!(resolve_texts(&["site:south"], &[6]).is_err());
        assert!(resolve_texts(&["fault:second"], &[]).is_err());
    }
}
