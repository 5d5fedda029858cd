//! `kiravale backup` and `kiravale restore`.

use std::num::NonZeroU32;
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use kiravale_node::{
    BackupOptions, BackupReport, ConfigSource, DataDirectory, RestoreOptions, RestoreReport,
    create_backup, create_object_backup, restore_backup, restore_object_backup,
};
use kiravale_objects::Bucket;
use kiravale_types::key_file::read_key_file;

use super::init::KeyDirectoryArgument;
use super::stored_history::{PrefixArgument, print_warnings};
use crate::arguments::BackupLocation;
use crate::output::{create_byte_progress_bar, print_line, quote_path};

#[derive(clap::Args)]
pub struct BackupArguments {
    /// The validator's data directory. The validator may run
    #[arg(long, value_name = "DIR")]
    data_directory: PathBuf,
    /// An absent or empty directory or s3://BUCKET/PREFIX, or an earlier backup, which is then extended
    #[arg(long, value_name = "DIR|URL")]
    output: BackupLocation,
    /// The most to read per second, so that the validator's disk stays responsive
    #[arg(long, value_name = "MB", default_value = "200")]
    max_mb_s: NonZeroU32,
    /// Also verify the blocks of earlier runs, and refill their lost certificates. With `false`, damage
    /// that changes no file time stays unnoticed
    #[arg(long, value_name = "BOOL", action = clap::ArgAction::Set, default_value_t = true)]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    verify_all: bool,
    #[command(flatten)]
    prefix: PrefixArgument,
}

#[derive(clap::Args)]
pub struct RestoreArguments {
    /// The output of `kiravale backup`, or a snapshot of a data directory or of its `ledger`
    #[arg(long, value_name = "DIR|URL")]
    backup: BackupLocation,
    /// The data directory of a stopped validator, or an absent or empty directory
    #[arg(long, value_name = "DIR")]
    data_directory: PathBuf,
    /// The validator's private key file, unless the data directory exists
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    #[command(flatten)]
    key_directory: KeyDirectoryArgument,
    /// The genesis file, if neither the backup nor the data directory has one
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    #[command(flatten)]
    prefix: PrefixArgument,
}

pub fn back_up_ledger(arguments: &BackupArguments) -> Result<()> {
    kiravale_node::execute_activated_binary(&arguments.data_directory)?;
    let create_handler = || create_progress_handler(1e6 * f64::from(arguments.max_mb_s.get()));
    let (path, output) = (&arguments.data_directory, &arguments.output);
    let options = BackupOptions {
        accepts_prefix: arguments.prefix.accept_prefix,
        verifies_all: arguments.verify_all,
    };
    let BackupReport { header, warnings } = match output.parse_url()? {
        Some(url) => create_object_backup(path, &Bucket::connect(url)?, options, create_handler)?,
        None => create_backup(path, &output.0, options, create_handler)?,
    };
    print_warnings(&warnings);
    print_line(format_args!(
        "The backup holds {} verified entries, up to height {}. It does not hold the validator's key.",
        header.entry_count, header.height
    ))
}

pub fn restore_ledger(arguments: &RestoreArguments) -> Result<()> {
    let key = arguments.key.as_deref().map(read_key_file).transpose()?;
    let (backup, path) = (&arguments.backup, &arguments.data_directory);
    let options = RestoreOptions {
        data_path: path,
        placement: key.as_ref().map(|key| arguments.key_directory.place_key(key, path)),
        genesis_path: arguments.genesis.as_deref(),
        accepts_prefix: arguments.prefix.accept_prefix,
    };
    let create_handler = || create_progress_handler(f64::INFINITY);
    let RestoreReport { header, warnings, replaced_paths, config_source, is_role_unknown } =
        match backup.parse_url()? {
            Some(url) => restore_object_backup(&Bucket::connect(url)?, options, create_handler)?,
            None => restore_backup(&backup.0, options, create_handler())?,
        };
    print_warnings(&warnings);
    for path in replaced_paths {
        print_line(format_args!(
            "The earlier state is in {}. Never move its vote log back.",
            quote_path(&path)
        ))?;
    }
    let config_path = path.join(DataDirectory::CONFIG_FILE);
    let config_path = quote_path(&config_path);
    match config_source {
        None | Some(ConfigSource::OwnBackup) => {}
        Some(ConfigSource::UnknownBackup) => print_line(format_args!(
            "The backup does not name its validator. Check that {config_path}, which is a copy from it, suits this host."
        ))?,
        Some(ConfigSource::Defaults) => print_line(format_args!(
            "The backup has no configuration for this key, so {config_path} has the default settings."
        ))?,
        Some(ConfigSource::InvalidBackupConfig) => print_line(format_args!(
            "The backup's config.toml is invalid, so {config_path} has the default settings. Copy its valid settings before the start."
        ))?,
        Some(ConfigSource::ReplicaDefaults) => print_line(format_args!(
            "The key is an auditor's, so this is a replica. It listens on loopback until you set api_listen_address in {config_path}."
        ))?,
    }
    if is_role_unknown {
        print_line(format_args!(
            "The key has no role in the backup's ledger. If it is an auditor's, set is_replica and api_listen_address in {config_path}."
        ))?;
    }
    print_line(format_args!(
        "Restored {} verified entries. The validator catches up and rejoins before it votes.\n\
         Start it with: kiravale run --data-directory {}",
        header.entry_count,
        quote_path(path)
    ))
}

/// Returns a function of the remaining offsets that draws a progress bar and limits the rate.
fn create_progress_handler(max_bytes_per_s: f64) -> impl FnMut(Range<u64>) {
    let mut first = None;
    move |Range { start, end }| {
        let (bar, first_offset, started_at) = first
            .get_or_insert_with(|| (create_byte_progress_bar(end - start), start, Instant::now()));
        let byte_count = start - *first_offset;
        bar.set_position(byte_count);
        let min_duration = Duration::from_secs_f64(byte_count as f64 / max_bytes_per_s);
        std::thread::sleep(min_duration.saturating_sub(started_at.elapsed()));
    }
}
