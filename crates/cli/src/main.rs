//! The `kiravale` command. `docs/cli.md` is its manual.

mod arguments;
mod attachment;
mod commands;
mod descriptor;
mod encryption;
mod output;
mod record;
mod signals;
mod stream_text;

use std::io::Write;

use anyhow::{Context, Result};
use clap::{CommandFactory, Parser};
use tokio::runtime::Builder;

use commands::{
    audit, backup, checkpoint, completions, console, demo, describe, devnet, disclose, doctor,
    evidence, export, gateway, genesis, get, governance, init, keygen, reconstruct_log, run, sign,
    status, storage_secret, stream, submit, subscribe, timeline, token, trust, upgrade, verify,
};

const MAX_WORKER_COUNT: usize = 8;

// Validators free most buffers on another thread than the allocating one, which glibc does slowly.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A Byzantine fault tolerant, tamper-evident ledger for trade finance records
#[derive(Parser)]
#[command(name = "kiravale", version)]
enum Command {
    /// Generate a private key file and print its public keys
    Keygen(keygen::Arguments),
    /// Print the public descriptor of a member or an auditor
    #[command(subcommand)]
    Describe(describe::Arguments),
    /// Build the genesis file from the descriptors
    Genesis(genesis::Arguments),
    /// Create a validator's data directory
    Init(init::Arguments),
    /// Run a validator until SIGTERM or SIGINT
    Run(run::Arguments),
    /// Stage or withdraw a binary of a later validator protocol
    #[command(subcommand)]
    Upgrade(upgrade::Arguments),
    /// Create or extend a verified backup of a validator's ledger, while it runs
    Backup(backup::BackupArguments),
    /// Restore a backup. The validator then rejoins before it votes
    Restore(backup::RestoreArguments),
    /// Replace a lost vote log, after more than f validators have lost theirs
    ReconstructLog(reconstruct_log::Arguments),
    /// Replace the secret that authenticates a validator's files, after a theft of its key
    ReplaceStorageSecret(storage_secret::Arguments),
    /// Sign and submit a record or a file of records, and wait for the commit certificates
    Submit(Box<submit::Arguments>),
    /// Serve submissions, reads and events as plain JSON, for a member's applications
    Gateway(gateway::Arguments),
    /// Sign a record and print it as the body of an HTTP submission
    Sign(sign::Arguments),
    /// Print an access token for HTTP or gRPC calls to one validator
    Token(token::Arguments),
    /// Print the root certificate with which any TLS library verifies one validator
    TrustAnchor(trust::AnchorArguments),
    /// Print the ledger id of the genesis file
    LedgerId(trust::LedgerIdArguments),
    /// Read and verify one entry, by position or by request id
    Get(get::Arguments),
    /// Write a file with which anyone can read and verify one encrypted record
    Disclose(disclose::Arguments),
    /// Print every entry of one trade
    Timeline(timeline::Arguments),
    /// Print the version, the writers and the records of one stream
    Stream(stream::Arguments),
    /// Print the entries that match a filter, as the ledger grows
    Subscribe(subscribe::Arguments),
    /// Follow, compare or verify ledgers
    #[command(subcommand)]
    Audit(audit::Arguments),
    /// Export a range of verified entries as JSON Lines, CSV or an archive with proofs
    Export(export::Arguments),
    /// Get signed checkpoints of certified history, and proofs under them
    #[command(subcommand)]
    Checkpoint(checkpoint::Arguments),
    /// Show the state that each validator reports
    Status(status::Arguments),
    /// Serve the web console on loopback until Ctrl-C
    Console(console::Arguments),
    /// Check a validator's configuration, clock, disk, congestion control and peers
    Doctor(doctor::Arguments),
    /// List, download or submit evidence against validators
    #[command(subcommand)]
    Evidence(evidence::Arguments),
    /// Verify a commit certificate, a disclosure, a stream proof or an evidence file offline
    Verify(verify::Arguments),
    /// Register and revoke keys, and propose, approve and list changes to the validators
    Governance(governance::Arguments),
    /// Print a key's consent to its registration, for a member that must not hold the private key
    ProveKey(governance::ProofArguments),
    /// Run a cluster on this machine until Ctrl-C
    Devnet(devnet::Arguments),
    /// Record a trade on 31 validators, kill the sequencer under load, and check all ledgers
    Demo(demo::Arguments),
    /// Run a workload on a local cluster and check the recorded history
    #[cfg(feature = "fault-injection")]
    Bench(kiravale_harness::bench::BenchOptions),
    #[cfg(not(feature = "fault-injection"))]
    #[command(hide = true, disable_help_flag = true)]
    Bench {
        #[arg(allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
    /// Print a shell completion script
    Completions(completions::Arguments),
}

fn main() {
    let exit_code = report_result(execute_command(arguments::parse_arguments()));
    // A write error was reported where the command wrote.
    std::io::stdout().flush().ok();
    // Other threads may still be in a C library, such as a PKCS#11 module, and crash once its exit
    // handler has run.
    signal_hook::low_level::exit(exit_code.into())
}

/// Prints the error, if any, and returns the exit code.
fn report_result(result: Result<()>) -> u8 {
    match result {
        Ok(()) => 0,
        Err(error) if error.is::<kiravale_node::LoggedFailure>() => 1,
        Err(error) => {
            output::print_error(&error);
            if error.is::<verify::Undecided>() {
                verify::Undecided::EXIT_CODE
            } else if error.is::<stream::StreamRejected>() {
                stream::StreamRejected::EXIT_CODE
            } else if error.is::<audit::IncompleteAudit>() {
                audit::IncompleteAudit::EXIT_CODE
            } else if error.is::<kiravale_node::UnknownEnd>() {
                kiravale_node::UnknownEnd::EXIT_CODE
            } else if error.is::<subscribe::IncompleteRange>() {
                subscribe::IncompleteRange::EXIT_CODE
            } else if error.is::<gateway::RestartRefusal>() {
                gateway::RestartRefusal::EXIT_CODE
            } else {
                1
            }
        }
    }
}

fn execute_command(command: Command) -> Result<()> {
    kiravale_node::disable_core_dumps().context("cannot disable core dumps")?;
    match command {
        Command::Keygen(arguments) => keygen::generate_key(&arguments),
        Command::Describe(arguments) => describe::print_descriptor(arguments),
        Command::Genesis(arguments) => genesis::build_genesis_file(&arguments),
        Command::Init(arguments) => init::initialize_validator(&arguments),
        Command::Run(arguments) => run::run_validator(&arguments),
        Command::Upgrade(arguments) => upgrade::run_upgrade(&arguments),
        Command::Backup(arguments) => backup::back_up_ledger(&arguments),
        Command::Restore(arguments) => backup::restore_ledger(&arguments),
        Command::ReplaceStorageSecret(arguments) => storage_secret::replace_secret(&arguments),
        Command::ReconstructLog(arguments) => reconstruct_log::reconstruct_log(&arguments),
        Command::Submit(arguments) => run_parallel(submit::submit_record(&arguments)),
        Command::Gateway(arguments) => run_parallel(gateway::run_gateway(&arguments)),
        Command::Sign(arguments) => sign::print_signed_request(&arguments),
        Command::Token(arguments) => token::print_token(&arguments),
        Command::TrustAnchor(arguments) => trust::print_trust_anchor(&arguments),
        Command::LedgerId(arguments) => trust::print_ledger_id(&arguments),
        Command::Get(arguments) => run_async(get::get_record(&arguments)),
        Command::Timeline(arguments) => run_parallel(timeline::print_timeline(&arguments)),
        Command::Disclose(arguments) => run_async(disclose::write_disclosure(&arguments)),
        Command::Stream(arguments) => run_async(stream::print_stream(&arguments)),
        Command::Subscribe(arguments) => run_async(subscribe::print_entries(&arguments)),
        Command::Audit(arguments) => audit::run_audit(&arguments),
        Command::Export(arguments) => run_parallel(export::export_range(&arguments)),
        Command::Checkpoint(arguments) => run_async(checkpoint::run_command(&arguments)),
        Command::Status(arguments) => run_async(status::print_statuses(&arguments)),
        Command::Console(arguments) => run_async(console::run_console(&arguments)),
        Command::Doctor(arguments) => run_async(doctor::print_findings(&arguments)),
        Command::Verify(arguments) => verify::verify_file(&arguments),
        Command::Evidence(arguments) => run_async(evidence::run_evidence_command(&arguments)),
        Command::Governance(arguments) => run_async(governance::run_governance(arguments)),
        Command::ProveKey(arguments) => governance::print_key_proof(&arguments),
        Command::Devnet(arguments) => run_async(devnet::run_devnet(&arguments)),
        Command::Demo(arguments) => run_async(demo::run_demo(&arguments)),
        #[cfg(feature = "fault-injection")]
        Command::Bench(options) => {
            kiravale_harness::bench::run_bench(&options, &find_executable()?)
        }
        #[cfg(not(feature = "fault-injection"))]
        Command::Bench { .. } => anyhow::bail!(
            "this binary has no benchmark or fault injection; build one with \
             `cargo build --release -p kiravale --features fault-injection`"
        ),
        Command::Completions(arguments) => {
            completions::print_completions(&arguments, Command::command())
        }
    }
}

fn run_async(command: impl Future<Output = Result<()>>) -> Result<()> {
    run_on_runtime(Builder::new_current_thread(), command)
}

/// Runs a command whose tasks need several cores.
fn run_parallel(command: impl Future<Output = Result<()>>) -> Result<()> {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(std::thread::available_parallelism()?.get().min(MAX_WORKER_COUNT));
    run_on_runtime(builder, command)
}

fn run_on_runtime(mut builder: Builder, command: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime = builder.enable_all().build()?;
    let result = runtime.block_on(command);
    // Dropping the runtime would wait for a pending DNS query, beyond the command's timeout.
    runtime.shutdown_background();
    result
}

/// Returns the path of this binary, which local clusters run as their validators.
fn find_executable() -> Result<std::path::PathBuf> {
    std::env::current_exe().context("cannot find the path of this executable")
}
