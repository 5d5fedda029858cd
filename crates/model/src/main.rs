//! Runs the model check with bounds from the command line.

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use kiravale_model::{Bounds, Mutation, Statistics, check_model};

/// Checks commit order, abort order and init order exhaustively.
#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    bounds: Bounds,
    /// Plants a protocol bug, and prints the execution that reveals it.
    #[arg(long)]
    mutation: Option<Mutation>,
}

fn main() -> ExitCode {
    let Arguments { bounds, mutation } = Arguments::parse();
    let (block_count, limit) = (bounds.count_blocks(), Bounds::MAX_BLOCK_COUNT);
    if block_count > limit {
        eprintln!(
            "--depth and --branch-count yield {block_count} blocks, expected at most {limit}"
        );
        return ExitCode::from(2);
    }
    let started_at = Instant::now();
    match check_model(bounds, mutation) {
        Ok(Statistics { state_counts, transition_count, .. }) => {
            let (state_count, duration) = (state_counts.iter().sum::<u64>(), started_at.elapsed());
            println!(
                "no violation in {state_count} states ({state_counts:?} per epoch), \
                 {transition_count} transitions, {duration:.1?}"
            );
            ExitCode::SUCCESS
        }
        Err(counterexample) => {
            println!("{counterexample}");
            ExitCode::FAILURE
        }
    }
}
