//! Reads that bypass the page cache, and so return what a restarted machine would read (S1).

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;

/// Direct I/O needs offsets, lengths and addresses that are multiples of the device's block size.
const BLOCK_BYTES: usize = 4096;

/// Returns the bytes at `offsets` of the file that `path` names now, up to the first that is missing.
/// The kernel first writes modified pages back, so an edit through a shared mapping is included.
pub fn read_from_device(path: &Path, offsets: Range<u64>) -> io::Result<Bytes> {
    let file = match open_uncached(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Bytes::new()),
        file => file?,
    };
    let end_offset = offsets.end.min(file.metadata()?.len());
    if offsets.start >= end_offset {
        return Ok(Bytes::new());
    }
    let first_offset = offsets.start - offsets.start % BLOCK_BYTES as u64;
    let length = (end_offset - first_offset) as usize;
    let mut buffer = vec![0; length.next_multiple_of(BLOCK_BYTES) + BLOCK_BYTES];
    let padding = buffer.as_ptr().align_offset(BLOCK_BYTES);
    let blocks = &mut buffer[padding..][..length.next_multiple_of(BLOCK_BYTES)];
    let mut read_bytes = 0;
    while read_bytes < length && read_bytes.is_multiple_of(BLOCK_BYTES) {
        match file.read_at(&mut blocks[read_bytes..], first_offset + read_bytes as u64) {
            Ok(0) => break,
            Ok(byte_count) => read_bytes += byte_count,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    let end = read_bytes.min(length);
    let start = end.min((offsets.start - first_offset) as usize);
    Ok(Bytes::from(buffer).slice(padding + start..padding + end))
}

/// Returns whether the device holds exactly `content` as the file `path`. A missing file is empty.
pub fn has_content(path: &Path, content: &[u8]) -> io::Result<bool> {
    Ok(read_from_device(path, 0..content.len() as u64 + 1)? == content)
}

#[cfg(target_os = "linux")]
fn open_uncached(path: &Path) -> io::Result<File> {
    use rustix::fs::{Advice, OFlags, fadvise, fcntl_setfl};
    let file = File::open(path)?;
    // A file system without direct I/O can only be asked to evict the file's pages.
    if fcntl_setfl(&file, OFlags::DIRECT).is_err() {
        file.sync_data()?;
        fadvise(&file, 0, None, Advice::DontNeed)?;
    }
    Ok(file)
}

#[cfg(not(target_os = "linux"))]
fn open_uncached(path: &Path) -> io::Result<File> {
    File::open(path)
}
