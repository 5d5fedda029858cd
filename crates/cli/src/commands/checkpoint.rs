//! `kiravale checkpoint`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use kiravale_types::checkpoint::{Checkpoint, Prefix, format_verifier_key};
use kiravale_types::text_file::parse_text_file;
use kiravale_types::{Digest, Position, encoding};
use serde_json::json;

use super::GenesisArgument;
use super::connection::{Connection, ConnectionArguments};
use crate::output::{print_json, print_line};

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Print a checkpoint as a C2SP signed note, with the signatures of f + 1 validators
    Get(GetArguments),
    /// Print the current validators' keys for a verifier of signed notes
    Keys(KeysArguments),
    /// Print an inclusion or consistency proof under a checkpoint, as JSON
    Prove(ProveArguments),
}

#[derive(clap::Args)]
pub struct GetArguments {
    /// The number of entries to cover [default: all that were certified before the call]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    size: Option<u64>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct KeysArguments {
    #[command(flatten)]
    genesis: GenesisArgument,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("claim").required(true))]
pub struct ProveArguments {
    /// The file of the checkpoint
    checkpoint: PathBuf,
    /// Prove that the checkpoint includes the entry at this position
    #[arg(long, group = "claim")]
    position: Option<u64>,
    /// Prove that the checkpoint extends the one in this file
    #[arg(long, group = "claim", value_name = "FILE")]
    extends: Option<PathBuf>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_command(arguments: &Arguments) -> Result<()> {
    match arguments {
        Arguments::Get(GetArguments { size, connection }) => {
            let connection = connection.open_connection()?;
            connection.wait_for_response(print_checkpoint(&connection, *size)).await?
        }
        Arguments::Keys(KeysArguments { genesis }) => {
            let committee = genesis.open_consortium()?.get_committee();
            let keys = committee.iter_validators().filter_map(|it| committee.get_public_key(it));
            keys.map(|key| format_verifier_key(committee.get_ledger_id(), key))
                .try_for_each(print_line)
        }
        Arguments::Prove(arguments) => {
            let connection = arguments.connection.open_connection()?;
            connection.wait_for_response(print_proof(&connection, arguments)).await?
        }
    }
}

async fn print_checkpoint(connection: &Connection, size: Option<u64>) -> Result<()> {
    let size = match size {
        Some(size) => size,
        None => connection.get_latest_entry_count().await?,
    };
    let last_position = size.checked_sub(1).context("the ledger has no entry yet")?;
    let checkpoint = Prefix::new(&connection.fetch_certificate(Position(last_position)).await?)
        .build_checkpoint();
    print_line(connection.client.sign_checkpoint(&checkpoint).await?.trim_end())
}

async fn print_proof(connection: &Connection, arguments: &ProveArguments) -> Result<()> {
    // After this, no read has a head below the checkpoint, which the proofs require.
    connection.get_latest_entry_count().await?;
    let (size, prefix) = read_certified_prefix(connection, &arguments.checkpoint).await?;
    let encode_proof = |proof: Option<Vec<Digest>>| -> Result<Vec<String>> {
        let proof = proof.with_context(|| format!("the checkpoint covers only {size} entries"))?;
        Ok(proof.iter().map(|hash| BASE64_STANDARD.encode(hash.0)).collect())
    };
    if let Some(path) = &arguments.extends {
        let (old_size, old_prefix) = read_certified_prefix(connection, path).await?;
        let proof = encode_proof(prefix.prove_consistency(&old_prefix))?;
        return print_json(&json!({ "old_size": old_size, "size": size, "proof": proof }));
    }
    let position = arguments.position.expect("the claim group is required");
    let certificate = connection.fetch_certificate(Position(position)).await?;
    let proof = encode_proof(prefix.prove_inclusion(&Prefix::new(&certificate)))?;
    let entry = &certificate.entry;
    let leaf =
        [&encoding::encode(&(entry.height, entry.timestamp)), entry.request.get_signed_envelope()];
    let leaf = BASE64_STANDARD.encode(leaf.concat());
    print_json(&json!({ "position": position, "size": size, "leaf": leaf, "proof": proof }))
}

/// Returns the size and the entries of the checkpoint at `path`, if it is of certified history.
async fn read_certified_prefix(connection: &Connection, path: &Path) -> Result<(u64, Prefix)> {
    let ledger_id = *connection.get_consortium().get_ledger_id();
    let checkpoint = parse_text_file(path, |note| Checkpoint::parse_note(note, &ledger_id))?;
    let prefix = Prefix::new(&connection.fetch_certificate(Position(checkpoint.size - 1)).await?);
    ensure!(
        prefix.build_checkpoint() == checkpoint,
        "the root in {path:?} is not that of the first {} certified entries",
        checkpoint.size
    );
    Ok((checkpoint.size, prefix))
}
