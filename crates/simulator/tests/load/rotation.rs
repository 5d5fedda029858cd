//! G4: key rotations across continents.

use std::time::Duration;

use kiravale_simulator::load::LoadSettings;

use crate::{read_workload, replace_load, run_to_completion};

/// The 20 continuing keys are no quorum, so the new set needs a new key for its first commit.
#[test]
fn eleven_keys_rotate_at_once_without_a_timeout() {
    let mut workload = replace_load(read_workload("key_rotation"), &[(4, 1000)]);
    workload.faults[0].at_s.0 = Duration::from_secs(1);
    workload.faults[0].target = (0..11)
        .map(|index| serde_json::from_value(format!("validator:{}", 3 * index).into()).unwrap())
        .collect();
    let report = run_to_completion(&workload, &LoadSettings::default(), None);
    assert_eq!(report.branch_counts["set_entered"], 31);
    assert!(!report.branch_counts.contains_key("view_nullified"));
    assert!(report.total.max_commit_gap_s <= 0.8);
}
