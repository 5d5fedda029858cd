//! Parses the command line, so that no message repeats the PIN of a misplaced PKCS#11 URI.

use std::ffi::{OsStr, OsString};
use std::path::PathBuf;

use clap::error::ErrorKind;
use clap::{ArgMatches, Parser};
use kiravale_keys::KeySource;

/// Like [`Parser::parse`]. It refuses a URI as the value of any argument that takes a path.
pub fn parse_arguments<T: Parser>() -> T {
    let mut command = T::command();
    let result =
        command.try_get_matches_from_mut(std::env::args_os()).and_then(
            |matches| match find_uri_path(&matches) {
                Some(uri) => Err(build_uri_error(&uri, "is a PKCS#11 URI, expected a file path")),
                None => T::from_arg_matches(&matches),
            },
        );
    result.unwrap_or_else(|error| {
        let uri = error.context().find_map(|(_, value)| parse_uri(value.to_string().as_ref()));
        let error = match uri {
            Some(uri) => build_uri_error(&uri, "is a PKCS#11 URI, which is not expected here"),
            None => error,
        };
        error.format(&mut command).exit()
    })
}

fn find_uri_path(matches: &ArgMatches) -> Option<KeySource> {
    let paths = matches.ids().filter_map(|id| matches.try_get_many::<PathBuf>(id.as_str()).ok()?);
    let uri = paths.flatten().find_map(|path| parse_uri(path.as_os_str()));
    uri.or_else(|| find_uri_path(matches.subcommand()?.1))
}

fn parse_uri(value: &OsStr) -> Option<KeySource> {
    Some(KeySource::from(OsString::from(value))).filter(|source| source.get_path().is_none())
}

fn build_uri_error(uri: &KeySource, cause: &str) -> clap::Error {
    clap::Error::raw(ErrorKind::InvalidValue, format!("{uri} {cause}"))
}
