//! Makes all converted copies of a file agree on one form before any has rows in flight. Each submits
//! the same *opening row* alone, and the ledger records only one of them (`docs/bulk.md`).

use std::collections::HashSet;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use kiravale_client::record_file::Row;
use kiravale_client::{Client, Error};
use kiravale_types::RequestId;
use kiravale_types::limits::MAX_HINT_COUNT;

use super::super::FILE_CHANGE_MESSAGE;
use super::super::input::{Input, read_rows};
use super::super::lookup::Lookup;
use super::Matches;
use super::forms::FileForms;
use crate::commands::connection::Connection;

const MIN_POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(8);

pub struct OpeningRow {
    index: usize,
    row: Row,
    /// The ids under which other copies submit it.
    excluded_ids: [RequestId; MAX_HINT_COUNT],
}

impl Matches<'_> {
    /// Returns the first unrecorded row of the lowest trade id, which sorting by trade does not change.
    /// It skips the rows with `attempted_ids`.
    pub(super) fn choose_opening_row(
        &self,
        input: &Input,
        forms: &FileForms,
        attempted_ids: &HashSet<RequestId>,
    ) -> Result<Option<OpeningRow>> {
        let mut first: Option<(usize, Row)> = None;
        for (index, row) in read_rows(input)?.take(self.file.rows.len()).enumerate() {
            let row = row.context(FILE_CHANGE_MESSAGE)?;
            let is_lower =
                first.as_ref().is_none_or(|it| row.record.trade_id < it.1.record.trade_id);
            if is_lower
                && !self.is_recorded(index)
                && !attempted_ids.contains(&self.get_request_id(index))
            {
                ensure!(
                    self.file.hash_row(&row) == self.file.rows[index].row_hash,
                    FILE_CHANGE_MESSAGE
                );
                first = Some((index, row));
            }
        }
        let list_ids = |index| forms.list_row_ids(self.file, index);
        Ok(first.map(|(index, row)| OpeningRow { index, row, excluded_ids: list_ids(index) }))
    }

    /// Returns once the ledger shows the form of the file, or the file needs none.
    pub async fn submit_opening_row(
        &mut self,
        connection: &Connection,
        client: &Client,
        input: &Input,
    ) -> Result<()> {
        let mut attempted_ids = HashSet::new();
        while let Some(OpeningRow { index, mut row, excluded_ids }) = self.opening_row.take() {
            row.record.request_id = self.get_request_id(index);
            if !attempted_ids.insert(row.record.request_id) {
                // Its id is recorded with other text. The main pass reports that conflict.
                let forms = FileForms::read_file(input, self.file, false)?;
                self.opening_row = self.choose_opening_row(input, &forms, &attempted_ids)?;
                continue;
            }
            self.own_rows.add_labels(vec![RequestId::new_exclusion(&excluded_ids)]);
            let submission = client.submit_exclusive_row(row.record, self.file_id, &excluded_ids);
            let outcome = tokio::select! {
                outcome = connection.limit_wait(submission) => Some(outcome?),
                Ok(()) = wait_for_exclusion(connection, &excluded_ids) => None,
            };
            match outcome.map(|result| result.map(|certificate| certificate.entry.request)) {
                Some(Ok(request)) if self.file_id.has_tagged(request.get_expires_at()) => {
                    self.add_certified_row(index, &request);
                }
                Some(Ok(_) | Err(Error::Conflict(_))) | None => {
                    *self = self.repeat_lookup(connection, input).await?;
                    self.check_ambiguity()?;
                }
                Some(Err(error)) => bail!("line {}: {error}", row.line_number),
            }
        }
        Ok(())
    }
}

/// Returns once an entry has the exclusion of `request_ids`.
async fn wait_for_exclusion(connection: &Connection, request_ids: &[RequestId]) -> Result<()> {
    let (lookup, mut interval) = (Lookup::new(connection), MIN_POLL_INTERVAL);
    let after = Some(RequestId::new_exclusion(request_ids));
    loop {
        tokio::time::sleep(interval).await;
        interval = MAX_POLL_INTERVAL.min(2 * interval);
        let origins = lookup.find_origins(request_ids, lookup.get_ledger_end().await?).await?;
        if origins.iter().flatten().any(|origin| origin.after == after) {
            return Ok(());
        }
    }
}
