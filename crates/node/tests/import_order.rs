//! The services import one another in one direction only (`docs/architecture.md`).

use std::fs;
use std::path::{Path, PathBuf};

/// Each may import only those before it.
const SERVICES: [&str; 10] = [
    "common",
    "storage",
    "sync",
    "peers",
    "api",
    "membership",
    "driver",
    "monitoring",
    "wiring",
    "operator",
];

fn list_files(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| list_files(&entry.unwrap().path())).collect(),
        Err(_) => vec![path.to_owned()],
    }
}

fn split_names(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric() && it != '_').filter(|name| !name.is_empty())
}

/// Returns the services that `source` names, directly or through a re-export of `root_source`.
fn list_imports<'a>(source: &'a str, root_source: &'a str) -> Vec<&'a str> {
    let names = source.split("crate::").skip(1).flat_map(|path| match path.strip_prefix('{') {
        Some(group) => split_names(group.split(';').next().unwrap()).take(usize::MAX),
        None => split_names(path).take(1),
    });
    let find_service = |name| {
        let statements = root_source.split("pub use ").skip(1);
        let mut exports = statements.map(|it| it.split(';').next().unwrap());
        let export = exports.find(|export| split_names(export).any(|it| it == name));
        export.and_then(|it| split_names(it).next()).unwrap_or(name)
    };
    names.map(|name| if SERVICES.contains(&name) { name } else { find_service(name) }).collect()
}

#[test]
fn imports_are_found_in_groups_and_through_reexports() {
    let source = "use crate::{Node, api::Api};\nfn run() { crate::sync::start(); }";
    let imports = list_imports(source, "pub use wiring::node::Node;");
    assert_eq!(imports, ["wiring", "api", "Api", "sync"]);
}

#[test]
fn no_service_imports_a_later_one() {
    let source_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let root_path = source_directory.join("lib.rs");
    let root_source = fs::read_to_string(&root_path).unwrap();
    for path in list_files(&source_directory).into_iter().filter(|path| *path != root_path) {
        let index = SERVICES.iter().position(|it| path.starts_with(source_directory.join(it)));
        let index = index.unwrap_or_else(|| panic!("{path:?} belongs to no service"));
        for name in list_imports(&fs::read_to_string(&path).unwrap(), &root_source) {
            assert!(!SERVICES[index + 1..].contains(&name), "{path:?} imports `{name}`");
        }
    }
}
