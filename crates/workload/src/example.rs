//! The workload of unit tests, in this crate and in those that use it.

use std::path::Path;

use crate::Workload;

/// Seven validators in three sites, with one fault.
pub(crate) const EXAMPLE: &str = r#"
name = "example"
seed = 7
duration_s = 30
load = [{ duration_s = 10, rate = 1000 }, { duration_s = 5, rate = 0 }, { duration_s = 15, rate = 4000 }]
payload = [{ bytes = 200, weight = 3 }, { bytes = 1000, weight = 1 }]

[topology]
sites = ["east", "west", "south"]
validators_per_site = [3, 3, 1]
round_trip_ms = [[2, 80, 200], [80, 2, 150], [200, 150, 2]]
jitter_ms = 2
loss_percent = 0.1

[clients]
count = 70
member_order = "index"
member_skew = 1.0
trade_count = 1000
trade_skew = 1.0
retry_duplicate_percent = 2
dependent_percent = 5

[[fault]]
at_s = 8
kind = "crash"
target = ["leader"]
duration_s = 5
"#;

impl Workload {
    /// Returns a workload with seven validators in three sites, and one fault.
    pub fn build_example() -> Self {
        Self::parse(EXAMPLE, Path::new("")).expect("the example is valid")
    }
}
