//! The Byzantine behaviors `serve_false_history` and `split_view`: reads return entries that are
//! not certified history, with a receipt that matches them.

use std::fs::OpenOptions;
use std::io::Write;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use kiravale_types::receipt::{ReadReceipt, ServedContent, ServedEntry, ServedRange};
use kiravale_types::{Digest, Entry, Position, PublicKey, Request};
use parking_lot::Mutex;

use crate::common::false_history::FalseHistorySettings;

/// The shortest time between two lines of the log.
const LOG_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(in crate::api) struct FalseHistory(Mutex<State>);

#[derive(Default)]
struct State {
    settings: Option<FalseHistorySettings>,
    response_count: usize,
    logged_at: Option<Instant>,
}

impl FalseHistory {
    pub fn set_settings(&self, settings: Option<FalseHistorySettings>) {
        self.0.lock().settings = settings;
    }

    /// Alters the last entry, if it is past the divergence. It cycles through a changed payload,
    /// a changed payload with its digest recomputed, and the latter under a changed root. A
    /// timeline omits the entry instead.
    pub fn falsify(
        &self,
        caller: &PublicKey,
        mut entries: Vec<Entry>,
        mut receipt: ReadReceipt,
    ) -> (Vec<Entry>, ReadReceipt) {
        let last_position = entries.last().map(|entry| entry.position);
        let Some(variant) = self.0.lock().start_response(caller, last_position) else {
            return (entries, receipt);
        };
        if let ServedContent::Search(search) = &mut receipt.content {
            let omitted = search.entries.pop().map(|entry| entry.position);
            search.positions.retain(|&position| Some(position) != omitted);
            entries.pop();
            return (entries, receipt);
        }
        let entry = entries.last_mut().expect("it has a position");
        entry.request = alter_payload(&entry.request, variant % 3 > 0);
        match &mut receipt.content {
            ServedContent::Head | ServedContent::Search(_) => {}
            ServedContent::Entry(served) => {
                *served = ServedEntry::hash_entry(entry, served.merkle_path.clone());
            }
            ServedContent::Range(range) => {
                *range = ServedRange::hash_entries(range.start, &entries, range.proof.clone());
            }
        }
        if let (2, Some(head)) = (variant % 3, &mut receipt.head) {
            let header = &mut Arc::make_mut(head).header;
            header.tree_root = Digest::hash_bytes(&header.tree_root.0);
        }
        (entries, receipt)
    }
}

impl State {
    /// Returns the number of earlier false responses, if this one is to be false.
    fn start_response(&mut self, caller: &PublicKey, position: Option<Position>) -> Option<usize> {
        let settings = self.settings.as_ref()?;
        let is_affected = settings.readers.as_ref().is_none_or(|keys| keys.contains(caller));
        if !is_affected || position? < settings.start {
            return None;
        }
        if let Some(path) = &settings.log_path
            && self.logged_at.is_none_or(|time| time.elapsed() >= LOG_INTERVAL)
        {
            self.logged_at = Some(Instant::now());
            let now_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros();
            let file = OpenOptions::new().create(true).append(true).open(path);
            let line = format!("{now_us}\n");
            if let Err(error) = file.and_then(|mut file| file.write_all(line.as_bytes())) {
                tracing::error!(%error, "cannot log a false response");
            }
        }
        self.response_count += 1;
        Some(self.response_count - 1)
    }
}

fn alter_payload(request: &Request, recomputes_digest: bool) -> Request {
    let (mut envelope, mut payload) = (request.to_envelope(), request.get_payload().to_vec());
    match payload.first_mut() {
        Some(byte) => *byte ^= 1,
        None => payload.push(0),
    }
    envelope.payload_length = payload.len() as u32;
    if recomputes_digest {
        envelope.payload_digest = Digest::hash_bytes(&payload);
    }
    Request::assemble(&envelope, &request.get_signature(), &payload).expect("the lengths match")
}
