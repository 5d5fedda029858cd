//! Checks before the first submission that every unrecorded row can be encrypted.

use std::collections::{BTreeSet, HashSet};

use anyhow::Result;
use kiravale_client::Error;

use super::input::{CheckedFile, Input, read_rows};
use super::row_states::{RowState, look_up_rows};
use crate::commands::connection::Connection;

/// A row that has an entry, or follows a rejection in its trade, may name a recipient that has since been
/// removed.
pub async fn check_recipients(
    connection: &Connection,
    file: &Input,
    checked: &CheckedFile,
) -> Result<()> {
    let (client, names) = (&connection.client, Vec::from_iter(checked.recipients.iter().cloned()));
    match connection.limit_wait(client.check_recipients(&names)).await? {
        Err(Error::Encryption(_)) => {}
        result => return Ok(result?),
    }
    let request_ids = Vec::from_iter(checked.rows.iter().map(|row| row.request_id));
    let states = look_up_rows(connection, &request_ids).await?;
    let (mut names, mut failed_trades) = (BTreeSet::new(), HashSet::new());
    for (row, state) in read_rows(file)?.zip(states) {
        let record = row?.record;
        match state {
            RowState::Rejected => _ = failed_trades.insert(record.trade_id),
            RowState::Absent if !failed_trades.contains(&record.trade_id) => {
                names.extend(record.recipients.into_iter().flatten());
            }
            RowState::Absent | RowState::Recorded => {}
        }
    }
    Ok(connection.limit_wait(client.check_recipients(&Vec::from_iter(names))).await??)
}
