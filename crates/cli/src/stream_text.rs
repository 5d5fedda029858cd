//! The presentation of an entry's stream updates. The ledger holds ids, and no stream's name.

use kiravale_types::stream::Writers;
use kiravale_types::{Committee, Entry};

/// Returns one line for each stream that `entry` changes, or the line of its rejection.
pub fn describe_streams(entry: &Entry, committee: &Committee) -> Vec<String> {
    let changes = entry.request.iter_stream_states(entry.position).map(|(id, state)| {
        let writers = Writers::describe_set(&state.writers, committee);
        format!("{id}: version {}, writers {writers}", state.version)
    });
    let rejection = entry.request.get_rejection().and_then(|rejection| {
        let update = entry.request.iter_updates().nth(rejection.update_index.into())?;
        let id = update.compute_stream_id(committee.get_ledger_id());
        Some(format!("{id}: rejected: {}", describe_rejection(entry, committee)?))
    });
    changes.chain(rejection).collect()
}

/// Returns the cause and the winner, if `entry` is a rejection.
pub fn describe_rejection(entry: &Entry, committee: &Committee) -> Option<String> {
    let rejection = entry.request.get_rejection()?;
    let winner = rejection.last_writer.map(|id| format!(" by {}", committee.format_member(id)));
    Some(format!("{rejection}{}", winner.unwrap_or_default()))
}
