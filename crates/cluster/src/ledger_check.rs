//! The offline comparison of every stored ledger with the certificates that clients hold.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use kiravale_ledger::LedgerScanner;
use kiravale_node::DataDirectory;
use kiravale_types::{CommitCertificate, Committee, Digest, Entry, Position, ValidatorIndex};

use crate::ClusterDirectory;

/// Verifies that the ledgers of the stopped validators are prefixes of one another, and that each
/// holds exactly the records of `certificates`, at their positions. Returns the common block count.
pub fn check_ledgers(
    directory: &ClusterDirectory,
    certificates: &[CommitCertificate],
) -> Result<usize> {
    let committee = Arc::new(Committee::new(directory.get_genesis()));
    let entries = certificates.iter().map(|certificate| &certificate.entry);
    let expected_entries: HashMap<_, _> = entries.map(|entry| (entry.position, entry)).collect();
    ensure!(expected_entries.len() == certificates.len(), "two certificates name one position");
    let mut longest_chain = Vec::new();
    let mut common_block_count = usize::MAX;
    for validator in directory.iter_validators() {
        let chain = scan_ledger(directory, validator, &committee, &expected_entries)
            .with_context(|| format!("the ledger of validator {validator} is wrong"))?;
        ensure!(
            chain.starts_with(&longest_chain) || longest_chain.starts_with(&chain),
            "the ledger of validator {validator} diverges from that of an earlier validator"
        );
        common_block_count = common_block_count.min(chain.len());
        if chain.len() > longest_chain.len() {
            longest_chain = chain;
        }
    }
    Ok(common_block_count)
}

/// Returns the block hashes. The scanner verifies each block against the certified head.
fn scan_ledger(
    directory: &ClusterDirectory,
    validator: ValidatorIndex,
    committee: &Arc<Committee>,
    expected_entries: &HashMap<Position, &Entry>,
) -> Result<Vec<Digest>> {
    let path = directory.get_data_directory(validator).join(DataDirectory::LEDGER_DIRECTORY);
    let mut chain = Vec::new();
    let mut record_count = 0;
    for block in LedgerScanner::open(&path, committee.clone())? {
        let block = block?;
        for entry in
            block.iter_entries().filter(|entry| !entry.request.get_envelope_kind().is_system())
        {
            let is_expected = expected_entries.get(&entry.position) == Some(&&entry);
            ensure!(
                is_expected,
                "no certificate matches the record at position {}",
                entry.position
            );
            record_count += 1;
        }
        chain.push(block.hash);
    }
    let expected_count = expected_entries.len();
    ensure!(
        record_count == expected_count,
        "it has {record_count} records, expected {expected_count}"
    );
    Ok(chain)
}
