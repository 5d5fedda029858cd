//! The checker's result.

use std::collections::BTreeMap;
use std::fmt;

use kiravale_types::ValidatorIndex;
use serde::Serialize;

const MAX_EXAMPLE_COUNT: usize = 5;

/// The result of a check. The field names are those of the benchmark report.
#[derive(Debug, Default, Clone, PartialEq, Serialize)]
pub struct Verdict {
    /// The broken promises, in the order of [`Promise`].
    pub violations: Vec<Violation>,
    /// The longest time with a request pending, an honest quorum running and connected, and no
    /// certificate for a new highest position.
    pub max_commit_gap_s: f64,
    /// The longest stable time from the first request sent after a fault to the first certificate for
    /// a request sent after that fault.
    pub max_resume_time_s: f64,
    /// One element per episode of divergent responses.
    pub flags: Vec<FlagDelay>,
    /// The totals of the replayed stream updates, if there are any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub streams: Option<kiravale_workload::StreamCounts>,
}

/// A property that the checker verifies.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// The bytes of each honest ledger match its hash chain and Merkle roots.
    LedgerIntegrity,
    /// Honest ledgers are prefixes of one another.
    LedgerPrefix,
    /// Each head that a client accepted has valid votes and is a block of the ledger.
    ValidCertificate,
    /// A certified request is at its certified position in every honest ledger.
    CertifiedPosition,
    /// A request first sent after a head was observed is above that head.
    Linearizability,
    /// A linearizable read returns a head that covers every head observed before it began (T5).
    LinearizableRead,
    /// A dependent request, and one with `after`, follows its prerequisite.
    DependencyOrder,
    /// A key is recorded once, and every retry returns its original position (R2).
    ExactlyOnce,
    /// Every record in the ledger was sent by a client.
    NoUnsentEntry,
    /// No malformed, forged, unauthorized or expired request is recorded.
    NoInvalidEntry,
    /// A request reported as "will never commit" is in no ledger (R3).
    FinalRejection,
    /// A valid request ends in a certificate, a refusal or its expiry.
    NoSilentDrop,
    /// Every refusal carries a retry hint.
    RetryHint,
    /// Commits resume within 5 s, given at most f faults and a stable network.
    CommitGap,
    /// Every honest validator flags the server of a divergent response within 30 s.
    DivergenceFlagged,
    /// No honest validator is flagged.
    NoHonestFlag,
    /// Auditors accept only the bytes of the ledger.
    AuditorBytes,
    /// Each record with updates, and each rejection, has the outcome that the rules give (R6).
    StreamOutcome,
}

/// All violations of one promise.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Violation {
    /// The broken promise.
    pub promise: Promise,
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

/// Collects violations in bounded memory.
#[derive(Default)]
pub(super) struct ViolationLog(BTreeMap<Promise, Violation>);

impl ViolationLog {
    pub fn report_violation(&mut self, promise: Promise, description: fmt::Arguments) {
        let violation =
            self.0.entry(promise).or_insert(Violation { promise, count: 0, examples: Vec::new() });
        violation.count += 1;
        if violation.examples.len() < MAX_EXAMPLE_COUNT {
            violation.examples.push(description.to_string());
        }
    }

    pub fn into_violations(self) -> Vec<Violation> {
        self.0.into_values().collect()
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} (count {}): {}", self.promise, self.count, self.examples.join("; "))
    }
}

/// Reports a violation of the named [`Promise`] with a formatted description.
macro_rules! report_violation {
    ($log:expr, $promise:ident, $($description:tt)+) => {
        $log.report_violation($crate::checker::Promise::$promise, format_args!($($description)+))
    };
}
pub(super) use report_violation;
