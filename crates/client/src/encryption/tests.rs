use std::collections::BTreeMap;

use kiravale_types::governance::EncryptionPublicKey;
use kiravale_types::limits::MAX_PAYLOAD_BYTES;
use kiravale_types::{Digest, MemberId, RequestId};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;

const CONTEXT: EncryptionContext = EncryptionContext {
    ledger_id: Digest([1; 32]),
    member: MemberId(2),
    request_id: RequestId([3; 16]),
};
const NAMES: [&str; 4] = ["a", "b", "c", "d"];
const FIRST_SLOT_OFFSET: usize = 45;
const SLOT_BYTES: usize = 84;

fn encrypt_for(keys: &[EncryptionKey], plaintext: &[u8]) -> Result<Vec<u8>, EncryptionError> {
    let recipients = NAMES.into_iter().zip(keys.iter().map(EncryptionKey::get_public_key));
    encrypt_payload(&CONTEXT, &recipients.collect(), plaintext)
}

fn decrypt_with(
    key: &EncryptionKey,
    context: &EncryptionContext,
    payload: &[u8],
) -> Result<Vec<u8>, DecryptionError> {
    let payload = EncryptedPayload::parse_payload(payload).ok_or(DecryptionError::NotEncrypted)?;
    payload.decrypt_content(context, &payload.open_content_key(context, std::slice::from_ref(key))?)
}

fn derive_keys<const COUNT: usize>() -> [EncryptionKey; COUNT] {
    std::array::from_fn(|index| EncryptionKey::from_bytes([index as u8; 32]))
}

/// RFC 9180, appendix A.2.1, at sequence number 0, the only one in use.
#[test]
fn the_vector_of_rfc_9180_opens() {
    let secret = hex::decode("8057991eef8f1f1af18f4a9491d16a1ce333f695d4db8e38da75975c4478e0fb");
    let key = EncryptionKey::from_bytes(secret.unwrap().try_into().unwrap());
    assert_eq!(
        key.get_public_key().to_string(),
        "4310ee97d88cc1f088a5576c77ab0cf5c3ac797f3d95139c6c84b5429c59662a"
    );
    let sealed = hex::decode(
        "1afa08d3dec047a643885163f1180476fa7ddb54c6a8029ea33f95796bf2ac4a\
         1c5250d8034ec2b784ba2cfd69dbdb8af406cfe3ff938e131f0def8c8b60b4db21993c62ce81883d2dd1b51a28",
    );
    let message = key.open_message(b"Ode on a Grecian Urn", b"Count-0", &sealed.unwrap());
    assert_eq!(message.unwrap(), b"Beauty is truth, truth beauty");
}

#[test]
fn exactly_the_recipients_decrypt_and_three_with_the_sender_add_at_most_400_bytes() {
    let (mut generator, keys) = (SmallRng::seed_from_u64(1), derive_keys::<5>());
    for length in (0..40).chain([100_000]) {
        let plaintext = Vec::from_iter((0..length).map(|_| generator.random::<u8>()));
        let (recipients, others) = keys.split_at(generator.random_range(1..=NAMES.len()));
        let payload = encrypt_for(recipients, &plaintext).unwrap();
        assert_eq!(payload.len() - length, 61 + SLOT_BYTES * recipients.len());
        assert!(payload.len() - length <= 400);
        assert_ne!(encrypt_for(recipients, &plaintext).unwrap(), payload);
        for key in recipients {
            assert_eq!(decrypt_with(key, &CONTEXT, &payload).unwrap(), plaintext);
        }
        for key in others {
            assert_eq!(decrypt_with(key, &CONTEXT, &payload), Err(DecryptionError::NotRecipient));
            let mut impostor = key.clone();
            impostor.id = recipients[0].id;
            assert_eq!(
                decrypt_with(&impostor, &CONTEXT, &payload),
                Err(DecryptionError::InvalidCiphertext)
            );
        }
    }
}

#[test]
fn a_recipient_decrypts_although_other_slots_have_its_key_id() {
    let keys = derive_keys::<4>();
    for key in &keys {
        let mut payload = encrypt_for(&keys, b"paid").unwrap();
        for index in 0..keys.len() {
            payload[FIRST_SLOT_OFFSET + index * SLOT_BYTES..][..4].copy_from_slice(&key.id);
        }
        assert_eq!(decrypt_with(key, &CONTEXT, &payload), Ok(b"paid".to_vec()));
    }
}

#[test]
fn a_copy_in_another_record_does_not_decrypt() {
    let keys = derive_keys::<1>();
    let payload = encrypt_for(&keys, b"paid").unwrap();
    for context in [
        EncryptionContext { ledger_id: Digest::ZERO, ..CONTEXT },
        EncryptionContext { member: MemberId(0), ..CONTEXT },
        EncryptionContext { request_id: RequestId([4; 16]), ..CONTEXT },
    ] {
        assert_eq!(
            decrypt_with(&keys[0], &context, &payload),
            Err(DecryptionError::InvalidCiphertext)
        );
    }
}

/// Poly1305 lets a sender build one ciphertext that is valid under two keys. So the commitment
/// alone must refuse the second key, even for a ciphertext that is valid under it.
#[test]
fn a_second_content_key_decrypts_nothing() {
    let keys = derive_keys::<2>();
    let [first, second] = [b"EUR 100", b"EUR 999"].map(|it| encrypt_for(&keys, it).unwrap());
    let offset = FIRST_SLOT_OFFSET + SLOT_BYTES;
    let mixed = [&first[..offset], &second[offset..]].concat();
    assert_eq!(decrypt_with(&keys[1], &CONTEXT, &mixed), Err(DecryptionError::InvalidCiphertext));
    let [second, mixed] = [&second, &mixed].map(|it| EncryptedPayload::parse_payload(it).unwrap());
    let disclosed_key = second.open_content_key(&CONTEXT, &keys).unwrap();
    assert_eq!(
        mixed.decrypt_content(&CONTEXT, &disclosed_key),
        Err(DecryptionError::WrongContentKey)
    );
}

#[test]
fn no_changed_or_truncated_payload_has_another_plaintext() {
    let keys = derive_keys::<1>();
    let payload = encrypt_for(&keys, b"paid").unwrap();
    let name_checksum_indexes = 40..44;
    for index in 0..payload.len() {
        assert!(decrypt_with(&keys[0], &CONTEXT, &payload[..index]).is_err());
        let mut changed = payload.clone();
        changed[index] ^= 1;
        let expected = name_checksum_indexes.contains(&index).then(|| b"paid".to_vec());
        assert_eq!(decrypt_with(&keys[0], &CONTEXT, &changed).ok(), expected, "{index}");
    }
}

#[test]
fn an_oversized_plaintext_and_a_small_order_key_are_refused() {
    let (keys, max_bytes) = (derive_keys::<3>(), MAX_PAYLOAD_BYTES - 313);
    assert_eq!(encrypt_for(&keys, &vec![0; max_bytes]).unwrap().len(), MAX_PAYLOAD_BYTES);
    let error = EncryptionError::PayloadLength { plaintext_bytes: max_bytes + 1, max_bytes };
    assert_eq!(encrypt_for(&keys, &vec![0; max_bytes + 1]), Err(error));
    assert_eq!(compute_payload_length(0, 256), Err(EncryptionError::RecipientCount(256)));
    let key = EncryptionPublicKey([0; 32]);
    let result = encrypt_payload(&CONTEXT, &BTreeMap::from([("a", key)]), b"");
    assert_eq!(result, Err(EncryptionError::InvalidKey(key)));
}

#[test]
fn a_list_of_recipients_has_no_blank_name() {
    assert_eq!(parse_recipients(r" Bank 2 ,Trust\, N.A.").unwrap(), ["Bank 2", "Trust, N.A."]);
    assert!(["", " ", "a,", "a,,b"].into_iter().all(|text| parse_recipients(text).is_err()));
}
