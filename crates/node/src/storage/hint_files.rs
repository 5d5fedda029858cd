//! Small files of the data directory that guard against an operator's mistake, and authenticate nothing.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use kiravale_ledger::Disk;
use parking_lot::Mutex;

/// Remembers what this process has stored in such files, so that a check can restore them (S1).
#[derive(Debug)]
pub(crate) struct HintFiles {
    data_path: PathBuf,
    contents: Mutex<BTreeMap<&'static str, String>>,
}

impl HintFiles {
    pub fn new(data_path: &Path) -> Self {
        Self { data_path: data_path.to_owned(), contents: Mutex::default() }
    }

    pub fn get_data_path(&self) -> &Path {
        &self.data_path
    }

    /// Durably gives the file `name` the content `text`, unless it has that.
    pub fn store_file(&self, disk: &Disk, name: &'static str, text: String) -> io::Result<()> {
        let mut contents = self.contents.lock();
        // After a failure the file may have either content.
        contents.remove(name);
        self.restore_file(disk, name, &text)?;
        contents.insert(name, text);
        Ok(())
    }

    /// Stops restoring the file `name`.
    pub fn forget_file(&self, name: &str) {
        self.contents.lock().remove(name);
    }

    /// Rewrites the stored files that the device does not hold, and returns their names.
    pub fn restore_files(&self, disk: &Disk) -> io::Result<Vec<&'static str>> {
        let mut names = Vec::new();
        for (&name, text) in self.contents.lock().iter() {
            names.extend(self.restore_file(disk, name, text)?.then_some(name));
        }
        Ok(names)
    }

    fn restore_file(&self, disk: &Disk, name: &str, text: &str) -> io::Result<bool> {
        let path = self.data_path.join(name);
        match disk.has_content(&path, text.as_bytes()) {
            Ok(true) => Ok(false),
            Err(error) if error.kind() != io::ErrorKind::PermissionDenied => Err(error),
            _ => disk.replace_file(&path, text.as_bytes()).map(|()| true),
        }
    }
}
