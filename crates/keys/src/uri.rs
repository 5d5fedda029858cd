//! PKCS#11 URIs (RFC 7512).

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use kiravale_types::local_path::check_local_path;
use percent_encoding::percent_decode_str;
use zeroize::Zeroizing;

const SCHEME: &str = "pkcs11:";
const MAX_URI_BYTES: usize = 4096;
const PATH_ATTRIBUTES: [&str; 13] = [
    "token",
    "manufacturer",
    "model",
    "serial",
    "slot-id",
    "slot-description",
    "slot-manufacturer",
    "library-description",
    "library-manufacturer",
    "library-version",
    "object",
    "id",
    "type",
];
const QUERY_ATTRIBUTES: [&str; 3] = ["module-path", "pin-source", "pin-value"];

/// The decoded attributes of a URI that has a `module-path`. No parse error quotes the URI.
pub struct TokenUri(BTreeMap<&'static str, Zeroizing<Vec<u8>>>);

impl TokenUri {
    pub(crate) fn get_value(&self, name: &str) -> Option<&[u8]> {
        self.0.get(name).map(|value| value.as_slice())
    }

    /// Returns whether the URI omits the attribute `name`, or gives it `value`.
    pub(crate) fn allows_value(&self, name: &str, value: &str) -> bool {
        self.get_value(name).is_none_or(|expected| expected == value.as_bytes())
    }

    pub(crate) fn get_module_path(&self) -> &Path {
        OsStr::from_bytes(&self.0["module-path"]).as_ref()
    }

    /// `pin-source` is a `file:` URI or a path.
    pub(crate) fn get_pin_path(&self) -> Option<&Path> {
        let source = self.get_value("pin-source")?;
        Some(OsStr::from_bytes(source.strip_prefix(b"file:").unwrap_or(source)).as_ref())
    }
}

impl FromStr for TokenUri {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        ensure!(text.len() <= MAX_URI_BYTES, "the URI has more than {MAX_URI_BYTES} bytes");
        let text = strip_scheme(text).context("expected a URI that starts with pkcs11:")?;
        let (path, query) = text.split_once('?').unwrap_or((text, ""));
        let mut uri = Self(BTreeMap::new());
        for (component, separator, names, side) in
            [(path, ';', &PATH_ATTRIBUTES[..], "before"), (query, '&', &QUERY_ATTRIBUTES, "after")]
        {
            for (number, attribute) in (1..).zip(component.split_terminator(separator)) {
                let known_attribute = attribute.split_once('=').and_then(|(name, value)| {
                    Some((names.iter().find(|known| known.eq_ignore_ascii_case(name))?, value))
                });
                let (name, value) = known_attribute.with_context(|| {
                    let names = names.join(", ");
                    format!("attribute {number} {side} the `?` is unknown, expected one of {names}")
                })?;
                // Errors quote the paths, so neither may absorb a PIN behind a wrong separator.
                ensure!(
                    !["module-path", "pin-source"].contains(name)
                        || !value.contains([';', '?', '=']),
                    "{name} holds `;`, `?` or `=`; separate the attributes after the `?` with `&`"
                );
                let value = Zeroizing::new(percent_decode_str(value).collect());
                ensure!(uri.0.insert(name, value).is_none(), "the URI has {name} twice");
            }
        }
        let has_attribute = |name| uri.0.contains_key(name);
        ensure!(has_attribute("module-path"), "the URI needs `?module-path=FILE`, the library");
        check_local_path(uri.get_module_path()).context("module-path is invalid")?;
        uri.get_pin_path().map_or(Ok(()), check_local_path).context("pin-source is invalid")?;
        ensure!(
            !(has_attribute("pin-source") && has_attribute("pin-value")),
            "the URI has both pin-source and pin-value"
        );
        ensure!(
            uri.allows_value("type", "private") || uri.allows_value("type", "public"),
            "the URI's type is neither private nor public"
        );
        Ok(uri)
    }
}

pub(crate) fn strip_scheme(text: &str) -> Option<&str> {
    let (scheme, rest) = text.trim().split_at_checked(SCHEME.len())?;
    scheme.eq_ignore_ascii_case(SCHEME).then_some(rest)
}

/// Returns the URI up to its query, or up to a PIN in its path, where some tools accept one.
pub(crate) fn remove_secrets(text: &str) -> &str {
    let lowercase_text = text.to_ascii_lowercase();
    let end = ["?", "&", ";pin", ":pin"].iter().filter_map(|it| lowercase_text.find(it)).min();
    &text[..end.unwrap_or(text.len())]
}

#[cfg(test)]
mod tests {
    use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
    use rand::seq::{IndexedRandom, SliceRandom};
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn any_bytes_survive_percent_encoding() {
        let mut rng = ChaCha8Rng::seed_from_u64(7512);
        for _ in 0..500 {
            let id: Vec<u8> = (0..rng.random_range(0..40)).map(|_| rng.random()).collect();
            let encoded_id = percent_encode(&id, NON_ALPHANUMERIC);
            let text =
                format!("PKCS11:Token=A%20B;id={encoded_id}?module-path=/m&pin-source=file:/p\n");
            let uri: TokenUri = text.parse().unwrap();
            assert_eq!(uri.get_value("id"), Some(&id[..]));
            assert!(uri.allows_value("token", "A B") && !uri.allows_value("token", "A"));
            assert_eq!(uri.get_pin_path(), Some(Path::new("/p")));
        }
    }

    #[test]
    fn no_message_shows_a_pin_whatever_its_separator() {
        let mut rng = ChaCha8Rng::seed_from_u64(7512);
        for _ in 0..2000 {
            let pin = ["pin-value=s3cret", "PIN=s3cret", "pin-values3cret"].choose(&mut rng);
            let mut attributes = ["token=a", "object=b", "module-path=/m", pin.unwrap()];
            attributes.shuffle(&mut rng);
            let parts = attributes.map(|it| [it, [";", "&", "?"].choose(&mut rng).unwrap()]);
            let text = SCHEME.to_owned() + &parts.as_flattened().concat();
            let source = crate::KeySource::from(std::ffi::OsString::from(&text));
            let error = source.open_key().err().map(|error| format!("{error:#}"));
            assert!(!format!("{} {error:?}", remove_secrets(&text)).contains("s3cret"), "{text}");
        }
    }

    #[test]
    fn an_ambiguous_uri_is_an_error() {
        for (text, expected) in [
            ("pkcs11:token=a", "needs `?module-path"),
            ("pkcs11:token=a;lable=b?module-path=/m", "attribute 2 before"),
            ("pkcs11:id=1;id=2?module-path=/m", "id twice"),
            ("pkcs11:type=cert?module-path=/m", "neither private nor public"),
            ("pkcs11:?module-path=/m&pin-value=1&pin-source=/p", "both"),
        ] {
            let error = text.parse::<TokenUri>().err().unwrap().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }
}
