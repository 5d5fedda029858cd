//! `kiravale audit verify`.

use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, bail};
use kiravale_ledger::{Corruption, LedgerScanner, ScanError};
use kiravale_node::DataDirectory;
use kiravale_types::archive::{VerifiedArchive, verify_archive};
use kiravale_types::{Committee, Header};

use crate::commands::GenesisArgument;
use crate::output::{create_byte_progress_bar, print_line};

#[derive(clap::Args)]
pub struct Arguments {
    /// A data directory, a backup, or an archive from `kiravale export`. Nothing in it is changed or trusted
    path: PathBuf,
    #[command(flatten)]
    genesis: GenesisArgument,
}

pub fn verify_history(arguments: &Arguments) -> Result<()> {
    let committee = arguments.genesis.open_consortium()?.get_committee();
    if arguments.path.is_file() {
        return verify_archive_file(&arguments.path, &committee);
    }
    let started_at = Instant::now();
    let (header, byte_count) = verify_directory(&arguments.path, committee)?;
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
    let file = File::open(path).with_context(|| format!("cannot read {path:?}"))?;
    let input = create_byte_progress_bar(file.metadata()?.len()).wrap_read(file);
    let VerifiedArchive { positions, checkpoint } =
        verify_archive(BufReader::with_capacity(1 << 20, input), committee)
            .with_context(|| format!("archive {path:?} is not valid"))?;
    print_line(format_args!(
        "All {} entries are certified history.\nPositions {} to {}, tree root {}",
        positions.end - positions.start,
        positions.start,
        positions.end - 1,
        checkpoint.root
    ))
}

/// Returns the last header and the length of the blocks.
fn verify_directory(path: &Path, committee: Arc<Committee>) -> Result<(Header, u64)> {
    let ledger_path = path.join(DataDirectory::LEDGER_DIRECTORY);
    let context = || format!("cannot read the ledger in {path:?}");
    let mut scanner = LedgerScanner::open(&ledger_path, committee.clone()).with_context(context)?;
    let bar = create_byte_progress_bar(scanner.get_byte_count());
    while let Some(result) = scanner.next() {
        match result {
            Ok(_) => bar.set_position(scanner.get_verified_bytes()),
            Err(ScanError::Io(error)) => return Err(error).with_context(context),
            Err(ScanError::Corrupt(Corruption { height, position, reason })) => {
                bail!("the first bad position is {position}, in block {height}: {reason}")
            }
        }
    }
    let header = scanner.get_head().map_or(Header::new_genesis(&committee), |head| head.header);
    Ok((header, scanner.get_byte_count()))
}
