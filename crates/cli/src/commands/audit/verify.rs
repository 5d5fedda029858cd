//! `kiravale audit verify`.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, bail};
use kiravale_node::StoredLedger;
use kiravale_types::archive::VerifiedArchive;
use kiravale_types::{Committee, Header};

use crate::commands::GenesisArgument;
use crate::commands::stored_history::{
    PrefixArgument, open_archive, open_directory, scan_archive, scan_directory,
};
use crate::output::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    /// A data directory, a backup, or an archive from `kiravale export`. Nothing in it is changed or trusted
    path: PathBuf,
    #[command(flatten)]
    genesis: GenesisArgument,
    #[command(flatten)]
    prefix: PrefixArgument,
}

pub fn verify_history(arguments: &Arguments) -> Result<()> {
    let committee = arguments.genesis.open_consortium()?.get_committee();
    if arguments.path.is_file() {
        return verify_archive_file(&arguments.path, &committee);
    }
    let started_at = Instant::now();
    let ledger = open_directory(&arguments.path, committee.clone(), &arguments.prefix)?;
    let scanner = scan_directory(&arguments.path, &ledger, StoredLedger::audit_end, drop)?;
    let header = scanner.get_head().map_or(Header::new_genesis(&committee), |head| head.header);
    if let gaps @ [first, ..] = scanner.get_certificate_gaps() {
        bail!(
            "stored certificates are lost between positions {} and {}, but later ones prove all {} entries. \
             A running validator fetches them, and `kiravale backup` refills a backup",
            first.positions.start,
            gaps[gaps.len() - 1].positions.end,
            header.entry_count
        );
    }
    let byte_count = scanner.get_byte_count();
    print_line(format_args!(
        "All {} entries are certified history.\nHeight {}, head {}, tree root {}\n\
         Verified {byte_count} bytes at {:.0} MB/s",
        header.entry_count,
        header.height,
        header.compute_hash(),
        header.tree_root,
        byte_count as f64 / 1e6 / started_at.elapsed().as_secs_f64()
    ))
}

fn verify_archive_file(path: &Path, committee: &Arc<Committee>) -> Result<()> {
    let VerifiedArchive { positions, checkpoint } =
        scan_archive(path, open_archive(path, committee)?, |_, _| {})?;
    print_line(format_args!(
        "All {} entries are certified history.\nPositions {} to {}, tree root {}",
        positions.end - positions.start,
        positions.start,
        positions.end - 1,
        checkpoint.root
    ))
}
