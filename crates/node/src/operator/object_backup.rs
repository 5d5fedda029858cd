//! Backups in an object store. They hold what a backup directory holds, without its indexes.

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use kiravale_ledger::Ledger;
use kiravale_objects::{BackupWriter, Bucket, Completeness, SnapshotFiles, StoredBackup};
use kiravale_types::encoding::{decode, encode, format_json, parse_strict_json};
use kiravale_types::text_file::parse_text_file;
use kiravale_types::{Committee, Genesis, ValidatorSetHistory};

use super::backup::{
    BackupOptions, BackupReport, find_source_owner, open_source_ledger, read_text_file,
    verify_ledger,
};
use super::restore::{RestoreOptions, RestoreReport, RestoreSource, restore_from_source};
use super::stored_ledger::{BACKUP_REMEDY, UnknownEnd};
use crate::storage::key_check::OWNER_FILE;
use crate::storage::key_replacement::{load_key_succession, store_key_succession};
use crate::storage::state_replacement::check_restore_complete;
use crate::{DataDirectory, NodeConfig};

/// Like [`crate::create_backup`], below the prefix of `bucket`. It writes no local file.
pub fn create_object_backup<Handler: FnMut(Range<u64>)>(
    data_path: &Path,
    bucket: &Bucket,
    BackupOptions { accepts_prefix, verifies_all }: BackupOptions,
    create_progress_handler: impl Fn() -> Handler,
) -> Result<BackupReport> {
    let (_, source) = open_source_ledger(data_path, accepts_prefix)?;
    let genesis = read_text_file(data_path, DataDirectory::GENESIS_FILE, Genesis::from_json)?;
    let config = read_text_file(data_path, DataDirectory::CONFIG_FILE, NodeConfig::from_toml)?;
    let committee = source.source.get_committee().clone();
    let mut writer = BackupWriter::open(bucket, &committee)?;
    let previous = writer.previous.clone();
    let previous_files = previous.as_ref().map(|it| it.files.clone()).unwrap_or_default();
    // An earlier source may have known later sets.
    let committee = extend_committee(&previous_files, &committee).unwrap_or(committee);
    if !verifies_all {
        writer.skip_verified_packs(&committee)?;
    }
    let result = writer.copy_blocks(&source.source, &committee, create_progress_handler);
    let (header, location) = (writer.get_header(), bucket.get_location());
    let mut warnings = source.check_end(&result.with_context(|| {
        format!("the backup of {data_path:?} to {location} has stopped; repeat it to resume")
    })?)?;
    // A restore that began meanwhile may have moved the blocks before they were listed.
    check_restore_complete(data_path)?;
    let was_usable = previous.is_some_and(|it| it.completeness != Completeness::Unconfirmed);
    let completeness = match (warnings.is_empty(), source.is_usable() || was_usable) {
        (true, _) => Completeness::Complete,
        (false, true) => Completeness::Prefix,
        (false, false) => Completeness::Unconfirmed,
    };
    let succession = Some(load_key_succession(data_path)).filter(|it| *it != Default::default());
    let owner =
        find_source_owner(data_path).map(|it| it.map_or(String::new(), |it| it.to_string()));
    let files = SnapshotFiles {
        genesis,
        validator_sets: format_json(&ValidatorSetHistory::from_committee(&committee)),
        config,
        owner: owner.or(previous_files.owner),
        key_succession: succession
            .map(|it| hex::encode(encode(&it)))
            .or(previous_files.key_succession),
    };
    warnings.append(&mut writer.repairs);
    writer.write_snapshot(completeness, files)?;
    Ok(BackupReport { header, warnings })
}

/// Like [`crate::restore_backup`], from the last complete run below the prefix of `bucket`. It
/// verifies and keeps the blocks of an interrupted call.
pub fn restore_object_backup<Handler: FnMut(Range<u64>)>(
    bucket: &Bucket,
    options: RestoreOptions,
    create_progress_handler: impl Fn() -> Handler,
) -> Result<RestoreReport> {
    let (backup, name) = (StoredBackup::open(bucket)?, bucket.get_location().to_string());
    let snapshot = (backup.snapshot.as_ref()).ok_or_else(|| {
        UnknownEnd(format!("the first backup to {name} has not completed. {BACKUP_REMEDY}"))
    })?;
    let is_usable = snapshot.completeness != Completeness::Unconfirmed;
    let cause = match snapshot.completeness {
        Completeness::Complete => {
            backup.has_later_packs().then_some("its last run has not completed")
        }
        _ => Some("the end of its source was unknown"),
    };
    let warnings =
        Vec::from_iter(cause.map(|it| format!("{name} may lack certified entries: {it}")));
    ensure!(
        is_usable || options.accepts_prefix,
        UnknownEnd(format!(
            "{}. {BACKUP_REMEDY}, or pass --accept-prefix to use the entries that it holds",
            warnings[0]
        ))
    );
    let files = tempfile::tempdir().context("cannot create a temporary directory")?;
    write_files(files.path(), &snapshot.files)
        .with_context(|| format!("cannot unpack the last snapshot of {name}"))?;
    let own_genesis = files.path().join(DataDirectory::GENESIS_FILE);
    let genesis_path = options.genesis_path.unwrap_or(&own_genesis);
    let genesis = parse_text_file(genesis_path, Genesis::from_json)?;
    let (found, expected) = (backup.ledger_id, genesis.compute_ledger_id());
    ensure!(found == expected, "{name} holds ledger {found}, expected {expected}");
    let committee = extend_committee(&snapshot.files, &Arc::new(Committee::new(&genesis)))
        .with_context(|| {
            format!("the validator sets in the last snapshot of {name} are damaged")
        })?;
    let copy_blocks = |ledger: &mut Ledger| {
        let is_resumed = ledger.get_head().is_some();
        let result = backup.restore_blocks(ledger, create_progress_handler());
        ledger.get_syncer().sync()?;
        result?;
        // Opening the ledger has verified only the blocks after its checkpoint.
        if is_resumed {
            verify_ledger(ledger, 0, create_progress_handler())
                .context("the blocks of the interrupted restore were damaged; repeat it")?;
        }
        Ok(BackupReport { header: ledger.get_chain_state().header, warnings })
    };
    let source = RestoreSource {
        name,
        files_path: files.path(),
        genesis_path,
        genesis,
        committee,
        is_usable,
        is_resumable: true,
    };
    restore_from_source(source, options, copy_blocks)
}

/// Returns the newest set that `known` and the verified history in `files` define.
fn extend_committee(files: &SnapshotFiles, known: &Arc<Committee>) -> Result<Arc<Committee>> {
    let history: ValidatorSetHistory = parse_strict_json(&files.validator_sets)?;
    Ok(history.extend_committee(known.clone())?)
}

/// Gives `directory` the small files of a backup directory.
fn write_files(directory: &Path, files: &SnapshotFiles) -> Result<()> {
    fs::write(directory.join(DataDirectory::GENESIS_FILE), &files.genesis)?;
    fs::write(directory.join(DataDirectory::CONFIG_FILE), &files.config)?;
    if let Some(owner) = &files.owner {
        fs::write(directory.join(OWNER_FILE), owner)?;
    }
    if let Some(succession) = &files.key_succession {
        store_key_succession(directory, &decode(&hex::decode(succession)?)?)?;
    }
    Ok(())
}
