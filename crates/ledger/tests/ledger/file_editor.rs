//! Edits any file as an intruder without the key would: with checksums recomputed and times kept.
//! The end-to-end tests include this file too.

use std::fs::{self, File, FileTimes};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use memmap2::MmapMut;
use rand::{Rng, RngExt};

/// It exceeds the length of every fixed-size record.
const MAX_RECORD_BYTES: usize = 20_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum EditMethod {
    Write,
    SharedMapping,
    Rename,
    Truncation,
    Extension,
    Removal,
    SwappedRecords,
    /// With the content of an older copy, or of another validator's file.
    Replacement,
}

/// A shared mapping whose pages are dirty already, so that a write changes no file time.
pub struct SharedMapping(MmapMut);

impl EditMethod {
    pub const ALL: [Self; 8] = [
        Self::Write,
        Self::SharedMapping,
        Self::Rename,
        Self::Truncation,
        Self::Extension,
        Self::Removal,
        Self::SwappedRecords,
        Self::Replacement,
    ];

    /// Edits the file at `path`, and returns its new content unless that is the old one.
    pub fn edit_file(self, path: &Path, replacement: &[u8], rng: &mut impl Rng) -> Option<Vec<u8>> {
        let original = fs::read(path).ok()?;
        let mut bytes = original.clone();
        let offset = rng.random_range(0..bytes.len().max(1));
        match self {
            Self::Extension => bytes.extend((0..rng.random_range(1..5000)).map(|it| it as u8)),
            Self::Replacement => bytes = replacement.to_vec(),
            _ if bytes.is_empty() => {}
            Self::Write | Self::SharedMapping | Self::Rename => {
                let byte = bytes[offset] ^ 1 << rng.random_range(0..8);
                overwrite_bytes(&mut bytes, offset, &[byte]);
            }
            Self::Truncation => bytes.truncate(offset),
            Self::Removal => bytes.clear(),
            Self::SwappedRecords => {
                let length = find_record_bytes(&bytes).unwrap_or(1024).min(bytes.len() / 2).max(1);
                let last = (bytes.len() / length - 1) * length;
                overwrite_bytes(&mut bytes, 0, &original[last..][..length]);
                overwrite_bytes(&mut bytes, last, &original[..length]);
            }
        }
        if bytes == original {
            return None;
        }
        match self {
            Self::SharedMapping => {
                SharedMapping::open(path).get_bytes()[..bytes.len()].copy_from_slice(&bytes)
            }
            Self::Rename => replace_by_rename(path, &bytes),
            Self::Removal => fs::remove_file(path).unwrap(),
            _ => write_in_place(path, &bytes),
        }
        Some(bytes)
    }
}

impl SharedMapping {
    #[expect(unsafe_code, reason = "no safe function maps a file")]
    pub fn open(path: &Path) -> Self {
        let file = File::options().read(true).write(true).open(path).unwrap();
        let times = read_times(path);
        // SAFETY: the mapping holds plain bytes, and the tests do not shorten a mapped file.
        let mut mapping = unsafe { MmapMut::map_mut(&file) }.unwrap();
        mapping.iter_mut().step_by(4096).for_each(|byte| *byte = std::hint::black_box(*byte));
        file.set_times(times).unwrap();
        Self(mapping)
    }

    pub fn get_bytes(&mut self) -> &mut [u8] {
        &mut self.0
    }
}

/// Copies `new_bytes` to `offset` of a file's `content`, and recomputes the checksum of that record.
pub fn overwrite_bytes(content: &mut [u8], offset: usize, new_bytes: &[u8]) {
    let record_bytes = find_record_bytes(content);
    content[offset..][..new_bytes.len()].copy_from_slice(new_bytes);
    if let Some(length) = record_bytes {
        let record = &mut content[offset / length * length..][..length];
        let checksum = compute_checksum(record, offset / length);
        record[length - checksum.len()..].copy_from_slice(&checksum);
    }
}

pub fn write_in_place(path: &Path, bytes: &[u8]) {
    let (times, file) = (read_times(path), File::options().write(true).open(path).unwrap());
    file.write_all_at(bytes, 0).unwrap();
    file.set_len(bytes.len() as u64).unwrap();
    file.set_times(times).unwrap();
}

/// Replaces the file as `sed -i` does.
pub fn replace_by_rename(path: &Path, bytes: &[u8]) {
    let temporary_path = path.with_file_name("edited");
    fs::write(&temporary_path, bytes).unwrap();
    File::open(&temporary_path).unwrap().set_times(read_times(path)).unwrap();
    fs::rename(temporary_path, path).unwrap();
}

/// Makes [`has_access_time`] show the next read by any process, unless the volume is mounted with `noatime`.
pub fn reset_access_time(path: &Path) {
    File::open(path).unwrap().set_times(FileTimes::new().set_accessed(UNIX_EPOCH)).unwrap();
}

pub fn has_access_time(path: &Path) -> bool {
    path.metadata().unwrap().accessed().unwrap() != UNIX_EPOCH
}

/// Returns the paths of the files below `directory`, relative to it and sorted.
pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let name = PathBuf::from(entry.file_name());
        if entry.path().is_dir() {
            paths.extend(list_files(&entry.path()).iter().map(|path| name.join(path)));
        } else {
            paths.push(name);
        }
    }
    paths.sort();
    paths
}

/// Like [`list_files`], without the markers that only the emulation of power loss reads.
pub fn list_stored_files(directory: &Path) -> Vec<PathBuf> {
    let mut paths = list_files(directory);
    paths.retain(|path| path.extension() != Some("synced".as_ref()));
    paths
}

/// Returns the length of a record with its checksum, if the file consists of such records.
pub fn find_record_bytes(content: &[u8]) -> Option<usize> {
    (5..MAX_RECORD_BYTES).chain([content.len()]).find(|&length| {
        (5..=content.len()).contains(&length)
            && content.len().is_multiple_of(length)
            && content[..length].ends_with(&compute_checksum(&content[..length], 0))
    })
}

fn compute_checksum(record: &[u8], index: usize) -> [u8; 4] {
    (crc32fast::hash(&record[..record.len() - 4]) ^ index as u32).to_le_bytes()
}

fn read_times(path: &Path) -> FileTimes {
    let metadata = path.metadata().unwrap();
    let times = FileTimes::new().set_accessed(metadata.accessed().unwrap());
    times.set_modified(metadata.modified().unwrap())
}
