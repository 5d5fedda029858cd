//! Starts validators that release 0.5.0 left in BFT mode. `tests/fixtures/generate` shows how.

use std::collections::BTreeSet;
use std::fs;

use anyhow::Result;
use kiravale_cluster::{LocalCluster, ModeKind};
use kiravale_consensus::{Message, Record, StateRecord};
use kiravale_node::DataDirectory;
use kiravale_types::{ValidatorIndex, Vote, VoteKind};

use crate::compatibility::{
    GENESIS, SUBMIT, activate_own_protocol, add_connection, assert_certified_positions,
    list_rejoined_validators, open_cluster,
};
use crate::loaded_cluster::VALIDATORS;
use crate::state_loss::read_records;
use crate::support::{TIMEOUT, Workspace, lock_cluster_tests};

/// An optimistic epoch is aborted, and no handover is finalized.
const HANDOVER: &str = "0.5.0-handover";
/// Validator 3 is down, and the others have voted for blocks that are not finalized.
const PIPELINED: &str = "0.5.0-pipelined";
/// Validator 3 is down, and the others have proposed in open views that were nullified.
const OPEN_VIEW: &str = "0.5.0-open-view";

/// The messages of one vote log, from its last abort certificate on.
struct LoggedMessages(Vec<Message>);

impl LoggedMessages {
    fn read_log(cluster: &LocalCluster, validator: ValidatorIndex) -> Result<Self> {
        let path = cluster.get_directory().get_data_directory(validator);
        let committee = cluster.get_consortium().get_committee();
        let records = read_records(&path.join(DataDirectory::VOTE_LOG_DIRECTORY), &committee)?;
        let messages = records.into_iter().filter_map(|record| match record {
            Record::State(StateRecord::Message(message)) => Some(message),
            _ => None,
        });
        let mut messages = Vec::from_iter(messages);
        let last_abort = messages.iter().rposition(|it| matches!(it, Message::Abort(_)));
        Ok(Self(messages.split_off(last_abort.expect("the log has an abort certificate"))))
    }

    fn list_voted_views(&self, kind: VoteKind) -> BTreeSet<u64> {
        let votes = self.0.iter().filter_map(|message| Some(message.get_vote()?.body));
        list_views(votes, kind)
    }

    fn list_certified_views(&self, kind: VoteKind) -> BTreeSet<u64> {
        let votes = self.0.iter().filter_map(|message| match message {
            Message::Certificate(certificate) => Some(certificate.body),
            _ => None,
        });
        list_views(votes, kind)
    }

    fn find_last_open_view(&self) -> Option<u64> {
        self.0.iter().rev().find_map(|message| match message {
            Message::BftProposal(it) => it.vrf_proof.is_some().then_some(it.vote.body.round),
            _ => None,
        })
    }
}

fn list_views(votes: impl Iterator<Item = Vote>, kind: VoteKind) -> BTreeSet<u64> {
    votes.filter(|vote| vote.kind == kind).map(|vote| vote.round).collect()
}

/// The validators keep their logs, contradict none of their votes, and reach protocol 6.
async fn resume_cluster(workspace: &Workspace, cluster: &LocalCluster) -> Result<()> {
    // The second start reads what the first has appended to the released records.
    for _ in 0..2 {
        cluster.kill_validators(&VALIDATORS).await?;
        cluster.start_all()?;
        assert_certified_positions(workspace, cluster).await?;
        workspace.run_command(&add_connection(SUBMIT, "registered"));
    }
    cluster.wait_for_mode(ModeKind::Optimistic, TIMEOUT).await?;
    activate_own_protocol(workspace, cluster, 5).await?;
    assert_certified_positions(workspace, cluster).await?;
    assert_eq!(list_rejoined_validators(cluster), [0; 0]);
    assert_no_new_evidence(workspace);
    Ok(cluster.check_processes()?)
}

/// The fixture's ledger has one evidence entry, for a false read.
fn assert_no_new_evidence(workspace: &Workspace) {
    let evidence = workspace.run_json_command(&add_connection("evidence list", "registered"));
    assert_eq!(evidence.as_array().map(Vec::len), Some(1), "{evidence}");
}

#[tokio::test]
async fn validators_complete_a_released_handover() -> Result<()> {
    let (_lock, workspace) = (lock_cluster_tests(), Workspace::new());
    let cluster = open_cluster(&workspace, HANDOVER)?;
    for validator in VALIDATORS {
        let messages = LoggedMessages::read_log(&cluster, validator)?;
        assert!(messages.0.iter().any(|it| matches!(it, Message::AbortHistory(_))));
        assert!(messages.0.iter().any(|it| matches!(it, Message::SkipCertificate(_))));
        assert!(messages.find_last_open_view().is_some());
        assert!(!messages.list_certified_views(VoteKind::Nullify).is_empty());
        assert!(messages.list_certified_views(VoteKind::Finalize).is_empty());
    }
    resume_cluster(&workspace, &cluster).await
}

#[tokio::test]
async fn validators_continue_after_released_unfinalized_proposals() -> Result<()> {
    let (_lock, workspace) = (lock_cluster_tests(), Workspace::new());
    let cluster = open_cluster(&workspace, PIPELINED)?;
    for &validator in &VALIDATORS[..3] {
        let messages = LoggedMessages::read_log(&cluster, validator)?;
        let finalized_view = messages.list_certified_views(VoteKind::Finalize).pop_last();
        assert!(finalized_view.is_some());
        assert!(messages.list_certified_views(VoteKind::Notarize).pop_last() > finalized_view);
        assert!(messages.list_voted_views(VoteKind::Notarize).pop_last() > finalized_view);
        assert!(!messages.list_certified_views(VoteKind::Nullify).is_empty());
    }
    resume_cluster(&workspace, &cluster).await
}

#[tokio::test]
async fn validators_continue_after_a_released_open_view() -> Result<()> {
    let (_lock, workspace) = (lock_cluster_tests(), Workspace::new());
    let cluster = open_cluster(&workspace, OPEN_VIEW)?;
    for &validator in &VALIDATORS[..3] {
        let messages = LoggedMessages::read_log(&cluster, validator)?;
        let finalized_view = messages.list_certified_views(VoteKind::Finalize).pop_last();
        assert!(finalized_view.is_some());
        assert!(messages.find_last_open_view() > finalized_view);
        assert!(messages.list_certified_views(VoteKind::Nullify).pop_last() > finalized_view);
    }
    resume_cluster(&workspace, &cluster).await
}

/// Two of four logs are lost, which is more than f (D6).
#[tokio::test]
async fn released_logs_of_bft_mode_are_sources_of_a_reconstruction() -> Result<()> {
    for fixture in [HANDOVER, PIPELINED, OPEN_VIEW] {
        let (_lock, workspace) = (lock_cluster_tests(), Workspace::new());
        let cluster = open_cluster(&workspace, fixture)?;
        for index in [2, 3] {
            let path = format!("cluster/validator-{index}");
            fs::remove_dir_all(workspace.get_path(&format!("{path}/vote-log")))?;
            workspace.run_command(&format!(
                "reconstruct-log --all-validators-stopped --data-directory {path} \
                 --donor-logs cluster/validator-0/vote-log cluster/validator-1/vote-log"
            ));
        }
        cluster.start_all()?;
        assert_certified_positions(&workspace, &cluster).await?;
        workspace.run_command(&add_connection(SUBMIT, "registered"));
        assert_no_new_evidence(&workspace);
        cluster.check_processes()?;
    }
    Ok(())
}

#[test]
fn released_ledgers_of_bft_mode_and_of_two_protocols_verify_offline() -> Result<()> {
    for fixture in [HANDOVER, PIPELINED, OPEN_VIEW, "0.5.0-activated"] {
        let workspace = Workspace::new();
        open_cluster(&workspace, fixture)?;
        for validator in VALIDATORS {
            let path = format!("cluster/validator-{validator}");
            workspace.run_command(&format!("audit verify {path} --accept-prefix {GENESIS}"));
        }
    }
    Ok(())
}
