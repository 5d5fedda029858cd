//! Runs the model check with bounds from the command line.

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use kiravale_model::{Bounds, Mutation, check_model};

/// Checks the safety kernel exhaustively, under every policy.
#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    bounds: Bounds,
    /// Plants a protocol bug, and prints the certificates that reveal it.
    #[arg(long)]
    mutation: Option<Mutation>,
}

fn main() -> ExitCode {
    let Arguments { bounds, mutation } = Arguments::parse();
    let started_at = Instant::now();
    match check_model(bounds, mutation) {
        Ok(statistics) => {
            println!("no violation after {:.1?}: {statistics:?}", started_at.elapsed());
            ExitCode::SUCCESS
        }
        Err(counterexample) => {
            println!("{counterexample}");
            ExitCode::FAILURE
        }
    }
}
