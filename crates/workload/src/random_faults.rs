//! The `[random_faults]` table: one fault per interval, in an order that the seed determines.

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::SliceRandom;
use serde::Deserialize;
use toml::Table;

use super::{Fault, Seconds};

const MAX_DRAW_COUNT: u32 = 10_000;

/// A series of faults at regular times.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RandomFaults {
    /// The time of the first fault.
    at_s: Seconds,
    interval_s: Seconds,
    count: u32,
    /// `[[fault]]` tables without `at_s`.
    choices: Vec<Table>,
}

impl RandomFaults {
    /// Draws without replacement, and starts again when no choice is left, so that every seed gives
    /// the same mix of faults.
    pub fn draw_faults(&self, rng: &mut impl Rng) -> Result<Vec<Fault>> {
        let count = self.count;
        ensure!(count <= MAX_DRAW_COUNT, "count is {count}, expected at most {MAX_DRAW_COUNT}");
        ensure!(!self.choices.is_empty(), "`choices` is empty");
        let parse_indexed =
            |(index, table)| parse_choice(table).with_context(|| format!("choices[{index}]"));
        let choices: Vec<_> =
            self.choices.iter().enumerate().map(parse_indexed).collect::<Result<_>>()?;
        let rounds = std::iter::repeat(choices).flat_map(|mut round| {
            round.shuffle(rng);
            round
        });
        let times = (0..count).map(|index| Seconds(self.at_s.0 + self.interval_s.0 * index));
        Ok(times.zip(rounds).map(|(at_s, choice)| Fault { at_s, ..choice }).collect())
    }
}

fn parse_choice(table: &Table) -> Result<Fault> {
    let mut table = table.clone();
    ensure!(table.insert("at_s".to_owned(), 0.into()).is_none(), "a choice takes no at_s");
    Ok(table.try_into()?)
}
