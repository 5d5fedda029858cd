//! Opens the import, and finds the rows that are already recorded.

use anyhow::{Context, Result};
use kiravale_client::record_file::Import;
use kiravale_types::RequestId;

use super::input::{CheckedFile, RowId};
use super::lookup::Lookup;
use super::signer::RunSigner;
use crate::commands::connection::Connection;

pub struct RowStates {
    opening_row: Option<OpeningRow>,
    /// By row index. A concurrent run may have recorded further rows.
    pub states: Vec<RowState>,
}

/// What the ledger has for a row's id.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RowState {
    Absent,
    Recorded,
    Rejected,
}

struct OpeningRow {
    derived_id: RequestId,
    recorded_id: RequestId,
    /// Whether this run has recorded it.
    is_new: bool,
}

impl RowStates {
    /// Fails, and records nothing, if the import id of `file` belongs to other rows.
    pub async fn open_import(
        connection: &Connection,
        signer: &RunSigner,
        file: &CheckedFile,
    ) -> Result<Self> {
        let opening_row = match &file.import {
            Some(import) => Some(submit_opening_row(connection, signer, import).await?),
            None => None,
        };
        let get_known_state = |row: &RowId| match &opening_row {
            Some(opening_row) if row.request_id == opening_row.derived_id => {
                Some(RowState::Recorded)
            }
            Some(opening_row) if row.has_derived_id && opening_row.is_new => Some(RowState::Absent),
            _ => None,
        };
        let unknown_rows = file.rows.iter().filter(|row| get_known_state(row).is_none());
        let request_ids = Vec::from_iter(unknown_rows.map(|row| row.request_id));
        let mut results = look_up_rows(connection, &request_ids).await?.into_iter();
        let states =
            file.rows.iter().filter_map(|row| get_known_state(row).or_else(|| results.next()));
        Ok(Self { states: states.collect(), opening_row })
    }

    /// Returns the id under which the row with `row_id` is recorded.
    pub fn get_request_id(&self, row_id: RequestId) -> RequestId {
        let opening_row = self.opening_row.as_ref().filter(|row| row.derived_id == row_id);
        opening_row.map_or(row_id, |row| row.recorded_id)
    }
}

pub async fn look_up_rows(
    connection: &Connection,
    request_ids: &[RequestId],
) -> Result<Vec<RowState>> {
    let entry_states =
        Lookup::new(connection).with_rejections().find_recorded_ids(request_ids).await?;
    let entry_ids = request_ids.iter().zip(&entry_states).filter(|it| *it.1).map(|it| *it.0);
    let mut record_states =
        Lookup::new(connection).find_recorded_ids(&Vec::from_iter(entry_ids)).await?.into_iter();
    let states = entry_states.into_iter().map(|has_entry| match has_entry {
        false => RowState::Absent,
        true if record_states.next() == Some(true) => RowState::Recorded,
        true => RowState::Rejected,
    });
    Ok(states.collect())
}

async fn submit_opening_row(
    connection: &Connection,
    signer: &RunSigner,
    import: &Import,
) -> Result<OpeningRow> {
    let (client, name) = (&connection.client, import.get_id().as_str());
    let outcome = connection.limit_wait(import.submit_opening_record(client)).await;
    let certificate = outcome.and_then(|outcome| Ok(outcome?)).with_context(|| {
        format!(
            "the first record of import {name:?} has no certificate; repeating the command with \
             the same --import-id records no row twice"
        )
    })?;
    let (request, position) = (&certificate.entry.request, certificate.entry.position);
    let derived_id = import
        .match_opening_record(request)
        .or_else(|| import.match_encrypted_marker(client, request));
    if derived_id.is_none() {
        client.get_consortium().decrypt_payload(request, client.get_encryption_keys()).with_context(|| format!(
 "import {name:?} began at position {position}, and nothing more was recorded. To finish it, \
                 also pass the --encryption-key that the member had then"))?;
    }
    let derived_id = derived_id.with_context(|| {
        format!(
            "import id {name:?} belongs to other rows, which begin at position {position}, so \
             nothing was recorded. To finish that import, submit its original rows. Submit only \
             further events with another --import-id, because it records every row without a \
             request_id again"
        )
    })?;
    let is_new = signer.has_signature(&request.get_signature());
    Ok(OpeningRow { derived_id, recorded_id: request.get_key().request_id, is_new })
}
