//! R7.

use kiravale_ledger::{BlockBuilder, LedgerBlock, MemoryIndex, SkipReason};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::governance::{GovernanceAction, GovernanceEntry, Proposal};
use kiravale_types::quota::{BucketId, Quota, QuotaMeter, StorageUsage};
use kiravale_types::{BlockDraft, EntryKind, Header, Position, Request, RequestContent, Timestamp};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::support::{CONSORTIUM, build_draft};

const DAY_MS: u64 = 24 * 3600 * 1000;

/// One validator builds each block, and another imports it.
struct Chain {
    builder: BlockBuilder,
    importer: BlockBuilder,
    index: MemoryIndex,
}

impl Chain {
    fn new() -> Self {
        let [builder, importer] = [(); 2].map(|()| BlockBuilder::new(CONSORTIUM.committee.clone()));
        Self { builder, importer, index: MemoryIndex::default() }
    }

    fn commit_requests(
        &mut self,
        requests: &[Request],
        time_ms: u64,
    ) -> std::sync::Arc<LedgerBlock> {
        let draft = build_draft(self.builder.get_chain_state(), requests);
        self.commit_draft(&BlockDraft { timestamp: Timestamp(time_ms), ..draft })
    }

    fn commit_draft(&mut self, draft: &BlockDraft) -> std::sync::Arc<LedgerBlock> {
        let state = self.builder.build(draft, &self.index).unwrap().unwrap();
        let block = self.builder.commit(&state.header).unwrap().remove(0);
        self.index.insert_block(&block);
        self.importer.import_block(block.clone()).unwrap();
        assert_eq!(*self.importer.get_chain_state(), state);
        block
    }

    fn set_quota(&mut self, quota: Quota) {
        let Header { entry_count: position, timestamp, .. } = self.builder.get_chain_state().header;
        let action = GovernanceAction::SetQuota { member: None, quota };
        let approval = GovernanceEntry::Approve(Proposal::compute_id(Position(position), &action));
        let entries = [GovernanceEntry::Propose(action), approval.clone(), approval];
        let requests = (CONSORTIUM.governance_keys.iter().zip(&entries))
            .map(|(key, entry)| CONSORTIUM.sign_governance_entry(key, position.into(), entry));
        assert_eq!(self.commit_requests(&Vec::from_iter(requests), timestamp.0).entries.len(), 3);
    }
}

fn sign_payload(client_index: usize, number: u128, byte_count: usize) -> Request {
    CONSORTIUM
        .sign_request(client_index, &TestConsortium::build_content(number, &vec![0; byte_count]))
}

#[test]
fn a_quota_of_zero_refuses_records_but_not_governance() {
    let mut chain = Chain::new();
    chain.set_quota(Quota { capacity_bytes: 0, refill_bytes_per_day: 0 });
    let block = chain.commit_requests(&[sign_payload(0, 1, 0)], 0);
    assert_eq!(block.skipped[0].reason, SkipReason::QuotaExhausted);
    chain.set_quota(Quota { capacity_bytes: 1, refill_bytes_per_day: u64::MAX });
    let block = chain.commit_requests(&[sign_payload(0, 1, 0), sign_payload(0, 1, 0)], 9);
    assert_eq!(block.skipped[0].reason, SkipReason::Duplicate(Position(6)));
}

#[test]
fn a_lower_rate_takes_no_earlier_refill_back() {
    let mut chain = Chain::new();
    chain.commit_requests(&[sign_payload(0, 1, 5000)], 1);
    chain.commit_requests(&[sign_payload(1, 2, 0)], DAY_MS);
    chain.set_quota(Quota { capacity_bytes: 1000, refill_bytes_per_day: 0 });
    assert_eq!(chain.commit_requests(&[sign_payload(0, 3, 5000)], DAY_MS).entries.len(), 1);
    assert_eq!(chain.commit_requests(&[sign_payload(0, 4, 0)], 9 * DAY_MS).entries.len(), 0);
}

#[test]
fn rejoins_exhaust_a_bucket_that_no_other_entry_uses() {
    let (committee, key) = (&CONSORTIUM.committee, &CONSORTIUM.validator_keys[0]);
    let content =
        RequestContent { kind: EntryKind::Rejoin, ..TestConsortium::build_content(1, b"") };
    let rejoin = Request::sign(*committee.get_ledger_id(), key, &content).unwrap();
    let cancellation = CONSORTIUM.sign_governance_entry(
        &CONSORTIUM.governance_keys[0],
        1,
        &GovernanceEntry::Cancel,
    );
    let state = Chain::new().builder.get_chain_state().clone();
    let buckets = [&rejoin, &cancellation, &sign_payload(0, 1, 0)].map(|request| {
        let member = state.registry.find_client_member(&request.get_client());
        BucketId::find_bucket(request, member, &state.registry).unwrap()
    });
    let mut meter = QuotaMeter::new(&state, Timestamp(0));
    (0..=100_000_000 / rejoin.as_bytes().len())
        .for_each(|_| meter.charge_entry(buckets[0], &rejoin));
    assert_eq!(buckets.map(|id| meter.is_exhausted(id)), [true, false, false]);
}

#[test]
fn a_block_of_an_earlier_release_is_not_charged() {
    let mut chain = Chain::new();
    let draft = build_draft(chain.builder.get_chain_state(), &[sign_payload(0, 1, 10)]);
    let state = chain.builder.build(&draft, &chain.index).unwrap().unwrap();
    assert_ne!(state.storage_usage, StorageUsage::default());
    let header = Header { inputs_digest: draft.inputs.compute_earlier_digest(), ..state.header };
    let block =
        chain.commit_draft(&BlockDraft { voted_hash: Some(header.compute_hash()), ..draft });
    assert_eq!(*block.get_header(), header);
    assert_eq!(chain.builder.get_chain_state().storage_usage, StorageUsage::default());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(40))]

    #[test]
    fn each_member_records_exactly_while_its_own_bucket_has_tokens(
        capacity_bytes in 1..6000_i64,
        bytes_per_ms in 0..4_i64,
        blocks in vec((0..900_i64, vec((0..2_usize, 0..1500_usize), 1..8)), 1..10),
    ) {
        let (mut chain, mut tokens, mut time_ms) = (Chain::new(), [capacity_bytes; 2], 0);
        let refill_bytes_per_day = bytes_per_ms as u64 * DAY_MS;
        chain.set_quota(Quota { capacity_bytes: capacity_bytes as u64, refill_bytes_per_day });
        let mut numbers = 1..;
        for (elapsed_ms, records) in blocks {
            time_ms += elapsed_ms as u64;
            tokens = tokens.map(|count| capacity_bytes.min(count + elapsed_ms * bytes_per_ms));
            let (mut requests, mut expected) = (Vec::new(), Vec::new());
            for ((client_index, byte_count), number) in records.into_iter().zip(&mut numbers) {
                let request = sign_payload(client_index, number, byte_count);
                if tokens[client_index] > 0 {
                    tokens[client_index] -= request.as_bytes().len() as i64;
                    expected.push(request.clone());
                }
                requests.push(request);
            }
            prop_assert_eq!(&chain.commit_requests(&requests, time_ms).entries, &expected);
        }
    }
}
