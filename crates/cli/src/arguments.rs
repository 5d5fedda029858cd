//! Parses the command line, so that no URL becomes a local path, and no message repeats the PIN of a misplaced PKCS#11 URI.

use std::ffi::{OsStr, OsString};
use std::path::PathBuf;

use clap::error::ErrorKind;
use clap::{ArgMatches, Command, Parser};
use kiravale_keys::KeySource;
use kiravale_objects::Location;
use kiravale_types::local_path::{check_local_path, find_url_scheme};

/// A directory, or the URL of an object store.
#[derive(Clone)]
pub struct BackupLocation(pub PathBuf);

impl BackupLocation {
    /// Returns `None` for a directory.
    pub fn parse_url(&self) -> anyhow::Result<Option<Location>> {
        find_url_scheme(&self.0).map(|_| Location::parse_url(&self.0.to_string_lossy())).transpose()
    }
}

impl From<OsString> for BackupLocation {
    fn from(value: OsString) -> Self {
        Self(value.into())
    }
}

/// Like [`Parser::parse`]. It refuses a URL or a PKCS#11 URI as the value of any argument that takes a path.
pub fn parse_arguments<T: Parser>() -> T {
    let mut command = T::command();
    let result = command.try_get_matches_from_mut(std::env::args_os()).and_then(|matches| {
        check_paths(&command, &matches).and_then(|()| T::from_arg_matches(&matches))
    });
    result.unwrap_or_else(|error| {
        let uri = error.context().find_map(|(_, value)| parse_uri(value.to_string().as_ref()));
        let error = match uri {
            Some(uri) => build_uri_error(&uri, "is a PKCS#11 URI, which is not expected here"),
            None => error,
        };
        error.format(&mut command).exit()
    })
}

fn check_paths(command: &Command, matches: &ArgMatches) -> Result<(), clap::Error> {
    for argument in command.get_arguments() {
        let id = argument.get_id().as_str();
        let paths = matches.try_get_many::<PathBuf>(id).ok().flatten().into_iter().flatten();
        let keys = matches.try_get_many::<KeySource>(id).ok().flatten().into_iter().flatten();
        let build_error = |error: &dyn std::fmt::Display| {
            let message = format!("invalid value for '{argument}': {error}");
            clap::Error::raw(ErrorKind::InvalidValue, message)
        };
        let backup = match matches.try_get_one::<BackupLocation>(id).ok().flatten() {
            Some(it) if it.parse_url().map_err(|error| build_error(&error))?.is_none() => {
                Some(&it.0)
            }
            _ => None,
        };
        for path in
            paths.chain(backup).map(PathBuf::as_path).chain(keys.filter_map(KeySource::get_path))
        {
            if let Some(uri) = parse_uri(path.as_os_str()) {
                return Err(build_uri_error(&uri, "is a PKCS#11 URI, expected a file path"));
            }
            check_local_path(path).map_err(|error| build_error(&error))?;
        }
    }
    let Some((name, matches)) = matches.subcommand() else { return Ok(()) };
    command.find_subcommand(name).map_or(Ok(()), |command| check_paths(command, matches))
}

fn parse_uri(value: &OsStr) -> Option<KeySource> {
    Some(KeySource::from(OsString::from(value))).filter(|source| source.get_path().is_none())
}

fn build_uri_error(uri: &KeySource, cause: &str) -> clap::Error {
    clap::Error::raw(ErrorKind::InvalidValue, format!("{uri} {cause}"))
}
