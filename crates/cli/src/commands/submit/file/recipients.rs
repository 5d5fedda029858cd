//! Checks before the first submission that every row that can be recorded can be encrypted.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use anyhow::Result;
use futures::{StreamExt, stream};
use kiravale_client::record_file::Row;
use kiravale_client::{Client, Error, Record, StreamUpdate};
use kiravale_types::RequestId;

use super::input::{CheckedFile, Input, read_rows};
use super::row_states::{RowState, look_up_rows};
use super::signer::RunSigner;
use crate::commands::connection::Connection;

/// The most rows whose content is compared with the ledger's at once.
const MAX_COMPARISON_COUNT: usize = 256;

/// The failures that the ledger already implies for the rows so far (`docs/streams.md`, "Pipelining").
#[derive(Default)]
struct Failures {
    /// The ids behind which every row fails.
    request_ids: HashSet<RequestId>,
    /// The rejections that an `after` names. One that is no row fails only a row without an entry.
    rejected_ids: HashSet<RequestId>,
    /// The conflicting rows without streams, behind which only an update fails.
    plain_conflict_ids: HashSet<RequestId>,
    /// Likewise, the updates that are recorded although a row that they build on is not.
    diverged_ids: HashSet<RequestId>,
    trades: HashSet<String>,
    streams: HashMap<String, LastUpdate>,
}

struct LastUpdate {
    expected_version: Option<u64>,
    has_failed: bool,
    has_failed_base: bool,
}

/// A row that has an entry, or that the ledger's entries refuse, may name a recipient that has since been
/// removed. If a key is missing, this returns the indexes of those refused rows, which must not be signed.
pub async fn check_recipients(
    connection: &Connection,
    file: &Input,
    checked: &CheckedFile,
) -> Result<HashSet<usize>> {
    let (client, names) = (&connection.client, Vec::from_iter(checked.recipients.iter().cloned()));
    match connection.limit_wait(client.check_recipients(&names)).await? {
        Err(Error::Encryption(_)) => {}
        result => return Ok(result.map(|()| HashSet::new())?),
    }
    let after_ids = Vec::from_iter(checked.predecessor_ids.iter().copied());
    let after_states = after_ids.iter().zip(look_up_rows(connection, &after_ids).await?);
    let rejected_ids = after_states.filter(|it| it.1 == RowState::Rejected).map(|it| *it.0);
    let mut failures = Failures { rejected_ids: rejected_ids.collect(), ..Failures::default() };

    let request_ids = Vec::from_iter(checked.rows.iter().map(|row| row.request_id));
    let states = look_up_rows(connection, &request_ids).await?;
    // A client keeps its refused rows, so the comparisons have one of their own.
    let signer = Arc::new(RunSigner::new(&connection.key));
    let comparer = Client::new(connection.consortium.clone(), signer, connection.config.clone())?;
    let compare_row = async |(row, state): (Result<Row, _>, RowState)| {
        let row = row?;
        let is_relevant = !row.record.streams.is_empty()
            || checked.predecessor_ids.contains(&row.record.request_id);
        let is_conflict =
            state == RowState::Recorded && is_relevant && has_conflict(&comparer, &row).await?;
        anyhow::Ok((row.record, state, is_conflict))
    };
    let rows = stream::iter(read_rows(file)?.zip(states)).map(compare_row);
    let mut rows = rows.buffered(MAX_COMPARISON_COUNT).enumerate();
    let (mut names, mut refused_indexes) = (BTreeSet::new(), HashSet::new());
    while let Some((index, row)) = connection.limit_wait(rows.next()).await? {
        let (record, state, is_conflict) = row?;
        if failures.add_row(&record, state, is_conflict) {
            refused_indexes.insert(index);
        } else if state == RowState::Absent {
            names.extend(record.recipients.into_iter().flatten());
        }
    }
    connection.limit_wait(client.check_recipients(&Vec::from_iter(names))).await??;
    Ok(refused_indexes)
}

/// The id of `row` has a record, so this records nothing.
async fn has_conflict(client: &Client, Row { record, is_text, .. }: &Row) -> Result<bool> {
    let submission = match record.streams.is_empty() {
        true => client.start_row_submission(record.clone(), true, *is_text).await?,
        false => client.start_refused_row(record.clone(), *is_text).await?,
    };
    match submission.await {
        Err(Error::Conflict(_)) => Ok(true),
        outcome => Ok(outcome.map(|_| false)?),
    }
}

impl Failures {
    /// Takes the next row, and returns whether it has no entry and is refused.
    fn add_row(&mut self, record: &Record, state: RowState, is_conflict: bool) -> bool {
        let is_update = !record.streams.is_empty();
        let has_failed_base = record.streams.iter().any(|it| self.has_failed_base(it));
        let has_failed_after = record.after.is_some_and(|id| {
            self.request_ids.contains(&id)
                || is_update
                    && (self.plain_conflict_ids.contains(&id) || self.diverged_ids.contains(&id))
                || state == RowState::Absent && self.rejected_ids.contains(&id)
        });
        let is_refused = state == RowState::Absent
            && (has_failed_base || has_failed_after || self.trades.contains(&record.trade_id));
        let is_unrecorded = is_refused || state == RowState::Rejected || is_conflict && is_update;
        if is_unrecorded {
            self.request_ids.insert(record.request_id);
        } else if is_conflict {
            self.plain_conflict_ids.insert(record.request_id);
        }
        let has_diverged = is_update && (has_failed_base || has_failed_after);
        self.diverged_ids.extend(has_diverged.then_some(record.request_id));
        let has_failed = is_unrecorded || has_diverged;
        if has_failed {
            self.trades.insert(record.trade_id.clone());
        }
        for update @ &StreamUpdate { expected_version, .. } in &record.streams {
            let has_failed_base = self.has_failed_base(update);
            let last = LastUpdate { expected_version, has_failed, has_failed_base };
            self.streams.insert(update.name.clone(), last);
        }
        is_refused
    }

    fn has_failed_base(&self, update: &StreamUpdate) -> bool {
        self.streams.get(&update.name).is_some_and(|last| match update.expected_version {
            Some(0) => false,
            Some(version) if Some(version) <= last.expected_version => last.has_failed_base,
            _ => last.has_failed,
        })
    }
}
