//! A second implementation of R6 in protocol 6, with which the history checker and the simulator replay a ledger. It
//! shares only the formats with the block builder.

use std::collections::HashMap;

use kiravale_types::stream::{
    AppliedUpdate, AppliedUpdates, EnvelopeUpdate, StreamCondition, StreamOutcome, StreamRejection,
    WriterSet,
};
use kiravale_types::{MemberId, Position, PublicKey, Request, StreamVersion};

/// The streams after the entries so far.
#[derive(Default)]
pub struct StreamModel {
    streams: HashMap<(Option<MemberId>, PublicKey), Stream>,
    /// What those entries hold.
    pub counts: StreamCounts,
}

/// The totals of a ledger's stream updates.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, serde::Serialize)]
#[allow(missing_docs)]
pub struct StreamCounts {
    pub stream_count: u64,
    pub record_count: u64,
    pub rejection_count: u64,
    /// The streams with a record that some rejection names.
    pub race_count: u64,
}

struct Stream {
    record_count: u64,
    last_position: Position,
    last_writer: MemberId,
    writers: WriterSet,
    has_race: bool,
}

impl StreamModel {
    /// Replays `entry`, which has updates and a signer of `member`. It returns the outcome that the rules
    /// give, if the entry has another.
    pub fn replay_entry(
        &mut self,
        entry: &Request,
        position: Position,
        member: MemberId,
    ) -> Result<(), StreamOutcome> {
        let expected = self.decide_updates(&Vec::from_iter(entry.iter_updates()), position, member);
        if entry.get_stream_outcome().as_ref() == Some(&expected) { Ok(()) } else { Err(expected) }
    }

    fn decide_updates(
        &mut self,
        updates: &[EnvelopeUpdate],
        position: Position,
        member: MemberId,
    ) -> StreamOutcome {
        for (update_index, update) in (0..).zip(updates) {
            let stream = self.streams.get_mut(&(update.owner, update.name_key));
            let Some(reason) = find_failure(update, stream.as_deref(), member) else { continue };
            self.counts.rejection_count += 1;
            let version = StreamVersion(stream.as_ref().map_or(0, |stream| stream.record_count));
            let winner = stream.map(|stream| {
                self.counts.race_count += u64::from(!std::mem::replace(&mut stream.has_race, true));
                (stream.last_position, stream.last_writer)
            });
            let (last_position, last_writer) = winner.unzip();
            return StreamOutcome::Rejected(StreamRejection {
                update_index,
                reason,
                version,
                last_position,
                last_writer,
            });
        }
        let effects = updates.iter().map(|update| {
            let stream = self.streams.entry((update.owner, update.name_key)).or_insert(Stream {
                record_count: 0,
                last_position: position,
                last_writer: member,
                writers: WriterSet::new_single(member),
                has_race: false,
            });
            let effect = AppliedUpdate {
                version: StreamVersion(stream.record_count + 1),
                previous_position: (stream.record_count > 0).then_some(stream.last_position),
                previous_writers: stream.writers,
            };
            stream.record_count += 1;
            (stream.last_position, stream.last_writer) = (position, member);
            stream.writers = update.next_writers.unwrap_or(stream.writers);
            effect
        });
        let updates = effects.collect();
        self.counts.record_count += 1;
        self.counts.stream_count = self.streams.len() as u64;
        StreamOutcome::Applied(AppliedUpdates { writer: member, updates })
    }
}

fn find_failure(
    update: &EnvelopeUpdate,
    stream: Option<&Stream>,
    member: MemberId,
) -> Option<StreamCondition> {
    if update.expected_version.is_some_and(|it| it.0 != stream.map_or(0, |it| it.record_count)) {
        return Some(StreamCondition::Version);
    }
    let Some(Stream { writers, .. }) = stream else {
        if update.expected_version.is_none() && !update.may_create {
            return Some(StreamCondition::Version);
        }
        return (update.owner.unwrap_or(member) != member).then_some(StreamCondition::Owner);
    };
    let is_allowed = match writers {
        WriterSet::Nobody => false,
        WriterSet::Anyone => true,
        WriterSet::Members(list) => match list.as_slice().iter().position(|&it| it == member) {
            None => false,
            Some(0) => true,
            Some(_) => {
                [None, Some(*writers), Some(WriterSet::Nobody)].contains(&update.next_writers)
            }
        },
    };
    (!is_allowed).then_some(StreamCondition::Writer)
}

#[cfg(test)]
mod tests {
    use kiravale_types::fixtures::TestConsortium;
    use kiravale_types::stream::StreamUpdate;

    use super::*;

    #[test]
    fn a_second_winner_and_an_unfounded_rejection_are_reported() {
        let (content, writer) = (TestConsortium::build_content(1, b""), MemberId(0));
        let update = StreamUpdate::new("payment").with_expected_version(0);
        let request = TestConsortium::new(4, 1).sign_updates(0, &content, &[update]);
        let updates = request.iter_updates().flat_map(|it| it.check_conditions(writer, None));
        let record = request.with_outcome(&StreamOutcome::Applied(AppliedUpdates {
            writer,
            updates: updates.collect(),
        }));
        let rejection = request.with_outcome(&StreamOutcome::Rejected(StreamRejection::new(
            0,
            StreamCondition::Version,
            None,
        )));
        assert!(StreamModel::default().replay_entry(&rejection, Position(0), writer).is_err());
        let mut model = StreamModel::default();
        let results = [0, 1].map(|it| model.replay_entry(&record, Position(it), writer).is_ok());
        assert_eq!(results, [true, false]);
    }
}
