//! Key generation across a fork. It is alone in its process, so no other thread holds a lock.

use std::io::{Read, Write};

use kiravale_types::SecretKey;

#[test]
#[allow(unsafe_code)]
fn parent_and_child_generate_different_keys() {
    // It seeds any generator of the process.
    SecretKey::generate();
    let (mut reader, mut writer) = std::io::pipe().unwrap();
    // SAFETY: the child only computes, writes to the pipe and exits.
    let process_id = unsafe { libc::fork() };
    assert!(process_id >= 0, "fork failed");
    let key = SecretKey::generate().get_public_key().0;
    if process_id == 0 {
        let status = writer.write_all(&key).is_err().into();
        // SAFETY: `_exit` has no precondition.
        unsafe { libc::_exit(status) };
    }
    drop(writer);
    let mut child_key = [0; 32];
    reader.read_exact(&mut child_key).unwrap();
    assert_ne!(key, child_key);
}
