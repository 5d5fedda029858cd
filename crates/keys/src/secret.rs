//! Reads passwords and PINs from files and from the terminal.

use std::fs::File;
use std::io::{self, IsTerminal, Read};
use std::path::Path;
use std::sync::OnceLock;

use kiravale_types::local_path::check_local_path;
use zeroize::Zeroizing;

const PASSWORD_FILE_VARIABLE: &str = "KIRAVALE_KEY_PASSWORD_FILE";
const MAX_SECRET_FILE_BYTES: u64 = 4096;

pub type Secret = Zeroizing<String>;

/// Returns the password, and then the whole line if that differs: OpenSSL keeps a CR and a byte-order mark.
pub fn read_passwords(key_path: &Path) -> io::Result<Vec<Secret>> {
    /// The file may be a pipe, and a command may open several keys.
    static FILE_LINE: OnceLock<Secret> = OnceLock::new();
    let Some(path) = std::env::var_os(PASSWORD_FILE_VARIABLE) else {
        let advice = format!("the key is encrypted; set {PASSWORD_FILE_VARIABLE}");
        return Ok(vec![prompt_for_secret(&format!("Password of {key_path:?}: "), &advice)?]);
    };
    check_local_path(path.as_ref()).map_err(|error| {
        io::Error::other(format!("{PASSWORD_FILE_VARIABLE} is invalid: {error}"))
    })?;
    let line = match FILE_LINE.get() {
        Some(line) => line,
        None => read_first_line(path.as_ref()).map(|line| FILE_LINE.get_or_init(|| line))?,
    };
    let mut forms = vec![trim_line(line), line.clone()];
    forms.dedup();
    Ok(forms)
}

/// Returns the first line. Its spaces are part of the secret.
pub fn read_secret_file(path: &Path) -> io::Result<Secret> {
    read_first_line(path).map(|line| trim_line(&line))
}

fn trim_line(line: &str) -> Secret {
    line.strip_suffix('\r').unwrap_or(line).trim_start_matches('\u{feff}').to_owned().into()
}

/// Returns the text before the first LF.
fn read_first_line(path: &Path) -> io::Result<Secret> {
    let text = File::open(path)
        .and_then(|file| io::read_to_string(file.take(MAX_SECRET_FILE_BYTES)))
        .map(Zeroizing::new)
        .map_err(|error| io::Error::other(format!("cannot read {path:?}: {error}")))?;
    let line = text.split('\n').next();
    Ok(line.unwrap_or_default().to_owned().into())
}

/// Fails with `advice` if there is no terminal, so that a service never waits for input.
pub fn prompt_for_secret(prompt: &str, advice: &str) -> io::Result<Secret> {
    if !io::stderr().is_terminal() {
        return Err(io::Error::other(format!("{advice}, or run the command in a terminal")));
    }
    rpassword::prompt_password(prompt).map(Zeroizing::new)
}
