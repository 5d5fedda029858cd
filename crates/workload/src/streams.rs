//! The `[streams]` table, and the stream update of each request.

use anyhow::{Result, ensure};
use kiravale_types::stream::{EnvelopeUpdate, StreamKey, WriterSet};
use kiravale_types::{Digest, MemberId, PublicKey, RequestKey, StreamVersion};
use serde::Deserialize;

use crate::{Arrival, Percent};

/// The race of each of 14 consecutive requests, which have one kind of update.
const RACE_NUMBERS: [u8; 14] = [0, 0, 1, 1, 1, 2, 2, 2, 2, 3, 3, 3, 3, 3];

/// The shares of the requests that update a stream. The others are plain.
#[derive(Debug, Default, Clone, Copy, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Streams {
    /// Requests that append to their member's stream for their trade, which is hot if the trade is.
    pub append_percent: Percent,
    /// Requests that create a stream of their member.
    pub create_percent: Percent,
    /// Requests of which two to five consecutive ones compete to create one stream without an owner.
    pub race_percent: Percent,
    /// The number of members that have clients.
    #[serde(skip)]
    pub member_count: u32,
}

impl Streams {
    /// Returns whether any request has an update.
    pub fn is_enabled(&self) -> bool {
        self.sum_percentages() > 0.0
    }

    /// Returns the update of request `index`, which has `key`.
    pub fn generate_update(
        &self,
        ledger_id: &Digest,
        seed: u64,
        (index, arrival): (usize, &Arrival),
        key: &RequestKey,
    ) -> Option<EnvelopeUpdate> {
        let group = (index / RACE_NUMBERS.len()) as u64;
        let digest = Digest::hash_value("stream share", &(seed, group));
        let percentile = f64::from(u16::from_le_bytes([digest.0[0], digest.0[1]])) / 655.36;
        let member = arrival.client % self.member_count;
        if percentile < self.race_percent.0 {
            let name = format!("race-{seed}-{group}-{}", RACE_NUMBERS[index % RACE_NUMBERS.len()]);
            let stream = StreamKey::derive(ledger_id, None, &name);
            Some(stream.build_update(key, Some(StreamVersion(0)), Some(WriterSet::Nobody)))
        } else if percentile < self.race_percent.0 + self.create_percent.0 {
            let name = Digest::hash_value("new stream", key);
            Some(build_owned_update(member, name, Some(StreamVersion(0))))
        } else {
            (percentile < self.sum_percentages())
                .then(|| Self::build_append(member, u64::from(arrival.trade_rank)))
        }
    }

    /// Returns an update of the stream that `member` has for the trade `trade_rank`, which creates it if needed.
    pub fn build_append(member: u32, trade_rank: u64) -> EnvelopeUpdate {
        build_owned_update(member, Digest::hash_value("trade stream", &trade_rank), None)
    }

    pub(crate) fn validate(&self) -> Result<()> {
        let sum = self.sum_percentages();
        ensure!(sum <= 100.0, "the percentages of `streams` total {sum}, expected at most 100");
        Ok(())
    }

    fn sum_percentages(&self) -> f64 {
        self.append_percent.0 + self.create_percent.0 + self.race_percent.0
    }
}

/// An owned stream needs no name proof, so any bytes serve as its key.
fn build_owned_update(
    member: u32,
    name: Digest,
    expected_version: Option<StreamVersion>,
) -> EnvelopeUpdate {
    let (owner, name_key) = (Some(MemberId(member as u16)), PublicKey(name.0));
    let may_create = expected_version.is_none();
    EnvelopeUpdate {
        owner,
        name_key,
        expected_version,
        may_create,
        next_writers: None,
        name_proof: None,
    }
}
