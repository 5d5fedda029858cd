//! R2 across the client keys of one member, and ledgers that hold an id once per key.

use std::sync::Arc;

use kiravale_ledger::{BlockBuilder, LedgerBlock, LedgerOptions, MemoryIndex, SkipReason};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::governance::{DamageRecord, GovernanceAction, GovernanceEntry, ProvenKey};
use kiravale_types::merkle::Frontier;
use kiravale_types::{
    BlockDraft, Entry, Header, Position, Request, RequestContent, RequestId, SecretKey, Timestamp,
};

use crate::support::{
    CONSORTIUM, TestLedger, assert_contents, build_draft, build_options, certify_state,
    fetch_range, open_ledger, sign_record,
};

/// The version bits of a UUIDv7.
const VERSION_7: u128 = 7 << 76;

fn sign_with_new_key(seed: u8, number: u128, after: Option<u128>) -> Request {
    let after = after.map(|number| RequestId(number.to_be_bytes()));
    let content = RequestContent { after, ..TestConsortium::build_content(number, b"payload") };
    let key = SecretKey::from_seed([seed; 32]);
    Request::sign(*CONSORTIUM.committee.get_ledger_id(), &key, &content).unwrap()
}

fn sign_action(number: u128, action: GovernanceAction) -> Request {
    let key = &CONSORTIUM.governance_keys[0];
    CONSORTIUM.sign_governance_entry(key, number, &GovernanceEntry::Propose(action))
}

/// Registers a further key for the member of client 0.
fn sign_registration(seed: u8) -> Request {
    let (key, member) = (SecretKey::from_seed([seed; 32]), "member-0".to_owned());
    let key = ProvenKey::prove_possession(&key, CONSORTIUM.committee.get_ledger_id(), &member);
    sign_action(seed.into(), GovernanceAction::RegisterClient { member, key })
}

fn commit_requests(test: &mut TestLedger, requests: &[Request]) -> Arc<LedgerBlock> {
    let state = test.ledger.build(&build_draft(&test.ledger.get_chain_state(), requests));
    test.ledger.commit(&certify_state(&state.unwrap().unwrap())).unwrap().remove(0)
}

fn list_reasons(block: &LedgerBlock) -> Vec<SkipReason> {
    block.skipped.iter().map(|skipped| skipped.reason).collect()
}

fn read_position(test: &TestLedger, request: &Request) -> Option<Position> {
    let head = test.ledger.get_head().unwrap();
    let outcome = test.ledger.get_reader().read_outcome(&request.get_key(), &head);
    outcome.unwrap().map(|certificate| certificate.entry.position)
}

#[test]
fn an_id_is_one_record_across_a_key_replacement_wherever_the_index_holds_it() {
    // The member's highest id is a random one, and a lower one is a UUIDv7.
    let numbers = [1, VERSION_7 | 5, u128::MAX];
    let mut test = TestLedger::new(0);
    commit_requests(&mut test, &numbers.map(|number| sign_record(0, number)));
    let (member, public_key) = ("member-0".to_owned(), CONSORTIUM.client_keys[0].get_public_key());
    let revocation = sign_action(0, GovernanceAction::RevokeClient { member, public_key });
    assert_eq!(commit_requests(&mut test, &[revocation]).entries.len(), 1);
    for seed in 1..=4 {
        let retries = numbers.map(|number| sign_with_new_key(seed, number, None));
        let block =
            commit_requests(&mut test, &[&[sign_registration(seed)][..], &retries].concat());
        assert_eq!(list_reasons(&block), [0, 1, 2].map(Position).map(SkipReason::Duplicate));
        assert_eq!(retries.map(|it| read_position(&test, &it)), [0, 1, 2].map(Position).map(Some));
        test.commit_blocks(30);
        if seed > 1 {
            test = test.reopen_ledger();
        }
    }
    let other_member = numbers.map(|number| sign_record(1, number));
    assert_eq!(commit_requests(&mut test, &other_member).entries, other_member);
}

#[test]
fn uncommitted_entries_and_after_count_for_every_key_of_the_member_only() {
    let mut test = TestLedger::new(0);
    let requests = [sign_record(0, 1), sign_record(1, 9), sign_registration(1)];
    let parent = test.ledger.build(&build_draft(&test.ledger.get_chain_state(), &requests));
    let requests = [
        sign_with_new_key(1, 1, None),
        sign_with_new_key(1, 2, Some(1)),
        sign_record(0, 2),
        sign_with_new_key(1, 3, Some(9)),
    ];
    let child = test.ledger.build(&build_draft(&parent.unwrap().unwrap(), &requests));
    let block = test.ledger.commit(&certify_state(&child.unwrap().unwrap())).unwrap().remove(1);
    assert_eq!(block.entries, requests[1..2]);
    let [first, second] = [0, 3].map(Position).map(SkipReason::Duplicate);
    assert_eq!(list_reasons(&block), [first, second, SkipReason::AfterMissing]);
}

#[test]
fn a_voted_block_of_protocol_2_is_rebuilt_with_its_governance_rules() {
    let (key, ledger_id) = (SecretKey::from_seed([9; 32]), CONSORTIUM.committee.get_ledger_id());
    let [with_client_proof, with_governance_proof] = [
        (8, ProvenKey::prove_possession(&key, ledger_id, "member-1")),
        (9, ProvenKey::prove_governance_possession(&key, ledger_id, "member-1")),
    ]
    .map(|(number, key)| {
        sign_action(
            number,
            GovernanceAction::ReplaceGovernanceKey { member: "member-1".into(), key },
        )
    });
    let entries = [sign_registration(1), sign_record(0, 1), with_client_proof];
    let skipped = [sign_with_new_key(1, 1, None), with_governance_proof];
    let mut test = TestLedger::new(0);
    let draft = build_draft(&test.ledger.get_chain_state(), &[&entries[..], &skipped].concat());
    let current = test.ledger.build(&draft).unwrap().unwrap().header;

    let mut tree = Frontier::default();
    tree.append_leaves(Entry::hash_leaves(current.height, current.timestamp, &entries));
    let voted = Header {
        tree_root: tree.compute_root(),
        inputs_digest: draft.inputs.compute_earlier_digest(),
        ..current
    };
    assert_ne!(voted.tree_root, current.tree_root);
    let draft = BlockDraft { voted_hash: Some(voted.compute_hash()), ..draft };
    assert_eq!(test.ledger.build(&draft).unwrap().unwrap().header, voted);
}

#[test]
fn a_voted_block_that_skips_a_label_or_a_damage_record_is_rebuilt() {
    let after = Some(RequestId::new_label([1; 16]));
    let labelled = CONSORTIUM
        .sign_request(0, &RequestContent { after, ..TestConsortium::build_content(1, b"") });
    let record =
        DamageRecord { found_at: Timestamp(1), files: vec!["index".into()], positions: None };
    let damage = GovernanceEntry::Damage { member: "member-0".into(), record };
    for request in
        [labelled, CONSORTIUM.sign_governance_entry(&CONSORTIUM.validator_keys[0], 1, &damage)]
    {
        let mut test = TestLedger::new(0);
        let draft = build_draft(&test.ledger.get_chain_state(), &[request]);
        let current = test.ledger.build(&draft).unwrap().unwrap().header;
        assert_eq!(current.entry_count, 1);
        let voted = Header {
            entry_count: 0,
            tree_root: Frontier::default().compute_root(),
            inputs_digest: draft.inputs.compute_earlier_digest(),
            ..current
        };
        let draft = BlockDraft { voted_hash: Some(voted.compute_hash()), ..draft };
        assert_eq!(test.ledger.build(&draft).unwrap().unwrap().header, voted);
    }
}

#[test]
fn a_voted_block_with_one_id_under_many_keys_is_rebuilt_and_answers_each_key() {
    let mut requests: Vec<_> = (1..=31).map(sign_registration).collect();
    requests.extend((0..3).map(|client| sign_record(client, 1)));
    requests.extend((1..=30).map(|seed| sign_with_new_key(seed, 1, None)));
    requests.extend((1..=30).map(|seed| sign_with_new_key(seed, 2, None)));
    let mut test = TestLedger::new(0);
    let draft = build_draft(&test.ledger.get_chain_state(), &requests);
    let mut builder = BlockBuilder::new(CONSORTIUM.committee.clone());
    let current = builder.build(&draft, &MemoryIndex::default()).unwrap().unwrap().header;
    assert_eq!(current.entry_count, 31 + 3 + 1);

    let mut tree = Frontier::default();
    tree.append_leaves(Entry::hash_leaves(current.height, current.timestamp, &requests));
    let (entry_count, tree_root) = (tree.get_leaf_count(), tree.compute_root());
    let voted = Header {
        entry_count,
        tree_root,
        inputs_digest: draft.inputs.compute_earlier_digest(),
        ..current
    };
    let draft = BlockDraft { voted_hash: Some(voted.compute_hash()), ..draft };
    let state = test.ledger.build(&draft).unwrap().unwrap();
    assert_eq!(state.header, voted);
    test.blocks = test.ledger.commit(&certify_state(&state)).unwrap();
    test.commit_blocks(30);

    let mut copy = TestLedger::new(0);
    while copy.ledger.get_head().map(|it| it.header) != test.ledger.get_head().map(|it| it.header) {
        let offset = copy.ledger.get_reader().get_byte_count();
        copy.blocks.extend(copy.ledger.import_range(fetch_range(&test, offset, 1 << 20)).unwrap());
    }
    for test in [test.reopen_ledger(), copy] {
        assert_contents(&test.ledger, &test.blocks);
        assert_eq!(read_position(&test, &sign_with_new_key(31, 1, None)), Some(Position(31)));
    }
}

#[test]
fn a_far_future_id_makes_no_later_id_of_its_member_read_the_index() {
    let sign_at = |time_ms: u128| sign_record(0, time_ms << 80 | VERSION_7);
    let options = || LedgerOptions { filter_cache_bytes: 0, ..build_options() };
    let mut test = TestLedger::with_options(0, options());
    commit_requests(&mut test, &[sign_at(1 << 47)]);
    for time_ms in 1000..1100 {
        commit_requests(&mut test, &[sign_at(time_ms)]);
    }
    let (directory, blocks) = test.close_ledger();
    let test = TestLedger { ledger: open_ledger(directory.path(), options()), directory, blocks };
    assert_eq!(read_position(&test, &sign_at(1 << 47)), Some(Position(0)));

    let paths = std::fs::read_dir(test.directory.path().join("index")).unwrap();
    let paths = paths.map(|entry| entry.unwrap().path());
    for path in paths.filter(|path| path.extension().is_some_and(|it| it == "filter")) {
        std::fs::write(&path, vec![0; path.metadata().unwrap().len() as usize]).unwrap();
    }
    let (reader, head) = (test.ledger.get_reader(), test.ledger.get_head().unwrap());
    let [new_key, old_key] = [1100, 1000].map(|time_ms| sign_at(time_ms).get_key());
    assert_eq!(reader.find_request_in_memory(&new_key, None).unwrap().get_position(), None);
    assert_eq!(reader.find_request(&new_key, &head.header).unwrap(), None);
    assert_eq!(reader.find_request_in_memory(&old_key, None), None);
    assert!(reader.find_request(&old_key, &head.header).is_err());
}
