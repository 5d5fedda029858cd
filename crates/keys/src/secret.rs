//! Reads passwords and PINs from files and from the terminal.

use std::fs::File;
use std::io::{self, IsTerminal, Read};
use std::path::Path;

use zeroize::Zeroizing;

const PASSWORD_FILE_VARIABLE: &str = "KIRAVALE_KEY_PASSWORD_FILE";
const MAX_SECRET_FILE_BYTES: u64 = 4096;

pub type Secret = Zeroizing<String>;

pub fn read_password(key_path: &Path) -> io::Result<Secret> {
    match std::env::var_os(PASSWORD_FILE_VARIABLE) {
        Some(path) => read_secret_file(path.as_ref()),
        None => prompt_for_secret(
            &format!("Password of {key_path:?}: "),
            &format!("the key is encrypted; set {PASSWORD_FILE_VARIABLE}"),
        ),
    }
}

/// Returns the first line. Its spaces are part of the secret.
pub fn read_secret_file(path: &Path) -> io::Result<Secret> {
    let text = File::open(path)
        .and_then(|file| io::read_to_string(file.take(MAX_SECRET_FILE_BYTES)))
        .map(Zeroizing::new)
        .map_err(|error| io::Error::other(format!("cannot read {path:?}: {error}")))?;
    let line = text.trim_start_matches('\u{feff}').lines().next();
    Ok(line.unwrap_or_default().to_owned().into())
}

/// Fails with `advice` if there is no terminal, so that a service never waits for input.
pub fn prompt_for_secret(prompt: &str, advice: &str) -> io::Result<Secret> {
    if !io::stderr().is_terminal() {
        return Err(io::Error::other(format!("{advice}, or run the command in a terminal")));
    }
    rpassword::prompt_password(prompt).map(Zeroizing::new)
}
