//! Checks recorded histories against the ledger's promises.

use kiravale_types::ValidatorIndex;
use serde::Serialize;

use crate::history::History;

/// The result of a check. The field names are those of the benchmark report.
#[derive(Debug, Default, Clone, PartialEq, Serialize)]
pub struct Verdict {
    /// The broken promises.
    pub violations: Vec<Violation>,
    /// The longest time with a request pending, at most f faults, a stable network and no new
    /// certificate.
    pub max_commit_gap_s: f64,
    /// One element per episode of divergent responses.
    pub flags: Vec<FlagDelay>,
}

/// All violations of one promise.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Violation {
    /// The number of violations.
    pub count: u64,
    /// Descriptions of the first few.
    pub examples: Vec<String>,
}

/// How long a validator that served a divergent response stayed unflagged.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub struct FlagDelay {
    /// The validator.
    pub validator: ValidatorIndex,
    /// The time until every honest validator held evidence, or `None` if one never did.
    pub delay_s: Option<f64>,
}

impl std::fmt::Display for Violation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} violations: {}", self.count, self.examples.join("; "))
    }
}

/// Checks the histories of one run. It blocks and uses every core.
pub fn check_histories(histories: &[History]) -> anyhow::Result<Verdict> {
    anyhow::bail!("cannot check {} histories", histories.len())
}
