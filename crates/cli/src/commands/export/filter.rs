//! The options with which `export` and `subscribe` select entries.

use std::ops::Range;

use anyhow::{Result, ensure};
use kiravale_client::SubscriptionFilter;
use kiravale_client::record_file::parse_kind;
use kiravale_types::{EntryKind, Timestamp};

#[derive(clap::Args)]
pub struct FilterArguments {
    /// Only entries from this ledger time on, such as 2027-01-31T09:00:00+01:00, or 2027-01-31 for 00:00 UTC
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    pub since: Option<Timestamp>,
    /// Only entries before this ledger time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    pub until: Option<Timestamp>,
    /// Only records of this kind: letter_of_credit, shipment_handoff or payment_release. Repeatable
    #[arg(long, value_parser = parse_kind)]
    kind: Vec<EntryKind>,
    /// Only records that a client of this member signed. Repeatable
    #[arg(long, value_name = "NAME")]
    member: Vec<String>,
}

impl FilterArguments {
    pub fn build_filter(&self) -> SubscriptionFilter {
        SubscriptionFilter { kinds: self.kind.clone(), members: self.member.clone() }
    }

    pub fn get_times(&self) -> Result<Range<Timestamp>> {
        let times = self.since.unwrap_or(Timestamp(0))..self.until.unwrap_or(Timestamp(u64::MAX));
        ensure!(
            self.since.is_none() || !times.is_empty(),
            "--until must be later than --since: it is excluded, and a date means 00:00 UTC"
        );
        Ok(times)
    }
}

/// A time of day needs an offset, because members lie in many time zones.
fn parse_time(text: &str) -> Result<Timestamp, String> {
    let text = text.trim();
    let time = text.parse().or_else(|_| format!("{text}T00:00Z").parse::<jiff::Timestamp>());
    let expected = "expected a date such as 2027-01-31, or a time with an offset such as \
                    2027-01-31T09:00:00Z or 2027-01-31T09:00:00+01:00";
    let nanoseconds = u128::try_from(time.or(Err(expected))?.as_nanosecond()).unwrap_or(0);
    // Both bounds separate the timestamps below them from the others, so they round up.
    Ok(Timestamp(nanoseconds.div_ceil(1_000_000) as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_is_a_date_or_has_an_offset() {
        for (text, expected_ms) in [
            ("1970-01-02", Some(86_400_000)),
            (" 1970-01-01t01:00:01+01:00 ", Some(1000)),
            ("1970-01-01 00:01z", Some(60_000)),
            ("1970-01-01T00:00:00.0011Z", Some(2)),
            ("1969-01-01", Some(0)),
            ("1970-01-01T09:00:00", None),
            ("01/02/2027", None),
            ("2027-02-30", None),
            ("", None),
        ] {
            assert_eq!(parse_time(text).ok(), expected_ms.map(Timestamp), "{text:?}");
        }
    }
}
