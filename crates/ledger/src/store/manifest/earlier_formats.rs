//! Reads the three files that ledger formats 1 to 3 have instead of a manifest.

use std::io;
use std::path::Path;

use borsh::BorshDeserialize;
use kiravale_types::Committee;
use kiravale_types::encoding::decode;

use super::tails::Tail;
use super::{Manifest, SLOT_COUNT, Statement};
use crate::checksum::{CHECKSUM_BYTES, verify_checksum};
use crate::file_system::read_from_device;
use crate::store::certificate_file::get_content_bytes;
use crate::store::certificates::{SparseFile, StoredHead};
use crate::store::layout::{self, CERTIFICATE_FILE, MANIFEST_FILE, ignore_damage};
use crate::{LedgerOptions, StorageKey};

const HEAD_FILE: &str = "head";
const DURABLE_LENGTH_FILE: &str = "durable-length";
const TAIL_COPY_FILE: &str = "tail-copy";
const TAIL_COPY_KEY_DOMAIN: &str = "kiravale/tail-copy/v2";
pub const EARLIER_FILES: [&str; 3] = [HEAD_FILE, DURABLE_LENGTH_FILE, TAIL_COPY_FILE];

/// Returns whether those files describe the ledger in `directory`. A manifest beside them is then from
/// an interrupted migration, after which an earlier release may have run.
pub fn has_earlier_format(directory: &Path) -> io::Result<bool> {
    let has_file = |name: &str| directory.join(name).exists();
    Ok(match layout::read_version(directory)? {
        Some(version) => version < 4,
        None => !has_file(MANIFEST_FILE) && EARLIER_FILES.into_iter().any(has_file),
    })
}

/// Only `tail-copy` has a MAC, so with a `key` the rest counts as authentic.
pub fn read_manifest(
    directory: &Path,
    committee: &Committee,
    key: Option<&StorageKey>,
) -> io::Result<Manifest> {
    let record_bytes = get_content_bytes(committee) + CHECKSUM_BYTES;
    let mut slots = Vec::new();
    for index in 0..SLOT_COUNT as u64 {
        let offsets = index * record_bytes as u64..(index + 1) * record_bytes as u64;
        let record = read_from_device(&directory.join(HEAD_FILE), offsets)?;
        let content = verify_checksum(&record, index).filter(|_| record.len() == record_bytes);
        slots.extend(content.map(|content| record.slice_ref(content)));
    }
    let durable_bytes = layout::read_checked_file(&directory.join(DURABLE_LENGTH_FILE))?;
    let durable_bytes = durable_bytes.and_then(|content| decode(&content).ok());
    let file = read_from_device(&directory.join(TAIL_COPY_FILE), 0..super::MAX_FILE_BYTES)?;
    let mut content = match key {
        Some(key) => {
            key.derive_key(TAIL_COPY_KEY_DOMAIN, &()).verify_mac(&file, 0).unwrap_or_default()
        }
        None => &file,
    };
    let tails = Vec::<Tail>::deserialize(&mut content).unwrap_or_default();
    let records = tails.iter().find(|tail| tail.path == CERTIFICATE_FILE);
    let record = records.and_then(|tail| tail.bytes.rchunks_exact(record_bytes).next());
    let head = match (record, durable_bytes) {
        (Some(mut record), _) => StoredHead::deserialize(&mut record).ok(),
        // Format 2 copies only the last sector of the record.
        (None, Some(length)) => ignore_damage(SparseFile::open_read_only(directory, committee))?
            .map_or(Ok(None), |file| file.iter_from(length)?.next().transpose())?
            .map(|(_, head)| head)
            .filter(|head| head.end_offset == length),
        (None, None) => None,
    };
    let head = head.filter(|head| head.is_valid(committee));
    // A sync writes `tail-copy` first, so `durable-length` may be the older of the two.
    // The new manifest authenticates the length, so it must be that of a certificate, whose
    // block can refute it later.
    let has_secret = key.is_some_and(|key| *key != StorageKey::PUBLIC);
    let durable_bytes = durable_bytes.filter(|&length| length == 0 || !has_secret);
    let durable_bytes = durable_bytes.max(head.as_ref().map(|head| head.end_offset));
    let segment_bytes = layout::read_segment_bytes(directory)?;
    let segment_bytes = segment_bytes.unwrap_or(LedgerOptions::SEGMENT_BYTES);
    let statement =
        Statement { durable_bytes, head, tails, ..Statement::new(committee, segment_bytes) };
    Ok(Manifest {
        statement: Some(statement),
        is_authentic: key.is_some(),
        slots,
        has_corrupt_slot: false,
    })
}
