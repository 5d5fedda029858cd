//! Every file outside `ledger/` that a start, `backup` or `restore` reads, with each field edited, and
//! replaced by other kinds of file. The tests of `kiravale-ledger` edit the fields of the ledger, the vote
//! log, the trade index and the validator sets.

use std::fs;
use std::num::NonZeroU32;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use kiravale_cluster::ModeKind;
use kiravale_node::NodeConfig;
use kiravale_types::ValidatorIndex;
use rustix::fs::{CWD, FileType, Mode, mknodat};
use serde_json::{Value, json};

use crate::backup::read_files;
use crate::edited_files::file_editor::{has_access_time, reset_access_time};
use crate::loaded_cluster::LoadedCluster;
use crate::set_changes::{execute_actions, prepare_rotation};
use crate::support::{Workspace, assert_contains, wait_until};

const SECRET: &str = "-----BEGIN PRIVATE KEY-----\nthe-secret-line\n";
const BACKUP: &str = "backup --accept-prefix --data-directory data --output backup";
const RESTORE: &str = "restore --accept-prefix --backup backup --data-directory new --key key";
const START: &str = "run --exit-on-stdin-close --data-directory data";
/// The files that only some data directories have.
const OPTIONAL_FILES: [&str; 8] = [
    "active-binary",
    "active-protocol",
    "next-validator.key",
    "restore-installing",
    "restore-moving",
    "staged-binary",
    "vote-log-links",
    "vote-log-links.tmp",
];
/// An operator may replace these files by symbolic links.
const LINKABLE_FILES: [&str; 5] = [
    "data/config.toml",
    "data/genesis.json",
    "data/next-validator.key",
    "data/validator.key",
    "data/version",
];
const LONG_FILES: [&str; 3] = ["damage.json", "directory-history.json", "genesis.json"];
const DAMAGE_RECORD: &str =
    r#"{"found_at": 1, "files": ["manifest"], "positions": {"start": 1, "end": 2}}"#;

#[derive(Debug, Clone)]
enum Edit {
    Link(&'static str),
    Fifo,
    Content(Vec<u8>),
}

/// Returns `value` with one leaf replaced, for each leaf.
fn edit_leaves(value: &Value) -> Vec<Value> {
    let edit_child = |pointer: String| {
        edit_leaves(value.pointer(&pointer).unwrap()).into_iter().map(move |child| {
            let mut edited = value.clone();
            *edited.pointer_mut(&pointer).unwrap() = child;
            edited
        })
    };
    match value {
        Value::Object(map) => map.keys().flat_map(|key| edit_child(format!("/{key}"))).collect(),
        Value::Array(items) if !items.is_empty() => {
            (0..items.len()).flat_map(|index| edit_child(format!("/{index}"))).collect()
        }
        Value::String(_) => vec![json!("../outside/file")],
        _ => vec![json!(u64::MAX)],
    }
}

fn list_edits(path: &Path) -> Vec<Edit> {
    let mut edits = vec![Edit::Link("outside/file"), Edit::Link("outside"), Edit::Fifo];
    let texts = ["../outside/file", "replaced-link"];
    edits.extend(texts.map(|text| Edit::Content(text.into())));
    let content = fs::read(path).unwrap_or_default();
    match serde_json::from_slice::<Value>(&content) {
        Ok(_) if path.ends_with("validator-sets.json") => {}
        Ok(value) => {
            edits.extend(edit_leaves(&value).iter().map(|it| Edit::Content(it.to_string().into())))
        }
        Err(_) if path.extension().is_some() => {}
        // No field of these files is shorter than the step, except the first.
        Err(_) => edits.extend((0..content.len()).step_by(12).map(|offset| {
            let mut content = content.clone();
            content[offset] ^= 1;
            Edit::Content(content)
        })),
    }
    edits
}

/// Returns the name of each setting with values for it, and whether each value is valid.
fn list_setting_values() -> Vec<(String, Vec<(&'static str, bool)>)> {
    let (address, rate) = (Some(([127, 0, 0, 1], 0).into()), NonZeroU32::new(1));
    // It has no default, so a new setting must be added.
    let config = NodeConfig {
        peer_listen_address: address,
        api_listen_address: address,
        metrics_listen_address: address,
        pin_bft_mode: true,
        is_replica: true,
        uplink_mbit_s: rate,
        scrub_mb_s: rate,
        read_key_mbit_s: rate,
        read_total_mbit_s: rate,
        read_lease_s: Some(0),
        ledger_time_offset_s: Some(0),
    };
    let list_values = |value| match value {
        toml::Value::String(_) => vec![("'127.0.0.1:0'", true), ("'127.0.0.1:65536'", false)],
        toml::Value::Boolean(_) => vec![("true", true), ("false", true)],
        toml::Value::Integer(1) => vec![("1", true), ("4294967295", true), ("0", false)],
        _ => vec![("0", true), ("4294967295", true), ("4294967296", false)],
    };
    let settings = toml::Table::try_from(config).unwrap().into_iter();
    let path_value = vec![("'../outside/file'", false)];
    settings
        .map(|(name, value)| (name, [list_values(value), path_value.clone()].concat()))
        .collect()
}

fn list_names(workspace: &Workspace, directory: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(workspace.get_path(directory)).unwrap().map(Result::unwrap);
    let entries = entries
        .filter(|it| it.path().is_file() && it.path().extension() != Some("synced".as_ref()));
    entries.map(|entry| Path::new(directory).join(entry.file_name())).collect()
}

/// Runs each of `commands` on a copy of `original` in which `edit` has changed the file `name`.
/// Returns the output of each command that has failed.
fn check_edit(
    original: &Workspace,
    name: &Path,
    edit: &Edit,
    commands: &[&str],
) -> Result<Vec<String>> {
    println!("{name:?}: {edit:?}");
    let workspace = Workspace::new_in_memory(1 << 30);
    let (root, sources) =
        (workspace.get_path(""), ["data", "backup", "key"].map(|it| original.get_path(it)));
    assert!(Command::new("cp").arg("-a").args(sources).arg(&root).status()?.success());
    fs::create_dir(root.join("outside"))?;
    workspace.write_file("outside/file", SECRET);
    // They make a marker of an interrupted restore effective.
    fs::create_dir(root.join("data/ledger/segments/restoring-segments"))?;
    symlink(root.join("outside"), root.join("data/replaced-link"))?;
    let (path, files) = (root.join(name), read_files(&root.join("outside")));
    _ = fs::remove_file(&path);
    match edit {
        Edit::Link(target) => symlink(root.join(target), path)?,
        Edit::Fifo => mknodat(CWD, path, FileType::Fifo, Mode::RUSR | Mode::WUSR, 0)?,
        Edit::Content(content) => fs::write(path, content)?,
    }
    reset_access_time(&root.join("outside/file"));
    let mut refusals = Vec::new();
    for arguments in commands {
        let mut command = workspace.start_command(arguments);
        wait_until(&format!("`{arguments}` starts a validator or exits"), || {
            command.get_exit_status().is_some()
                || command.read_output().contains("validator started")
        });
        let (output, code) = (command.read_output(), command.get_exit_status().map(|it| it.code()));
        assert!(matches!(code, None | Some(Some(0 | 1))), "`{arguments}` exited with {code:?}");
        assert!(
            !output.contains("panicked") && !output.contains("the-secret-line"),
            "`{arguments}`"
        );
        refusals.extend((code == Some(Some(1))).then_some(output));
    }
    let is_followed =
        matches!(edit, Edit::Link(_)) && LINKABLE_FILES.iter().any(|it| name == Path::new(it));
    assert!(is_followed || !has_access_time(&root.join("outside/file")), "outside/file was read");
    assert_eq!(read_files(&root.join("outside")), files);
    for path in list_names(&workspace, "backup").iter().map(|name| root.join(name)) {
        assert!(path.is_symlink() || fs::read(&path)? != SECRET.as_bytes(), "{path:?} is a copy");
    }
    Ok(refusals)
}

/// Returns a stopped cluster, which keeps its addresses reserved. Its workspace has the directory `data` of
/// a validator that has rotated its key and found damage, with its `key` and its `backup`.
async fn create_files() -> Result<LoadedCluster> {
    let (cluster, validator) = (LoadedCluster::start(ModeKind::Bft).await?, ValidatorIndex(3));
    execute_actions(&cluster.processes, &[prepare_rotation(&cluster, validator)?]).await?;
    cluster.wait_for_log_line(validator, "files with the new storage secret", 0).await;
    cluster.wait_for_log_line(validator, "entered the validator set", 0).await;
    cluster.processes.stop_all().await?;
    let original = &cluster.workspace;
    fs::rename(original.get_path("cluster/validator-3"), original.get_path("data"))?;
    fs::copy(original.get_path("data/validator.key"), original.get_path("key"))?;
    let history =
        format!(r#"{{"version": 1, "last": {DAMAGE_RECORD}, "unrecorded": {DAMAGE_RECORD}}}"#);
    original.write_file("data/damage.json", history);
    original.run_command(BACKUP);
    Ok(cluster)
}

fn check_files(original: &Workspace, names: Vec<PathBuf>, commands: [&str; 2]) -> Result<()> {
    let mut results = Vec::new();
    for name in names {
        for edit in list_edits(&original.get_path("").join(&name)) {
            results.push(check_edit(original, &name, &edit, &commands)?.is_empty());
        }
    }
    assert!(results.contains(&true) && results.contains(&false), "{commands:?}: {results:?}");
    Ok(())
}

#[tokio::test]
async fn no_edit_of_a_small_file_reaches_another_file_or_blocks_a_command() -> Result<()> {
    let LoadedCluster { workspace, .. } = &create_files().await?;
    let mut names =
        [list_names(workspace, "data"), list_names(workspace, "data/vote-log")].concat();
    for name in ["key-succession", "storage-secret", "validator-sets.json"] {
        assert!(names.iter().any(|it| it.ends_with(name)), "{name} is missing");
    }
    names.extend(OPTIONAL_FILES.map(|name| Path::new("data").join(name)));
    // The first controls the injection of faults, and the others have their own test.
    names.retain(|name| !["faults.json"].iter().chain(&LONG_FILES).any(|it| name.ends_with(it)));
    check_files(workspace, names, [BACKUP, START])
}

#[tokio::test]
async fn no_edit_of_the_genesis_or_a_history_reaches_another_file_or_blocks_a_command() -> Result<()>
{
    let LoadedCluster { workspace, .. } = &create_files().await?;
    check_files(workspace, LONG_FILES.map(|it| Path::new("data").join(it)).into(), [BACKUP, START])
}

#[tokio::test]
async fn no_edit_of_a_small_file_of_a_backup_reaches_another_file_or_blocks_a_command() -> Result<()>
{
    let LoadedCluster { workspace, .. } = &create_files().await?;
    let mut names = list_names(workspace, "backup");
    let other_names = ["ledger/validator-sets.json", "storage-secret", "validator.key", "version"];
    names.extend(other_names.map(|name| Path::new("backup").join(name)));
    check_files(workspace, names, [RESTORE, BACKUP])
}

#[tokio::test]
async fn each_edited_setting_is_used_or_refused_with_its_line() -> Result<()> {
    let LoadedCluster { workspace, .. } = &create_files().await?;
    let config: toml::Table = workspace.read_file("data/config.toml").parse()?;
    for (name, values) in list_setting_values() {
        let mut other_settings = config.clone();
        other_settings.remove(&name);
        for (value, is_valid) in values {
            let edit = Edit::Content(format!("{name} = {value}\n{other_settings}").into());
            let refusals =
                check_edit(workspace, Path::new("backup/config.toml"), &edit, &[RESTORE])?;
            assert!(refusals.is_empty(), "{refusals:?}");
            let refusals = check_edit(workspace, Path::new("data/config.toml"), &edit, &[START])?;
            let expected_error = match (name.as_str(), value) {
                ("is_replica", "true") => Some("is_replica is set"),
                _ => (!is_valid).then_some("config.toml\": TOML parse error at line 1"),
            };
            assert_eq!(refusals.is_empty(), expected_error.is_none(), "{refusals:?}");
            expected_error.inspect(|expected| assert_contains(&refusals[0], expected));
        }
    }
    Ok(())
}
