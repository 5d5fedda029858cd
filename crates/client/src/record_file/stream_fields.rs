//! The fields with which a row updates streams.

use crate::{StreamUpdate, Writers};

/// One update as four fields, or several as `streams`.
pub(super) struct StreamFields {
    pub stream: Option<String>,
    pub expected_version: Option<u64>,
    pub may_create: Option<bool>,
    pub writers: Option<Writers>,
    pub streams: Option<Vec<StreamUpdate>>,
}

impl StreamFields {
    /// Parses the CSV cells of the fields, in their order. A blank cell has no value.
    pub fn parse_cells(cells: [Option<String>; 5]) -> Result<Self, String> {
        let [stream, version, may_create, writers, streams] =
            cells.map(|cell| cell.filter(|text| !text.trim().is_empty()));
        let parse_version = |text: String| {
            text.trim().parse().map_err(|_| format!("expected_version {text:?} is not a number"))
        };
        let parse_flag = |text: String| match text.trim().to_ascii_lowercase().as_str() {
            "true" | "1" => Ok(true),
            "false" | "0" => Ok(false),
            _ => Err(format!("may_create is {text:?}, expected true or false")),
        };
        let parse_streams = |text: String| {
            serde_json::from_str(&text).map_err(|error| format!("streams is not valid: {error}"))
        };
        Ok(Self {
            stream,
            expected_version: version.map(parse_version).transpose()?,
            may_create: may_create.map(parse_flag).transpose()?,
            writers: writers.and_then(|text| text.parse().ok()),
            streams: streams.map(parse_streams).transpose()?,
        })
    }

    /// Returns the updates in order of name, so that their order changes no derived id.
    pub fn into_updates(self) -> Result<Vec<StreamUpdate>, String> {
        let Self { stream, expected_version, may_create, writers, streams } = self;
        let may_create = may_create.unwrap_or(false);
        let mut updates = streams.unwrap_or_default();
        match stream {
            Some(name) => {
                updates.push(StreamUpdate { name, expected_version, may_create, writers })
            }
            None if expected_version.is_none() && !may_create && writers.is_none() => {}
            None => return Err("expected_version, may_create and writers need a stream".into()),
        }
        updates.sort_by(|first, second| first.name.cmp(&second.name));
        Ok(updates)
    }
}
