//! Loading memory ahead of its use. The cache misses of a short loop that only loads overlap; those
//! of a loop that does the real work mostly do not.

/// The number of requests that are prefetched together. Their data fits the first-level cache.
pub const CHUNK_LENGTH: usize = 128;
const CACHE_LINE_BYTES: usize = 64;

/// Loads each cache line of `slices`. The prefetch instruction would need unsafe code.
pub fn prefetch_slices<'a>(slices: impl Iterator<Item = &'a [u8]>) {
    let samples =
        slices.flat_map(|bytes| bytes.iter().step_by(CACHE_LINE_BYTES).chain(bytes.last()));
    std::hint::black_box(samples.fold(0, |sum, byte| sum ^ byte));
}
