//! Reads that bypass the page cache, and so return what a restarted machine would read (S1), and
//! the treatment of unreadable blocks. One counts as missing, and so is repaired like other damage,
//! only if its device reads a new block meanwhile. An outage of the device is an error.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use rustix::io::Errno;

use super::{FileOperation, begin_operation, open_regular_file};
use crate::error_causes::add_context;

/// Direct I/O needs offsets, lengths and addresses that are multiples of the device's block size.
pub const BLOCK_BYTES: usize = 4096;
/// A block counts as missing after this many failed reads, each followed by a successful probe.
const READ_ATTEMPT_COUNT: u32 = 3;

/// Returns the bytes at `offsets` of the file that `path` names now, up to the first that is missing.
/// The kernel first writes modified pages back, so an edit through a shared mapping is included.
pub fn read_from_device(path: &Path, offsets: Range<u64>) -> io::Result<Bytes> {
    read_file_from_device(open_regular_file(path, File::options().read(true)), path, offsets)
}

/// Like [`read_from_device`], given the result of opening `path` for this read alone.
pub(super) fn read_file_from_device(
    file: io::Result<File>,
    path: &Path,
    offsets: Range<u64>,
) -> io::Result<Bytes> {
    let file = match file {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Bytes::new()),
        file => file?,
    };
    let end_offset = offsets.end.min(file.metadata()?.len());
    if offsets.start >= end_offset {
        return Ok(Bytes::new());
    }
    bypass_cache(&file, offsets.start..end_offset)?;
    let first_offset = offsets.start - offsets.start % BLOCK_BYTES as u64;
    let length = (end_offset - first_offset) as usize;
    let mut buffer = vec![0; length.next_multiple_of(BLOCK_BYTES) + BLOCK_BYTES];
    let padding = buffer.as_ptr().align_offset(BLOCK_BYTES);
    let blocks = &mut buffer[padding..][..length.next_multiple_of(BLOCK_BYTES)];
    let end = read_available(&file, path, blocks, first_offset, length)?.min(length);
    let start = end.min((offsets.start - first_offset) as usize);
    Ok(Bytes::from(buffer).slice(padding + start..padding + end))
}

/// Returns whether the device holds exactly `content` as the file `path`. A missing file is empty.
pub fn has_content(path: &Path, content: &[u8]) -> io::Result<bool> {
    Ok(read_from_device(path, 0..content.len() as u64 + 1)? == content)
}

/// Fails if the file has several blocks, and both the first and the last are unreadable. That is an
/// outage of the file, and no bad sector.
pub fn check_file_readable(path: &Path) -> io::Result<()> {
    let length = path.symlink_metadata()?.len();
    if length > BLOCK_BYTES as u64
        && read_from_device(path, 0..1)?.is_empty()
        && read_from_device(path, length - 1..length)?.is_empty()
    {
        return Err(io::Error::other(format!("cannot read {}", path.display())));
    }
    Ok(())
}

/// Reads at least `min_bytes` into `buffer`, or up to the end of the file or an unreadable block.
pub fn read_available(
    file: &File,
    path: &Path,
    buffer: &mut [u8],
    offset: u64,
    min_bytes: usize,
) -> io::Result<usize> {
    let (mut read_bytes, mut has_failed, mut attempt_count) = (0, false, 0);
    while read_bytes < min_bytes {
        let start = offset.saturating_add(read_bytes as u64);
        let mut length = buffer.len() - read_bytes;
        if has_failed {
            length = length.min(BLOCK_BYTES - start as usize % BLOCK_BYTES);
        }
        match read_once(file, path, &mut buffer[read_bytes..][..length], start) {
            Ok(0) => break,
            Ok(byte_count) => (read_bytes, attempt_count) = (read_bytes + byte_count, 0),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) if !is_media_error(&error) => return Err(error),
            Err(error) if has_failed => {
                probe_device(path, &error)?;
                attempt_count += 1;
                if attempt_count == READ_ATTEMPT_COUNT {
                    tracing::warn!(%error, ?path, offset = start, "a block is unreadable");
                    break;
                }
            }
            Err(_) => has_failed = true,
        }
    }
    Ok(read_bytes)
}

/// Performs `change`, a write or a truncation that begins or ends at each of `offsets`. The kernel
/// must read a block to change a part of it, so an unreadable one is first filled with zeros.
pub(super) fn change_blocks<const COUNT: usize>(
    file: &File,
    path: &Path,
    offsets: [u64; COUNT],
    change: impl Fn() -> io::Result<()>,
) -> io::Result<()> {
    match change() {
        Err(error) if is_media_error(&error) => {}
        result => return result,
    }
    let length = file.metadata()?.len();
    for offset in offsets.into_iter().filter(|offset| offset % BLOCK_BYTES as u64 != 0) {
        let start = offset - offset % BLOCK_BYTES as u64;
        if start < length && read_available(file, path, &mut [0], start, 1)? == 0 {
            let zeros = &[0; BLOCK_BYTES][..(length - start).min(BLOCK_BYTES as u64) as usize];
            write_all(file, path, zeros, start)?;
        }
    }
    change()
}

pub(super) fn write_all(file: &File, path: &Path, bytes: &[u8], offset: u64) -> io::Result<()> {
    let _timer = begin_operation(FileOperation::Write, path)?;
    #[cfg(feature = "fault-injection")]
    super::faults::check_block_write(file, offset..offset + bytes.len() as u64)?;
    file.write_all_at(bytes, offset)
}

/// Fails, with `read_error` as the cause, unless a new, unnamed file beside `path` is readable.
fn probe_device(path: &Path, read_error: &io::Error) -> io::Result<()> {
    let directory = super::disk::get_parent(path);
    let read_new_block = || {
        let file = tempfile::tempfile_in(directory)?;
        let mut buffer = vec![1; 2 * BLOCK_BYTES];
        let padding = buffer.as_ptr().align_offset(BLOCK_BYTES);
        let block = &mut buffer[padding..][..BLOCK_BYTES];
        write_all(&file, directory, block, 0)?;
        bypass_cache(&file, 0..BLOCK_BYTES as u64)?;
        read_once(&file, directory, block, 0)
    };
    read_new_block().map(drop).map_err(|error| {
        let path = path.display();
        add_context(error, format!("cannot read {path}: {read_error}; a new file fails too"))
    })
}

/// Returns whether the device or the file system's checksum has refused stored bytes.
fn is_media_error(error: &io::Error) -> bool {
    matches!(
        Errno::from_io_error(error),
        Some(Errno::IO | Errno::BADMSG | Errno::ILSEQ | Errno::NODATA)
    )
}

fn read_once(file: &File, path: &Path, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
    // An edited table can hold an offset that the kernel refuses.
    if offset.saturating_add(buffer.len() as u64) > i64::MAX as u64 {
        return Ok(0);
    }
    let _timer = begin_operation(FileOperation::Read, path)?;
    #[cfg(feature = "fault-injection")]
    super::faults::check_block_read(file, offset..offset + buffer.len() as u64)?;
    super::cached_reads::read_at(file, buffer, offset)
}

/// Makes the next read of `offsets` through `file` reach the device.
///
/// A file system may accept `O_DIRECT` and still read the page cache, as ext4 does for journaled, encrypted
/// or inline data. So the pages are evicted unless statx(2) confirms direct I/O for this file.
#[cfg(target_os = "linux")]
fn bypass_cache(file: &File, offsets: Range<u64>) -> io::Result<()> {
    use rustix::fs::{Advice, AtFlags, OFlags, StatxFlags, fadvise, fcntl_setfl, statx};
    /// The kernel evicts only whole folios. The largest is a huge page, or else 2,048 pages of 64 KiB.
    const MAX_FOLIO_BYTES: u64 = if cfg!(target_arch = "x86_64") { 2 << 20 } else { 128 << 20 };
    // `None` before Linux 6.1, and for a file system that gives no answer. An alignment of 0 means no support.
    let has_direct_io = statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN)
        .ok()
        .filter(|status| status.stx_mask & StatxFlags::DIOALIGN.bits() != 0)
        .map(|status| {
            let alignments = [status.stx_dio_mem_align, status.stx_dio_offset_align];
            alignments.iter().all(|&bytes| BLOCK_BYTES.is_multiple_of(bytes as usize))
        });
    let is_flag_set = has_direct_io != Some(false) && fcntl_setfl(file, OFlags::DIRECT).is_ok();
    if is_flag_set && has_direct_io.is_some() {
        return Ok(());
    }
    // A read-only file system may refuse fsync, and has no modified pages.
    match rustix::fs::fdatasync(file) {
        Ok(()) | Err(Errno::INVAL | Errno::ROFS) => {}
        Err(error) => return Err(error.into()),
    }
    let start = offsets.start - offsets.start % MAX_FOLIO_BYTES;
    let length = offsets.end.next_multiple_of(MAX_FOLIO_BYTES) - start;
    fadvise(file, start, length.try_into().ok(), Advice::DontNeed)?;
    // The next call would evict what this read has fetched ahead.
    Ok(fadvise(file, 0, None, Advice::Random)?)
}

#[cfg(not(target_os = "linux"))]
fn bypass_cache(_: &File, _: Range<u64>) -> io::Result<()> {
    Ok(())
}
