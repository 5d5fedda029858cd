//! Records outside the vote log that it has votes which every earlier copy of it lacks.

use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{io, thread};

use kiravale_ledger::{DamageLog, Disk};
use kiravale_types::Digest;

use crate::DataDirectory;
use crate::storage::directory_guard::DirectoryGuard;
use crate::storage::last_vote_log::{is_last_vote_elsewhere, record_vote, record_vote_with_token};
use crate::storage::run_counter::reserve_token;
use crate::storage::storage_secret::SecretFile;

/// The least time between two advances of the run counter in the background. After a crash, a snapshot from
/// this long before the last vote may be undetected.
const ADVANCE_INTERVAL: Duration = Duration::from_secs(5);

/// Serves one opening of the vote log.
pub(crate) struct VoteRecorder {
    disk: Disk,
    guard: Arc<DirectoryGuard>,
    secret_file: Arc<SecretFile>,
    damage_log: DamageLog,
    ledger_id: Digest,
}

impl VoteRecorder {
    pub fn new(directory: &DataDirectory, disk: Disk, damage_log: DamageLog) -> Self {
        let (guard, secret_file) = (directory.guard.clone(), directory.secret_file.clone());
        let ledger_id = directory.genesis.compute_ledger_id();
        Self { disk, guard, secret_file, damage_log, ledger_id }
    }

    /// Runs `run_log`, which must call its argument after each sync from that of its first vote on, and send
    /// no vote after an error. Only the first call waits for the disk. The later ones advance the run counter
    /// in the background, and the last of them has done so when this function returns.
    pub fn record_votes(
        &self,
        run_log: impl FnOnce(&mut dyn FnMut() -> io::Result<()>) -> io::Result<()>,
    ) -> io::Result<()> {
        let (sync_sender, syncs) = mpsc::sync_channel(1);
        let (stop_sender, stop) = mpsc::channel::<()>();
        let advance_after_syncs = move || {
            for () in syncs {
                if let Err(error) = self.advance_counter() {
                    tracing::warn!(%error, "cannot advance the run counter");
                }
                _ = stop.recv_timeout(ADVANCE_INTERVAL);
            }
        };
        thread::scope(|scope| {
            let (_stop_sender, mut has_counter) = (stop_sender, None);
            let builder = thread::Builder::new().name("run-counter".to_owned());
            builder.spawn_scoped(scope, advance_after_syncs)?;
            run_log(&mut move || {
                match has_counter {
                    None => has_counter = Some(self.record_first_vote()?),
                    Some(true) => _ = sync_sender.try_send(()),
                    Some(false) => {}
                }
                Ok(())
            })
        })
    }

    /// Returns whether it has advanced a run counter.
    fn record_first_vote(&self) -> io::Result<bool> {
        let Self { disk, guard, secret_file, damage_log, .. } = self;
        let is_elsewhere = is_last_vote_elsewhere(guard.hint_files.get_data_path())?;
        let has_counter = self.advance_counter()?;
        let result =
            if has_counter { Ok(()) } else { record_vote(disk, &guard.hint_files, damage_log) };
        let result = match result {
            // A start would take the other directory's log for current, so this vote must not be sent.
            Err(error) if is_elsewhere => return Err(error),
            result => result.map_err(Into::into),
        };
        // No vote depends on these writes, and the next start repeats them.
        if let Err(error) = result.and_then(|()| secret_file.drop_replaced_secrets(disk)) {
            tracing::warn!(error = format!("{error:#}"), "cannot record the current vote log");
        }
        Ok(has_counter)
    }

    /// Returns `false`, and writes nothing, without a writable key directory.
    fn advance_counter(&self) -> io::Result<bool> {
        let files = &self.guard.hint_files;
        let Some(reservation) = reserve_token(files.get_data_path(), &self.ledger_id)? else {
            return Ok(false);
        };
        record_vote_with_token(&self.disk, files, &self.damage_log, reservation.token)?;
        reservation.require_token().map(|()| true)
    }
}
