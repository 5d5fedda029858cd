//! Private key files.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::PermissionsExt;

use kiravale_types::SecretKey;
use kiravale_types::key_file::{read_key_file, write_key_file};

/// The example key of RFC 8410, section 10.3, and its public key from section 10.1.
const EXAMPLE_PEM: &str = "-----BEGIN PRIVATE KEY-----
MC4CAQAwBQYDK2VwBCIEINTuctv5E1hK1bbY8fdp+K06/nwoy/HU++CXqI9EdVhC
-----END PRIVATE KEY-----
";
const EXAMPLE_PUBLIC_KEY: &str = "19bf44096984cdfe8541bac167dc3b96c85086aa30b6b6cb0c5c38ad703166e1";

fn read_text(text: &str, mode: u32) -> io::Result<SecretKey> {
    let file = tempfile::NamedTempFile::new()?;
    fs::write(&file, text)?;
    fs::set_permissions(&file, Permissions::from_mode(mode))?;
    read_key_file(file.path())
}

#[test]
fn written_file_is_private_standard_and_never_overwritten() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("client.key");
    write_key_file(&path, &read_text(EXAMPLE_PEM, 0o600).unwrap()).unwrap();
    let error = write_key_file(&path, &SecretKey::generate()).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::AlreadyExists);
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(fs::read_to_string(&path).unwrap(), EXAMPLE_PEM);
}

#[test]
fn line_ends_byte_order_mark_and_blank_lines_do_not_change_the_key() {
    for text in
        [EXAMPLE_PEM.to_owned(), format!("\u{feff}\r\n{}\r\n", EXAMPLE_PEM.replace('\n', "\r\n"))]
    {
        let key = read_text(&text, 0o400).unwrap();
        assert_eq!(format!("{key:?}"), format!("SecretKey(public_key: {EXAMPLE_PUBLIC_KEY})"));
    }
}

#[test]
fn readable_or_malformed_file_is_refused() {
    read_text(EXAMPLE_PEM, 0o440).unwrap();
    for mode in [0o640, 0o604, 0o444, 0o460] {
        assert_eq!(read_text(EXAMPLE_PEM, mode).unwrap_err().kind(), ErrorKind::PermissionDenied);
    }
    for text in ["", &EXAMPLE_PEM[..60], &EXAMPLE_PEM.replace("PRIVATE", "PUBLIC")] {
        assert_eq!(read_text(text, 0o600).unwrap_err().kind(), ErrorKind::InvalidData);
    }
}
