//! The vote log's files, and the core's replay of its records.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use arbitrary::Arbitrary;
use bytes::Bytes;
use kiravale_consensus::{
    Action, Config, Event, Message, Now, Parameters, Record, RecoveredState, StateRecord, Validator,
};
use kiravale_ledger::{
    FileSystem, MemoryFileSystem, Recovery, StorageKey, UnauthenticatedLog, VoteLog,
};
use kiravale_types::{
    ChainState, Digest, Epoch, Mode, Timestamp, ValidatorIndex, View, Vote, VoteKind,
};

use super::ledger::repair_checksum;
use crate::Target;
use crate::mutation::{FieldEdit, IntegerEdit, edit_field, generate_programs, parse_program};
use crate::samples::{self, CONSORTIUM, SIGNER};

const DIRECTORY: &str = "vote-log";
const FILE_NAMES: [&str; 2] = ["vote-log/000000000001.log", "vote-log/000000000002.log"];
const FILE_HEADER_BYTES: usize = 44;
const RECORD_HEADER_BYTES: usize = 28;
const MARKER_OFFSETS: std::ops::Range<usize> = 16..24;
const PARITY_SLOTS: [std::ops::Range<usize>; 2] = [4096..12288, 12288..20480];
const PAYLOAD: &[u8] = b"vote";

/// The input is the two files of a log. The checksums of their headers and parity slots are repaired.
pub struct LogFileTarget([Bytes; 2]);

/// Starts a core on edited records, which stand for damage that the checksums miss.
pub struct LogRecordTarget(Vec<Record>);

#[derive(Debug, Arbitrary)]
struct RecordChoice {
    index: u8,
    edits: [Option<FieldEdit>; 2],
    batch_edit: (u8, IntegerEdit),
}

impl LogFileTarget {
    pub fn new() -> Self {
        let file_system = MemoryFileSystem::default();
        let mut log =
            VoteLog::create(file_system.clone(), Path::new(DIRECTORY), &StorageKey::PUBLIC)
                .unwrap();
        let record = [Bytes::from_static(PAYLOAD)];
        log.append(&record).unwrap();
        log.rotate([&record]).unwrap();
        for _ in 0..2 {
            log.append(&record).and_then(|()| log.sync()).unwrap();
        }
        Self(FILE_NAMES.map(|name| file_system.read_file(Path::new(name)).unwrap()))
    }
}

impl Target for LogFileTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        vec![self.0.concat()]
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        let file_system = MemoryFileSystem::default();
        let files = <[_; 2]>::from(input.split_at(input.len().min(self.0[0].len())));
        for ((name, file), original) in FILE_NAMES.into_iter().zip(files).zip(&self.0) {
            let mut file = file.to_vec();
            let record_offsets = (FILE_HEADER_BYTES..original.len())
                .filter(|&offset| original[offset..].starts_with(&original[MARKER_OFFSETS]));
            let record_headers = record_offsets.map(|offset| offset..offset + RECORD_HEADER_BYTES);
            for range in std::iter::once(0..FILE_HEADER_BYTES).chain(record_headers) {
                if let Some(header) = file.get_mut(range.clone()) {
                    repair_checksum(header, range.start);
                }
            }
            for slot in PARITY_SLOTS {
                file.get_mut(slot).into_iter().for_each(|slot| repair_checksum(slot, 0));
            }
            file_system.write_file(Path::new(name), &file);
        }
        _ = UnauthenticatedLog::read(file_system.clone(), Path::new(DIRECTORY));
        let open_log =
            || VoteLog::open(file_system.clone(), Path::new(DIRECTORY), &StorageKey::PUBLIC);
        let Ok((mut log, recovery)) = open_log() else { return false };
        let is_intact = matches!(recovery, Recovery::Records(_));
        let mut expected = match recovery {
            Recovery::Records(records) => records,
            Recovery::Lost(_) => Vec::new(),
        };
        expected.push(Bytes::from_static(b"new"));
        log.rotate([[Bytes::from_static(b"new")]]).unwrap();
        assert_eq!(open_log().unwrap().1, Recovery::Records(expected));
        is_intact
    }
}

impl LogRecordTarget {
    pub fn new() -> Self {
        let convert_message = |message| match message {
            Message::Block(block) => Record::State(StateRecord::Block(block)),
            message => Record::from(message),
        };
        let head =
            Vote { kind: VoteKind::Finalize, epoch: Epoch(0), round: 1, digest: Digest::ZERO };
        let others = [
            Record::Batch(samples::sign_batch(0, &[samples::sign_request(0)])),
            Record::State(StateRecord::Started(1)),
            Record::State(StateRecord::StateLost),
            Record::State(StateRecord::Rejoined(Epoch(0), View(1))),
            Record::State(StateRecord::Reconstructed { slot: (Epoch(0), 1), accepted: None }),
            Record::State(StateRecord::StoredHead(head)),
        ];
        Self(samples::build_messages(3).into_iter().map(convert_message).chain(others).collect())
    }

    fn build_record(&self, choice: &RecordChoice) -> Option<Record> {
        let mut record = self.0[usize::from(choice.index) % self.0.len()].clone();
        if let Record::State(state) = &mut record {
            choice.edits.iter().flatten().for_each(|edit| edit_field(state, edit));
        }
        let mut bytes = record.encode().concat();
        if let Record::Batch(_) = record {
            choice.batch_edit.1.apply_to(&mut bytes[usize::from(choice.batch_edit.0 % 32)..]);
        }
        Record::decode(bytes.into(), &CONSORTIUM.committee).ok()
    }
}

impl Target for LogRecordTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        generate_programs(1000, 64)
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        let choices = parse_program::<RecordChoice>(input);
        let records: Vec<_> =
            choices.iter().filter_map(|choice| self.build_record(choice)).collect();
        let optimistic_modes =
            [0, 1].map(|index| Mode::Optimistic { sequencer: ValidatorIndex(index) });
        for mode in optimistic_modes.into_iter().chain([Mode::Bft]) {
            let state = ChainState { mode, ..ChainState::new_genesis(&CONSORTIUM.committee) };
            start_core(Arc::new(state), records.clone());
        }
        true
    }
}

/// Restores a core, completes D3, and lets its timers expire.
pub fn start_core(chain_state: Arc<ChainState>, records: Vec<Record>) {
    let committee = &CONSORTIUM.committee;
    let config = Config {
        committee: committee.clone(),
        own_index: SIGNER,
        key: CONSORTIUM.validator_keys[SIGNER.as_usize()].clone().into(),
        lane_quota_bytes: CONSORTIUM.genesis.lane_quota_bytes as usize,
        start_nonce: [0; 16],
        parameters: Parameters::default(),
    };
    let recovered = RecoveredState { chain_state, head: None, records: Some(records) };
    let mut now = Now { monotonic: Duration::ZERO, wall: Timestamp(1) };
    let mut validator = Validator::new(config, recovered, now);
    for _ in 0..5 {
        for peer in committee.iter_validators().filter(|&peer| peer != SIGNER) {
            let answer = Message::RecoveryAnswer {
                nonce: [0; 16],
                head: None,
                votes: Vec::new(),
                log_identity: None,
                barrier_vote: None,
            };
            validator.handle_event(Event::Message(peer, answer), now);
        }
        for action in validator.poll_actions(now) {
            let event = match action {
                Action::Sync(ticket) => Event::Synced(ticket),
                Action::VerifyBatch { batch, .. } => {
                    Event::BatchVerified { id: *batch.get_id(), is_valid: true }
                }
                _ => continue,
            };
            validator.handle_event(event, now);
        }
        validator.get_status();
        validator.request_log_rotation();
        now.monotonic += Duration::from_millis(700);
    }
}
