//! Requests and batches from untrusted bytes.

use kiravale_types::encoding::decode;
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::limits::{
    MAX_BATCH_BYTES, MAX_HINT_COUNT, MAX_PAYLOAD_BYTES, MAX_REQUEST_BYTES, MAX_TRADE_ID_BYTES,
};
use kiravale_types::{
    Batch, Block, CertifiedHead, Digest, Handover, Request, RequestContent, RequestError, Seal,
};
use proptest::prelude::*;
use proptest::sample::Index;

use crate::support::{CONSORTIUM, sign_batch, sign_request};

fn mutate_bytes(original: &[u8]) -> impl Strategy<Value = Vec<u8>> + use<> {
    let original = original.to_vec();
    let edits = prop::collection::vec(any::<(Index, u8)>(), 1..6);
    (edits, any::<Option<Index>>()).prop_map(move |(edits, length)| {
        let mut bytes = original.clone();
        edits.into_iter().for_each(|(index, byte)| *index.get_mut(&mut bytes) = byte);
        bytes.truncate(length.map_or(usize::MAX, |length| length.index(original.len())));
        bytes
    })
}

#[test]
fn request_with_any_changed_or_missing_byte_is_refused() {
    let ledger_id = CONSORTIUM.committee.get_ledger_id();
    for request in [0, 1].map(sign_request) {
        request.verify(ledger_id).unwrap();
        assert!(matches!(request.verify(&Digest::ZERO), Err(RequestError::OtherLedger(_))));
        let bytes = request.as_bytes();
        for offset in 0..bytes.len() {
            assert_eq!(Request::parse(bytes.slice(..offset)), Err(RequestError::Truncated));
            let mut changed = bytes.to_vec();
            changed[offset] ^= 1;
            let result =
                Request::parse(changed.into()).and_then(|request| request.verify(ledger_id));
            assert!(result.is_err(), "offset {offset}");
        }
        let extended = [bytes, &[0][..]].concat();
        assert_eq!(Request::parse(extended.into()), Err(RequestError::TrailingBytes(1)));
    }
}

#[test]
fn request_limits_are_inclusive() {
    let sign_sized = |trade_id_bytes, payload_bytes| {
        let content = TestConsortium::build_content(1, &vec![0; payload_bytes]);
        let (trade_id, after) = ("x".repeat(trade_id_bytes), Some(content.request_id));
        let content = RequestContent { trade_id, after, ..content };
        Request::sign(Digest::ZERO, &CONSORTIUM.client_keys[0], &content)
    };
    let largest = sign_sized(MAX_TRADE_ID_BYTES, MAX_PAYLOAD_BYTES).unwrap();
    let hinted = largest.add_hints(&[largest.get_key().request_id; MAX_HINT_COUNT]);
    assert!(hinted.as_bytes().len() <= MAX_REQUEST_BYTES);
    assert_eq!(Request::parse_submission(hinted.as_bytes().clone()).unwrap().strip_hint(), largest);
    let excess_hints = [&hinted.as_bytes()[..17], hinted.as_bytes()].concat();
    assert!(Request::parse_submission(excess_hints.into()).is_err());
    assert!(matches!(sign_sized(MAX_TRADE_ID_BYTES + 1, 0), Err(RequestError::TradeIdTooLong(_))));
    assert!(matches!(sign_sized(0, MAX_PAYLOAD_BYTES + 1), Err(RequestError::PayloadTooLarge(_))));
    assert!(Batch::parse(vec![1; MAX_BATCH_BYTES + 1].into()).is_err());
}

fn sign_requests(requests: &[Request]) -> Batch {
    let (header, key) = (sign_batch().to_statement().body.header, &CONSORTIUM.validator_keys[1]);
    Batch::sign(header, requests, CONSORTIUM.committee.get_ledger_id(), key)
}

#[test]
fn batch_with_a_wrong_ledger_id_or_payload_keeps_its_id_on_a_link() {
    let length = sign_request(0).as_bytes().len();
    for offset in [1, length - 1] {
        let mut bytes = sign_request(0).as_bytes().to_vec();
        bytes[offset] ^= 1;
        let batch = sign_requests(&[sign_request(1), Request::parse(bytes.into()).unwrap()]);
        let received = Batch::parse(batch.get_packed_bytes().clone()).unwrap();
        assert_eq!(received.get_id(), batch.get_id());
        assert_eq!(Batch::verify_each(&[batch, received], &CONSORTIUM.committee), [false; 2]);
    }
}

#[test]
fn packed_item_whose_hints_are_a_request_is_refused() {
    let content = TestConsortium::build_content(1, b"x");
    let mut hidden = CONSORTIUM.sign_request(0, &content).as_bytes().to_vec();
    *hidden.last_mut().unwrap() ^= 1;
    let item_offset = sign_requests(&[]).as_bytes().len() - 64 + 32;
    let mut bytes = sign_requests(&[sign_request(0)]).get_packed_bytes().to_vec();
    bytes[item_offset + 2] |= 1 << 3;
    hidden.insert(0, hidden.len().try_into().unwrap());
    bytes.splice(item_offset + 4..item_offset + 4, hidden);
    assert_eq!(Batch::parse(bytes.into()).unwrap_err().0, "batch has a malformed packed request");
}

#[test]
fn packed_batch_that_unpacks_beyond_the_limit_is_refused() {
    let [one, two] = [1, 2].map(|count| sign_requests(&vec![sign_request(0); count]));
    let (prefix, remainder) = two.get_packed_bytes().split_at(one.get_packed_bytes().len() - 64);
    let (item, signature) = remainder.split_at(remainder.len() - 64);
    let max_count = (MAX_BATCH_BYTES - one.as_bytes().len()) / sign_request(0).as_bytes().len();
    let parse_items =
        |count| Batch::parse([prefix, &item.repeat(count), signature].concat().into());
    assert_eq!(parse_items(max_count).unwrap().get_requests().len(), max_count + 1);
    assert!(parse_items(max_count + 1).is_err());
}

proptest! {
    #[test]
    fn packed_batch_unpacks_to_the_same_batch(
        shapes in prop::collection::vec((0..2_usize, 0..300_usize, any::<bool>()), 1..12),
    ) {
        let sign_shape = |(number, &(client, payload_bytes, has_hint))| {
            let content = TestConsortium::build_content(number, &vec![7; payload_bytes]);
            let request = CONSORTIUM.sign_request(client, &content);
            if has_hint { request.add_hint(content.request_id) } else { request }
        };
        let batch = sign_requests(&Vec::from_iter((0..).zip(&shapes).map(sign_shape)));
        let received = Batch::parse(batch.get_packed_bytes().clone()).unwrap();
        prop_assert_eq!((received.get_id(), received.as_bytes()), (batch.get_id(), batch.as_bytes()));
        let saved_bytes = batch.as_bytes().len() - received.get_packed_bytes().len();
        prop_assert!(saved_bytes + 3 * 32 >= 91 * shapes.len());
    }

    #[test]
    fn changed_packed_batch_is_invalid(bytes in mutate_bytes(sign_batch().get_packed_bytes())) {
        if let Ok(batch) = Batch::parse(bytes.into()) {
            let is_unchanged = batch.as_bytes() == sign_batch().as_bytes();
            prop_assert_eq!(Batch::verify_each(&[batch], &CONSORTIUM.committee), [is_unchanged]);
        }
    }

    #[test]
    fn parsed_request_is_canonical(bytes in mutate_bytes(sign_request(1).as_bytes())) {
        if let Ok(request) = Request::parse(bytes.into()) {
            let (envelope, signature) = (request.to_envelope(), request.get_signature());
            prop_assert_eq!(Request::assemble(&envelope, &signature, request.get_payload()), Ok(request));
        }
    }

    #[test]
    fn changed_batch_is_invalid_and_has_another_id(bytes in mutate_bytes(sign_batch().as_bytes())) {
        let original = sign_batch();
        if let Ok(batch) = Batch::parse(bytes.into()) {
            // Binding restores the version byte, which is not signed.
            let batch = batch.bind_to_set(&CONSORTIUM.committee).unwrap_or(batch);
            let is_unchanged = batch.as_bytes() == original.as_bytes();
            prop_assert_eq!(batch.get_id() == original.get_id(), is_unchanged);
            let validity = Batch::verify_each(&[original, batch], &CONSORTIUM.committee);
            prop_assert_eq!(validity, [true, is_unchanged]);
        }
    }

    #[test]
    fn random_bytes_are_refused(bytes in prop::collection::vec(any::<u8>(), 0..600)) {
        prop_assert!(decode::<Block>(&bytes).is_err() && decode::<CertifiedHead>(&bytes).is_err());
        prop_assert!(decode::<Handover>(&bytes).is_err() && decode::<Seal>(&bytes).is_err());
        let versioned = [&[1], &bytes[..]].concat();
        prop_assert!(Request::parse(versioned.clone().into()).is_err());
        if let Ok(batch) = Batch::parse(versioned.into()) {
            prop_assert_eq!(Batch::verify_each(&[batch], &CONSORTIUM.committee), [false]);
        }
    }
}
