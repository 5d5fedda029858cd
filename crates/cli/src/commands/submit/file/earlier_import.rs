//! Refuses a new import of rows that a release before 0.4.0 may have recorded from the same file.

use std::convert::identity;

use anyhow::{Context, Result};
use kiravale_client::record_file::{EarlierImport, Import, RowError};

use super::input::{Input, RowErrors, read_rows};
use super::lookup::Lookup;
use crate::commands::connection::Connection;

const ADVICE: &str = "a release before 0.4.0 has recorded rows of this file, which an import would record \
    again. Give each row a request_id: that of its record, which `kiravale export` also lists, or a new one \
    if it is a further event";

pub async fn check_earlier_import(
    connection: &Connection,
    file: &Input,
    import: &Import,
) -> Result<()> {
    let lookup = Lookup::new(connection);
    // An import that has begun must be finished, whatever it repeats.
    if lookup.find_recorded_ids(&[import.get_id().derive_opening_id()]).await? == [true] {
        return Ok(());
    }
    let mut earlier = EarlierImport::default();
    for row in read_rows(file)? {
        earlier.add_row(&row?);
    }
    let origins = lookup.find_records(&earlier.list_row_ids(), identity).await?;
    let scoped_states = lookup.find_recorded_ids(&earlier.list_scoped_ids(&origins)).await?;
    let mut errors = RowErrors::default();
    for row in earlier.list_recorded_rows(&origins, &scoped_states) {
        let origin = if row.is_of_other_file { ", which another file recorded" } else { "" };
        let message = format!(
            "the row is identical to the record with request_id {}{origin}",
            row.request_id
        );
        errors.push_error(&RowError { line_number: row.line_number, message });
    }
    errors.into_result().context(ADVICE)
}
