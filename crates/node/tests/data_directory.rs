//! The creation and validation of a data directory.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use kiravale_node::{DataDirectory, NodeConfig, init_data_directory};
use kiravale_types::fixtures::TestConsortium;
use tempfile::TempDir;

fn create_directory() -> (TempDir, TestConsortium) {
    let (directory, consortium) = (tempfile::tempdir().unwrap(), TestConsortium::new(4, 1));
    let TestConsortium { genesis, validator_keys, .. } = &consortium;
    init_data_directory(directory.path(), genesis, &validator_keys[0], &NodeConfig::default())
        .unwrap();
    (directory, consortium)
}

#[track_caller]
fn assert_open_fails(path: &Path, expected: &str) {
    let message = format!("{:#}", DataDirectory::open(path).unwrap_err());
    assert!(message.contains(expected), "{message}");
}

#[test]
fn init_refuses_to_overwrite() {
    let (directory, TestConsortium { genesis, validator_keys, .. }) = create_directory();
    let key_path = directory.path().join(DataDirectory::KEY_FILE);
    let key_text = fs::read(&key_path).unwrap();
    let result =
        init_data_directory(directory.path(), &genesis, &validator_keys[1], &NodeConfig::default());
    assert!(format!("{:#}", result.unwrap_err()).contains("not empty"));
    assert_eq!(fs::read(&key_path).unwrap(), key_text);
}

#[test]
fn the_lock_lasts_until_the_directory_is_dropped() {
    let (directory, _) = create_directory();
    let opened = DataDirectory::open(directory.path()).unwrap();
    assert_open_fails(directory.path(), "locked by another process");
    drop(opened);
    DataDirectory::open(directory.path()).unwrap();
}

#[test]
fn a_process_that_locks_only_the_lock_file_excludes_others() {
    let (directory, _) = create_directory();
    let lock_file = fs::File::create(directory.path().join("lock")).unwrap();
    lock_file.lock().unwrap();
    assert_open_fails(directory.path(), "locked by another process");
}

#[test]
fn open_names_the_cause_of_each_invalid_file() {
    let (directory, _) = create_directory();
    let path = directory.path();
    fs::set_permissions(path.join(DataDirectory::KEY_FILE), Permissions::from_mode(0o644)).unwrap();
    assert_open_fails(path, "mode 0644");
    fs::write(path.join(DataDirectory::CONFIG_FILE), "skip_fsync = true").unwrap();
    assert_open_fails(path, "unknown field `skip_fsync`");
    fs::write(path.join(DataDirectory::VERSION_FILE), "2\n").unwrap();
    assert_open_fails(path, "unsupported layout version \"2\"");
    fs::remove_file(path.join(DataDirectory::VERSION_FILE)).unwrap();
    assert_open_fails(path, "kiravale init");
}

#[test]
fn config_accepts_a_byte_order_mark_and_crlf() {
    let text = "\u{feff}pin_bft_mode = true\r\n\r\napi_listen_address = \"127.0.0.1:7000\"\r\n";
    let expected = NodeConfig {
        pin_bft_mode: true,
        api_listen_address: Some(([127, 0, 0, 1], 7000).into()),
        peer_listen_address: None,
        ..NodeConfig::default()
    };
    assert_eq!(NodeConfig::from_toml(text).unwrap(), expected);
    assert_eq!(NodeConfig::from_toml(&expected.to_toml()).unwrap(), expected);
}

#[test]
fn interrupted_init_is_repeated_with_the_same_key() {
    let (directory, TestConsortium { genesis, validator_keys, .. }) = create_directory();
    let path = directory.path();
    fs::rename(path.join(DataDirectory::VERSION_FILE), path.join("init-incomplete")).unwrap();
    let run_init = |key| init_data_directory(path, &genesis, key, &NodeConfig::default());
    assert!(format!("{:#}", run_init(&validator_keys[1]).unwrap_err()).contains("another key"));
    run_init(&validator_keys[0]).unwrap();
    DataDirectory::open(path).unwrap();
}

#[test]
fn lock_file_that_is_a_link_or_a_directory_is_replaced() {
    for is_link in [false, true] {
        let (directory, _) = create_directory();
        let lock_path = directory.path().join("lock");
        match is_link {
            true => std::os::unix::fs::symlink(DataDirectory::KEY_FILE, &lock_path).unwrap(),
            false => fs::create_dir(&lock_path).unwrap(),
        }
        let _opened = DataDirectory::open(directory.path()).unwrap();
        assert!(lock_path.symlink_metadata().unwrap().is_file());
        assert_open_fails(directory.path(), "locked by another process");
    }
}

#[test]
fn a_process_that_locks_the_target_of_a_linked_lock_file_excludes_others() {
    let ((directory, _), target) = (create_directory(), tempfile::NamedTempFile::new().unwrap());
    std::os::unix::fs::symlink(target.path(), directory.path().join("lock")).unwrap();
    target.as_file().lock().unwrap();
    assert_open_fails(directory.path(), "locked by another process");
}
