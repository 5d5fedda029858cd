//! Opens a validator's vote log, and converts one of version 1 or of a replaced storage secret.

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use kiravale_consensus::{
    LogError, Record, StateRecord, create_replay_filter, decode_log, is_state_lost,
    verify_logged_message,
};
use kiravale_ledger::{
    Disk, FileSystem, Recovery, StorageKey, UnauthenticatedLog, VoteLog, VoteTracker,
    store_committee,
};
use kiravale_types::{Committee, Cut, Digest, SecretKey};

use crate::DataDirectory;
use crate::storage::data_directory::{OwnKeys, find_own_descriptor};
use crate::storage::last_vote_log::{is_last_vote_elsewhere, is_log_outdated, store_current_token};
use crate::storage::log_lock::VoteLogLock;

/// Exists once the data directory has had an authenticated log. A version-1 log is then refused.
/// It is outside the log's directory, so replacing that does not remove it.
pub(crate) const UPGRADE_FILE: &str = "vote-log-version";
/// The first byte of an encoded [`Record::Batch`].
const BATCH_TAG: u8 = 0;
const OUTDATED_LOG_REASON: &str = "the last vote was stored in another directory, of which \
    vote-log/ is no current copy; see \"A missing directory\" in docs/runbooks.md";

/// Creates the empty log that states that `key` has never voted (D4).
pub(crate) fn create_log(data_path: &Path, key: &SecretKey, ledger_id: &Digest) -> io::Result<()> {
    let path = data_path.join(DataDirectory::VOTE_LOG_DIRECTORY);
    VoteLog::create(Disk::default(), &path, &StorageKey::new(key, ledger_id))?;
    record_upgrade(&Disk::default(), data_path)
}

/// Replaces a lost log with an empty one, unless this process has opened the log for votes. The caller
/// must know that no earlier process has voted with `key`.
pub(crate) fn replace_lost_log(
    disk: &Disk,
    data_path: &Path,
    key: &StorageKey,
    lock: &VoteLogLock,
) -> io::Result<()> {
    let path = data_path.join(DataDirectory::VOTE_LOG_DIRECTORY);
    let replace_log = || {
        let (mut log, recovery) =
            VoteLog::open_with_filter(disk.clone(), &path, key, || |_: &Bytes| false)?;
        if let Recovery::Lost(reason) = recovery {
            log.rotate::<[Bytes; 0]>([])?;
            store_current_token(disk, data_path)?;
            tracing::info!(reason, "created a vote log for a key that has never voted");
        }
        Ok(())
    };
    lock.run_before_votes(replace_log).unwrap_or(Ok(()))
}

/// Opens the log of the data directory `data_path`, and returns it with
/// [`RecoveredState::records`]. A log of a later set than `committee` is an error that holds a
/// [`LogError`].
///
/// [`RecoveredState::records`]: kiravale_consensus::RecoveredState::records
pub(crate) fn recover_log(
    disk: &Disk,
    data_path: &Path,
    committee: &Committee,
    keys: &OwnKeys,
    committed_cut: &Cut,
) -> io::Result<(VoteLog, Option<Vec<Record>>)> {
    upgrade_log(disk, data_path, committee, keys)?;
    let path = data_path.join(DataDirectory::VOTE_LOG_DIRECTORY);
    let create_filter = || create_replay_filter(committee, committed_cut);
    let (mut log, recovery) =
        VoteLog::open_with_filter(disk.clone(), &path, &keys.storage, create_filter)?;
    let records = match recovery {
        Recovery::Records(payloads) => match decode_records(payloads, committee)? {
            Ok(_) if is_log_outdated(data_path)? => Err(OUTDATED_LOG_REASON.to_owned()),
            records => records,
        },
        Recovery::Lost(reason) => Err(reason),
    };
    // `is_log_outdated` must have judged the directory that `log` has read.
    disk.check_directories()?;
    if let Err(reason) = &records {
        tracing::error!(reason, "the vote log is lost; this validator must rejoin before it votes");
        log.mark_lost();
    }
    Ok((log, records.ok()))
}

/// Converts a log of version 1, and records that the data directory needs no further conversion.
/// For a log of a later set than `committee` it does neither, and fails like [`recover_log`].
pub(crate) fn upgrade_log(
    disk: &Disk,
    data_path: &Path,
    committee: &Committee,
    keys: &OwnKeys,
) -> io::Result<()> {
    // A key that no set has had has never voted, so none of its logs is out of date.
    let has_joined = find_own_descriptor(committee, &keys.secret).is_some();
    if has_joined && is_log_upgraded(data_path)? {
        return Ok(());
    }
    let path = data_path.join(DataDirectory::VOTE_LOG_DIRECTORY);
    if let Ok(UnauthenticatedLog { records: payloads, version: 1 }) =
        UnauthenticatedLog::read(disk.clone(), &path)?
    {
        let records = decode_records(payloads.clone(), committee)?;
        match records.and_then(|records| verify_signatures(records, committee, &keys.secret)) {
            Ok(_) => {
                let (mut log, _) = VoteLog::open(disk.clone(), &path, &keys.storage)?;
                log.rewrite_records(&keys.storage, payloads)?;
                tracing::warn!("converted a version-1 vote log, as expected once after an upgrade");
            }
            Err(reason) => tracing::error!(reason, "cannot convert a version-1 vote log"),
        }
    }
    if !is_log_upgraded(data_path)? {
        record_upgrade(disk, data_path)?;
    }
    Ok(())
}

/// Makes `log` report its synced votes to `tracker`.
pub(crate) fn track_votes(log: &mut VoteLog, tracker: &VoteTracker, committee: Arc<Committee>) {
    log.track_votes(tracker.clone(), move |parts| {
        let record = Record::decode(parts.concat().into(), &committee);
        matches!(record, Ok(Record::State(StateRecord::Message(it))) if it.get_vote().is_some())
    });
}

/// Returns whether the log shows that the validator has run with a vote, in `committee` or later.
pub(crate) fn has_earlier_start(
    disk: &Disk,
    data_path: &Path,
    committee: &Committee,
) -> io::Result<bool> {
    let path = data_path.join(DataDirectory::VOTE_LOG_DIRECTORY);
    let Ok(records) = read_state_records(disk, &path)? else { return Ok(false) };
    Ok(match decode_log(records, committee) {
        Ok(records) => {
            records.iter().any(|it| matches!(it, Record::State(StateRecord::Started(_))))
        }
        Err(error) => matches!(error, LogError::LaterSet(_)),
    })
}

/// Returns whether `vote-log/` holds the validator's last vote under `key`, so that no other log can need an
/// earlier secret. This is the only condition on which a replaced secret is dropped before the next vote.
///
/// It is `false` if a directory of `disk` has been replaced.
pub(crate) fn is_current_log(
    disk: &Disk,
    data_path: &Path,
    committee: &Committee,
    key: &StorageKey,
) -> io::Result<bool> {
    let path = data_path.join(DataDirectory::VOTE_LOG_DIRECTORY);
    let check_log = || {
        let Ok(records) = read_state_records(disk, &path)? else { return Ok(false) };
        let is_complete = match decode_log(records, committee) {
            Ok(records) => !is_state_lost(&records),
            Err(error) => matches!(error, LogError::LaterSet(_)),
        };
        Ok(is_complete
            && !is_last_vote_elsewhere(data_path)?
            && !VoteLog::has_other_key(disk.clone(), &path, key)?)
    };
    let result = check_log();
    if disk.check_directories().is_ok() { result } else { Ok(false) }
}

/// Returns the unauthenticated records of the log in `path` but its batches, or why it is lost.
pub(super) fn read_state_records(
    disk: &Disk,
    path: &Path,
) -> io::Result<Result<Vec<Bytes>, String>> {
    let is_state = |payload: &Bytes| payload.first() != Some(&BATCH_TAG);
    let log = UnauthenticatedLog::read_with_filter(disk.clone(), path, is_state)?;
    Ok(log.map(|log| log.records))
}

/// Returns whether the directory of the vote log holds a file of records.
pub(crate) fn has_log_file(data_path: &Path) -> bool {
    let names = Disk::default().list_files(&data_path.join(DataDirectory::VOTE_LOG_DIRECTORY));
    names.unwrap_or_default().iter().any(|name| name.ends_with(".log"))
}

pub(crate) fn is_log_upgraded(data_path: &Path) -> io::Result<bool> {
    data_path.join(UPGRADE_FILE).try_exists()
}

/// Authenticates the log with `next_key` instead of `key`. It leaves a log that `key` does not
/// authenticate as it is, so it can be repeated after a crash.
///
/// It returns the result of [`is_current_log`]. A volume that is mounted meanwhile receives no write.
pub(crate) fn replace_log_key(
    data_path: &Path,
    committee: &Committee,
    key: &StorageKey,
    next_key: &StorageKey,
    tracker: &VoteTracker,
) -> io::Result<bool> {
    let path = data_path.join(DataDirectory::VOTE_LOG_DIRECTORY);
    let disk = match Disk::default().pin_directories(&[&path]) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
        result => result?,
    };
    match rewrite_log(&disk, data_path, committee, key, next_key, tracker) {
        Err(error) if disk.check_directories().is_ok() => Err(error),
        _ => is_current_log(&disk, data_path, committee, next_key),
    }
}

/// Like [`replace_log_key`], for the secret of a key that no set has had. That key has never voted, so
/// any record under it is an editor's, and leaves the log lost.
pub(crate) fn replace_empty_log_key(
    data_path: &Path,
    key: &StorageKey,
    next_key: &StorageKey,
) -> io::Result<()> {
    let path = data_path.join(DataDirectory::VOTE_LOG_DIRECTORY);
    let disk = match Disk::default().pin_directories(&[&path]) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        result => result?,
    };
    match VoteLog::open(disk, &path, key)? {
        (mut log, Recovery::Records(records)) if records.is_empty() => {
            log.rewrite_records(next_key, records)
        }
        _ => Ok(()),
    }
}

fn rewrite_log(
    disk: &Disk,
    data_path: &Path,
    committee: &Committee,
    key: &StorageKey,
    next_key: &StorageKey,
    tracker: &VoteTracker,
) -> io::Result<()> {
    let path = data_path.join(DataDirectory::VOTE_LOG_DIRECTORY);
    // The tracker follows the votes to the new file, unless the log has lost one of them.
    let tracker =
        if tracker.has_missing_vote(&path)? { Default::default() } else { tracker.clone() };
    let empty_cut = Cut::new(committee.get_size());
    let create_filter = || create_replay_filter(committee, &empty_cut);
    match VoteLog::open_with_filter(disk.clone(), &path, key, create_filter)? {
        (mut log, Recovery::Records(payloads)) => {
            // A start without the ledger must know the set that has made `next_key` current.
            if committee.get_number() > 0 {
                store_committee(disk, &path, Arc::new(committee.clone()))?;
            }
            log.track_votes(tracker, |_| false);
            log.rewrite_records(next_key, payloads)
        }
        (_, Recovery::Lost(_)) => Ok(()),
    }
}

pub(crate) fn record_upgrade(disk: &Disk, data_path: &Path) -> io::Result<()> {
    disk.replace_file(&data_path.join(UPGRADE_FILE), b"2\n")
}

/// The inner error says why the log is lost.
fn decode_records(
    payloads: Vec<Bytes>,
    committee: &Committee,
) -> io::Result<Result<Vec<Record>, String>> {
    match decode_log(payloads, committee) {
        Err(error @ LogError::LaterSet(_)) => Err(io::Error::other(error)),
        result => Ok(result.map_err(|error| error.to_string())),
    }
}

/// The core takes a log's messages for verified, and its votes for this validator's own.
fn verify_signatures(
    records: Vec<Record>,
    committee: &Committee,
    key: &SecretKey,
) -> Result<Vec<Record>, String> {
    let own_index = committee.find_validator(&key.get_public_key());
    let invalid_index = records.iter().position(|record| {
        let Record::State(StateRecord::Message(message)) = record else { return false };
        message.get_vote().is_some_and(|vote| Some(vote.signer) != own_index)
            || !verify_logged_message(message, committee)
    });
    match invalid_index {
        Some(index) => Err(format!("record {index} of the version-1 log has a wrong signature")),
        None => Ok(records),
    }
}

#[cfg(test)]
mod tests {
    use kiravale_types::encoding::{decode, encode};
    use kiravale_types::fixtures::TestConsortium;
    use kiravale_types::{Batch, BatchHeader, Height, MemberId, Request};

    use super::*;

    const LOG_BYTES: usize = 32 << 20;
    const PAYLOAD_BYTES: usize = 128 << 10;

    fn sign_batch(
        sequence: u64,
        requests: &[Request],
        committee: &Committee,
        keys: &OwnKeys,
    ) -> Batch {
        let header = BatchHeader {
            owner: MemberId(0),
            incarnation: Default::default(),
            sequence,
            parent: Digest::ZERO,
            clearance_head: Digest::ZERO,
        };
        Batch::sign(header, requests, committee.get_ledger_id(), &keys.secret)
    }

    /// Returns a data directory whose log has `LOG_BYTES` of batches, and then `Started(7)`.
    fn create_long_log(consortium: &TestConsortium, keys: &OwnKeys) -> tempfile::TempDir {
        let (committee, directory) = (&consortium.committee, tempfile::tempdir().unwrap());
        let content = TestConsortium::build_content(0, &vec![0; PAYLOAD_BYTES]);
        let requests = [consortium.sign_request(0, &content)];
        let records = (0..(LOG_BYTES / PAYLOAD_BYTES) as u64)
            .map(|sequence| Record::Batch(sign_batch(sequence, &requests, committee, keys)))
            .chain([Record::State(StateRecord::Started(7))]);
        let path = directory.path().join(DataDirectory::VOTE_LOG_DIRECTORY);
        let mut log = VoteLog::create(Disk::default(), &path, &keys.storage).unwrap();
        log.rotate(records.map(|record| record.encode())).unwrap();
        directory
    }

    #[test]
    #[should_panic(expected = "bytes of batches in memory")]
    fn start_without_a_ledger_does_not_load_the_whole_log() {
        let consortium = TestConsortium::new(4, 1);
        let committee = &consortium.committee;
        let keys = OwnKeys::new(consortium.validator_keys[0].clone(), committee);
        let directory = create_long_log(&consortium, &keys);
        let (_, records) =
            recover_log(&Disk::default(), directory.path(), committee, &keys, &Cut::new(4))
                .unwrap();
        let loaded_bytes: usize = records.unwrap().iter().map(|it| it.encode()[1].len()).sum();
        assert!(
            loaded_bytes < LOG_BYTES,
            "the start holds {loaded_bytes} bytes of batches in memory"
        );
    }

    /// Batches outlive their set, and without the ledger no cut shows which of them have committed.
    #[test]
    #[should_panic(expected = "the rotation loaded")]
    fn key_rotation_loads_no_batch_of_a_sealed_set() {
        let consortium = TestConsortium::new(4, 1);
        let committee = consortium.change_validator_set(Height(1), &[0, 1, 2, 3]).0.committee;
        let [keys, next_keys] = [SecretKey::generate(), consortium.validator_keys[0].clone()]
            .map(|secret| OwnKeys::new(secret, &committee));
        let (directory, tracker) = (create_long_log(&consortium, &keys), VoteTracker::default());
        replace_log_key(directory.path(), &committee, &keys.storage, &next_keys.storage, &tracker)
            .unwrap();
        let (log, records) =
            recover_log(&Disk::default(), directory.path(), &committee, &next_keys, &Cut::new(4))
                .unwrap();
        assert_eq!(records.unwrap().last(), Some(&Record::State(StateRecord::Started(7))));
        // The new file holds every record that the rotation has loaded.
        let file_bytes = log.get_file_bytes() as usize;
        assert!(file_bytes < PAYLOAD_BYTES, "the rotation loaded {file_bytes} bytes");
    }

    #[test]
    fn volume_that_is_mounted_during_a_key_rotation_is_unchanged() {
        let (committee, directory) =
            (TestConsortium::new(4, 1).committee, tempfile::tempdir().unwrap());
        let [key, next_key] = [(); 2].map(|()| StorageKey::generate());
        let [path, volume_path, hidden_path] =
            ["vote-log", "volume", "hidden"].map(|name| directory.path().join(name));
        for path in [&path, &volume_path] {
            let mut log = VoteLog::create(Disk::default(), path, &key).unwrap();
            log.rotate([Record::State(StateRecord::Started(7)).encode()]).unwrap();
        }
        let disk = Disk::default().pin_directories(&[&path]).unwrap();
        std::fs::rename(&path, hidden_path).unwrap();
        std::fs::rename(volume_path, &path).unwrap();
        let tracker = VoteTracker::default();
        _ = rewrite_log(&disk, directory.path(), &committee, &key, &next_key, &tracker);
        // Only the replacement of the pinned directory distinguishes the two results.
        let is_current = |disk| is_current_log(disk, directory.path(), &committee, &key).unwrap();
        let unpinned_disk = Disk::default();
        assert!(!is_current(&disk) && is_current(&unpinned_disk));
        let (_, recovery) = VoteLog::open(Disk::default(), &path, &key).unwrap();
        assert!(matches!(recovery, Recovery::Records(records) if records.len() == 1));
    }

    #[test]
    fn log_of_a_third_secret_does_not_complete_a_key_rotation() {
        let (committee, directory) =
            (TestConsortium::new(4, 1).committee, tempfile::tempdir().unwrap());
        let [log_key, key, next_key] = [(); 3].map(|()| StorageKey::generate());
        let path = directory.path().join(DataDirectory::VOTE_LOG_DIRECTORY);
        let mut log = VoteLog::create(Disk::default(), &path, &log_key).unwrap();
        log.rotate([Record::State(StateRecord::Started(7)).encode()]).unwrap();
        drop(log);
        let replace_key = |key| {
            replace_log_key(directory.path(), &committee, key, &next_key, &Default::default())
        };
        assert!(!replace_key(&key).unwrap());
        // The second call repeats the first, as after a crash.
        assert!(replace_key(&log_key).unwrap() && replace_key(&log_key).unwrap());
    }

    #[test]
    fn key_rotation_of_a_closed_log_keeps_the_votes_of_this_process() {
        let (committee, directory) =
            (TestConsortium::new(4, 1).committee, tempfile::tempdir().unwrap());
        let ([key, next_key], tracker) =
            ([(); 2].map(|()| StorageKey::generate()), VoteTracker::default());
        let path = directory.path().join(DataDirectory::VOTE_LOG_DIRECTORY);
        let mut log = VoteLog::create(Disk::default(), &path, &key).unwrap();
        log.track_votes(tracker.clone(), |_| true);
        log.append(Record::State(StateRecord::Started(7)).encode()).unwrap();
        log.sync().unwrap();
        drop(log);
        replace_log_key(directory.path(), &committee, &key, &next_key, &tracker).unwrap();
        assert!(tracker.has_vote() && !tracker.has_missing_vote(&path).unwrap());
    }

    #[test]
    fn start_keeps_no_committed_batch_in_memory() {
        let TestConsortium { committee, validator_keys, .. } = TestConsortium::new(4, 1);
        let keys = OwnKeys::new(validator_keys[0].clone(), &committee);
        let batches = [0, 1, 2].map(|sequence| sign_batch(sequence, &[], &committee, &keys));
        let cut: Cut =
            decode(&encode(&vec![Some(*batches[1].get_id()), None, None, None])).unwrap();
        let mut records = Vec::from(batches.map(Record::Batch));
        records.push(Record::State(StateRecord::Started(7)));
        let directory = tempfile::tempdir().unwrap();
        create_log(directory.path(), &keys.secret, committee.get_ledger_id()).unwrap();
        let open_log =
            || recover_log(&Disk::default(), directory.path(), &committee, &keys, &cut).unwrap();
        open_log().0.rotate(records.iter().map(Record::encode)).unwrap();
        assert_eq!(open_log().1.unwrap(), records[2..]);
    }
}
