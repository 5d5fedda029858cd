//! The credentials of a store, from the standard variables or the standard file.
//!
//! The library would otherwise ask a metadata address of the host's network.

use std::env;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow};
use ini::{Ini, ParseOption};
use object_store::aws::AwsCredential;

const REMEDY: &str =
    "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_SHARED_CREDENTIALS_FILE";

pub fn load_credential() -> Result<AwsCredential> {
    let read_variable = |name: &str| env::var(name.to_ascii_uppercase()).ok();
    if let Some(credential) = collect_fields(read_variable) {
        return Ok(credential);
    }
    let path = (env::var_os("AWS_SHARED_CREDENTIALS_FILE").map(PathBuf::from))
        .or_else(|| Some(env::home_dir()?.join(".aws/credentials")).filter(|path| path.exists()))
        .with_context(|| format!("the object store needs credentials; {REMEDY}"))?;
    let text = std::fs::read_to_string(&path).with_context(|| format!("cannot read {path:?}"))?;
    let profile = env::var("AWS_PROFILE").unwrap_or_else(|_| "default".to_owned());
    parse_profile(&text, &profile).with_context(|| format!("{path:?} has no credentials"))
}

/// Replaces each part of `credential` in `text`. An error response of S3 can repeat the request's headers.
pub fn redact_credential(text: &str, credential: &AwsCredential) -> String {
    let AwsCredential { key_id, secret_key, token } = credential;
    let parts = token.iter().chain([secret_key, key_id]);
    parts.fold(text.to_owned(), |text, part| text.replace(part, "[credential]"))
}

fn parse_profile(text: &str, profile: &str) -> Result<AwsCredential> {
    let options = ParseOption { enabled_escape: false, ..ParseOption::default() };
    // The parser's message may quote a secret.
    let file = Ini::load_from_str_opt(text.trim_start_matches('\u{feff}'), options)
        .map_err(|error| anyhow!("line {} is malformed", error.line))?;
    let section = file.section(Some(profile)).with_context(|| format!("it has no [{profile}]"))?;
    collect_fields(|name| {
        let mut fields = section.iter();
        Some(fields.find(|(key, _)| key.eq_ignore_ascii_case(name))?.1.to_owned())
    })
    .with_context(|| format!("[{profile}] lacks aws_access_key_id or aws_secret_access_key"))
}

fn collect_fields(find_field: impl Fn(&str) -> Option<String>) -> Option<AwsCredential> {
    let find_field =
        |name| find_field(name).map(|it| it.trim().to_owned()).filter(|it| !it.is_empty());
    Some(AwsCredential {
        key_id: find_field("aws_access_key_id")?,
        secret_key: find_field("aws_secret_access_key")?,
        token: find_field("aws_session_token"),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_from_another_system_gives_its_profile() {
        let text = "\u{feff}[default]\r\naws_access_key_id=a\r\n\r\n# note\r\n[backup]\r\n\
                    AWS_ACCESS_KEY_ID = id\r\naws_secret_access_key = s/+\\=\r\naws_session_token=t==\r\n";
        let AwsCredential { key_id, secret_key, token } = parse_profile(text, "backup").unwrap();
        assert_eq!([&key_id, &secret_key, &token.unwrap()], ["id", "s/+\\=", "t=="]);
        let describe_error = |text, profile| parse_profile(text, profile).unwrap_err().to_string();
        assert_eq!(describe_error(text, "other"), "it has no [other]");
        assert!(describe_error(text, "default").contains("lacks"));
        assert!(describe_error("[default\nsecret", "default").ends_with("is malformed"));
    }
}
