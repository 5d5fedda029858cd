//! `--attachment`: a document that stays off the ledger, and the file of its salt.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kiravale_client::attachment::{Salt, build_payload, generate_salt, parse_payload};
use kiravale_types::Digest;
use kiravale_types::text_file::parse_text_file;

use crate::output::{OutputFile, sync_parent_directory};

#[derive(clap::Args)]
pub struct SaltArgument {
    /// The file of the attachment's salt. `submit` creates it unless it exists [default: the
    /// attachment's path with .salt appended]
    #[arg(long, value_name = "FILE", requires = "attachment")]
    salt_file: Option<PathBuf>,
}

impl SaltArgument {
    /// Returns the payload for the document at `path`, once its salt is durable. A retry reuses that salt.
    pub fn prepare_payload(&self, path: &Path) -> Result<Vec<u8>> {
        let (file, salt_path) = (open_attachment(path)?, self.get_path(path));
        let result = OutputFile::create_private(&salt_path)
            .and_then(|file| file.write_content(format!("{}\n", Digest(generate_salt()))));
        // An earlier or a concurrent run may have created the file, and not yet synced its name.
        if result.is_err() && salt_path.exists() {
            sync_parent_directory(&salt_path)
                .with_context(|| format!("cannot sync {salt_path:?}"))?;
        } else {
            result.context("the attachment needs a stored salt; --salt-file sets its path")?;
        }
        hash_attachment(path, file, &read_salt(&salt_path)?)
    }

    /// Fails unless `payload` commits to the document at `path`.
    pub fn check_payload(&self, path: &Path, payload: &[u8]) -> Result<()> {
        ensure!(parse_payload(payload).is_some(), "the record has no attachment");
        let (file, salt_path) = (open_attachment(path)?, self.get_path(path));
        ensure!(
            hash_attachment(path, file, &read_salt(&salt_path)?)? == payload,
            "{path:?} with the salt {salt_path:?} is not the record's attachment"
        );
        Ok(())
    }

    fn get_path(&self, attachment_path: &Path) -> PathBuf {
        self.salt_file.clone().unwrap_or_else(|| attachment_path.with_added_extension("salt"))
    }
}

fn open_attachment(path: &Path) -> Result<File> {
    ensure!(!path.is_dir(), "attachment {path:?} is a directory, expected a file");
    File::open(path).with_context(|| format!("cannot read attachment {path:?}"))
}

fn hash_attachment(path: &Path, file: File, salt: &Salt) -> Result<Vec<u8>> {
    build_payload(salt, file).with_context(|| format!("cannot read attachment {path:?}"))
}

fn read_salt(path: &Path) -> Result<Salt> {
    Ok(parse_text_file(path, |text| text.trim().parse::<Digest>())?.0)
}
