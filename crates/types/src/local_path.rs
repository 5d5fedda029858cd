//! Tells a local path from a URL, which the kernel would take for a path below a directory such as `s3:`.

use std::io;
use std::path::{Path, PathBuf};

/// Returns the scheme (RFC 3986) if `path` starts with `SCHEME:/`. One slash suffices, because programs that
/// normalize paths remove the second.
pub fn find_url_scheme(path: &Path) -> Option<&str> {
    let bytes = path.as_os_str().as_encoded_bytes().trim_ascii_start();
    let is_scheme_byte = |byte: &&u8| byte.is_ascii_alphanumeric() || b"+-.".contains(byte);
    let (scheme, rest) = bytes.split_at(bytes.iter().take_while(is_scheme_byte).count());
    let is_url = scheme.first().is_some_and(u8::is_ascii_alphabetic) && rest.starts_with(b":/");
    str::from_utf8(scheme).ok().filter(|_| is_url)
}

/// Fails if `path` is a URL. The error quotes only its scheme, because the rest may hold a credential.
pub fn check_local_path(path: &Path) -> io::Result<()> {
    let Some(scheme) = find_url_scheme(path) else { return Ok(()) };
    let message = format!(
        "expected a local path, found a URL ({scheme}://...); for a local directory named \
         `{scheme}:`, start the path with ./"
    );
    Err(io::Error::new(io::ErrorKind::InvalidInput, message))
}

/// Like [`check_local_path`], as a parser of arguments.
pub fn parse_local_path(text: &str) -> io::Result<PathBuf> {
    check_local_path(text.as_ref()).map(|()| text.into())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    #[test]
    fn colon_alone_makes_no_url() {
        for text in ["", "-", "s3", "s3:", ":/a", "3s://a", "backup-16:30/a", "a/s3://b", "é:/a"] {
            assert_eq!(find_url_scheme(text.as_ref()), None, "{text}");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn url_is_refused_unless_a_directory_precedes_it(
            space in " ?", scheme in "[a-zA-Z][a-zA-Z0-9+.-]{0,8}", rest in "/?\\PC{0,20}",
        ) {
            let url = format!("{space}{scheme}:/{rest}");
            prop_assert_eq!(find_url_scheme(url.as_ref()), Some(&*scheme));
            prop_assert!(parse_local_path(&url).is_err());
            for path in ["./", "/", "a/"].map(|prefix| format!("{prefix}{url}")) {
                prop_assert!(parse_local_path(&path).is_ok());
            }
        }
    }
}
