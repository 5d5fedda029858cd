//! The `kiravale` command. `docs/cli.md` is its manual.

mod commands;
mod output;
mod record;

use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Parser;
use kiravale_harness::bench::{BenchOptions, run_bench};

use commands::{genesis, init, keygen, run, verify};

// Validators free most buffers on another thread than the allocating one, which glibc does slowly.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A Byzantine fault tolerant, tamper-evident ledger for trade finance records
#[derive(Parser)]
#[command(name = "kiravale", version)]
enum Command {
    /// Generate a private key file and print its public keys
    Keygen(keygen::Arguments),
    /// Build the genesis file from a description of the members
    Genesis(genesis::Arguments),
    /// Create a validator's data directory
    Init(init::Arguments),
    /// Run a validator until SIGTERM or SIGINT
    Run(run::Arguments),
    /// Verify a commit certificate offline and print its record
    Verify(verify::Arguments),
    /// Run a workload on a local cluster and check the recorded history
    Bench(BenchOptions),
}

fn main() -> ExitCode {
    match execute_command(Command::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            output::print_error(&error);
            ExitCode::FAILURE
        }
    }
}

fn execute_command(command: Command) -> Result<()> {
    match command {
        Command::Keygen(arguments) => keygen::generate_key(&arguments),
        Command::Genesis(arguments) => genesis::build_genesis_file(&arguments),
        Command::Init(arguments) => init::initialize_validator(&arguments),
        Command::Run(arguments) => run::run_validator(&arguments),
        Command::Verify(arguments) => verify::verify_certificate(&arguments),
        Command::Bench(options) => run_bench(&options, &find_executable()?),
    }
}

/// Returns the path of this binary, which local clusters run as their validators.
fn find_executable() -> Result<std::path::PathBuf> {
    std::env::current_exe().context("cannot find the path of this executable")
}
