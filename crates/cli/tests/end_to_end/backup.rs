//! Backups of a running validator, restores, and offline verification.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use kiravale_cluster::ModeKind;
use kiravale_ledger::{Ledger, LedgerOptions};
use kiravale_node::DataDirectory;
use kiravale_types::Committee;

use crate::compatibility::{FIRST_RELEASE, SECOND_RELEASE, THIRD_RELEASE, extract_fixture};
use crate::edited_files::file_editor::SharedMapping;
use crate::loaded_cluster::{AFFECTED, LoadedCluster, VALIDATORS};
use crate::support::{Workspace, assert_contains};

const VERIFY: &str = "audit verify --genesis cluster/genesis.json";
const BACKUP: &str = "backup --data-directory cluster/validator-3 --output";
const RESTORE: &str = "restore --backup backup --data-directory cluster/validator-3";
const UNKNOWN_END_CODE: i32 = 6;

fn parse_entry_count(output: &str) -> u64 {
    output.split_whitespace().find_map(|word| word.parse().ok()).unwrap()
}

#[tokio::test]
async fn a_backup_under_load_restores_and_forces_a_rejoin() -> Result<()> {
    let mut cluster = LoadedCluster::start(ModeKind::Bft).await?;
    let first_count =
        parse_entry_count(&cluster.workspace.run_command(&format!("{BACKUP} backup")));
    cluster.submit_records(20, 100_000).await?;
    cluster.require_votes_of_affected().await?;
    let count = parse_entry_count(&cluster.workspace.run_command(&format!("{BACKUP} backup")));
    assert!(first_count > 0 && count > first_count + 20, "{first_count}, {count}");
    assert_eq!(
        parse_entry_count(&cluster.workspace.run_command(&format!("{VERIFY} backup"))),
        count
    );
    for name in [DataDirectory::KEY_FILE, DataDirectory::VOTE_LOG_DIRECTORY] {
        assert!(!cluster.workspace.get_path("backup").join(name).exists());
    }
    for (arguments, cause) in [
        (RESTORE, "locked by another process"),
        (&format!("{BACKUP} cluster"), "neither empty nor a backup"),
        ("run --data-directory backup", "not a data directory"),
        ("restore --backup cluster/validator-0 --data-directory new", "is not a backup"),
        ("restore --backup backup --data-directory new", "--key is required"),
    ] {
        assert_contains(&cluster.workspace.run_failing_command(arguments), cause);
    }

    // The first restore replaces an intact vote log, and the second a lost data directory.
    for (rejoin_count, options) in ["", "--key old/validator.key"].into_iter().enumerate() {
        cluster.processes.kill_validators(&[AFFECTED]).await?;
        if !options.is_empty() {
            fs::rename(cluster.get_path(AFFECTED, ""), cluster.workspace.get_path("old"))?;
        }
        let output = cluster.workspace.run_command(format!("{RESTORE} {options}").trim_end());
        assert_contains(&output, &format!("Restored {count} verified entries"));
        assert!(!cluster.get_path(AFFECTED, DataDirectory::VOTE_LOG_DIRECTORY).exists());
        cluster.processes.start_all()?;
        cluster.wait_for_log_line(AFFECTED, "phase=Rejoining", rejoin_count).await;
        cluster.require_votes_of_affected().await?;
    }

    let certificate = cluster.certificates[5].clone();
    let segment_path = cluster.get_path(VALIDATORS[3], "ledger/segments/00000000.segment");
    let workspace = cluster.stop_and_check().await?;
    let (mut bytes, request) = (fs::read(&segment_path)?, certificate.entry.request.as_bytes());
    let offset = bytes.windows(256).position(|window| *window == request[..256]).unwrap();
    bytes[offset + request.len() - 1] ^= 1;
    fs::write(segment_path, bytes)?;
    let position = certificate.entry.position;
    let message = workspace.run_failing_command(&format!("{VERIFY} cluster/validator-3"));
    assert_contains(&message, &format!("the first bad position is {position},"));
    let message = workspace.run_failing_command(&format!("{BACKUP} other"));
    assert_contains(&message, &format!("position {position}:"));
    Ok(())
}

/// Returns a workspace with the data directories of a stopped cluster, and a backup of validator 3.
fn create_stopped_cluster() -> Workspace {
    let workspace = Workspace::new();
    extract_fixture(&workspace, FIRST_RELEASE, &["cluster"]);
    workspace.run_command(&format!("{BACKUP} backup"));
    workspace
}

pub fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let read_path = |path: PathBuf| match path.is_dir() {
        true => read_files(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    paths.flat_map(read_path).collect()
}

fn flip_backup_bit(workspace: &Workspace) -> Result<()> {
    flip_segment_bit(workspace, "backup")
}

fn flip_segment_bit(workspace: &Workspace, directory: &str) -> Result<()> {
    let path = workspace.get_path(&format!("{directory}/ledger/segments/00000000.segment"));
    let mut bytes = fs::read(&path)?;
    let offset = bytes.len() / 8;
    bytes[offset] ^= 1;
    Ok(fs::write(path, bytes)?)
}

#[tokio::test]
async fn extending_a_backup_finds_damage_before_its_checkpoint() -> Result<()> {
    let mut cluster = LoadedCluster::start(ModeKind::Bft).await?;
    for _ in 0..15 {
        cluster.submit_records(20, 250_000).await?;
    }
    let workspace = cluster.stop_and_check().await?;
    workspace.run_command(&format!("{BACKUP} backup"));
    flip_backup_bit(&workspace)?;
    assert_contains(&workspace.run_failing_command(&format!("{BACKUP} backup")), "does not verify");
    flip_backup_bit(&workspace)?;
    workspace.run_command(&format!("{BACKUP} backup"));
    Ok(())
}

#[tokio::test]
async fn extending_a_backup_finds_damage_that_changes_no_file_time() -> Result<()> {
    // On a disk, write-back makes the next write through a mapping change the file times.
    let mut cluster =
        LoadedCluster::start_in(Workspace::new_in_memory(1 << 30), ModeKind::Bft).await?;
    for _ in 0..15 {
        cluster.submit_records(20, 250_000).await?;
    }
    let (workspace, backup) =
        (cluster.stop_and_check().await?, format!("{BACKUP} backup --max-mb-s 10000"));
    workspace.run_command(&backup);
    let mut mapping =
        SharedMapping::open(&workspace.get_path("backup/ledger/segments/00000000.segment"));
    for option in ["", "--verify-all", "--verify-all=true"] {
        // This run records the present file times.
        workspace.run_command(&backup);
        mapping.get_bytes()[1 << 20] ^= 1;
        assert_contains(
            &workspace.run_failing_command(&format!("{backup} {option}")),
            "does not verify",
        );
        mapping.get_bytes()[1 << 20] ^= 1;
    }
    workspace.run_command(&format!("{backup} --verify-all=false"));
    Ok(())
}

#[tokio::test]
async fn lost_certificates_of_a_backup_are_reported_and_refilled() -> Result<()> {
    let mut cluster = LoadedCluster::start(ModeKind::Bft).await?;
    for _ in 0..80 {
        cluster.submit_records(5, 250_000).await?;
    }
    let workspace = cluster.stop_and_check().await?;
    let (backup, verify) =
        (format!("{BACKUP} backup --max-mb-s 10000"), format!("{VERIFY} backup"));
    let zero_certificates = |directory: &str, divisor: usize| -> Result<()> {
        let path = workspace.get_path(&format!("{directory}/ledger/certificates"));
        let mut bytes = fs::read(&path)?;
        let end = (bytes.len() - 10_000) / divisor;
        bytes[..end].fill(0);
        Ok(fs::write(path, bytes)?)
    };
    let require_refill = || {
        assert_contains(&workspace.run_failing_command(&verify), "stored certificates are lost");
        workspace.run_command(&backup);
        workspace.run_command(&verify);
    };
    workspace.run_command(&backup);
    for divisor in [1, 100] {
        zero_certificates("backup", divisor)?;
        require_refill();
    }

    // An existing backup, and then a new one, whose source has lost them too.
    let source_path = workspace.get_path("cluster/validator-3/ledger/certificates");
    let intact_bytes = fs::read(&source_path)?;
    zero_certificates("backup", 1)?;
    for _ in 0..2 {
        zero_certificates("cluster/validator-3", 1)?;
        assert_contains(&workspace.run_failing_command(&backup), "has lost certificates between");
        fs::write(&source_path, &intact_bytes)?;
        require_refill();
        fs::remove_dir_all(workspace.get_path("backup"))?;
    }
    Ok(())
}

#[test]
fn restore_of_a_damaged_backup_changes_no_file() -> Result<()> {
    let workspace = create_stopped_cluster();
    let data_path = workspace.get_path("cluster/validator-3");
    let files = read_files(&data_path);
    flip_backup_bit(&workspace)?;
    let message = workspace.run_failing_command(RESTORE);
    assert!(read_files(&data_path) == files, "files changed: {message}");
    flip_backup_bit(&workspace)?;
    // A restore that was killed leaves its partial ledger.
    fs::create_dir_all(data_path.join("ledger/segments/restoring/ledger/head"))?;
    std::os::unix::fs::symlink(workspace.get_path("cluster/keys"), data_path.join("ledger/link"))?;
    let count = parse_entry_count(&workspace.run_command(RESTORE));
    assert!(workspace.get_path("cluster/keys/client-0.key").exists());
    let output = workspace.run_command(&format!("{VERIFY} cluster/validator-3"));
    assert_eq!(parse_entry_count(&output), count);
    assert!(!data_path.join("ledger/segments/restoring").exists());
    Ok(())
}

#[test]
fn restore_takes_only_the_configuration_of_its_own_member() {
    let workspace = create_stopped_cluster();
    workspace.write_file("cluster/validator-3/config.toml", "uplink_mbit_s = 123\n");
    workspace.run_command(&format!("{BACKUP} backup"));
    for (number, source) in ["backup", "cluster/validator-3"].into_iter().enumerate() {
        for index in [2, 3] {
            let path = format!("new-{number}-{index}");
            let output = workspace.run_command(&format!(
                "restore --backup {source} --data-directory {path} --key cluster/validator-{index}/validator.key"
            ));
            let config = workspace.read_file(&format!("{path}/config.toml"));
            assert_eq!(config.contains("uplink_mbit_s = 123"), index == 3, "{source}: {config}");
            assert_eq!(output.contains("default settings"), index != 3, "{output}");
        }
    }
}

#[test]
fn restore_replaces_an_invalid_configuration_by_the_defaults() {
    let workspace = create_stopped_cluster();
    workspace.write_file("cluster/validator-3/config.toml", "uplink_mbit = 123\n");
    workspace.run_command(&format!("{BACKUP} backup"));
    let output = workspace.run_command(
        "restore --backup backup --data-directory new --key cluster/validator-3/validator.key",
    );
    assert_contains(&output, "config.toml is invalid");
    assert_eq!(
        workspace.read_file("new/config.toml"),
        kiravale_node::NodeConfig::default().to_toml()
    );
}

#[test]
fn restore_with_an_auditors_key_creates_a_replica() {
    let workspace = create_stopped_cluster();
    for source in ["backup", "anonymous"] {
        workspace.run_command(&format!("{BACKUP} {source}"));
    }
    fs::remove_file(workspace.get_path("anonymous/owner-public-key")).unwrap();
    for source in ["backup", "anonymous"] {
        let output = workspace.run_command(&format!(
            "restore --backup {source} --data-directory from-{source} --key cluster/keys/monitor.key"
        ));
        assert_contains(&output, "api_listen_address");
        let config = workspace.read_file(&format!("from-{source}/config.toml"));
        assert_contains(&config, "is_replica = true");
    }
}

#[test]
fn repeated_restore_with_an_added_auditors_key_creates_a_replica() -> Result<()> {
    let workspace = Workspace::new();
    extract_fixture(&workspace, SECOND_RELEASE, &["cluster"]);
    workspace.run_command(&format!("{BACKUP} backup"));
    let format_restore = |name| {
        format!("restore --backup backup --data-directory {name} --key cluster/keys/{name}.key")
    };
    flip_backup_bit(&workspace)?;
    workspace.run_failing_command(&format_restore("late-auditor"));
    assert!(workspace.get_path("late-auditor/config.toml").exists());
    let message = workspace.run_failing_command(&format!("{VERIFY} late-auditor"));
    assert_contains(&message, "holds no ledger");
    flip_backup_bit(&workspace)?;
    assert_contains(&workspace.run_command(&format_restore("late-auditor")), "this is a replica");
    assert_contains(&workspace.read_file("late-auditor/config.toml"), "is_replica = true");
    assert_contains(&workspace.run_command(&format_restore("unused")), "set is_replica");
    Ok(())
}

#[test]
fn backup_resumes_after_its_first_write_failed() -> Result<()> {
    let workspace = create_stopped_cluster();
    fs::create_dir(workspace.get_path("partial"))?;
    workspace.write_file("partial/backup-version", "");
    let count = parse_entry_count(&workspace.run_command(&format!("{BACKUP} partial")));
    assert_eq!(parse_entry_count(&workspace.run_command(&format!("{VERIFY} partial"))), count);
    Ok(())
}

#[test]
fn restore_keeps_the_linked_directories_of_the_ledger() -> Result<()> {
    let workspace = create_stopped_cluster();
    let paths = ["index", "discarded"].map(|name| {
        (workspace.get_path("cluster/validator-3/ledger").join(name), workspace.get_path(name))
    });
    for (path, target) in &paths {
        fs::create_dir_all(path)?;
        fs::rename(path, target)?;
        std::os::unix::fs::symlink(target, path)?;
    }
    workspace.run_command(RESTORE);
    assert!(paths.iter().all(|(path, _)| path.is_symlink()));
    workspace.run_command(&format!("{VERIFY} cluster/validator-3"));
    Ok(())
}

#[test]
fn no_reader_accepts_a_partly_restored_directory() {
    let workspace = create_stopped_cluster();
    workspace.write_file("cluster/validator-2/restore-installing", "replaced-0");
    let restore = "restore --data-directory cluster/validator-3 --backup";
    for (command, name) in [(VERIFY, ""), (restore, ""), (restore, "ledger")] {
        let message =
            workspace.run_failing_command(&format!("{command} cluster/validator-2/{name}"));
        assert_contains(&message, "is incomplete");
    }
}

fn assert_readers_refuse(workspace: &Workspace, directory: &str, exit_code: i32, cause: &str) {
    let restore = "restore --data-directory cluster/validator-2 --backup";
    let timeline = "timeline LC-1 --genesis cluster/genesis.json --from";
    for (command, name) in [(VERIFY, ""), (timeline, ""), (restore, ""), (restore, "ledger")] {
        let message =
            workspace.run_command_with_code(&format!("{command} {directory}/{name}"), exit_code);
        assert_contains(&message, cause);
    }
}

#[test]
fn no_reader_accepts_a_backup_until_one_run_has_completed() -> Result<()> {
    let workspace = create_stopped_cluster();
    let count = parse_entry_count(&workspace.run_command(&format!("{VERIFY} backup")));
    flip_segment_bit(&workspace, "cluster/validator-3")?;
    for _ in 0..2 {
        workspace.run_failing_command(&format!("{BACKUP} partial"));
        assert_readers_refuse(&workspace, "partial", UNKNOWN_END_CODE, "is incomplete");
    }
    workspace.run_command(&format!("{VERIFY} partial --accept-prefix"));
    flip_segment_bit(&workspace, "cluster/validator-3")?;
    workspace.run_command(&format!("{BACKUP} partial"));

    fs::remove_file(workspace.get_path("cluster/validator-3/config.toml"))?;
    workspace.run_failing_command(&format!("{BACKUP} partial"));
    assert_eq!(parse_entry_count(&workspace.run_command(&format!("{VERIFY} partial"))), count);
    Ok(())
}

#[test]
fn no_reader_accepts_the_directory_of_a_failed_first_restore() -> Result<()> {
    let workspace = create_stopped_cluster();
    flip_backup_bit(&workspace)?;
    workspace.run_failing_command(
        "restore --backup backup --data-directory new --key cluster/validator-3/validator.key",
    );
    assert_readers_refuse(&workspace, "new", 1, "holds no ledger");
    // A restore that is killed during its space check leaves this file.
    workspace.write_file("new/ledger/restoring-reserve.tmp", "");
    assert_readers_refuse(&workspace, "new", 1, "holds no ledger");
    let message = workspace.run_failing_command("backup --data-directory new --output second");
    assert_contains(&message, "holds no ledger");
    Ok(())
}

#[test]
fn init_and_restore_keep_the_key_in_the_key_directory() {
    let workspace = create_stopped_cluster();
    for (name, command) in
        [("init", "init --genesis cluster/genesis.json"), ("restore", "restore --backup backup")]
    {
        let format_command = |index| {
            format!(
                "{command} --data-directory {name}-{index} --key cluster/validator-{index}/validator.key --key-directory keys"
            )
        };
        workspace.run_command(&format_command(3));
        let link_name = format!("{name}-3/validator.key");
        assert!(workspace.get_path(&link_name).is_symlink());
        assert_contains(&workspace.run_failing_command(&format_command(2)), "holds another key");
        assert_eq!(
            workspace.read_file(&link_name),
            workspace.read_file("cluster/validator-3/validator.key")
        );
    }
}

#[test]
fn restore_moves_no_foreign_file() {
    let (workspace, name) = (create_stopped_cluster(), "cluster/validator-3/ledger/index/notes");
    workspace.write_file(name, "text");
    let directory = workspace.get_path("cluster/validator-3/ledger/index/other-log");
    std::fs::create_dir(&directory).unwrap();
    workspace.run_command(RESTORE);
    assert!(workspace.get_path(name).exists(), "the foreign file was moved");
    assert!(directory.exists(), "the foreign directory was removed");
}

#[test]
fn a_resumed_backup_keeps_no_bytes_of_the_interrupted_run() -> Result<()> {
    let workspace = create_stopped_cluster();
    let path = workspace.get_path("backup/ledger/segments/00000000.segment");
    fs::write(&path, fs::read(&path)?.repeat(2))?;
    workspace.run_command(&format!("{BACKUP} backup"));
    assert!(!workspace.get_path("backup/ledger/discarded").exists());
    Ok(())
}

/// Opens the ledger of `backup` as a run of `kiravale backup` does.
fn open_backup_ledger(workspace: &Workspace) -> Result<Ledger> {
    let genesis = DataDirectory::read_genesis(&workspace.get_path("cluster/validator-3"))?;
    let options = LedgerOptions { is_copy: true, ..Default::default() };
    Ok(Ledger::open(
        &workspace.get_path("backup/ledger"),
        Committee::new(&genesis).into(),
        options,
    )?)
}

#[test]
fn a_backup_restores_after_a_power_loss_during_its_extension() -> Result<()> {
    const SECTOR_BYTES: usize = 4096;
    for sector_offset in [0, 1] {
        let workspace = Workspace::new();
        extract_fixture(&workspace, SECOND_RELEASE, &[]);
        let count = parse_entry_count(&workspace.run_command(&format!("{VERIFY} backup")));
        let path = workspace.get_path("backup/ledger/segments/00000000.segment");
        workspace.run_command(&format!("{BACKUP} backup"));
        let earlier_files = {
            let _ledger = open_backup_ledger(&workspace)?;
            read_files(&workspace.get_path("backup"))
        };
        workspace.run_command("backup --data-directory later/data --output backup");
        let manifest_path = workspace.get_path("backup/ledger/manifest");
        fs::write(&manifest_path, &earlier_files[&manifest_path])?;
        let mut bytes = fs::read(&path)?;
        let sector_index = earlier_files[&path].len() / SECTOR_BYTES + sector_offset;
        bytes.chunks_mut(SECTOR_BYTES).nth(sector_index).unwrap().fill(0x55);
        fs::write(path, bytes)?;
        let output = workspace.run_command(RESTORE);
        assert!(parse_entry_count(output.split_once("Restored").unwrap().1) >= count, "{output}");
    }
    Ok(())
}

#[test]
fn restore_refuses_an_edit_in_the_last_sector_of_a_finished_backup() -> Result<()> {
    let workspace = Workspace::new();
    extract_fixture(&workspace, SECOND_RELEASE, &[]);
    workspace.run_command("backup --data-directory later/data --output backup");
    let path = workspace.get_path("backup/ledger/segments/00000000.segment");
    let mut bytes = fs::read(&path)?;
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path, bytes)?;
    let message = workspace.run_failing_command(RESTORE);
    assert_contains(&message, "cannot copy");
    let get = "get --position 0 --genesis backup/genesis.json --from backup";
    assert_contains(&workspace.run_failing_command(get), "the first bad position");
    for command in [get, RESTORE] {
        let warning = workspace.run_command_with_code(&format!("{command} --accept-prefix"), 0);
        assert_contains(&warning, "the last synced sector");
    }
    Ok(())
}

#[test]
fn restore_takes_the_configuration_of_a_backup_from_before_a_key_rotation() -> Result<()> {
    let workspace = Workspace::new();
    extract_fixture(&workspace, SECOND_RELEASE, &["cluster", "later"]);
    workspace.write_file("cluster/validator-1/config.toml", "uplink_mbit_s = 123\n");
    workspace.run_command("backup --data-directory cluster/validator-1 --output backup");
    let sets = workspace.read_file("later/data/ledger/validator-sets.json");
    workspace.write_file("cluster/validator-sets.json", &sets);
    let output = workspace.run_command(
        "restore --backup backup --data-directory new --key later/data/validator.key --genesis cluster/genesis.json",
    );
    assert_contains(&workspace.read_file("new/config.toml"), "uplink_mbit_s = 123");
    assert!(!output.contains("is_replica"), "{output}");
    Ok(())
}

#[test]
fn restore_keeps_the_later_sets_of_its_directory_and_of_the_genesis_file() {
    let workspace = Workspace::new();
    extract_fixture(&workspace, SECOND_RELEASE, &[]);
    let read_sets =
        |directory| workspace.read_file(&format!("{directory}/ledger/validator-sets.json"));
    let sets = read_sets("later/data");
    workspace.write_file("cluster/validator-sets.json", &sets);
    let parse_sets = |text: &str| serde_json::from_str::<serde_json::Value>(text).unwrap();
    for (directory, options) in [
        ("later/data", ""),
        ("new", " --key later/data/validator.key --genesis cluster/genesis.json"),
    ] {
        workspace
            .run_command(&format!("restore --backup backup --data-directory {directory}{options}"));
        assert!(parse_sets(&read_sets(directory)) == parse_sets(&sets), "{directory}");
        workspace.run_command(&format!("{VERIFY} {directory}"));
    }
}

#[test]
fn a_shorter_source_does_not_complete_a_backup_that_has_lost_its_end() -> Result<()> {
    for (kept_bytes, removed_names) in [
        (0, &["segments/00000000.segment"][..]),
        (100, &[]),
        (0, &["manifest"]),
        (0, &["certificates"]),
    ] {
        let workspace = Workspace::new();
        extract_fixture(&workspace, SECOND_RELEASE, &["cluster", "later"]);
        let full_backup = "backup --data-directory later/data --output backup";
        let count = parse_entry_count(&workspace.run_command(full_backup));
        let path = workspace.get_path("backup/ledger");
        let segment_path = path.join("segments/00000000.segment");
        fs::File::options().write(true).open(segment_path)?.set_len(kept_bytes)?;
        removed_names.iter().try_for_each(|name| fs::remove_file(path.join(name)))?;
        for _ in 0..2 {
            let message = workspace.run_failing_command(&format!("{BACKUP} backup"));
            assert_contains(&message, "durable bytes");
            assert_readers_refuse(&workspace, "backup", 1, "durable bytes");
        }
        assert_eq!(parse_entry_count(&workspace.run_command(full_backup)), count);
        assert_contains(&workspace.run_command(RESTORE), &format!("Restored {count} verified"));
    }
    Ok(())
}

/// Returns a workspace with a finished `backup`, and the number of its entries.
fn create_finished_backup() -> (Workspace, u64) {
    let workspace = Workspace::new();
    extract_fixture(&workspace, SECOND_RELEASE, &[]);
    let output = workspace.run_command("backup --data-directory later/data --output backup");
    (workspace, parse_entry_count(&output))
}

fn flip_last_bits(workspace: &Workspace, names: &[&str]) -> Result<()> {
    for name in names {
        let path = workspace.get_path("backup/ledger").join(name);
        let mut bytes = fs::read(&path)?;
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(path, bytes)?;
    }
    Ok(())
}

#[test]
fn a_finished_backup_needs_its_manifest() -> Result<()> {
    let (workspace, count) = create_finished_backup();
    flip_last_bits(&workspace, &["manifest", "certificates"])?;
    assert_readers_refuse(&workspace, "backup", UNKNOWN_END_CODE, "manifest is missing or damaged");
    for name in ["segments/00000000.segment", "certificates", "manifest"] {
        fs::remove_file(workspace.get_path("backup/ledger").join(name))?;
    }
    assert_readers_refuse(&workspace, "backup", UNKNOWN_END_CODE, "manifest is missing or damaged");
    workspace.run_command("backup --data-directory later/data --output backup");
    assert_eq!(parse_entry_count(&workspace.run_command(&format!("{VERIFY} backup"))), count);
    Ok(())
}

#[test]
fn a_backup_whose_last_certificate_is_damaged_is_reported_and_restores_whole() -> Result<()> {
    let (workspace, count) = create_finished_backup();
    flip_last_bits(&workspace, &["certificates"])?;
    assert_contains(
        &workspace.run_failing_command(&format!("{VERIFY} backup")),
        "certificates are lost",
    );
    let get = format!("get --position {} --genesis backup/genesis.json --from backup", count - 1);
    workspace.run_command(&get);
    assert_contains(&workspace.run_command(RESTORE), &format!("Restored {count} verified"));
    Ok(())
}

#[test]
fn released_backups_restore_with_a_warning_unless_they_state_their_end() {
    for release in [FIRST_RELEASE, SECOND_RELEASE, THIRD_RELEASE] {
        let workspace = Workspace::new();
        extract_fixture(&workspace, release, &["cluster", "backup"]);
        let output = workspace.run_command_with_code(RESTORE, 0);
        assert_eq!(
            output.contains("may lack certified entries"),
            release != THIRD_RELEASE,
            "{output}"
        );
    }
}

#[test]
fn readers_warn_of_a_restored_ledger_and_of_a_backup_whose_source_had_a_warning() -> Result<()> {
    let workspace = create_stopped_cluster();
    let read_warning = |path| workspace.run_command_with_code(&format!("{VERIFY} {path}"), 0);
    assert_contains(&read_warning("backup"), "the end of its source was unknown");
    fs::remove_file(workspace.get_path("cluster/validator-2/config.toml"))?;
    workspace.run_failing_command("backup --data-directory cluster/validator-2 --output backup");
    assert_contains(&read_warning("backup"), "the end of its source was unknown");
    workspace.run_command(RESTORE);
    assert_contains(&read_warning("cluster/validator-3"), "it was restored");
    Ok(())
}

#[tokio::test]
async fn no_command_accepts_the_new_ledger_of_a_validator_that_has_lost_its_disk() -> Result<()> {
    let cluster = LoadedCluster::start(ModeKind::Bft).await?;
    cluster.processes.kill_validators(&VALIDATORS).await?;
    for name in [DataDirectory::LEDGER_DIRECTORY, DataDirectory::VOTE_LOG_DIRECTORY] {
        fs::remove_dir_all(cluster.get_path(AFFECTED, name))?;
    }
    // The vote log of a repeated `init` is intact, and shows no start.
    fs::rename(cluster.get_path(VALIDATORS[1], ""), cluster.workspace.get_path("old"))?;
    cluster.workspace.run_command(
        "init --data-directory cluster/validator-1 --genesis cluster/genesis.json --key old/validator.key --config old/config.toml",
    );
    for validator in [AFFECTED, VALIDATORS[1]] {
        cluster.processes.start_validator(validator)?;
        cluster.wait_for_log_line(validator, "validator started", 1).await;
        cluster.processes.stop_all().await?;
        let directory = format!("cluster/validator-{validator}");
        assert_readers_refuse(
            &cluster.workspace,
            &directory,
            UNKNOWN_END_CODE,
            "no quorum has confirmed",
        );
    }
    Ok(())
}

#[test]
fn tail_copy_shows_the_end_of_a_truncated_backup_of_format_3() -> Result<()> {
    let workspace = Workspace::new();
    extract_fixture(&workspace, THIRD_RELEASE, &["cluster", "backup"]);
    fs::remove_file(workspace.get_path("backup/backup-finished"))?;
    for name in ["segments/00000000.segment", "durable-length", "head", "certificates"] {
        fs::write(workspace.get_path("backup/ledger").join(name), "")?;
    }
    assert_readers_refuse(&workspace, "backup", 1, "block is truncated");
    Ok(())
}

#[test]
fn a_backup_of_format_3_without_its_length_is_refused_if_it_was_finished_or_has_uncertified_bytes()
-> Result<()> {
    let workspace = Workspace::new();
    extract_fixture(&workspace, THIRD_RELEASE, &["cluster", "backup"]);
    fs::remove_file(workspace.get_path("backup/ledger/tail-copy"))?;
    workspace.write_file("backup/ledger/durable-length", "damaged");
    assert_readers_refuse(&workspace, "backup", UNKNOWN_END_CODE, "no file states its length");
    fs::remove_file(workspace.get_path("backup/backup-finished"))?;
    assert_contains(&workspace.run_command(RESTORE), "Restored 24 verified");
    workspace.write_file("backup/ledger/head", "");
    flip_last_bits(&workspace, &["certificates"])?;
    assert_readers_refuse(&workspace, "backup", UNKNOWN_END_CODE, "stored bytes follow");
    Ok(())
}

#[test]
fn a_data_directory_of_format_3_with_an_empty_head_file_is_refused() {
    let workspace = Workspace::new();
    extract_fixture(&workspace, THIRD_RELEASE, &["cluster"]);
    workspace.write_file("cluster/validator-3/ledger/head", "");
    workspace.run_command_with_code(&format!("{BACKUP} backup"), UNKNOWN_END_CODE);
}

#[tokio::test]
async fn no_command_accepts_a_killed_validators_ledger_until_a_quorum_confirms_it() -> Result<()> {
    let mut cluster = LoadedCluster::start(ModeKind::Bft).await?;
    // This also waits for the manifest to record the new ledger's confirmation.
    assert_eq!(
        cluster.workspace.run_command_with_code(&format!("{VERIFY} cluster/validator-3"), 0),
        ""
    );
    cluster.processes.kill_validators(&VALIDATORS).await?;
    let backup = format!("{BACKUP} backup");
    let assert_refusal = |workspace: &Workspace, cause| {
        assert_contains(&workspace.run_command_with_code(&backup, UNKNOWN_END_CODE), cause);
        assert!(!workspace.get_path("backup").exists());
        assert_readers_refuse(
            workspace,
            "cluster/validator-3",
            UNKNOWN_END_CODE,
            "Start its validator",
        );
        let arguments = format!("{BACKUP} prefix --accept-prefix");
        assert_contains(&workspace.run_command_with_code(&arguments, 0), cause);
        assert_readers_refuse(workspace, "prefix", UNKNOWN_END_CODE, "is incomplete");
        workspace.run_command("restore --accept-prefix --backup prefix --data-directory new --key cluster/validator-3/validator.key");
        assert_readers_refuse(workspace, "new", UNKNOWN_END_CODE, "Start its validator");
    };
    assert_refusal(&cluster.workspace, "it was not closed");
    cluster.processes.start_validator(AFFECTED)?;
    cluster.wait_for_log_line(AFFECTED, "validator started", 1).await;
    cluster.processes.stop_all().await?;
    assert_refusal(&cluster.workspace, "no quorum has confirmed");

    cluster.processes.start_all()?;
    cluster.require_votes_of_affected().await?;
    assert_eq!(cluster.workspace.run_command_with_code(&backup, 0), "");
    let workspace = cluster.stop_and_check().await?;
    assert_eq!(workspace.run_command_with_code(&format!("{VERIFY} cluster/validator-3"), 0), "");
    Ok(())
}

/// Returns the `backup` of a fixture, after `edit` has changed the last sector of its segment.
fn edit_last_sector(edit: impl FnOnce(&mut [u8])) -> Workspace {
    let workspace = Workspace::new();
    extract_fixture(&workspace, SECOND_RELEASE, &[]);
    let path = workspace.get_path("backup/ledger/segments/00000000.segment");
    let mut bytes = fs::read(&path).unwrap();
    edit(bytes.chunks_mut(4096).last().unwrap());
    fs::write(path, bytes).unwrap();
    workspace
}

#[test]
fn stored_history_is_read_through_a_torn_last_sector() -> Result<()> {
    let (intact, torn) = (edit_last_sector(|_| {}), edit_last_sector(|bytes| bytes.fill(0x55)));
    let count = parse_entry_count(&intact.run_command(&format!("{VERIFY} backup")));
    let get =
        format!("get --position {} --json --genesis cluster/genesis.json --from backup", count - 1);
    assert_eq!(torn.run_command(&get), intact.run_command(&get));
    fs::remove_file(torn.get_path("backup/ledger/tail-copy"))?;
    assert_contains(&torn.run_failing_command(&get), "the first bad position");
    Ok(())
}

#[test]
fn verify_does_not_report_a_torn_sector_as_an_edit() {
    for fill_byte in [0, 0x55] {
        let workspace = edit_last_sector(|bytes| bytes.fill(fill_byte));
        let message =
            workspace.run_command_with_code(&format!("{VERIFY} backup"), UNKNOWN_END_CODE);
        assert_contains(&message, "its copy holds the certified bytes");
    }
}

/// Returns the error of `audit verify`, after `edit` has changed the segment of `directory`.
fn verify_edited_segment(
    directory: &str,
    exit_code: i32,
    edit: impl FnOnce(&mut Vec<u8>),
) -> String {
    let workspace = Workspace::new();
    extract_fixture(&workspace, SECOND_RELEASE, &["cluster", "later"]);
    let verify = format!("{VERIFY} {directory}");
    workspace.run_command(&verify);
    let path = workspace.get_path(directory).join("ledger/segments/00000000.segment");
    let mut bytes = fs::read(&path).unwrap();
    edit(&mut bytes);
    fs::write(path, bytes).unwrap();
    workspace.run_command_with_code(&verify, exit_code)
}

#[test]
fn verify_tells_a_power_loss_from_a_truncation() {
    let edits: [fn(&mut Vec<u8>); 2] = [
        |bytes| bytes.truncate(bytes.len() - 2000),
        |bytes| bytes.rchunks_mut(5000).next().unwrap().fill(0),
    ];
    for edit in edits {
        // Only the first of these ledgers was synced.
        assert_contains(&verify_edited_segment("later/data", 1, edit), "the first bad position");
        let message = verify_edited_segment("cluster/validator-3", UNKNOWN_END_CODE, edit);
        assert_contains(&message, "which were never synced");
    }
}

#[test]
fn verify_refuses_a_truncation_that_no_power_loss_explains() -> Result<()> {
    let workspace = Workspace::new();
    extract_fixture(&workspace, SECOND_RELEASE, &["cluster", "later"]);
    let current_boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    // The first ledger was synced. The second was not, but no reboot has followed.
    for (directory, boot_id) in
        [("later/data", "earlier"), ("cluster/validator-3", current_boot_id.as_str())]
    {
        let clock = format!(r#"{{"boot_id": {boot_id:?}}}"#);
        workspace.write_file(&format!("{directory}/clock.json"), clock);
        let verify = format!("{VERIFY} {directory}");
        workspace.run_command(&verify);
        let path = workspace.get_path(directory).join("ledger/segments/00000000.segment");
        let bytes = fs::read(&path)?;
        fs::write(&path, &bytes[..bytes.len() - 2000])?;
        assert_contains(&workspace.run_failing_command(&verify), "the first bad position");
    }
    Ok(())
}

#[tokio::test]
async fn verify_refuses_a_truncation_after_a_kill_but_not_in_a_snapshot() -> Result<()> {
    let mut cluster = LoadedCluster::start(ModeKind::Bft).await?;
    cluster.require_progress().await?;
    cluster.submit_records(20, 4000).await?;
    cluster.processes.kill_validators(&VALIDATORS).await?;
    let (workspace, path) = (&cluster.workspace, cluster.get_path(AFFECTED, ""));
    let segment =
        fs::File::options().write(true).open(path.join("ledger/segments/00000000.segment"))?;
    let committee = kiravale_types::Committee::new(cluster.processes.get_directory().get_genesis());
    let source = kiravale_ledger::LedgerSource::open(&path.join("ledger"), committee.into())?;
    segment.set_len(source.get_durable_bytes().unwrap())?;
    let message = workspace.run_failing_command(&format!("{VERIFY} cluster/validator-3"));
    assert_contains(&message, "the first bad position");
    let mut copy = std::process::Command::new("cp");
    assert!(copy.arg("-a").arg(path).arg(workspace.get_path("snapshot")).status()?.success());
    workspace.run_command_with_code(&format!("{VERIFY} snapshot"), UNKNOWN_END_CODE);
    Ok(())
}

#[test]
fn verify_reports_an_edit_of_unsynced_blocks_that_no_power_loss_explains() {
    let message =
        verify_edited_segment("cluster/validator-3", 1, |bytes| *bytes.last_mut().unwrap() ^= 1);
    assert_contains(&message, "the first bad position");
}
