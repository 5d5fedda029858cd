//! A validator whose files are edited by someone who recomputes checksums and keeps file times.

#[path = "../../../ledger/tests/ledger/file_editor.rs"]
pub mod file_editor;

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use file_editor::{
    EditMethod, SharedMapping, list_stored_files, overwrite_bytes, replace_by_rename,
    write_in_place,
};
use kiravale_client::RequestOutcome;
use kiravale_cluster::ModeKind;
use kiravale_ledger::{StorageKey, TradeIndex, is_ledger_of_key};
use kiravale_node::DataDirectory;
use kiravale_types::key_file::{read_key_file, write_key_file};
use kiravale_types::{Entry, Position, SecretKey, ValidatorIndex};
use memchr::memmem;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use tokio::time::{sleep, timeout};

use crate::loaded_cluster::{AFFECTED, LARGE_PAYLOAD_BYTES, LoadedCluster, VALIDATORS};
use crate::set_changes::{execute_actions, prepare_rotation};
use crate::support::{TIMEOUT, Workspace, poll_until};

const CHECKPOINT_FILE: &str = "ledger/index/checkpoint";
const TREE_FILE: &str = "ledger/index/tree-00";
/// In this time a validator reads a file whose times have changed, and finds it intact.
const WATCH_DELAY: Duration = Duration::from_secs(2);

#[tokio::test]
async fn an_edited_request_index_never_yields_a_false_absence() -> Result<()> {
    let cluster = start_with_checkpoint(ModeKind::Bft).await?;
    let key = cluster.certificates[0].entry.request.get_key();
    let mut mapping =
        SharedMapping::open(&cluster.get_path(AFFECTED, "ledger/index/00000000.keys"));
    sleep(WATCH_DELAY).await;
    let offset = memmem::find(mapping.get_bytes(), &key.request_id.0).unwrap();
    overwrite_bytes(mapping.get_bytes(), offset, &[0; 16]);
    drop(mapping);
    require_true_answers(cluster).await
}

#[tokio::test]
async fn an_edited_client_table_never_yields_a_false_absence() -> Result<()> {
    let mut cluster = start_with_checkpoint(ModeKind::Bft).await?;
    let client = cluster.certificates[0].entry.request.get_key().client.0;
    restart_with_edited_checkpoint(&mut cluster, |bytes| {
        overwrite_bytes(bytes, memmem::rfind(bytes, &client).unwrap(), &[!client[0]]);
    })
    .await?;
    require_true_answers(cluster).await
}

#[tokio::test]
async fn a_key_that_is_edited_into_the_checkpoint_reads_nothing() -> Result<()> {
    let mut cluster = start_with_checkpoint(ModeKind::Bft).await?;
    let client = cluster.processes.get_directory().get_client_keys()[2].get_public_key().0;
    let unregistered = SecretKey::from_seed([9; 32]);
    restart_with_edited_checkpoint(&mut cluster, |bytes| {
        while let Some(offset) = memmem::find(bytes, &client) {
            overwrite_bytes(bytes, offset, &unregistered.get_public_key().0);
        }
    })
    .await?;
    let reader = cluster.processes.create_client(&unregistered)?.select_validator(AFFECTED);
    assert!(reader.read_range(Position(0), 1).await.is_err(), "an unregistered key reads");
    require_true_answers(cluster).await
}

#[tokio::test]
async fn optimistic_mode_does_not_return_while_an_edit_is_on_disk() -> Result<()> {
    require_repair_before_return(switch_modes).await
}

#[tokio::test]
async fn optimistic_mode_does_not_return_after_a_planned_stop_with_an_edit_on_disk() -> Result<()> {
    require_repair_before_return(async |cluster, validator| {
        cluster.processes.stop_validators(&[validator]).await?;
        cluster.processes.wait_for_mode(ModeKind::Bft, TIMEOUT).await?;
        cluster.processes.start_validator(validator)?;
        cluster.require_progress().await?;
        cluster.processes.wait_for_mode(ModeKind::Optimistic, TIMEOUT).await.map(drop)
    })
    .await
}

/// Edits two verified files, and keeps their metadata. `run_bft_epoch` must then repair both.
async fn require_repair_before_return(
    run_bft_epoch: impl AsyncFn(&mut LoadedCluster, ValidatorIndex) -> Result<()>,
) -> Result<()> {
    let mut cluster = start_with_checkpoint(ModeKind::Optimistic).await?;
    let paths = [
        cluster.get_path(AFFECTED, "ledger/segments/00000000.segment"),
        cluster.get_path(VALIDATORS[2], TREE_FILE),
    ];
    let mut mappings = paths.each_ref().map(|path| SharedMapping::open(path));
    // Both files pass the checks of one BFT epoch first.
    switch_modes(&mut cluster, VALIDATORS[1]).await?;
    // No read of entries meets a block's header, and the scrub reaches late offsets last.
    let set_hash = cluster.certificates[0].head.header.validator_set_hash.0;
    let mut offsets = mappings.each_mut().map(|mapping| mapping.get_bytes().len() * 3 / 4);
    offsets[0] += memmem::find(&mappings[0].get_bytes()[offsets[0]..], &set_hash).unwrap();
    let read_bytes = || [0, 1].map(|index| fs::read(&paths[index]).unwrap()[offsets[index]]);
    let originals = read_bytes();
    for (index, mapping) in mappings.iter_mut().enumerate() {
        overwrite_bytes(mapping.get_bytes(), offsets[index], &[!originals[index]]);
    }
    run_bft_epoch(&mut cluster, VALIDATORS[0]).await?;
    assert_eq!(read_bytes(), originals, "an edit is on disk");
    require_true_answers(cluster).await
}

#[tokio::test]
async fn rotation_of_all_keys_rebuilds_nothing_and_leaves_no_file_of_a_retired_key() -> Result<()> {
    let mut cluster = start_with_checkpoint(ModeKind::Bft).await?;
    let paths = VALIDATORS.map(|validator| cluster.get_path(validator, ""));
    let ledger_id = cluster.processes.get_directory().get_genesis().compute_ledger_id();
    let derive_secret = |path: &PathBuf| {
        StorageKey::new(&read_key_file(&path.join(DataDirectory::KEY_FILE)).unwrap(), &ledger_id)
    };
    let retired_secret = derive_secret(&paths[0]);
    let actions =
        VALIDATORS.iter().map(|&it| prepare_rotation(&cluster, it)).collect::<Result<Vec<_>>>()?;
    execute_actions(&cluster.processes, &actions).await?;
    for validator in VALIDATORS {
        cluster.wait_for_log_line(validator, "rotated the validator key", 0).await;
    }
    cluster.require_progress().await?;
    let has_new_secret =
        |path: &PathBuf| is_ledger_of_key(&path.join("ledger"), &derive_secret(path)).unwrap();
    poll_until("each ledger has the secret of its new key", || paths.iter().all(has_new_secret))
        .await;
    cluster.processes.kill_validators(&VALIDATORS).await?;

    // An index of the retired key, and a secret file that a key of the editor wraps.
    let index_path = paths[0].join(DataDirectory::TRADE_INDEX_DIRECTORY);
    let entry =
        cluster.certificates.iter().map(|it| &it.entry).min_by_key(|it| it.position).unwrap();
    let forged_index = TradeIndex::open(&index_path, retired_secret.clone(), 1)?;
    assert!(forged_index.append_entries(&[Entry { position: Position(0), ..entry.clone() }])?);
    let editor_key = SecretKey::generate();
    write_key_file(&paths[0].join(DataDirectory::NEXT_KEY_FILE), &editor_key)?;
    let wrapped_secret = StorageKey::new(&editor_key, &ledger_id).wrap_keys([&retired_secret]);
    fs::write(paths[0].join("storage-secret"), wrapped_secret)?;
    cluster.processes.start_all()?;
    cluster.require_progress().await?;
    cluster.wait_for_log_line(VALIDATORS[0], "rebuilding the trade index", 0).await;
    for text in ["rebuilding the indexes", "Rejoining", "is damaged;"] {
        assert_eq!(VALIDATORS.map(|it| cluster.count_log_lines(it, text)), [0; 4], "{text}");
    }
    cluster.stop_and_check().await.map(drop)
}

#[tokio::test]
async fn a_tree_file_that_is_replaced_by_rename_is_repaired_and_extended() -> Result<()> {
    let mut cluster = start_with_checkpoint(ModeKind::Bft).await?;
    let path = cluster.get_path(AFFECTED, TREE_FILE);
    let original = fs::read(&path)?;
    let mut edited = original.clone();
    overwrite_bytes(&mut edited, 0, &[!original[0]]);
    replace_by_rename(&path, &edited);
    cluster.submit_records(280, LARGE_PAYLOAD_BYTES).await?;
    let is_repaired = |bytes: Vec<u8>| bytes.len() > original.len() && bytes.starts_with(&original);
    poll_until("the tree file is repaired", || fs::read(&path).is_ok_and(is_repaired)).await;
    require_true_answers(cluster).await
}

/// The ledger's tests edit one file at a time. This one covers the rest of the data directory, but
/// not the operator's own files, or those whose content is never read.
/// `KIRAVALE_EDIT_SEED` selects other edits.
#[tokio::test]
async fn a_validator_recovers_from_edits_of_all_its_files_while_running_and_stopped() -> Result<()>
{
    let seed = std::env::var("KIRAVALE_EDIT_SEED").map_or(Ok(1), |text| text.parse())?;
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut cluster = start_with_checkpoint(ModeKind::Optimistic).await?;
    let directory = cluster.get_path(AFFECTED, "");
    let read_file = |name: PathBuf| Some((fs::read(directory.join(&name)).ok()?, name));
    let older_files: Vec<_> =
        list_stored_files(&directory).into_iter().filter_map(read_file).collect();
    let mut edit_files = |excluded: &[&str]| -> Vec<_> {
        let edit_file = |name: PathBuf| {
            let older = older_files.iter().find(|file| file.1 == name).map_or(&[][..], |it| &it.0);
            let (method, path) = (EditMethod::ALL.choose(&mut rng)?, directory.join(&name));
            println!("seed {seed}: {method:?} of {name:?}");
            Some((method.edit_file(&path, older, &mut rng)?, path))
        };
        let unchecked = [
            DataDirectory::KEY_FILE,
            DataDirectory::CONFIG_FILE,
            "lock",
            "vote-log-version",
            "ledger/discarded",
        ];
        let mut names = list_stored_files(&directory);
        names.retain(|name| !excluded.iter().chain(&unchecked).any(|it| name.starts_with(it)));
        names.retain(|name| name.extension() != Some("tmp".as_ref()));
        names.into_iter().filter_map(edit_file).collect()
    };
    cluster.require_progress().await?;

    // The pause keeps the validator from replacing a file during its edit. An edited request index
    // would restart it, and so hide whether it repairs the other files while it runs.
    cluster.processes.pause_validators(&[AFFECTED])?;
    let edits = edit_files(&["ledger/index/00000000.keys", "ledger/index/00000000.filter"]);
    switch_modes(&mut cluster, AFFECTED).await?;
    for (edited, path) in edits {
        assert!(fs::read(&path).ok() != Some(edited), "{path:?} is not repaired");
    }
    cluster.processes.kill_validators(&[AFFECTED]).await?;
    cluster.processes.start_all()?;
    cluster.processes.wait_for_all_voting(TIMEOUT, |_, _| true).await?;
    assert_eq!(cluster.count_log_lines(AFFECTED, "the vote log is lost"), 0);

    // With another genesis file or layout version, it would refuse to start.
    cluster.processes.stop_validators(&[AFFECTED]).await?;
    edit_files(&[DataDirectory::GENESIS_FILE, DataDirectory::VERSION_FILE, "ledger/format"]);
    cluster.processes.start_all()?;
    require_true_answers(cluster).await
}

/// Returns once every validator has a full segment, a checkpoint and a run of the request index.
async fn start_with_checkpoint(mode: ModeKind) -> Result<LoadedCluster> {
    // On a disk, write-back makes the next write through a mapping change the file times.
    let mut cluster = LoadedCluster::start_in(Workspace::new_in_memory(3 << 30), mode).await?;
    for _ in 0..14 {
        cluster.submit_records(20, LARGE_PAYLOAD_BYTES).await?;
    }
    let has_checkpoint = |&validator: &_| cluster.get_path(validator, CHECKPOINT_FILE).exists();
    poll_until("all have a checkpoint", || VALIDATORS.iter().all(has_checkpoint)).await;
    cluster.processes.wait_for_mode(mode, TIMEOUT).await?;
    Ok(cluster)
}

async fn restart_with_edited_checkpoint(
    cluster: &mut LoadedCluster,
    edit: impl FnOnce(&mut [u8]),
) -> Result<()> {
    let path = cluster.get_path(AFFECTED, CHECKPOINT_FILE);
    let mut bytes = fs::read(&path)?;
    edit(&mut bytes);
    write_in_place(&path, &bytes);
    // The file is then older than the head, like one that the validator has written.
    cluster.require_progress().await?;
    cluster.processes.stop_validators(&[AFFECTED]).await?;
    cluster.processes.start_all()?;
    cluster.processes.wait_for_all_voting(TIMEOUT, |_, _| true).await.map(drop)
}

/// Pauses `validator` until BFT mode begins, and waits for the return of optimistic mode.
async fn switch_modes(cluster: &mut LoadedCluster, validator: ValidatorIndex) -> Result<()> {
    cluster.processes.pause_validators(&[validator])?;
    cluster.processes.wait_for_mode(ModeKind::Bft, TIMEOUT).await?;
    cluster.processes.resume_validators(&[validator])?;
    cluster.require_progress().await?;
    cluster.processes.wait_for_mode(ModeKind::Optimistic, TIMEOUT).await.map(drop)
}

/// Requires that the first answer of [`AFFECTED`] about the oldest record is right, that nobody is
/// convicted, and that all ledgers end up equal.
async fn require_true_answers(mut cluster: LoadedCluster) -> Result<()> {
    let (client, entry) = (cluster.create_client(VALIDATORS[1])?, &cluster.certificates[0].entry);
    let read_outcome = async {
        loop {
            match client.select_validator(AFFECTED).get_outcome(entry.request.get_key()).await {
                Ok(outcome) => return outcome,
                Err(_) => sleep(Duration::from_millis(20)).await,
            }
        }
    };
    match timeout(TIMEOUT, read_outcome).await? {
        RequestOutcome::Committed(certificate) => assert_eq!(certificate.entry, *entry),
        RequestOutcome::Absent(head) => {
            let entry_count = head.map_or(0, |head| head.header.entry_count);
            assert!(entry_count <= entry.position.0, "a certified request is reported absent");
        }
    }
    cluster.require_progress().await?;
    let status = cluster.processes.wait_for_all_voting(TIMEOUT, |_, _| true).await?;
    assert!(status.convictions.is_empty());
    cluster.stop_and_check().await.map(drop)
}
