//! Checks before the first submission that every unrecorded row can be encrypted.

use std::collections::BTreeSet;

use anyhow::Result;
use kiravale_client::Error;

use super::input::{CheckedFile, Input, read_rows};
use super::lookup::Lookup;
use crate::commands::connection::Connection;

/// A recorded row may name a recipient that has since been removed.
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
    let states = Lookup::new(connection).find_recorded_ids(&request_ids).await?;
    let mut names = BTreeSet::new();
    for (row, _) in read_rows(file)?.zip(states).filter(|(_, is_recorded)| !is_recorded) {
        names.extend(row?.record.recipients.into_iter().flatten());
    }
    Ok(connection.limit_wait(client.check_recipients(&Vec::from_iter(names))).await??)
}
