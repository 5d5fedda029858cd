//! The files of a data directory that name a binary of a later protocol (G7).
//!
//! Two are symbolic links to that binary. Every release reads them, so their format is frozen. The
//! activation renames [`STAGED_LINK`] to [`ACTIVE_LINK`], which an earlier binary follows at its start.
//! The file at a link's target can be replaced, so [`ACTIVE_PROTOCOL_FILE`] records what was activated.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{MetadataExt, symlink};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use anyhow::{Context, Result, ensure};
use kiravale_ledger::{Disk, FileSystem, read_from_device};
use kiravale_types::governance::PROTOCOL_VERSION;
use rustix::fs::{FileType, Mode, OFlags, fstat, open, readlinkat};

const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_LINK_DEPTH: u8 = 8;
pub(crate) const STAGED_LINK: &str = "staged-binary";
const ACTIVE_LINK: &str = "active-binary";
/// A decimal number. Release 0.4.0 neither writes nor reads it.
const ACTIVE_PROTOCOL_FILE: &str = "active-protocol";
const MAX_PROTOCOL_FILE_BYTES: u64 = 16;

/// An installed `kiravale` binary that this machine can execute.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct NextBinary {
    /// Its absolute path, without symbolic links.
    pub path: PathBuf,
    /// Its validator protocol.
    pub protocol: u16,
}

impl NextBinary {
    /// Executes the binary at `path` to ask for its protocol.
    pub(crate) fn probe_path(path: &Path, data_directory: &Path) -> Result<Self> {
        path.metadata().with_context(|| format!("cannot find {path:?}"))?;
        check_writers(&std::path::absolute(path)?, MAX_LINK_DEPTH)?;
        let path = path.canonicalize()?;
        // Write access to the data must not suffice to run code with the validator's key.
        let entries = fs::read_dir(data_directory)?.filter_map(|it| Some(it.ok()?.path()));
        let directories = entries.chain([data_directory.to_owned()]).filter(|it| it.is_dir());
        ensure!(
            !directories.filter_map(|it| it.canonicalize().ok()).any(|it| path.starts_with(it)),
            "{path:?} is inside the data directory; install it outside"
        );
        let mut command = Command::new(&path);
        command.args(["upgrade", "protocol"]).current_dir("/").stdin(Stdio::null());
        let output = run_probe(command).with_context(|| format!("cannot execute {path:?}"))?;
        let protocol = String::from_utf8_lossy(&output.stdout).trim().parse().ok();
        let protocol = (protocol.filter(|_| output.status.success())).with_context(|| {
            format!("{path:?} is no working kiravale binary of release 0.4.0 or later")
        })?;
        Ok(Self { path, protocol })
    }

    /// Returns the activated binary of `data_directory`, if the activated protocol is later than this
    /// binary's. Otherwise the link is obsolete, whatever its target has become.
    ///
    /// After an error this binary must not open the ledger: it would take the later blocks for damage.
    pub(crate) fn find_activated(data_directory: &Path) -> Result<Option<Self>> {
        let path = data_directory.join(ACTIVE_PROTOCOL_FILE);
        let bytes = read_from_device(&path, 0..MAX_PROTOCOL_FILE_BYTES)
            .with_context(|| format!("cannot read {path:?}"))?;
        let protocol = String::from_utf8_lossy(&bytes).trim().parse::<u16>().ok();
        let Some(protocol) = protocol.filter(|&it| it > PROTOCOL_VERSION) else { return Ok(None) };
        let probe_link = |name| {
            let binary = Self::probe_link(data_directory, name)?;
            let binary = binary.with_context(|| format!("the link {name} is missing"))?;
            let Self { path, protocol: found_protocol } = &binary;
            ensure!(
                *found_protocol == protocol,
                "{path:?} has validator protocol {found_protocol}"
            );
            Ok(Some(binary))
        };
        // The activation was interrupted, or the operator has staged another file since.
        probe_link(STAGED_LINK).or_else(|_| probe_link(ACTIVE_LINK)).with_context(|| {
            format!(
                "the activated protocol is {protocol}; install or stage a binary of that protocol"
            )
        })
    }

    /// Replaces this process by the binary, with the same id and arguments. It returns only on failure.
    pub(crate) fn replace_process(&self) -> Result<()> {
        let error = Command::new(&self.path).args(std::env::args_os().skip(1)).exec();
        Err(error).with_context(|| format!("cannot execute {:?}", self.path))
    }

    /// Returns the binary that the link `name` of `data_directory` names, if that link exists.
    pub(crate) fn probe_link(data_directory: &Path, name: &str) -> Result<Option<Self>> {
        let link_path = data_directory.join(name);
        let binary = match read_trusted_link(&link_path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            Err(error) => Err(error.into()),
            Ok(target) => Self::probe_path(&data_directory.join(target), data_directory),
        };
        binary.map(Some).with_context(|| format!("cannot use the symbolic link {link_path:?}"))
    }
}

/// Returns the target of the link `path`, unless another user has chosen it. The owner and the target
/// are read from one descriptor, so they belong to the same link.
fn read_trusted_link(path: &Path) -> io::Result<PathBuf> {
    let link = open(path, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?;
    let status = fstat(&link)?;
    if !FileType::from_raw_mode(status.st_mode).is_symlink() {
        return Err(io::Error::other("it is another kind of file"));
    }
    if !is_trusted_user(status.st_uid) {
        return Err(io::Error::other(format!(
            "it belongs to user {0}; run this command with `sudo -u '#{0}'`",
            status.st_uid
        )));
    }
    Ok(OsString::from_vec(readlinkat(&link, "", Vec::new())?.into_bytes()).into())
}

/// Returns whether `user_id` can replace this process' code already.
fn is_trusted_user(user_id: u32) -> bool {
    [0, rustix::process::geteuid().as_raw()].contains(&user_id)
}

/// Fails if a file, directory or link that the absolute `path` passes is open to all users, or belongs to
/// a user who could not replace this process' code already. It starts at the root, so such a user
/// cannot change what it has checked.
fn check_writers(path: &Path, max_link_depth: u8) -> Result<()> {
    for path in Vec::from_iter(path.ancestors()).into_iter().rev() {
        // A trailing separator would make the call follow a link.
        let path = path.components().as_path();
        let metadata = path.symlink_metadata()?;
        let (owner_id, mode) = (metadata.uid(), metadata.mode());
        ensure!(is_trusted_user(owner_id), "{path:?} belongs to user {owner_id}; run `chown root`");
        if metadata.is_symlink() {
            ensure!(max_link_depth > 0, "{path:?} follows over {MAX_LINK_DEPTH} nested links");
            check_writers(&path.with_file_name(path.read_link()?), max_link_depth - 1)?;
            continue;
        }
        let is_sticky = metadata.is_dir() && mode & 0o1000 != 0;
        ensure!(mode & 0o002 == 0 || is_sticky, "every user can modify {path:?}; run `chmod o-w`");
    }
    Ok(())
}

/// Like [`Command::output`] for a short output, but kills the process after [`PROBE_TIMEOUT`].
fn run_probe(mut command: Command) -> Result<Output> {
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
    let deadline = Instant::now() + PROBE_TIMEOUT;
    while child.try_wait()?.is_none() {
        if Instant::now() >= deadline {
            child.kill().and_then(|()| child.wait())?;
            anyhow::bail!("it did not end within {PROBE_TIMEOUT:?}");
        }
        thread::sleep(Duration::from_millis(2));
    }
    Ok(child.wait_with_output()?)
}

/// Durably makes `path` the staged binary, or removes the link if it is `None`.
pub(crate) fn store_staged_link(data_directory: &Path, path: Option<&Path>) -> io::Result<()> {
    store_link(data_directory, STAGED_LINK, path)
}

fn store_link(data_directory: &Path, name: &str, path: Option<&Path>) -> io::Result<()> {
    let (disk, link_path) = (Disk::default(), data_directory.join(name));
    match path {
        Some(path) => {
            let temporary_path = link_path.with_added_extension("tmp");
            disk.remove_file(&temporary_path)?;
            symlink(std::path::absolute(path)?, &temporary_path)?;
            fs::rename(temporary_path, link_path)?;
        }
        None => disk.remove_file(&link_path)?,
    }
    fs::File::open(data_directory)?.sync_all()
}

/// Durably makes the staged binary, which has the ledger's `protocol`, the one that each start executes.
pub(crate) fn activate_staged_link(data_directory: &Path, protocol: u16) -> io::Result<()> {
    store_active_protocol(data_directory, protocol)?;
    fs::rename(data_directory.join(STAGED_LINK), data_directory.join(ACTIVE_LINK))?;
    fs::File::open(data_directory)?.sync_all()
}

/// Durably makes each start of an earlier binary execute this one. The ledger must have its protocol.
pub(crate) fn activate_own_binary(data_directory: &Path) -> io::Result<()> {
    store_active_protocol(data_directory, PROTOCOL_VERSION)?;
    store_link(data_directory, ACTIVE_LINK, Some(&std::env::current_exe()?))
}

fn store_active_protocol(data_directory: &Path, protocol: u16) -> io::Result<()> {
    let path = data_directory.join(ACTIVE_PROTOCOL_FILE);
    Disk::default().replace_file(&path, format!("{protocol}\n").as_bytes())
}
