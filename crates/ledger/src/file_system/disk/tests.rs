use std::cell::Cell;
use std::os::unix::fs::symlink;

use super::*;

thread_local! {
    static CHECK_HOOK: Cell<Option<Box<dyn FnOnce()>>> = const { Cell::new(None) };
}

/// Runs between a successful check of the directories and the system call that follows it.
pub(super) fn run_check_hook() {
    CHECK_HOOK.take().into_iter().for_each(|hook| hook());
}

type Operation = fn(&Disk, &Path) -> io::Result<()>;

const OPERATIONS: [Operation; 6] = [
    |disk, path| disk.open_writable(&path.join("new")).map(drop),
    |disk, path| disk.open_writable(&path.join("link")).map(drop),
    |disk, path| disk.replace_file(&path.join("file"), b"content"),
    |disk, path| disk.rename_file(&path.join("file"), &path.join("new")),
    |disk, path| disk.remove_file(&path.join("file")),
    |disk, path| disk.create_directory(&path.join("new/child")),
];

fn create_files(directory: &Path) {
    fs::create_dir_all(directory).unwrap();
    ["file", "file.tmp"].into_iter().for_each(|name| fs::write(directory.join(name), "").unwrap());
    symlink("file", directory.join("link")).unwrap();
}

fn list_inodes(directory: &Path) -> Vec<(std::ffi::OsString, u64)> {
    let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
    let mut inodes =
        Vec::from_iter(entries.map(|it| (it.file_name(), it.metadata().unwrap().ino())));
    inodes.sort();
    inodes
}

/// Runs each operation in `root/child`, and substitutes a link for that after the first check.
fn assert_substitute_is_unchanged(create_disk: impl Fn(&Path) -> Disk) {
    for (index, operation) in OPERATIONS.into_iter().enumerate() {
        let root = tempfile::tempdir().unwrap();
        let [path, substitute, original] =
            ["child", "substitute", "original"].map(|name| root.path().join(name));
        [&path, &substitute].into_iter().for_each(|it| create_files(it));
        let (disk, expected) = (create_disk(root.path()), list_inodes(&substitute));
        let link_path = path.clone();
        CHECK_HOOK.set(Some(Box::new(move || {
            fs::rename(&link_path, original).unwrap();
            symlink("substitute", link_path).unwrap();
        })));
        _ = operation(&disk, &path);
        assert!(path.is_symlink(), "operation {index} checked no directory");
        assert_eq!(list_inodes(&substitute), expected, "operation {index}");
    }
}

#[test]
fn directory_that_is_substituted_after_its_check_is_unchanged() {
    assert_substitute_is_unchanged(|root| {
        Disk::default().pin_directories(&[&root.join("child")]).unwrap()
    });
}

#[test]
fn link_that_appears_below_a_directory_without_links_is_not_followed() {
    assert_substitute_is_unchanged(|root| {
        let disk = Disk::default();
        disk.bind_directories(vec![PinnedDirectory::open_without_links(root).unwrap().into()]);
        disk
    });
}
