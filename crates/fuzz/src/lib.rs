//! Fuzz targets for every decoder of bytes from a peer, a client or the disk.
//!
//! `tests/targets.rs` runs each target on seeded mutations, and `libfuzzer/` runs it with coverage
//! guidance. `docs/testing.md` lists them.

mod mutation;
mod samples;
mod targets;

use peak_alloc::PeakAlloc;

pub use mutation::mutate_input;
pub use targets::create_target;

/// The most that one input may add to the live heap of the whole process.
const MAX_ALLOCATED_BYTES: usize = 32 << 20;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

/// A decoder and the code that consumes its results.
pub trait Target {
    /// Returns inputs that [`Target::process_input`] accepts.
    fn build_seeds(&self) -> Vec<Vec<u8>>;

    /// Passes `input` to the code under test, and returns whether that accepted it. It panics on a
    /// wrong result.
    fn process_input(&mut self, input: &[u8]) -> bool;
}

/// Calls [`Target::process_input`], and panics if that exceeds the allocation limit. The limit
/// covers all threads, so no other target may run concurrently.
pub fn run_input(target: &mut dyn Target, input: &[u8]) -> bool {
    ALLOCATOR.reset_peak_usage();
    let initial_bytes = ALLOCATOR.current_usage();
    let is_accepted = target.process_input(input);
    let allocated_bytes = ALLOCATOR.peak_usage().saturating_sub(initial_bytes);
    assert!(
        allocated_bytes <= MAX_ALLOCATED_BYTES,
        "the input allocated {allocated_bytes} bytes, expected at most {MAX_ALLOCATED_BYTES}"
    );
    is_accepted
}
