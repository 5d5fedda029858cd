//! Bearer tokens, and what each may do.

use std::collections::HashMap;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::str::FromStr;

use axum::http::{HeaderMap, header};
use kiravale_types::Digest;
use kiravale_types::text_file::parse_text_file;

const TOKEN_LENGTHS: std::ops::RangeInclusive<usize> = 16..=1024;

/// The tokens of a token file. It holds their hashes, so the time of a look-up reveals no token.
pub struct Tokens(HashMap<Digest, Permission>);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Permission {
    ReadOnly,
    ReadWrite,
}

impl Tokens {
    /// Reads a token file. It refuses one that users outside its owner and group can access.
    pub fn read_file(path: &Path) -> io::Result<Self> {
        let tokens = parse_text_file(path, Self::from_str).map_err(io::Error::other)?;
        match path.metadata()?.mode() & 0o777 {
            mode if mode & 0o007 == 0 => Ok(tokens),
            mode => Err(io::Error::other(format!(
                "token file {path:?} has mode {mode:04o}, expected 0600 or 0640; run `chmod 600` on it"
            ))),
        }
    }

    pub(crate) fn find_permission(&self, headers: &HeaderMap) -> Option<Permission> {
        let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
        let permission = self.0.get(&Digest::hash_bytes(token.trim().as_bytes()));
        permission.copied().filter(|_| scheme.eq_ignore_ascii_case("bearer"))
    }
}

impl FromStr for Tokens {
    type Err = String;

    /// An error never quotes `text`, which is secret.
    fn from_str(text: &str) -> Result<Self, String> {
        let mut permissions = HashMap::new();
        let text = text.trim_start_matches('\u{feff}').replace("\r\n", "\n");
        for (line_number, line) in (1..).zip(text.split(['\r', '\n'])) {
            let words = line.split_whitespace().take_while(|word| !word.starts_with('#'));
            let (token, permission) = match Vec::from_iter(words)[..] {
                [] => continue,
                [token] => (token, Permission::ReadWrite),
                [token, word] if word.eq_ignore_ascii_case("read-only") => {
                    (token, Permission::ReadOnly)
                }
                _ => return Err(format!("line {line_number}: expected TOKEN or TOKEN read-only")),
            };
            // RFC 6750's alphabet, so that `TOKEN,read-only` cannot pass for a token that may write.
            let is_valid = |byte: u8| byte.is_ascii_alphanumeric() || b"-._~+/=".contains(&byte);
            if !TOKEN_LENGTHS.contains(&token.len()) || !token.bytes().all(is_valid) {
                return Err(format!(
                    "line {line_number}: expected a token of 16 to 1024 letters, digits or -._~+/=, \
                     as from `openssl rand -hex 32`"
                ));
            }
            if permissions.insert(Digest::hash_bytes(token.as_bytes()), permission).is_some() {
                return Err(format!("line {line_number}: an earlier line has the same token"));
            }
        }
        if permissions.is_empty() {
            return Err("expected at least one token".into());
        }
        Ok(Self(permissions))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: &str = "0123456789abcdef";
    const SECOND: &str = "fedcba9876543210";

    #[test]
    fn token_file_may_be_saved_by_any_editor() {
        for line_end in ["\n", "\r\n", "\r"] {
            let lines = ["\u{feff}# relay", FIRST, "", &format!(" {SECOND}\tRead-Only # mirror")];
            let tokens: Tokens = lines.join(line_end).parse().unwrap();
            for (value, expected) in [
                (format!("Bearer {FIRST}"), Some(Permission::ReadWrite)),
                (format!("bearer  {SECOND}"), Some(Permission::ReadOnly)),
                (format!("Basic {FIRST}"), None),
                (format!("Bearer {FIRST}0"), None),
                ("Bearer ".into(), None),
            ] {
                let headers =
                    HeaderMap::from_iter([(header::AUTHORIZATION, value.parse().unwrap())]);
                assert_eq!(tokens.find_permission(&headers), expected, "{value}");
            }
        }
    }

    #[test]
    fn ambiguous_token_file_is_refused_without_quoting_a_token() {
        for text in [
            "# empty".into(),
            "short".into(),
            format!("{FIRST} readonly"),
            format!("{FIRST},read-only"),
            format!("read-only {FIRST}"),
            format!("{FIRST} read-only\n{FIRST}"),
        ] {
            let error = text.parse::<Tokens>().err().expect(&text);
            assert!(!error.contains(FIRST), "{error}");
        }
    }
}
