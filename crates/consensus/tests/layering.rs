//! Dissemination outlives the validator set, so it may not depend on the modules that order batches.

use std::path::{Path, PathBuf};

const PERMITTED_MODULES: [&str; 5] =
    ["dissemination", "policy", "readiness", "recent_cache", "reindexing"];

fn list_files(path: &Path) -> Vec<PathBuf> {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| list_files(&entry.unwrap().path())).collect(),
        Err(_) => vec![path.to_owned()],
    }
}

#[test]
fn dissemination_imports_no_ordering_module() {
    for path in list_files(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src/dissemination")) {
        for import in std::fs::read_to_string(&path).unwrap().split("crate::").skip(1) {
            let mut words = import.split(|it: char| !it.is_ascii_lowercase() && it != '_');
            let module = words.next().unwrap();
            assert!(
                module.is_empty() || PERMITTED_MODULES.contains(&module),
                "{path:?} imports `{module}`"
            );
        }
    }
}
