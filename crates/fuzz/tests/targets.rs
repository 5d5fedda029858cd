//! Runs every target on its seeds, and on a fixed sequence of mutations of them.

use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;
use std::sync::atomic::{AtomicBool, Ordering};

use kiravale_fuzz::{create_target, mutate_input, run_input};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

/// The allocation limit and `HAS_PANICKED` cover the whole process.
static TARGET_LOCK: Mutex<()> = Mutex::new(());
/// Also set by the threads and tasks that a target starts.
static HAS_PANICKED: AtomicBool = AtomicBool::new(false);

macro_rules! define_tests {
    ($($name:ident: $mutation_count:expr,)*) => {$(
        #[test]
        fn $name() {
            fuzz_target(stringify!($name), $mutation_count);
        }
    )*};
}

define_tests! {
    request: 3000,
    batch: 3000,
    message: 50_000,
    genesis_file: 1000,
    certificate_file: 5000,
    stream_proof: 3000,
    encrypted_payload: 3000,
    disclosure: 3000,
    encryption_key_file: 3000,
    evidence: 5000,
    key_file: 3000,
    token_uri: 3000,
    config_file: 10_000,
    record_file: 20_000,
    keyed_record: 20_000,
    archive: 3000,
    checkpoint: 3000,
    consensus: 20,
    vote_log_files: 20_000,
    vote_log_records: 1000,
    ledger_files: 100,
    trade_index_file: 2000,
    range_import: 2000,
    pack: 2000,
    governance_entry: 3000,
    validator_sets_file: 2000,
    registry_view: 10_000,
    peer_session: 3000,
    peer_stream: 60,
    peer_frame: 10_000,
    api_call: 1000,
    http_call: 1000,
    api_response: 1000,
}

fn fuzz_target(name: &str, mutation_count: usize) {
    let _lock = TARGET_LOCK.lock();
    record_panics();
    let mut target = create_target(name).unwrap();
    let seeds = target.build_seeds();
    let mut check_input = |input: &[u8]| {
        let result = panic::catch_unwind(AssertUnwindSafe(|| run_input(&mut *target, input)));
        assert!(!HAS_PANICKED.load(Ordering::SeqCst), "panic at input {}", input.escape_ascii());
        result.unwrap()
    };
    for (index, seed) in seeds.iter().enumerate() {
        assert!(check_input(seed), "seed {index} is refused");
    }
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    for _ in 0..mutation_count {
        check_input(&mutate_input(&seeds, &mut rng));
    }
    drop(target);
    assert!(!HAS_PANICKED.load(Ordering::SeqCst), "panic after the last input");
}

fn record_panics() {
    static HOOK: Once = Once::new();
    HAS_PANICKED.store(false, Ordering::SeqCst);
    HOOK.call_once(|| {
        let print_panic = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            HAS_PANICKED.store(true, Ordering::SeqCst);
            print_panic(info);
        }));
    });
}
