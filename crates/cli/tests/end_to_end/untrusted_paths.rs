//! No stored name and no symbolic link makes a command use a file outside its directory.

use std::fs;
use std::os::unix::fs::{PermissionsExt, lchown, symlink};

use anyhow::Result;
use kiravale_ledger::{MAC_BYTES, StorageKey, is_ledger_of_key};
use kiravale_types::encoding::encode;

use crate::backup::read_files;
use crate::compatibility::{THIRD_RELEASE, extract_fixture};
use crate::support::{Workspace, assert_contains};

const BACKUP: &str = "backup --data-directory cluster/validator-3 --output backup";
const VERIFY: &str = "audit verify --genesis cluster/genesis.json backup";
const KEY_PATH: &str = "cluster/validator-3/validator.key";
const STATEMENT_OFFSET: usize = 40_960;

fn create_workspace() -> Workspace {
    let workspace = Workspace::new();
    extract_fixture(&workspace, THIRD_RELEASE, &["cluster", "backup"]);
    workspace
}

fn assert_backup_lacks_key(workspace: &Workspace, key: &str) {
    for (path, content) in read_files(&workspace.get_path("backup")) {
        assert!(memchr::memmem::find(&content, key.as_bytes()).is_none(), "{path:?} has the key");
    }
}

/// Returns a manifest without a certificate, with a valid MAC and checksum.
fn encode_manifest(original: &[u8], tails: &[u8]) -> Vec<u8> {
    // The state, `durable_bytes`, the ledger id and `segment_bytes`.
    let mut record = [&original[STATEMENT_OFFSET..][..1 + 9 + 32 + 8], &[0], tails].concat();
    StorageKey::PUBLIC.derive_key("kiravale/ledger-manifest/v4", &()).append_mac(&mut record, 0, 0);
    [&original[..STATEMENT_OFFSET], &record, &crc32fast::hash(&record).to_le_bytes()].concat()
}

#[test]
fn backup_ignores_a_tail_that_names_no_ledger_file() -> Result<()> {
    for has_manifest in [true, false] {
        for prefix in ["../../", "segments/../../../", "index/blocks./../../../../", "link/", "/"] {
            let workspace = create_workspace();
            if has_manifest {
                workspace.run_command(BACKUP);
            }
            let (key, root) = (workspace.read_file(KEY_PATH), workspace.get_path(""));
            fs::create_dir_all(workspace.get_path("backup/ledger/index/blocks."))?;
            let link_path = workspace.get_path("backup/ledger/link");
            symlink(&root, &link_path)?;
            let prefix = if prefix == "/" { root.to_str().unwrap() } else { prefix };
            let mut tails =
                encode(&vec![(format!("{prefix}{KEY_PATH}"), 0_u64, vec![b'#'; key.len()])]);
            if has_manifest {
                let original = fs::read(workspace.get_path("backup/ledger/manifest"))?;
                workspace.write_file("backup/ledger/manifest", encode_manifest(&original, &tails));
            } else {
                let mac_key = StorageKey::PUBLIC.derive_key("kiravale/tail-copy/v2", &());
                let mac: [u8; MAC_BYTES] = mac_key.compute_mac(0, &[&tails]);
                tails.extend(mac);
                workspace.write_file("backup/ledger/tail-copy", tails);
            }
            workspace.run_command(BACKUP);
            assert_eq!(workspace.read_file(KEY_PATH), key, "{prefix}");
            fs::remove_file(link_path)?;
            assert_backup_lacks_key(&workspace, &key);
            workspace.run_command(VERIFY);
        }
    }
    Ok(())
}

#[test]
fn indexes_of_a_backup_never_have_the_public_key() -> Result<()> {
    let workspace = create_workspace();
    let mut formats = Vec::new();
    for has_key in [true, true, false, false] {
        if !has_key {
            _ = fs::remove_file(workspace.get_path(KEY_PATH));
        }
        workspace.run_command(BACKUP);
        workspace.run_command(VERIFY);
        assert!(!is_ledger_of_key(&workspace.get_path("backup/ledger"), &StorageKey::PUBLIC)?);
        formats.push(fs::read(workspace.get_path("backup/ledger/format"))?);
    }
    // That file identifies the key, whose change causes a rebuild.
    assert!(formats[0] == formats[1] && formats[2] != formats[3]);
    Ok(())
}

#[test]
fn backup_refuses_a_linked_directory_and_restore_only_reads_it() -> Result<()> {
    for name in ["ledger", "ledger/segments", "ledger/index", "ledger/discarded"] {
        let workspace = create_workspace();
        let (path, target) = (workspace.get_path("backup").join(name), workspace.get_path("other"));
        fs::create_dir_all(&path)?;
        fs::rename(&path, &target)?;
        symlink(&target, &path)?;
        let files = read_files(&target);
        assert_contains(&workspace.run_failing_command(BACKUP), "is a symbolic link");
        assert_backup_restores(&workspace);
        assert!(read_files(&target) == files, "{name}");
    }
    Ok(())
}

#[test]
fn restore_ignores_a_file_that_replaces_the_index_directory() {
    let workspace = create_workspace();
    _ = fs::remove_dir_all(workspace.get_path("backup/ledger/index"));
    workspace.write_file("backup/ledger/index", "no directory");
    assert_backup_restores(&workspace);
}

fn assert_backup_restores(workspace: &Workspace) {
    workspace.run_command("restore --backup backup --data-directory cluster/validator-2");
    let read_timeline = |path| {
        workspace
            .run_command(&format!("timeline LC-1 --genesis cluster/genesis.json --from {path}"))
    };
    assert_eq!(read_timeline("cluster/validator-2"), read_timeline("backup"));
}

#[test]
fn backup_and_restore_accept_a_data_directory_whose_version_is_a_link() -> Result<()> {
    let workspace = create_workspace();
    let [path, target] =
        ["cluster/validator-3/version", "version"].map(|it| workspace.get_path(it));
    fs::rename(&path, &target)?;
    symlink(target, path)?;
    workspace.run_command(BACKUP);
    workspace.run_command(VERIFY);
    workspace
        .run_command("restore --backup cluster/validator-3 --data-directory cluster/validator-2");
    Ok(())
}

#[test]
fn no_link_to_the_key_copies_or_prints_it() -> Result<()> {
    let restore = format!("restore --backup backup --data-directory new --key {KEY_PATH}");
    for name in [
        "cluster/validator-3/config.toml",
        "cluster/validator-3/version",
        "backup/backup-version",
        "backup/version",
        "backup/config.toml",
        "backup/genesis.json",
        "backup/owner-public-key",
    ] {
        let workspace = create_workspace();
        let (key, path) = (workspace.read_file(KEY_PATH), workspace.get_path(name));
        for command in [&restore, BACKUP] {
            _ = fs::remove_file(&path);
            symlink(workspace.get_path(KEY_PATH), &path)?;
            let message = String::from_utf8(workspace.build_command(command).output()?.stderr)?;
            assert!(!message.contains(key.lines().nth(1).unwrap()), "{name}: {message}");
        }
        _ = fs::remove_file(&path);
        assert_backup_lacks_key(&workspace, &key);
    }
    Ok(())
}

#[test]
fn restore_follows_no_link_of_a_snapshot_to_its_owner() -> Result<()> {
    let workspace = create_workspace();
    // A restore gives the ledger the current format, as a start does.
    workspace.run_command("restore --backup backup --data-directory cluster/validator-3");
    workspace.write_file("cluster/validator-3/config.toml", "uplink_mbit_s = 123\n");
    fs::rename(workspace.get_path(KEY_PATH), workspace.get_path("3.key"))?;
    fs::rename(
        workspace.get_path("cluster/validator-2/validator.key"),
        workspace.get_path("2.key"),
    )?;
    for (link_index, key_index) in [(2, 2), (2, 3), (3, 2), (3, 3)] {
        symlink(workspace.get_path(&format!("{link_index}.key")), workspace.get_path(KEY_PATH))?;
        workspace.run_command(BACKUP);
        // Only the key behind the link can show `backup` whose snapshot it reads.
        for (source, is_own) in
            [("cluster/validator-3", key_index == 3), ("backup", (link_index, key_index) == (3, 3))]
        {
            let name = format!("{source}-{link_index}-{key_index}");
            let output = workspace.run_command(&format!(
                "restore --backup {source} --data-directory {name} --key {key_index}.key"
            ));
            let config = workspace.read_file(&format!("{name}/config.toml"));
            assert_eq!(config.contains("uplink_mbit_s = 123"), is_own, "{name}");
            assert_eq!(output.contains("default settings"), !is_own, "{output}");
        }
        fs::remove_file(workspace.get_path(KEY_PATH))?;
    }
    Ok(())
}

#[test]
fn no_command_executes_the_target_of_another_users_link() -> Result<()> {
    if !rustix::process::geteuid().is_root() {
        eprintln!("skipped: only root can give a link to another user");
        return Ok(());
    }
    for (name, command) in
        [("staged-binary", "doctor"), ("active-binary", "doctor"), ("active-binary", "run")]
    {
        let workspace = create_workspace();
        let [program_path, marker_path] = ["program", "marker"].map(|it| workspace.get_path(it));
        workspace.write_file("program", format!("#!/bin/sh\ntouch {marker_path:?}\n"));
        fs::set_permissions(&program_path, fs::Permissions::from_mode(0o700))?;
        if name == "active-binary" {
            workspace.write_file("cluster/validator-3/active-protocol", u16::MAX.to_string());
        }
        let link_path = workspace.get_path("cluster/validator-3").join(name);
        symlink(&program_path, &link_path)?;
        lchown(&link_path, Some(54_321), None)?;
        let arguments = format!("{command} --data-directory cluster/validator-3");
        let output = workspace.build_command(&arguments).output()?;
        assert!(!marker_path.exists(), "`{command}` executed the target of {name}");
        let text = String::from_utf8([output.stdout, output.stderr].concat())?;
        assert_contains(&text, "belongs to user 54321");
    }
    Ok(())
}

/// K1048.
#[test]
fn url_is_no_local_path() -> Result<()> {
    const URL: &str = "s3://user:password@bucket/ledger";
    let workspace = create_workspace();
    let data = "--data-directory cluster/validator-3";
    let init = format!("init --genesis cluster/genesis.json --key {KEY_PATH} --data-directory");
    let mut commands = vec![
        format!("backup {data} --output {URL}"),
        format!("backup {data} --output=S3:/bucket"),
        format!("restore {data} --backup {URL}"),
        format!("{init} {URL}"),
        format!("{init} new --key-directory {URL}"),
        format!("keygen {URL}"),
        format!("audit verify --genesis cluster/genesis.json {URL}"),
        format!("status --genesis cluster/genesis.json --key {URL}"),
        "ledger-id --genesis file:///genesis.json".to_owned(),
    ];
    if cfg!(feature = "fault-injection") {
        commands.push("bench --data-directory 0=s3://bucket".to_owned());
    }
    for command in commands {
        let message = workspace.run_command_with_code(&command, 2);
        let expected = match command.starts_with("backup") || command.starts_with("restore") {
            true => "expected s3://BUCKET/PREFIX",
            false => "expected a local path, found a URL",
        };
        assert_contains(&message, expected);
        assert!(!message.contains("password"), "{message}");
    }
    let output = workspace.build_command("ledger-id").env("KIRAVALE_GENESIS", URL).output()?;
    assert_contains(&String::from_utf8(output.stderr)?, "found a URL");
    for query in ["module-path=https://host/a.so", "module-path=a.so&pin-source=https://host/pin"] {
        let message = workspace.run_failing_command(&format!("keygen --show pkcs11:?{query}"));
        assert_contains(&message, "found a URL");
    }
    assert!(["s3:", "S3:", "new"].iter().all(|name| !workspace.get_path(name).exists()));
    workspace.run_command(&format!("backup {data} --accept-prefix --output ./s3:/bucket"));
    assert!(workspace.get_path("s3:/bucket/ledger").is_dir());
    Ok(())
}
