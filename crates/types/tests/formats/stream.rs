//! Requests with stream updates, their outcomes, and the conditions (R6).

use kiravale_types::encoding::{decode, encode, format_json, parse_json, parse_strict_json};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::limits::{MAX_PAYLOAD_BYTES, MAX_REQUEST_BYTES};
use kiravale_types::receipt::{
    FalseRead, OmittedEntry, ReadFault, ReadReceipt, SearchQuery, ServedContent, ServedSearch,
    Verdict,
};
use kiravale_types::stream::{
    AppliedUpdate, AppliedUpdates, StreamCondition, StreamError, StreamKey, StreamOutcome,
    StreamRejection, StreamUpdate, Writers,
};
use kiravale_types::{
    Committee, Digest, EntryKind, Envelope, Height, MemberId, Position, Request, RequestContent,
    RequestError, RequestId, SignatureBatch, StreamVersion, TradeIdError,
};

use crate::support::CONSORTIUM;

fn sign_updates(client_index: usize, updates: &[StreamUpdate]) -> Request {
    CONSORTIUM.sign_updates(client_index, &TestConsortium::build_content(1, b"payload"), updates)
}

fn sign_envelope(client_index: usize, envelope: &Envelope) -> Result<Request, RequestError> {
    let signature = CONSORTIUM.client_keys[client_index].sign(&envelope.get_signing_message());
    Request::assemble(envelope, &signature, b"payload")
}

/// Returns a submission that creates two streams, its record and its rejection.
fn build_outcomes() -> [Request; 3] {
    let updates =
        ["invoice", "@member-0/payment"].map(|it| StreamUpdate::new(it).with_may_create());
    let request = sign_updates(0, &updates);
    let updates = request.iter_updates().map(|it| it.check_conditions(MemberId(0), None).unwrap());
    let applied = AppliedUpdates { writer: MemberId(0), updates: updates.collect() };
    let record = request.with_outcome(&StreamOutcome::Applied(applied));
    let rejection = StreamRejection::new(1, StreamCondition::Version, None);
    let rejection = request.with_outcome(&StreamOutcome::Rejected(rejection));
    [request, record, rejection]
}

#[test]
fn every_outcome_survives_each_encoding_and_verifies() {
    for request in build_outcomes() {
        assert_eq!(Request::parse(request.as_bytes().clone()).unwrap(), request);
        assert_eq!(parse_strict_json::<Request>(&format_json(&request)).unwrap(), request);
        let envelope = request.to_envelope();
        assert_eq!(decode::<Envelope>(&encode(&envelope)).unwrap(), envelope);
        assert_eq!(envelope, build_outcomes()[0].to_envelope());
        request.verify(CONSORTIUM.committee.get_ledger_id()).unwrap();
        for length in 0..request.as_bytes().len() {
            Request::parse(request.as_bytes().slice(..length)).unwrap_err();
        }
    }
}

#[test]
fn may_create_is_signed_and_excludes_an_expected_version() {
    let append = StreamUpdate::new("@member-0/payment");
    for update in [append.clone(), append.with_expected_version(1)] {
        let request = sign_updates(0, std::slice::from_ref(&update));
        let mut envelope = request.to_envelope();
        envelope.streams[0].may_create = true;
        let result = Request::assemble(&envelope, &request.get_signature(), b"payload")
            .and_then(|it| it.verify(CONSORTIUM.committee.get_ledger_id()));
        let expected = match update.expected_version {
            None => RequestError::Signature,
            Some(_) => RequestError::Field("streams"),
        };
        assert_eq!(result, Err(expected));
    }
}

#[test]
fn a_submission_cannot_carry_an_outcome() {
    for entry in &build_outcomes()[1..] {
        for request in [entry.clone(), entry.add_hint(RequestId([1; 16]))] {
            let result = Request::parse_submission(request.as_bytes().clone());
            assert_eq!(result, Err(RequestError::Field("outcome")));
        }
    }
}

#[test]
fn a_certificate_proves_only_its_own_outcome() {
    let requests = build_outcomes();
    for certified in &requests[1..] {
        let mut certificate = CONSORTIUM.certify_single_entry(Height(1), certified.clone());
        for claimed in &requests {
            certificate.entry.request = claimed.clone();
            assert_eq!(certificate.verify(&CONSORTIUM.committee).is_ok(), claimed == certified);
        }
    }
    let json: serde_json::Value = parse_json(&format_json(&requests[2])).unwrap();
    assert_eq!(Vec::from_iter(json.as_object().unwrap().keys()), ["rejection"]);
    assert_eq!(
        (requests[2].get_kind(), requests[2].get_payload()),
        (EntryKind::Rejection, &[][..])
    );
}

#[test]
fn a_copied_name_proof_is_invalid_for_another_key_or_request_id() {
    let (request, ledger_id) = (&build_outcomes()[0], CONSORTIUM.committee.get_ledger_id());
    let client = CONSORTIUM.client_keys[1].get_public_key();
    let other_key = sign_envelope(1, &Envelope { client, ..request.to_envelope() }).unwrap();
    let other_id = Envelope { request_id: RequestId([9; 16]), ..request.to_envelope() };
    let mut signatures = SignatureBatch::default();
    for request in [&other_key, request, &sign_envelope(0, &other_id).unwrap()] {
        request.queue_verification(ledger_id, &mut signatures).unwrap();
    }
    assert_eq!(signatures.verify_each(), [false, true, false]);
}

#[test]
fn malformed_updates_are_refused() {
    let parse_edited = |edit: fn(&mut Envelope)| {
        let mut envelope = build_outcomes()[0].to_envelope();
        edit(&mut envelope);
        sign_envelope(0, &envelope).unwrap_err()
    };
    assert_eq!(parse_edited(|it| it.streams.reverse()), RequestError::Field("streams"));
    assert_eq!(parse_edited(|it| it.streams[1] = it.streams[0]), RequestError::Field("streams"));
    let error = parse_edited(|it| it.streams = vec![it.streams[0]; 257]);
    assert_eq!(error, RequestError::Field("streams"));
    let error = parse_edited(|it| it.streams.iter_mut().for_each(|it| it.name_proof = None));
    assert_eq!(error, RequestError::Field("name_proof"));
    assert_eq!(parse_edited(|it| it.kind = EntryKind::Governance), RequestError::Field("kind"));
    let error = parse_edited(|it| (it.kind, it.streams) = (EntryKind::Rejection, Vec::new()));
    assert_eq!(error, RequestError::Field("kind"));
}

#[test]
fn content_includes_the_updates_but_not_their_order_or_signer() {
    let [first, second] = ["invoice", "@member-0/payment"].map(StreamUpdate::new);
    let retry = sign_updates(1, &[second.clone(), first.clone()]);
    let conflicts = [
        vec![],
        vec![first.clone()],
        vec![first.clone(), second.clone().with_expected_version(0)],
        vec![first, second.with_writers(Writers::Anyone)],
    ];
    for entry in build_outcomes() {
        assert!(retry.has_same_content(&entry));
        assert!(conflicts.iter().all(|updates| !sign_updates(0, updates).has_same_content(&entry)));
    }
}

#[test]
fn names_that_look_alike_or_have_no_owner_are_refused() {
    let resolve_name =
        |name| StreamKey::resolve_name(name, &CONSORTIUM.committee).map(|key| key.get_id());
    assert_ne!(resolve_name("@member-0/a").unwrap(), resolve_name("a").unwrap());
    assert_ne!(resolve_name("@member-0/a").unwrap(), resolve_name("@member-1/a").unwrap());
    assert_eq!(resolve_name("@member-9/a"), Err(StreamError::Owner("@member-9/a".into())));
    assert_eq!(resolve_name("@member-0/"), Err(StreamError::Name(TradeIdError::Length(0))));
    let error = StreamError::Name(TradeIdError::Character('\u{200b}'));
    assert_eq!(resolve_name("a\u{200b}"), Err(error));
}

#[test]
fn a_name_that_fits_two_members_needs_a_quoted_owner() {
    let mut genesis = CONSORTIUM.genesis.clone();
    genesis.members[1].name = "member-0/UK".to_owned();
    genesis.validate().unwrap();
    let committee = Committee::new(&genesis);
    let resolve_name = |name| StreamKey::resolve_name(name, &committee).map(|key| key.get_id());
    let error = StreamError::AmbiguousOwner(r#"@"member-0"/UK/a"#.into());
    assert_eq!(resolve_name("@member-0/UK/a"), Err(error));
    for (text, owner, name) in [
        (r#"@"member-0"/UK/a"#, 0, "UK/a"),
        (r#"@"member-0/UK"/a"#, 1, "a"),
        ("@member-0/US/a", 0, "US/a"),
    ] {
        let key = StreamKey::derive(committee.get_ledger_id(), Some(MemberId(owner)), name);
        assert_eq!(resolve_name(text), Ok(key.get_id()));
    }
    assert!(matches!(resolve_name(r#"@"member-0"/US/a"#), Err(StreamError::Owner(_))));
}

#[test]
fn the_largest_entry_is_within_the_limit_and_below_twice_its_request() {
    let consortium = TestConsortium::new(16, 1);
    let writers = Writers::from_names((0..16).map(|index| format!("member-{index}")));
    let effect = AppliedUpdate {
        version: StreamVersion(2),
        previous_position: Some(Position(0)),
        previous_writers: writers.resolve_names(&consortium.committee).unwrap(),
    };
    let applied = AppliedUpdates { writer: MemberId(0), updates: vec![effect; 8] };
    let outcome = StreamOutcome::Applied(applied);
    let updates = (0..8).map(|it| StreamUpdate::new(it.to_string()).with_writers(writers.clone()));
    let content = TestConsortium::build_content(1, &vec![0; MAX_PAYLOAD_BYTES]);
    let (after, trade_id) = (Some(RequestId([1; 16])), "a".repeat(128));
    let content = RequestContent { after, trade_id, ..content };
    let largest = consortium.sign_updates(0, &content, &Vec::from_iter(updates));
    assert!(largest.with_outcome(&outcome).as_bytes().len() <= MAX_REQUEST_BYTES);
    let updates = Vec::from_iter((0..8).map(|it| StreamUpdate::new(format!("@member-0/{it}"))));
    let smallest = consortium.sign_updates(0, &TestConsortium::build_content(1, b""), &updates);
    assert!(smallest.with_outcome(&outcome).as_bytes().len() < 2 * smallest.as_bytes().len());
    assert_eq!(size_of::<Request>(), 40);
}

#[test]
fn a_record_refutes_the_absence_of_its_stream_and_a_rejection_only_that_of_its_request() {
    let [request, record, rejection] = build_outcomes();
    let judge_absence = |query: &SearchQuery, entry: &Request| {
        let certificate = CONSORTIUM.certify_single_entry(Height(1), entry.clone());
        let content = ServedContent::Search(ServedSearch::new_empty(query.clone(), Position(1)));
        let head = Some(certificate.head.clone());
        let receipt = ReadReceipt { recent_head: Digest::ZERO, head, content }
            .sign(CONSORTIUM.committee.get_ledger_id(), &CONSORTIUM.validator_keys[0]);
        let read = FalseRead { receipt, omitted: Some(OmittedEntry::from(&certificate).into()) };
        assert_eq!(decode::<FalseRead>(&encode(&read)).unwrap(), read);
        assert_eq!(parse_strict_json::<FalseRead>(&format_json(&read)).unwrap(), read);
        read.judge_receipt(&CONSORTIUM.committee)
            == Verdict::Faulty(ReadFault::Omission(Position(0)))
    };
    let [stream, other_stream] = ["invoice", "payment"].map(|name| {
        SearchQuery::Stream(StreamKey::resolve_name(name, &CONSORTIUM.committee).unwrap().get_id())
    });
    let trade = SearchQuery::Trade(request.get_trade_id().to_owned());
    let queries = [stream, other_stream, trade, SearchQuery::Request(request.get_key())];
    assert_eq!(queries.each_ref().map(|it| judge_absence(it, &record)), [true, false, true, true]);
    let verdicts = queries.each_ref().map(|it| judge_absence(it, &rejection));
    assert_eq!(verdicts, [false, false, false, true]);
}
