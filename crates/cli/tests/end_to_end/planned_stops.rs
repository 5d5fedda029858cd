//! A validator that receives SIGTERM hands over, so that no peer waits for a timeout.

use anyhow::Result;
use kiravale_cluster::ModeKind;
use kiravale_types::{AbortCause, ComplaintCause};

use crate::loaded_cluster::{LoadedCluster, VALIDATORS};
use crate::support::TIMEOUT;

#[tokio::test]
async fn each_stop_of_a_rolling_restart_is_announced_and_completes_its_handover() -> Result<()> {
    let mut cluster = LoadedCluster::start(ModeKind::Optimistic).await?;
    for validator in VALIDATORS {
        cluster.processes.wait_for_mode(ModeKind::Optimistic, TIMEOUT).await?;
        cluster.processes.stop_validators(&[validator]).await?;
        assert_eq!(cluster.count_log_lines(validator, "before the handover is complete"), 0);
        let cause = cluster.processes.wait_for_mode(ModeKind::Bft, TIMEOUT).await?.last_abort;
        assert_eq!(cause, Some(AbortCause::Complaints(ComplaintCause::PlannedStop(validator))));
        cluster.require_progress().await?;
        cluster.processes.start_validator(validator)?;
    }
    cluster.stop_and_check().await.map(drop)
}
