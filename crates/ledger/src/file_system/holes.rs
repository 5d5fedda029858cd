//! Sparse files. One `truncate` extends a file by terabytes, so no scan may read its holes.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;

use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;

use super::open_regular_file;

/// No valid file has this many consecutive zeros, which a file system may store as a hole.
pub const MAX_HOLE_BYTES: u64 = 32 << 20;

/// Returns the parts of `offsets` that may hold other bytes than zeros. It moves the file's cursor.
pub fn list_data_ranges(file: &File, mut offsets: Range<u64>) -> Vec<Range<u64>> {
    let mut ranges = Vec::new();
    while !offsets.is_empty() {
        let start = match seek(file, SeekFrom::Data(offsets.start)) {
            Err(Errno::NXIO) => break,
            start => start.unwrap_or(offsets.start),
        };
        let end = seek(file, SeekFrom::Hole(start)).ok().filter(|&end| end > start);
        offsets.start = end.unwrap_or(u64::MAX).min(offsets.end);
        ranges.extend(Some(start..offsets.start).filter(|range| !range.is_empty()));
    }
    ranges
}

/// Returns where the first hole of over [`MAX_HOLE_BYTES`] in `offsets` begins.
pub fn find_long_hole(file: &File, offsets: Range<u64>) -> Option<u64> {
    let ranges = list_data_ranges(file, offsets.clone());
    let starts = std::iter::once(offsets.start).chain(ranges.iter().map(|range| range.end));
    let ends = ranges.iter().map(|range| range.start).chain([offsets.end]);
    Some(starts.zip(ends).find(|&(start, end)| end.saturating_sub(start) > MAX_HOLE_BYTES)?.0)
}

/// Returns the length of the prefix of `path` that can be valid, or 0 unless it is a regular file.
pub fn measure_content_length(path: &Path) -> io::Result<u64> {
    let metadata = path.symlink_metadata()?;
    let length = if metadata.is_file() { metadata.len() } else { 0 };
    if length <= MAX_HOLE_BYTES {
        return Ok(length);
    }
    let file = open_regular_file(path, File::options().read(true))?;
    Ok(find_long_hole(&file, 0..length).map_or(length, |start| start + MAX_HOLE_BYTES))
}
