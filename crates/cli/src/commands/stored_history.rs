//! Reads an archive, a backup or a data directory, without a key or a validator. It trusts no
//! index, so each call verifies all of the history.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use clap::builder::ArgPredicate;
use kiravale_client::Consortium;
use kiravale_ledger::{Corruption, IdQuery, LedgerBlock, LedgerScanner, ScanError, TornWrites};
use kiravale_node::{DataDirectory, StoredLedger};
use kiravale_types::archive::{ArchiveReader, RootMismatch, VerifiedArchive};
use kiravale_types::merkle::{Frontier, PathCollector};
use kiravale_types::{
    CertifiedHead, CommitCertificate, Committee, Digest, Entry, Position, PublicKey, Registry,
    Request, RequestKey,
};

use super::connection::ConnectionArguments;
use crate::output::create_byte_progress_bar;

/// The options that have no effect on stored history.
const ONLINE_OPTIONS: [&str; 4] = ["validator", "replica", "replica_key", "linearizable"];

/// Where a command reads: from validators, or with `--from` from stored history.
#[derive(clap::Args)]
// clap cannot make a flattened argument optional, so `--from` supplies a `--key` that is never read.
#[command(mut_arg("key", |key| key.required(false).default_value_if("from", ArgPredicate::IsPresent, "unused")))]
#[command(mut_arg("accept_prefix", |flag| flag.requires("from").conflicts_with_all(ONLINE_OPTIONS)))]
pub struct SourceArguments {
    #[command(flatten)]
    pub connection: ConnectionArguments,
    /// Read this archive, backup or data directory instead of calling validators. It needs no key
    #[arg(long, value_name = "PATH", conflicts_with_all = ONLINE_OPTIONS)]
    pub from: Option<PathBuf>,
    #[command(flatten)]
    prefix: PrefixArgument,
}

#[derive(clap::Args)]
pub struct PrefixArgument {
    /// Use a stored ledger that may lack its last certified entries, such as a snapshot, instead of exiting with status 6
    #[arg(long)]
    pub accept_prefix: bool,
}

/// The entries that a search selected from verified history, and what their certificates need.
pub struct Selection {
    pub consortium: Arc<Consortium>,
    /// The positions that were searched.
    pub positions: std::ops::Range<u64>,
    pub entries: Vec<Entry>,
    paths: PathCollector,
    governance_entries: BTreeMap<Position, Entry>,
    registry: Registry,
    /// The audit path of the last entry, and its head. `None` for an empty ledger.
    last_proof: Option<(Vec<Digest>, Arc<CertifiedHead>)>,
}

impl Selection {
    pub(super) fn search_history(
        path: &Path,
        source: &SourceArguments,
        is_match: impl Fn(&Entry) -> bool,
    ) -> Result<Self> {
        let consortium = source.connection.credentials.genesis.open_consortium()?;
        let known = consortium.get_committee();
        let mut selection = Self {
            consortium,
            positions: 0..0,
            entries: Vec::new(),
            paths: PathCollector::new(Frontier::default()),
            governance_entries: BTreeMap::new(),
            registry: Registry::clone(known.get_genesis_registry()),
            last_proof: None,
        };
        let committee = if path.is_file() {
            let archive = open_archive(path, &known)?;
            let (committee, last) = (archive.committee.clone(), archive.header.last.clone());
            selection.paths = PathCollector::new(archive.build_earlier_frontier());
            let visit = |entry, leaf_hash| selection.add_entry(entry, leaf_hash, &is_match);
            selection.positions = scan_archive(path, archive, visit)?.positions;
            selection.last_proof = Some((last.merkle_path, last.head));
            committee
        } else {
            let ledger = open_directory(path, known, &source.prefix)?;
            ledger.check_stated_end()?;
            let scanner = scan_directory(path, &ledger, StoredLedger::check_end, |block| {
                let entries: Vec<_> = block.iter_entries().collect();
                for (leaf_hash, entry) in
                    Entry::compute_leaf_hashes(&entries).into_iter().zip(entries)
                {
                    selection.add_entry(entry, leaf_hash, &is_match);
                }
            })?;
            if let Some(head) = scanner.get_head() {
                selection.positions.end = head.header.entry_count;
                selection.last_proof = Some((selection.paths.build_last_path(), head.clone()));
            }
            scanner.get_committee().clone()
        };
        let genesis = selection.consortium.get_genesis().clone();
        Ok(Self { consortium: Consortium::from_committee(genesis, committee), ..selection })
    }

    /// Returns the version-2 certificate of one of `entries`. It names no member if the key's
    /// registration precedes the first position of an archive.
    pub fn build_certificate(&self, entry: &Entry) -> CommitCertificate {
        let (last_path, head) = self.last_proof.as_ref().expect("the history has an entry");
        let certify_entry = |entry: &Entry| {
            let path = self.paths.build_path(entry.position.0, last_path, head.header.entry_count);
            CommitCertificate::new(entry.clone(), path, head.clone())
        };
        let key = entry.request.get_client();
        if self.consortium.find_member(&key).is_none() {
            let positions = self.registry.list_proof_positions(&key);
            let proof = positions.iter().map(|it| certify_entry(&self.governance_entries[it]));
            let _ = self.consortium.add_member_proof(key, proof.collect());
        }
        self.consortium.attribute_certificate(certify_entry(entry))
    }

    /// Returns the position that answers `key` (R2). All of `entries` must have its request id.
    pub fn choose_position(&self, key: RequestKey) -> Option<Position> {
        let entries = self.entries.iter().map(|it| (it.request.get_client(), it.position));
        IdQuery::new(key, &self.registry).choose_position(&entries.collect(), &self.registry)
    }

    /// Returns the positions of the records whose signer may or may not share a member with `client`,
    /// because either key's registration can precede the first position.
    pub fn list_undecided_positions(&self, client: &PublicKey) -> Vec<u64> {
        let is_unknown = |key: &PublicKey| {
            self.positions.start > 0 && self.registry.find_member_name(key).is_none()
        };
        let entries = self.entries.iter().filter(|Entry { request, .. }| {
            !request.get_kind().is_system()
                && (is_unknown(client) || is_unknown(&request.get_client()))
        });
        entries.map(|entry| entry.position.0).collect()
    }

    fn add_entry(&mut self, entry: Entry, leaf_hash: Digest, is_match: impl Fn(&Entry) -> bool) {
        let is_governance = self.registry.replay_entry(&entry, *self.consortium.get_ledger_id());
        if is_governance {
            self.governance_entries.insert(entry.position, copy_entry(&entry));
        }
        let is_match = is_match(&entry);
        self.entries.extend(is_match.then(|| copy_entry(&entry)));
        self.paths.append_leaf(leaf_hash, is_governance || is_match);
    }
}

pub fn open_archive(
    path: &Path,
    known: &Arc<Committee>,
) -> Result<ArchiveReader<impl std::io::Read + use<>>> {
    let file = File::open(path).with_context(|| format!("cannot read {path:?}"))?;
    let input = create_byte_progress_bar(file.metadata()?.len()).wrap_read(file);
    let archive = ArchiveReader::open(BufReader::with_capacity(1 << 20, input), known);
    archive.with_context(|| format!("archive {path:?} is not valid"))
}

pub fn scan_archive(
    path: &Path,
    archive: ArchiveReader<impl std::io::Read>,
    visit: impl FnMut(Entry, Digest),
) -> Result<VerifiedArchive> {
    let committee = archive.committee.clone();
    let mut result = archive.verify_entries(visit);
    if result.as_ref().is_err_and(|error| error.get_ref().is_some_and(|it| it.is::<RootMismatch>()))
    {
        result = open_archive(path, &committee)?.locate_edit().and(result);
    }
    result.with_context(|| format!("archive {path:?} is not valid"))
}

pub fn open_directory(
    path: &Path,
    known: Arc<Committee>,
    prefix: &PrefixArgument,
) -> Result<StoredLedger> {
    StoredLedger::open(&path.join(DataDirectory::LEDGER_DIRECTORY), known, prefix.accept_prefix)
        .with_context(|| format!("cannot read the ledger in {path:?}"))
}

/// The blocks that `visit` receives are certified history only if this succeeds.
pub fn scan_directory(
    path: &Path,
    ledger: &StoredLedger,
    check_end: fn(&StoredLedger, &TornWrites) -> Result<Vec<String>>,
    mut visit: impl FnMut(LedgerBlock),
) -> Result<LedgerScanner> {
    let context = || format!("cannot read the ledger in {path:?}");
    let report_corruption = |Corruption { height, position, reason }| {
        anyhow!("the first bad position is {position}, in block {height}: {reason}")
    };
    let mut scanner = ledger.source.scan_blocks().with_context(context)?;
    let bar = create_byte_progress_bar(scanner.get_byte_count());
    while let Some(result) = scanner.next() {
        match result {
            Ok(block) => visit(block),
            Err(ScanError::Io(error)) => return Err(error).with_context(context),
            Err(ScanError::Corrupt(corruption)) => return Err(report_corruption(corruption)),
        }
        bar.set_position(scanner.get_verified_bytes());
    }
    let warnings = check_end(ledger, scanner.get_torn_writes())
        .map_err(|error| error.downcast().map_or_else(|error| error, report_corruption))?;
    print_warnings(&warnings);
    Ok(scanner)
}

pub fn print_warnings(warnings: &[String]) {
    warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
}

/// A scanned request shares the buffer of its block, which must not stay in memory.
fn copy_entry(entry: &Entry) -> Entry {
    let request = Request::parse(entry.request.as_bytes().to_vec().into());
    Entry { request: request.expect("the bytes have parsed before"), ..*entry }
}
