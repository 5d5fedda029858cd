//! Runs the target that `FUZZ_TARGET` names under libFuzzer, with its seeds added to `FUZZ_CORPUS`.
#![no_main]

use std::cell::RefCell;
use std::{env, fs};

use kiravale_fuzz::{Target, create_target, run_input};

thread_local! {
    static TARGET: RefCell<Box<dyn Target>> = {
        let name = env::var("FUZZ_TARGET").expect("FUZZ_TARGET is set");
        RefCell::new(create_target(&name).unwrap_or_else(|| panic!("unknown target {name:?}")))
    };
}

fn initialize_process() {
    // Rust's `main` would do this. A write to a closed socket would otherwise end the process.
    signal_hook::flag::register(signal_hook::consts::SIGPIPE, std::sync::Arc::default()).unwrap();
    let corpus_directory = env::var("FUZZ_CORPUS").expect("FUZZ_CORPUS is set");
    for (index, seed) in TARGET.with_borrow(|target| target.build_seeds()).iter().enumerate() {
        fs::write(format!("{corpus_directory}/seed-{index}"), seed).unwrap();
    }
}

libfuzzer_sys::fuzz_target!(init: initialize_process(), |input: &[u8]| {
    TARGET.with_borrow_mut(|target| run_input(&mut **target, input));
});
