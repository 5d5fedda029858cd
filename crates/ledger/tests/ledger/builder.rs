//! R1 and R2.

use std::io;
use std::sync::Arc;

use kiravale_ledger::{
    BlockBuilder, IdEntries, IdQuery, LedgerBlock, MemoryIndex, RequestIndex, SkipReason,
};
use kiravale_types::encoding::encode;
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::stream::{StreamId, StreamState};
use kiravale_types::{
    AbortCertificate, Auditor, BlockDraft, ChainState, Committee, Digest, EntryKind, Epoch,
    FaultReport, Handover, Mode, Position, Request, RequestContent, RequestId, Seal, SecretKey,
    Timestamp, ValidatorIndex, VrfProof,
};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::support::{CONSORTIUM, build_draft, sign_record};

struct Chain {
    builder: BlockBuilder,
    index: MemoryIndex,
}

impl Chain {
    fn new() -> Self {
        let mut genesis = CONSORTIUM.genesis.clone();
        let public_key = get_auditor_key().get_public_key();
        genesis.auditors.push(Auditor { name: "auditor".to_owned(), public_key });
        let builder = BlockBuilder::new(Arc::new(Committee::new(&genesis)));
        Self { builder, index: MemoryIndex::default() }
    }

    fn get_head(&self) -> Arc<ChainState> {
        self.builder.get_chain_state().clone()
    }

    fn try_build(&mut self, draft: &BlockDraft) -> Option<Arc<ChainState>> {
        self.builder.build(draft, &self.index).unwrap()
    }

    fn build_block(&mut self, parent: &ChainState, requests: &[Request]) -> Arc<ChainState> {
        self.try_build(&build_draft(parent, requests)).unwrap()
    }

    fn commit_state(&mut self, state: &ChainState) -> Vec<Arc<LedgerBlock>> {
        let blocks = self.builder.commit(&state.header).unwrap();
        blocks.iter().for_each(|block| self.index.insert_block(block));
        blocks
    }

    fn commit_draft(&mut self, draft: &BlockDraft) -> Arc<LedgerBlock> {
        let state = self.try_build(draft).unwrap();
        self.commit_state(&state).remove(0)
    }

    fn commit_requests(&mut self, requests: &[Request]) -> Arc<LedgerBlock> {
        self.commit_draft(&build_draft(&self.get_head(), requests))
    }

    fn build_system_draft(&self, entry: &Request, requests: &[Request]) -> BlockDraft {
        let mut draft = build_draft(&self.get_head(), requests);
        draft.inputs.system_entry = Some(entry.clone());
        draft
    }
}

fn get_auditor_key() -> SecretKey {
    SecretKey::from_seed([7; 32])
}

fn get_reasons(block: &LedgerBlock) -> Vec<SkipReason> {
    block.skipped.iter().map(|skipped| skipped.reason).collect()
}

fn sign_kind(key: &SecretKey, kind: EntryKind, number: u128, payload: &[u8]) -> Request {
    let content = RequestContent { kind, ..TestConsortium::build_content(number, payload) };
    Request::sign(*CONSORTIUM.committee.get_ledger_id(), key, &content).unwrap()
}

fn sign_seal(number: u128) -> Request {
    let seal =
        Seal { sequencer: ValidatorIndex(2), seed_proof: VrfProof([0; 48]), matches: vec![] };
    sign_kind(&CONSORTIUM.validator_keys[0], EntryKind::Seal, number, &encode(&seal))
}

fn sign_handover(number: u128) -> Request {
    let report = CONSORTIUM.sign(FaultReport { epoch: Epoch(1) }, ValidatorIndex(1));
    let handover = Handover { abort: AbortCertificate::FaultReport(report), histories: vec![] };
    sign_kind(&CONSORTIUM.validator_keys[0], EntryKind::Handover, number, &encode(&handover))
}

fn sign_after(client_index: usize, number: u128, after: u128) -> Request {
    let after = Some(RequestId(after.to_be_bytes()));
    let content = RequestContent { after, ..TestConsortium::build_content(number, b"") };
    CONSORTIUM.sign_request(client_index, &content)
}

#[test]
fn header_covers_the_draft_and_the_entries_in_batch_order() {
    let mut chain = Chain::new();
    let requests = [sign_record(0, 2), sign_record(1, 2), sign_record(0, 1)];
    let mut draft = build_draft(&chain.get_head(), &requests[..2]);
    draft.batches.extend(build_draft(&chain.get_head(), &requests[2..]).batches);
    let block = chain.commit_draft(&draft);
    assert_eq!(block.entries, requests);
    let header = block.get_header();
    assert_eq!((header.height.0, header.entry_count), (1, 3));
    assert_eq!((header.parent, header.timestamp), (draft.parent, draft.timestamp));
    assert_eq!(header.inputs_digest, draft.inputs.compute_digest());
    assert_eq!(chain.get_head().cut.get_tip(ValidatorIndex(0)), draft.inputs.tips.first());
}

#[test]
fn duplicates_are_skipped_in_the_ledger_in_ancestors_and_in_the_block() {
    let mut chain = Chain::new();
    chain.commit_requests(&[sign_record(0, 1)]);
    let parent = chain.build_block(&chain.get_head(), &[sign_record(0, 2)]);
    let conflict = CONSORTIUM.sign_request(0, &TestConsortium::build_content(1, b"other"));
    let requests = [conflict, sign_record(0, 2), sign_record(0, 3), sign_record(0, 3)];
    let child = chain.build_block(&parent, &requests);
    let block = chain.commit_state(&child).remove(1);
    assert_eq!(block.entries, [sign_record(0, 3)]);
    assert_eq!(get_reasons(&block), [0, 1, 2].map(|index| SkipReason::Duplicate(Position(index))));
}

#[test]
fn forks_do_not_see_each_other_and_commit_discards_the_losers() {
    let mut chain = Chain::new();
    let genesis = chain.get_head();
    let loser = chain.build_block(&genesis, &[sign_record(0, 1), sign_record(0, 2)]);
    let loser_child = chain.build_block(&loser, &[sign_record(0, 3)]);
    let winner = chain.build_block(&genesis, &[sign_record(0, 2)]);
    let winner_child = chain.build_block(&winner, &[sign_record(0, 1), sign_record(0, 2)]);
    assert_eq!(chain.commit_state(&winner)[0].entries, [sign_record(0, 2)]);
    assert_eq!(chain.builder.get_built_count(), 1);
    assert!(chain.builder.commit(&loser_child.header).is_err());
    assert_eq!(chain.try_build(&build_draft(&loser, &[])), None);
    let block = chain.commit_state(&winner_child).remove(0);
    assert_eq!(block.entries, [sign_record(0, 1)]);
    assert_eq!(get_reasons(&block), [SkipReason::Duplicate(Position(0))]);
    assert_eq!(chain.commit_requests(&[sign_record(0, 3)]).entries.len(), 1);
}

#[test]
fn rebuilding_a_block_and_repeating_a_commit_change_nothing() {
    let mut chain = Chain::new();
    let genesis = chain.get_head();
    let first = chain.build_block(&genesis, &[sign_record(0, 1)]);
    assert_eq!(chain.build_block(&genesis, &[sign_record(0, 1)]), first);
    let second = chain.build_block(&first, &[sign_record(0, 1)]);
    assert_eq!(second.header.entry_count, 1);
    assert_eq!(chain.commit_state(&second).len(), 2);
    assert!(chain.commit_state(&second).is_empty() && chain.commit_state(&first).is_empty());
    assert_eq!(chain.get_head(), second);
}

#[test]
fn deep_uncommitted_chain_deduplicates_against_every_ancestor() {
    let mut chain = Chain::new();
    let mut state = chain.get_head();
    for number in 0..256 {
        state = chain.build_block(&state, &[sign_record(0, number), sign_record(0, number / 2)]);
    }
    assert_eq!(state.header.entry_count, 256);
    let heights = chain.commit_state(&state).into_iter().map(|block| block.get_header().height.0);
    assert!(heights.eq(1..=256));
}

#[test]
fn only_clients_record_and_only_validators_rejoin() {
    let (client, validator) = (&CONSORTIUM.client_keys[0], &CONSORTIUM.validator_keys[3]);
    let unauthorized = [
        sign_kind(&SecretKey::from_seed([9; 32]), EntryKind::LetterOfCredit, 1, b""),
        sign_kind(&get_auditor_key(), EntryKind::ShipmentHandoff, 1, b""),
        sign_kind(validator, EntryKind::PaymentRelease, 1, b""),
        sign_kind(client, EntryKind::Rejoin, 1, b""),
        sign_kind(validator, EntryKind::Rejoin, 2, b"payload"),
        sign_kind(validator, EntryKind::Evidence, 3, b""),
        sign_kind(validator, EntryKind::SetChange, 4, b""),
        sign_kind(client, EntryKind::Governance, 2, b""),
        sign_seal(5),
        sign_handover(6),
    ];
    let authorized = [
        sign_kind(client, EntryKind::ShipmentHandoff, 1, b""),
        sign_kind(client, EntryKind::PaymentRelease, 2, b""),
        sign_kind(validator, EntryKind::Rejoin, 2, b""),
    ];
    let mut chain = Chain::new();
    let block = chain.commit_requests(&[&unauthorized[..], &authorized].concat());
    assert_eq!(block.entries, authorized);
    assert_eq!(get_reasons(&block), [SkipReason::Unauthorized; 10]);
    assert_eq!(chain.get_head().mode, Mode::Bft);
    assert_eq!(chain.get_head().validators[3].rejoin.unwrap().position, Position(2));
}

#[test]
fn request_expires_after_its_timestamp_unless_it_is_a_duplicate() {
    let sign_expiring = |number, time| {
        let content = TestConsortium::build_content(number, b"");
        CONSORTIUM.sign_request(0, &RequestContent { expires_at: Timestamp(time), ..content })
    };
    let requests = [sign_expiring(1, 999), sign_expiring(1, 1000), sign_expiring(1, 999)];
    let block = Chain::new().commit_requests(&requests);
    assert_eq!(block.get_header().timestamp, Timestamp(1000));
    assert_eq!(block.entries, requests[1..2]);
    assert_eq!(get_reasons(&block), [SkipReason::Expired, SkipReason::Duplicate(Position(0))]);
}

#[test]
fn after_needs_an_earlier_entry_of_the_same_client_in_the_same_chain() {
    let mut chain = Chain::new();
    chain.commit_requests(&[sign_record(0, 1)]);
    chain.build_block(&chain.get_head(), &[sign_record(0, 9)]);
    let parent = chain.build_block(&chain.get_head(), &[sign_after(0, 2, 1)]);
    let missing =
        [sign_after(0, 4, 3), sign_after(1, 5, 1), sign_after(0, 6, 9), sign_after(0, 7, 7)];
    let recorded = [sign_after(0, 3, 2), sign_after(0, 4, 3)];
    let child = chain.build_block(&parent, &[&missing[..], &recorded].concat());
    let block = chain.commit_state(&child).remove(1);
    assert_eq!(block.entries, recorded);
    assert_eq!(get_reasons(&block), [SkipReason::AfterMissing; 4]);
}

#[test]
fn seal_is_the_last_entry_and_handover_the_first() {
    let mut chain = Chain::new();
    let block = chain.commit_draft(&chain.build_system_draft(&sign_seal(1), &[sign_record(0, 1)]));
    assert_eq!(block.entries, [sign_record(0, 1), sign_seal(1)]);
    assert_eq!(chain.get_head().mode, Mode::Optimistic { sequencer: ValidatorIndex(2) });
    let draft = chain.build_system_draft(&sign_handover(2), &[sign_record(0, 2)]);
    assert_eq!(chain.commit_draft(&draft).entries, [sign_handover(2), sign_record(0, 2)]);
    assert_eq!((chain.get_head().mode, chain.get_head().epoch), (Mode::Bft, Epoch(2)));
}

#[test]
fn invalid_system_entry_yields_no_block_and_reserves_no_id() {
    let mut chain = Chain::new();
    let validator = &CONSORTIUM.validator_keys[0];
    let sign_rejoin = |number| sign_kind(validator, EntryKind::Rejoin, number, b"");
    chain.commit_requests(&[sign_rejoin(1)]);
    let requests = [sign_record(0, 1), sign_rejoin(2)];
    let malformed_seal = sign_kind(validator, EntryKind::Seal, 3, b"malformed");
    for entry in [sign_seal(1), sign_seal(2), malformed_seal, sign_handover(4), sign_record(1, 1)] {
        assert_eq!(chain.try_build(&chain.build_system_draft(&entry, &requests)), None);
    }
    assert_eq!(chain.builder.get_built_count(), 0);
    assert_eq!(chain.commit_requests(&requests).entries, requests);
}

#[test]
fn unknown_parent_yields_no_block() {
    let mut chain = Chain::new();
    let draft = BlockDraft { parent: Digest::ZERO, ..build_draft(&chain.get_head(), &[]) };
    assert_eq!(chain.try_build(&draft), None);
}

#[test]
fn index_error_is_not_absence() {
    struct FailingIndex;
    impl RequestIndex for FailingIndex {
        fn find_entries(&self, _: &[IdQuery]) -> io::Result<Vec<IdEntries>> {
            Err(io::Error::other("unreadable"))
        }

        fn find_stream(&self, _: &StreamId) -> io::Result<Option<StreamState>> {
            Err(io::Error::other("unreadable"))
        }

        fn find_link_hash(&self, _: RequestId, _: Position) -> io::Result<[u8; 8]> {
            Err(io::Error::other("unreadable"))
        }
    }
    let mut chain = Chain::new();
    let draft = build_draft(&chain.get_head(), &[sign_record(0, 1)]);
    assert!(chain.builder.build(&draft, &FailingIndex).is_err());
    assert_eq!(chain.commit_draft(&draft).entries.len(), 1);
}

#[test]
fn import_keeps_descendants_and_the_skipped_requests() {
    let requests = [sign_record(0, 1), sign_record(0, 1)];
    let mut fetched = (*Chain::new().commit_requests(&requests)).clone();
    fetched.skipped.clear();
    let fetched = Arc::new(fetched);

    let mut chain = Chain::new();
    let first = chain.build_block(&chain.get_head(), &requests);
    let second = chain.build_block(&first, &[sign_record(0, 2)]);
    chain.build_block(&chain.get_head(), &[sign_record(0, 3)]);
    let imported = chain.builder.import_block(fetched.clone()).unwrap();
    chain.index.insert_block(&imported);
    assert_eq!((imported.skipped.len(), chain.builder.get_built_count()), (1, 1));
    assert!(chain.builder.import_block(fetched).is_err());
    let third = chain.build_block(&second, &[1, 2, 3].map(|number| sign_record(0, number)));
    assert_eq!(chain.commit_state(&third)[1].entries, [sign_record(0, 3)]);
}

proptest! {
    #[test]
    fn random_forks_and_commits_deduplicate_like_a_list(
        steps in vec((any::<Index>(), any::<bool>(), vec(0..40u128, 0..5)), 1..60),
    ) {
        let mut chain = Chain::new();
        // Each usable parent, with the hashes of its chain and the ids that the chain records.
        let mut parents = vec![(chain.get_head(), Vec::new(), Vec::new())];
        for (index, is_commit, numbers) in steps {
            let (parent, mut hashes, mut recorded) = index.get(&parents).clone();
            let requests: Vec<_> = numbers.iter().map(|&number| sign_record(0, number)).collect();
            let state = chain.build_block(&parent, &requests);
            for number in numbers {
                if !recorded.contains(&number) {
                    recorded.push(number);
                }
            }
            prop_assert_eq!(state.header.entry_count, recorded.len() as u64);
            hashes.push(state.head);
            parents.push((state, hashes, recorded));
            if is_commit {
                let head = parents[index.index(parents.len()) / 2].0.clone();
                if !chain.commit_state(&head).is_empty() {
                    parents.retain(|(_, hashes, _)| hashes.contains(&head.head));
                }
            }
        }
    }
}
