//! R6, and the stream state on disk.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use kiravale_ledger::{Ledger, LedgerBlock, LedgerOptions, RequestIndex, SkipReason};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::governance::{GovernanceAction, GovernanceEntry, Proposal};
use kiravale_types::stream::{StreamCondition, StreamGrant, StreamKey, StreamUpdate, Writers};
use kiravale_types::{
    Batch, BatchHeader, EntryKind, MemberId, Position, Request, RequestContent, RequestId,
    StreamVersion,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::*;

/// The version, last position, last writer and writers of each stream, by name.
#[derive(Default)]
pub struct Model {
    streams: HashMap<String, (u64, Position, MemberId, Writers)>,
    reasons: Vec<StreamCondition>,
    request_count: u128,
}

fn sign_updates(client_index: usize, number: u128, updates: &[StreamUpdate]) -> Request {
    CONSORTIUM.sign_updates(client_index, &TestConsortium::build_content(number, b"data"), updates)
}

fn resolve_name(name: &str) -> StreamKey {
    StreamKey::resolve_name(name, &CONSORTIUM.committee).unwrap()
}

fn commit_requests(test: &mut TestLedger, requests: &[Request]) -> Arc<LedgerBlock> {
    let draft = build_draft(&test.ledger.get_chain_state(), requests);
    let state = test.ledger.build(&draft).unwrap().unwrap();
    test.blocks.extend(test.ledger.commit(&certify_state(&state)).unwrap());
    test.blocks.last().unwrap().clone()
}

impl Model {
    fn draw_request(&mut self, random: &mut StdRng) -> (usize, Vec<StreamUpdate>, Request) {
        let count = random.random_range(1..=2);
        let names = HashSet::<String>::from_iter((0..count).map(|_| {
            let owner = ["", "@member-0/"][random.random_range(0..2)];
            format!("{owner}{}", random.random_range(0..5 + self.request_count / 8))
        }));
        let mut updates = Vec::from_iter(names.into_iter().map(StreamUpdate::new));
        updates.sort_by_key(|update| resolve_name(&update.name).get_id());
        for update in &mut updates {
            let version = self.streams.get(&update.name).map_or(0, |stream| stream.0);
            update.expected_version =
                [None, None, Some(version), Some(version), Some(1)][random.random_range(0..5)];
            update.may_create = random.random_bool(0.7);
            update.writers = match random.random_range(0..12) {
                0 => Some(Writers::Nobody),
                1..5 => Some(Writers::Anyone),
                5 => Some(Writers::from_names(["member-1", "member-0"])),
                6 => Some(Writers::from_names(["member-0", "member-2", "member-1"])),
                _ => None,
            };
        }
        self.request_count += 1;
        let client_index = random.random_range(0..CLIENT_COUNT);
        let request = sign_updates(client_index, self.request_count, &updates);
        (client_index, updates, request)
    }

    fn find_failure(&self, member: &String, update: &StreamUpdate) -> Option<StreamCondition> {
        let stream = self.streams.get(&update.name);
        if update.expected_version.is_some_and(|it| it != stream.map_or(0, |stream| stream.0)) {
            return Some(StreamCondition::Version);
        }
        let Some((.., writers)) = stream else {
            if update.expected_version.is_none() && !update.may_create {
                return Some(StreamCondition::Version);
            }
            let is_foreign = update.name.starts_with('@') && member != "member-0";
            return is_foreign.then_some(StreamCondition::Owner);
        };
        let is_change =
            ![None, Some(writers), Some(&Writers::Nobody)].contains(&update.writers.as_ref());
        let is_allowed = match writers {
            Writers::Members(names) if is_change => names[0] == *member,
            Writers::Members(names) => names.contains(member),
            writers => *writers == Writers::Anyone,
        };
        (!is_allowed).then_some(StreamCondition::Writer)
    }

    /// Returns the index of the first update that fails, the reason, and the stream's last position.
    fn apply_updates(
        &mut self,
        client_index: usize,
        updates: &[StreamUpdate],
        position: Position,
    ) -> Option<(u8, StreamCondition, Option<Position>)> {
        let (member, id) = (format!("member-{client_index}"), MemberId(client_index as u16));
        for (index, update) in (0..).zip(updates) {
            if let Some(reason) = self.find_failure(&member, update) {
                self.reasons.push(reason);
                return Some((index, reason, self.streams.get(&update.name).map(|it| it.1)));
            }
        }
        for update in updates {
            let created = (0, position, id, Writers::from_names([&member]));
            let (version, _, _, writers) = self.streams.remove(&update.name).unwrap_or(created);
            let writers = update.writers.clone().unwrap_or(writers);
            self.streams.insert(update.name.clone(), (version + 1, position, id, writers));
        }
        None
    }

    /// Commits blocks in chains of three. Each has an abandoned sibling, and a commit is appended only
    /// after the next chain is built.
    pub fn commit_chains(&mut self, test: &mut TestLedger, seed: u64, chain_count: usize) {
        let (random, first_index) = (&mut StdRng::seed_from_u64(seed), test.blocks.len());
        let (mut expected, mut commits) =
            (Vec::new(), Vec::<kiravale_ledger::PendingCommit>::new());
        let mut state = test.ledger.get_chain_state();
        for _ in 0..chain_count {
            for _ in 0..3 {
                let sibling = [(); 2].map(|()| self.draw_request(random).2);
                test.ledger.build(&build_draft(&state, &sibling)).unwrap().unwrap();
                let requests =
                    Vec::from_iter((state.header.entry_count..).take(4).map(|position| {
                        let (client_index, updates, request) = self.draw_request(random);
                        expected.push(self.apply_updates(
                            client_index,
                            &updates,
                            Position(position),
                        ));
                        request
                    }));
                state = test.ledger.build(&build_draft(&state, &requests)).unwrap().unwrap();
            }
            test.blocks.extend(commits.drain(..).flat_map(|it| it.append_blocks().unwrap().blocks));
            commits.extend(test.ledger.start_commit(&certify_state(&state)).unwrap());
        }
        test.blocks.extend(commits.drain(..).flat_map(|it| it.append_blocks().unwrap().blocks));
        let entries = test.blocks[first_index..].iter().flat_map(|block| &block.entries);
        let outcomes = entries.map(|entry| {
            entry.get_rejection().map(|it| (it.update_index, it.reason, it.last_position))
        });
        assert_eq!(Vec::from_iter(outcomes), expected, "seed {seed}");
    }

    /// Fails if a look-up fails, and panics if it is wrong.
    pub fn compare_states(&self, ledger: &Ledger) -> std::io::Result<()> {
        let reader = ledger.get_reader();
        for (name, expected) in &self.streams {
            let state = reader.find_stream(&resolve_name(name).get_id())?.unwrap();
            let writers = Writers::describe_set(&state.writers, &CONSORTIUM.committee);
            assert_eq!(
                (state.version.0, state.last_position, state.last_writer, writers),
                *expected
            );
        }
        assert_eq!(reader.find_stream(&resolve_name("absent").get_id())?, None);
        Ok(())
    }
}

#[test]
fn outcomes_follow_the_model_across_forks_merges_restarts_and_imports() {
    for seed in 0..3 {
        let (mut model, mut test) = (Model::default(), TestLedger::new(0));
        for round in 0..3 {
            model.commit_chains(&mut test, 3 * seed + round, 25);
            model.compare_states(&test.ledger).unwrap();
            test = test.reopen_ledger();
        }
        let reasons = [StreamCondition::Version, StreamCondition::Writer, StreamCondition::Owner];
        assert!(reasons.iter().all(|reason| model.reasons.contains(reason)));
        assert_contents(&test.ledger, &test.blocks);
        let mut follower = TestLedger::new(0);
        while follower.ledger.get_head() != test.ledger.get_head() {
            let offset = follower.ledger.get_reader().get_byte_count();
            follower.ledger.import_range(fetch_range(&test, offset, 30_000)).unwrap();
        }
        model.compare_states(&follower.ledger).unwrap();
        model.commit_chains(&mut follower, 100 + seed, 3);
    }
}

/// The blocks alone are too short for a checkpoint, both when they commit and in the rebuild.
#[test]
fn many_streams_cause_a_checkpoint_in_commits_and_in_a_rebuild() {
    let build_options =
        |checkpoint_interval_bytes| LedgerOptions { checkpoint_interval_bytes, ..build_options() };
    let mut test = TestLedger::with_options(0, build_options(70_000));
    let sign_request = |number: u128| {
        let names = (0..8).map(|index| format!("{number}-{index}"));
        let mut updates =
            Vec::from_iter(names.map(|name| StreamUpdate::new(name).with_may_create()));
        updates.sort_by_key(|update| resolve_name(&update.name).get_id());
        sign_updates(0, number, &updates)
    };
    for requests in Vec::from_iter((1..=40).map(sign_request)).chunks(10) {
        commit_requests(&mut test, requests);
    }
    assert!(test.ledger.get_reader().get_byte_count() < 70_000);
    let (directory, _) = test.close_ledger();
    let has_stream_run = || {
        let paths = list_files(directory.path());
        paths.iter().any(|path| path.extension().is_some_and(|it| it == "streams"))
    };
    let has_run_after_commits = has_stream_run();
    fs::remove_dir_all(directory.path().join("index")).unwrap();
    drop(open_ledger(directory.path(), build_options(14_000)));
    assert_eq!((has_run_after_commits, has_stream_run()), (true, true));
}

#[test]
fn an_edited_deleted_or_older_file_changes_no_state() {
    let (mut model, mut test) = (Model::default(), TestLedger::new(0));
    model.commit_chains(&mut test, 0, 2);
    let (directory, blocks) = test.close_ledger();
    let older = copy_directory(&directory.path().join("index"));
    let ledger = open_ledger(directory.path(), build_options());
    let mut test = TestLedger { ledger, directory, blocks };
    model.commit_chains(&mut test, 1, 3);
    let (directory, _) = test.close_ledger();
    let mut runs = list_files(directory.path());
    runs.retain(|path| path.extension().is_some_and(|it| it == "streams"));
    runs.sort();
    assert!(runs.len() >= 2);
    let name = runs[0].file_name().unwrap().to_str().unwrap();
    assert!(kiravale_ledger::DirectoryKind::Index.has_file_name(name));
    let open_edited_copy = |edit: &dyn Fn(PathBuf)| {
        let (copy, options) = (copy_directory(directory.path()), build_options());
        edit(copy.path().to_owned());
        if model.compare_states(&open_ledger(copy.path(), options.clone())).is_err() {
            model.compare_states(&open_ledger(copy.path(), options.clone())).unwrap();
        }
        options.damage_log.take_record()
    };
    for extension in ["streams", "filter"] {
        let [oldest, newest] = [0, runs.len() - 1].map(|it| runs[it].with_extension(extension));
        let edits: [&dyn Fn(PathBuf); 3] = [
            &|root| flip_byte(&root.join(&newest), 40),
            &|root| fs::remove_file(root.join(&newest)).unwrap(),
            &|root| _ = fs::copy(root.join(&oldest), root.join(&newest)).unwrap(),
        ];
        for (index, edit) in edits.into_iter().enumerate() {
            assert!(open_edited_copy(edit).is_some(), "edit {index} of {newest:?} is not reported");
        }
    }
    // An older checkpoint with its own runs is true, and the later blocks are replayed.
    open_edited_copy(&|root| {
        for path in list_files(older.path()) {
            fs::copy(older.path().join(&path), root.join("index").join(path)).unwrap();
        }
    });
}

#[test]
fn a_rejection_is_final_and_satisfies_no_after_or_link() {
    let update = [StreamUpdate::new("invoice").with_expected_version(1)];
    let rejected = sign_updates(0, 1, &update);
    let id = rejected.get_key().request_id;
    let sign_successor = |after| {
        let content =
            RequestContent { after: Some(after), ..TestConsortium::build_content(2, b"") };
        CONSORTIUM.sign_request(0, &content).add_hint(id)
    };
    let afters = [id, rejected.compute_link(), RequestId::new_rejection_link()];
    let creation = sign_updates(0, 3, &[StreamUpdate::new("invoice").with_may_create()]);
    let requests =
        [&[rejected.clone(), creation, rejected], &afters.map(sign_successor)[..]].concat();
    let mut test = TestLedger::new(0);
    // The rejection is in the same block, then in the memtable, and then in a run.
    for block_count in [0, 40, 0] {
        let block = commit_requests(&mut test, &requests);
        let reasons = Vec::from_iter(block.skipped.iter().map(|skipped| skipped.reason));
        let missing = SkipReason::AfterMissing;
        assert!(reasons.ends_with(&[
            SkipReason::Duplicate(Position(0)),
            missing,
            missing,
            missing
        ]));
        test.commit_blocks(block_count);
    }
    let kinds = Vec::from_iter(test.blocks[0].entries.iter().map(Request::get_kind));
    assert_eq!(kinds, [EntryKind::Rejection, EntryKind::LetterOfCredit]);
}

#[test]
fn each_lane_wins_half_of_its_races_against_any_other() {
    let (mut test, mut win_counts) = (TestLedger::new(0), [[0; 3]; 3]);
    for number in 0..12 {
        let mut draft = build_draft(&test.ledger.get_chain_state(), &[]);
        let header = draft.batches[0].to_statement().body.header;
        let update = [StreamUpdate::new(number.to_string()).with_may_create()];
        let requests = [0, 1, 2].map(|index| sign_updates(index, number, &update));
        draft.batches = Vec::from_iter((0..3).map(|index| {
            let header = BatchHeader { owner: MemberId(index as u16), ..header };
            let (committee, key) = (&CONSORTIUM.committee, &CONSORTIUM.validator_keys[index]);
            let batch =
                Batch::sign(header, &requests[index..=index], committee.get_ledger_id(), key);
            Batch::parse(batch.get_packed_bytes().clone()).unwrap().bind_to_set(committee).unwrap()
        }));
        draft.inputs.tips = draft.batches.iter().map(|batch| *batch.get_id()).collect();
        let state = test.ledger.build(&draft).unwrap().unwrap();
        let block = test.ledger.commit(&certify_state(&state)).unwrap().remove(0);
        let find_lane = |entry: &Request| {
            requests.iter().position(|it| it.to_envelope() == entry.to_envelope()).unwrap()
        };
        for (first, second) in [(0, 1), (0, 2), (1, 2)] {
            win_counts[find_lane(&block.entries[first])][find_lane(&block.entries[second])] += 1;
        }
    }
    assert_eq!(win_counts, [[0, 6, 6], [6, 0, 6], [6, 6, 0]]);
}

#[test]
fn a_quorum_reassigns_a_stream_once() {
    for expected_version in [None, Some(StreamVersion(1))] {
        assert_eq!(
            attempt_updates_after_grant(expected_version),
            [false, false, false, true, false, true]
        );
    }
    assert_eq!(
        attempt_updates_after_grant(Some(StreamVersion(2))),
        [true, false, false, false, true, false]
    );
}

/// Returns which updates are recorded. The old writer makes version 1 while the proposal is open.
fn attempt_updates_after_grant(expected_version: Option<StreamVersion>) -> Vec<bool> {
    let writers = Writers::from_names(["member-1"]);
    let grant = StreamGrant {
        expected_version,
        writers: writers.resolve_names(&CONSORTIUM.committee).unwrap(),
    };
    let action =
        GovernanceAction::ReassignStream { stream_id: resolve_name("title").get_id(), grant };
    let approval = GovernanceEntry::Approve(Proposal::compute_id(Position(0), &action));
    let sign_entry = |index: usize, entry| {
        CONSORTIUM.sign_governance_entry(&CONSORTIUM.governance_keys[index], 0, entry)
    };
    let (append, claim) = (
        [StreamUpdate::new("title").with_may_create()],
        [StreamUpdate::new("title").with_writers(writers)],
    );
    let (mut test, proposal) = (TestLedger::new(0), GovernanceEntry::Propose(action));
    let requests = [
        sign_entry(0, &proposal),
        sign_updates(0, 1, &append),
        sign_entry(1, &approval),
        sign_updates(1, 2, &claim),
        sign_entry(2, &approval),
    ];
    assert_eq!(commit_requests(&mut test, &requests).entries[3].get_kind(), EntryKind::Rejection);
    test.commit_blocks(30);
    test = test.reopen_ledger();
    let attempts =
        [(0, &append), (2, &claim), (1, &append), (1, &claim), (0, &append), (1, &append)];
    let requests =
        (3..).zip(attempts).map(|(number, (client, it))| sign_updates(client, number, it));
    let block = commit_requests(&mut test, &Vec::from_iter(requests));
    Vec::from_iter(block.entries.iter().map(|it| it.get_rejection().is_none()))
}
