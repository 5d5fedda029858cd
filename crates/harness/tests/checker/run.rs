//! Builds the history and the ledgers of a small run, for tests to corrupt.

use std::sync::Arc;

use kiravale_harness::checker::{Promise, Verdict, check_histories};
use kiravale_harness::history::{
    AuditorRead, BlockSource, FaultClass, FaultInterval, Flag, History, Inclusion, LedgerLog,
    LoggedBlock, Outcome, Purpose, RequestSummary, Submission, Time, combine_checksums,
    compute_entry_checksum,
};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::merkle::Frontier;
use kiravale_types::{Entry, Header, Position, Request, Timestamp, ValidatorIndex};
use tempfile::TempDir;

pub const VALIDATOR_COUNT: usize = 4;

/// A run of four validators. Each block holds one entry, so position = height - 1.
pub struct TestRun {
    pub consortium: TestConsortium,
    pub history: History,
    pub ledgers: [Vec<LoggedBlock>; VALIDATOR_COUNT],
    directory: TempDir,
}

pub fn convert_seconds(seconds: f64) -> Time {
    Time((seconds * 1e6) as u64)
}

impl TestRun {
    /// Returns a run in which request `i`, for `i` below 3, is sent at second `i` and certified at
    /// position `i` half a second later.
    pub fn new() -> Self {
        let consortium = TestConsortium::new(VALIDATOR_COUNT, VALIDATOR_COUNT + 1);
        let mut history = History::new(consortium.genesis.clone(), Time(0));
        history.ended_at = convert_seconds(200.0);
        let directory = TempDir::new().unwrap();
        let mut run = Self { consortium, history, ledgers: Default::default(), directory };
        for number in 0..3 {
            run.commit_new_request(number, number as f64, number as f64 + 0.5);
        }
        run
    }

    pub fn sign_request(&self, number: u128, payload: &[u8]) -> Request {
        self.consortium.sign_request(0, &TestConsortium::build_content(number, payload))
    }

    pub fn get_entry(&self, position: usize) -> Entry {
        self.ledgers[0][position].clone().into_entries().next().unwrap()
    }

    /// Returns the blocks that record `requests`.
    pub fn build_ledger(&self, requests: impl IntoIterator<Item = Request>) -> Vec<LoggedBlock> {
        let mut header = Header::new_genesis(&self.consortium.committee);
        let mut frontier = Frontier::default();
        let build_block = |request| {
            let (height, timestamp) = (header.height.next(), Timestamp(1000));
            frontier.append_leaf(Entry::hash_leaf(height, timestamp, &request), |_, _| {});
            let (parent, tree_root) = (header.compute_hash(), frontier.compute_root());
            header =
                Header { height, timestamp, parent, tree_root, entry_count: height.0, ..header };
            LoggedBlock { header, requests: vec![request] }
        };
        requests.into_iter().map(build_block).collect()
    }

    /// Appends `request` to every ledger, and returns what its certificate states.
    pub fn append_entry(&mut self, request: &Request) -> Inclusion {
        let requests = self.ledgers[0].iter().map(|block| block.requests[0].clone());
        let ledger = self.build_ledger(requests.chain([request.clone()]));
        let (position, header) = (ledger.len() - 1, ledger.last().unwrap().header);
        self.ledgers.fill(ledger);
        self.history.heads.push(Arc::new(self.consortium.certify_header(header)));
        self.get_inclusion(position)
    }

    pub fn get_inclusion(&self, position: usize) -> Inclusion {
        let (entry, header) = (self.get_entry(position), self.ledgers[0][position].header);
        let (leaf_hash, head) = (entry.compute_leaf_hash(), header.compute_hash());
        Inclusion { position: entry.position, leaf_hash, head }
    }

    pub fn add_submission(
        &mut self,
        request: &Request,
        purpose: Purpose,
        (sent_at_s, completed_at_s): (f64, f64),
        outcome: Outcome,
    ) {
        self.history.submissions.push(Submission {
            purpose,
            request: Some(RequestSummary::new(request)),
            scheduled_at: convert_seconds(sent_at_s),
            sent_at: convert_seconds(sent_at_s),
            completed_at: convert_seconds(completed_at_s),
            outcome,
            raw: None,
        });
    }

    pub fn commit_request(&mut self, request: &Request, purpose: Purpose, times_s: (f64, f64)) {
        let outcome = Outcome::Certified(self.append_entry(request));
        self.add_submission(request, purpose, times_s, outcome);
    }

    pub fn commit_new_request(&mut self, number: u128, sent_at_s: f64, completed_at_s: f64) {
        let request = self.sign_request(number, b"record");
        self.commit_request(&request, Purpose::Original, (sent_at_s, completed_at_s));
    }

    pub fn add_read(&mut self, entries: &[Entry], completed_at_s: f64) {
        self.history.reads.push(AuditorRead {
            auditor: 0,
            completed_at: convert_seconds(completed_at_s),
            start: entries.first().map_or(Position(0), |entry| entry.position),
            entry_count: entries.len() as u64,
            checksum: combine_checksums(entries.iter().map(compute_entry_checksum)),
            head: None,
        });
    }

    pub fn add_fault(
        &mut self,
        class: FaultClass,
        validators: &[u16],
        start_s: f64,
        end_s: Option<f64>,
    ) {
        self.history.faults.push(FaultInterval {
            kind: "test".to_owned(),
            class,
            validators: validators.iter().copied().map(ValidatorIndex).collect(),
            started_at: convert_seconds(start_s),
            ended_at: end_s.map(convert_seconds),
            added_delay_ms: None,
        });
    }

    /// Adds a fault that slows `validators` from time 0 on.
    pub fn add_slowdown(&mut self, validators: &[u16], added_delay_ms: u32) {
        self.add_fault(FaultClass::Benign, validators, 0.0, Some(1000.0));
        self.history.faults.last_mut().unwrap().added_delay_ms = Some(added_delay_ms);
    }

    /// Records that each of `observers` flagged validator 3.
    pub fn add_flags(&mut self, observers: &[u16], raised_at_s: f64, cleared_at_s: Option<f64>) {
        self.history.flags.extend(observers.iter().map(|&observer| Flag {
            validator: ValidatorIndex(3),
            observer: ValidatorIndex(observer),
            raised_at: convert_seconds(raised_at_s),
            cleared_at: cleared_at_s.map(convert_seconds),
        }));
    }

    /// Stores the ledgers, and returns the history with their scans.
    pub fn build_history(&self) -> History {
        let mut history = self.history.clone();
        for (validator, blocks) in self.consortium.committee.iter_validators().zip(&self.ledgers) {
            let path = self.directory.path().join(validator.to_string());
            let lines = blocks.iter().map(|block| serde_json::to_string(block).unwrap() + "\n");
            std::fs::write(&path, lines.collect::<String>()).unwrap();
            let source = BlockSource::BlockFile(path);
            history.ledgers.push(LedgerLog::scan_source(
                validator,
                source,
                &self.consortium.committee,
            ));
        }
        history
    }

    /// Asserts that exactly the `expected` promises are broken.
    #[track_caller]
    pub fn assert_violations(&self, expected: &[Promise]) -> Verdict {
        assert_violations(&[self.build_history()], expected)
    }
}

#[track_caller]
pub fn assert_violations(histories: &[History], expected: &[Promise]) -> Verdict {
    let verdict = check_histories(histories).unwrap();
    let promises: Vec<_> = verdict.violations.iter().map(|violation| violation.promise).collect();
    assert_eq!(promises, expected, "{verdict:#?}");
    verdict
}
