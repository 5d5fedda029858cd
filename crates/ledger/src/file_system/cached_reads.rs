//! Reads that fail instead of waiting for the device, for threads that serve many connections.

use std::cell::Cell;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

thread_local! {
    static IS_CACHE_ONLY: Cell<bool> = const { Cell::new(false) };
}

/// Runs `read`, whose file reads fail with [`io::ErrorKind::WouldBlock`] unless the page cache serves them.
/// On a file system that cannot tell, such as tmpfs, they are ordinary reads.
pub fn run_with_cached_reads<T>(read: impl FnOnce() -> T) -> T {
    let previous = IS_CACHE_ONLY.replace(true);
    let result = read();
    IS_CACHE_ONLY.set(previous);
    result
}

pub(super) fn read_at(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
    #[cfg(target_os = "linux")]
    if IS_CACHE_ONLY.get() {
        use rustix::io::{Errno, ReadWriteFlags, preadv2};
        match preadv2(file, &mut [io::IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT) {
            Ok(byte_count @ 1..) => return Ok(byte_count),
            Err(Errno::OPNOTSUPP | Errno::NOSYS) => {}
            // Linux 5.9 and 5.10 may return 0 before the end of the file. A blocking read finds any damage.
            Ok(0) | Err(_) => return Err(io::ErrorKind::WouldBlock.into()),
        }
    }
    file.read_at(buffer, offset)
}
