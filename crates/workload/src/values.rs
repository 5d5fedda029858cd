//! Numbers whose range is checked while they are parsed.

use std::time::Duration;

use anyhow::{Error, Result, ensure};
use rand::{Rng, RngExt};
use serde::Deserialize;

/// One week.
const MAX_SECONDS: f64 = 604_800.0;
/// Keeps every conversion to a `Duration` or an integer in range.
const MAX_NUMBER: f64 = 1e9;

/// A number from 0 to 10^9.
#[derive(Debug, Default, Clone, Copy, PartialEq, Deserialize)]
#[serde(try_from = "f64")]
pub struct NonNegative(pub f64);

/// A number from 0 to 100.
#[derive(Debug, Default, Clone, Copy, PartialEq, Deserialize)]
#[serde(try_from = "f64")]
pub struct Percent(pub f64);

/// A duration of at most one week, written in seconds.
#[derive(Debug, Default, Clone, Copy, PartialEq, Deserialize)]
#[serde(try_from = "f64")]
pub struct Seconds(pub Duration);

/// A uniform distribution of durations, written as `[min, max]` in seconds.
#[derive(Debug, Default, Clone, Copy, PartialEq, Deserialize)]
#[serde(try_from = "Vec<Seconds>")]
#[allow(missing_docs)]
pub struct SecondsRange {
    pub min: Duration,
    pub max: Duration,
}

impl NonNegative {
    /// Interprets the number as milliseconds.
    pub fn as_milliseconds(self) -> Duration {
        Duration::from_secs_f64(self.0 / 1e3)
    }
}

impl Percent {
    /// Returns the value from 0 to 1.
    pub fn as_fraction(self) -> f64 {
        self.0 / 100.0
    }
}

impl SecondsRange {
    /// Draws a duration.
    pub fn sample_duration(&self, rng: &mut impl Rng) -> Duration {
        rng.random_range(self.min..=self.max)
    }
}

impl TryFrom<f64> for NonNegative {
    type Error = Error;

    fn try_from(value: f64) -> Result<Self> {
        check_range(value, MAX_NUMBER).map(Self)
    }
}

impl TryFrom<f64> for Percent {
    type Error = Error;

    fn try_from(value: f64) -> Result<Self> {
        check_range(value, 100.0).map(Self)
    }
}

impl TryFrom<f64> for Seconds {
    type Error = Error;

    fn try_from(value: f64) -> Result<Self> {
        check_range(value, MAX_SECONDS).map(Duration::from_secs_f64).map(Self)
    }
}

impl TryFrom<Vec<Seconds>> for SecondsRange {
    type Error = Error;

    fn try_from(bounds: Vec<Seconds>) -> Result<Self> {
        ensure!(bounds.len() == 2, "range has {} elements, expected [min, max]", bounds.len());
        let (min, max) = (bounds[0].0, bounds[1].0);
        ensure!(min <= max, "range has min {min:?} above max {max:?}");
        Ok(Self { min, max })
    }
}

fn check_range(value: f64, maximum: f64) -> Result<f64> {
    ensure!((0.0..=maximum).contains(&value), "value is {value}, expected 0 to {maximum}");
    Ok(value)
}
