//! Archives and checkpoints, which an auditor may get from anyone.

use kiravale_types::archive::{ArchiveHeader, ArchiveReader, append_entry};
use kiravale_types::checkpoint::{Checkpoint, Prefix};
use kiravale_types::{CommitCertificate, Position};

use crate::Target;
use crate::samples::{self, CONSORTIUM};

pub struct ArchiveTarget;
pub struct CheckpointTarget;

/// Returns the certificates of positions 1 to 3.
fn read_certificates() -> [CommitCertificate; 3] {
    let (ledger, _directory) = samples::create_ledger(5);
    let (reader, head) = (ledger.get_reader(), ledger.get_head().unwrap());
    [1, 2, 3].map(|position| reader.read_certificate(Position(position), &head).unwrap().unwrap())
}

impl Target for ArchiveTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        let certificates = read_certificates();
        let [first, _, last] = certificates.clone();
        let mut bytes = ArchiveHeader { set_changes: Vec::new(), first, last }.encode_file_start();
        certificates.iter().for_each(|it| append_entry(&it.entry, &mut bytes));
        vec![bytes]
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        let is_valid = ArchiveReader::open(input, &CONSORTIUM.committee)
            .and_then(|archive| archive.verify_entries(|_, _| {}))
            .is_ok();
        assert!(!is_valid || self.build_seeds() == [input], "an edited archive verifies");
        is_valid
    }
}

impl Target for CheckpointTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        let checkpoint = Prefix::new(&read_certificates()[0]).build_checkpoint();
        vec![checkpoint.format_note(&[]).into()]
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        let parse = |text: &str| Checkpoint::parse_note(text, CONSORTIUM.committee.get_ledger_id());
        let Ok(checkpoint) = parse(&String::from_utf8_lossy(input)) else { return false };
        assert_eq!(parse(&checkpoint.format_text()).unwrap(), checkpoint);
        true
    }
}
