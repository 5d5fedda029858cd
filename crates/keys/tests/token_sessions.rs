//! A token that ends its login while a key is in use. It needs Debian's `softhsm2`.

use std::ffi::OsString;
use std::process::Command;

use cryptoki::context::Pkcs11;
use cryptoki::session::UserType;
use kiravale_client::Signer;
use kiravale_keys::KeySource;
use kiravale_types::SecretKey;
use kiravale_types::key_file::write_key_file;

const MODULE_PATH: &str = "/usr/lib/softhsm/libsofthsm2.so";
const CHILD_VARIABLE: &str = "KIRAVALE_TEST_TOKEN";

/// The module reads its directory from the environment, so the test runs itself as a child process.
fn run_in_child_process(secret_key: &SecretKey) {
    let directory = tempfile::tempdir().unwrap();
    write_key_file(&directory.path().join("key"), secret_key).unwrap();
    let script = "export SOFTHSM2_CONF=$PWD/config; mkdir tokens
        echo directories.tokendir = $PWD/tokens > config
        softhsm2-util --init-token --free --label test --pin 1111 --so-pin 9999
        softhsm2-util --import key --token test --label key --id 01 --pin 1111
        exec \"$0\"";
    let mut command = Command::new("sh");
    command.args(["-ec", script]).arg(std::env::current_exe().unwrap());
    assert!(command.current_dir(&directory).env(CHILD_VARIABLE, "").status().unwrap().success());
}

#[tokio::test]
async fn a_key_logs_in_again_unless_its_pin_was_rejected() {
    let secret_key = SecretKey::from_seed([7; 32]);
    if std::env::var_os(CHILD_VARIABLE).is_none() {
        return run_in_child_process(&secret_key);
    }
    let uri = format!("pkcs11:token=test?module-path={MODULE_PATH}&pin-value=1111");
    let key = KeySource::from(OsString::from(uri)).open_key().unwrap();
    let module = Pkcs11::new(MODULE_PATH).unwrap();
    let slot = module.get_slots_with_initialized_token().unwrap()[0];
    let session = module.open_rw_session(slot).unwrap();
    let messages: Vec<_> = (0..50u8).map(|index| [index]).collect();
    for _ in 0..3 {
        let signatures = messages.iter().map(|message| key.sign_message(message));
        let signatures = futures::future::try_join_all(signatures).await.unwrap();
        assert!(messages.iter().map(|message| secret_key.sign(message)).eq(signatures));
        session.logout().unwrap();
    }

    let (old_pin, new_pin) = ("1111".into(), "2222".into());
    session.set_pin(&old_pin, &new_pin).unwrap();
    for is_attempted in [true, false] {
        let error = key.sign_message(b"message").await.unwrap_err().to_string();
        assert!(error.contains("the token rejected the PIN"), "{error}");
        assert_eq!(module.get_token_info(slot).unwrap().user_pin_count_low(), is_attempted);
        session.login(UserType::User, Some(&new_pin)).unwrap();
        session.logout().unwrap();
    }
}
