//! A filtered stream of entries. The entries that do not match arrive as envelopes under the same
//! proof, so one validator suffices and cannot leave out a match.

mod times;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use kiravale_proto::{MAX_FILTER_CLIENT_COUNT, PayloadFilter};
use kiravale_types::governance::Registry;
use kiravale_types::receipt::SearchQuery;
use kiravale_types::stream::StreamError;
use kiravale_types::{
    Committee, Digest, Entry, EntryKind, MemberId, Position, PublicKey, Role, Timestamp,
};
use tokio::task::JoinSet;

use crate::reads::Reader;
use crate::{Client, EntryRange, Error};

/// Which entries a subscription delivers. An entry must match both lists; an empty one matches all.
#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct SubscriptionFilter {
    /// The kinds.
    pub kinds: Vec<EntryKind>,
    /// The names of members. An entry matches if one of their client keys signed it, whenever that
    /// key was registered.
    pub members: Vec<String>,
}

/// The next entries of a subscription.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SubscriptionUpdate {
    /// The verified entries that match, in order. There may be none.
    pub entries: Vec<Entry>,
    /// Where to resume once they are processed.
    pub next_position: Position,
}

struct Subscription {
    reader: Arc<Reader>,
    members: Vec<String>,
    ledger_id: Digest,
    /// With `members`, the registry at `next_position`.
    registry: Registry,
    filter: PayloadFilter,
    start: Position,
    times: Range<Timestamp>,
    /// The first position after `times`, once a head shows it.
    end: Option<Position>,
    /// See [`Reader::request_heads_after`].
    head_requests: JoinSet<()>,
    /// With `members` it begins below `start` if the ledger is shorter, so that no registration is missed.
    next_position: Position,
    /// `None` until the stream is opened with the current `filter`.
    ranges: Option<BoxStream<'static, Result<EntryRange, Error>>>,
}

impl Client {
    /// Streams the entries from `start` that match `filter`, exactly once and in order, and changes
    /// validators like [`Client::follow`]. It ends only after an error.
    pub fn subscribe(
        &self,
        start: Position,
        filter: SubscriptionFilter,
    ) -> BoxStream<'static, Result<SubscriptionUpdate, Error>> {
        self.subscribe_between(start, filter, Timestamp(0)..Timestamp(u64::MAX))
    }

    /// Like [`Client::subscribe`], for the entries whose timestamps lie in `times`. It finds the first
    /// by bisection, and ends once a certified head proves that no other can follow.
    pub fn subscribe_between(
        &self,
        start: Position,
        filter: SubscriptionFilter,
        times: Range<Timestamp>,
    ) -> BoxStream<'static, Result<SubscriptionUpdate, Error>> {
        self.open_subscription(start, filter, times, None)
    }

    /// Like [`Client::subscribe_between`], for the records of streams that the member `writer` may write
    /// before or after that record. So it includes the record that takes a stream away from `writer`.
    pub fn subscribe_to_streams(
        &self,
        start: Position,
        filter: SubscriptionFilter,
        times: Range<Timestamp>,
        writer: &str,
    ) -> BoxStream<'static, Result<SubscriptionUpdate, Error>> {
        let (client, name) = (self.clone(), Box::<str>::from(writer));
        let opening = async move {
            let find_id = |committee: &Committee| {
                committee
                    .find_member_id(&name)
                    .ok_or_else(|| StreamError::UnknownWriter(name.clone()))
            };
            let writer = client.resolve_member_names(find_id).await?;
            Ok(client.open_subscription(start, filter, times, Some(writer)))
        };
        opening.try_flatten_stream().boxed()
    }

    fn open_subscription(
        &self,
        start: Position,
        filter: SubscriptionFilter,
        times: Range<Timestamp>,
        stream_writer: Option<MemberId>,
    ) -> BoxStream<'static, Result<SubscriptionUpdate, Error>> {
        let reader = self.get_reader().clone();
        let opening = async move {
            // An unknown member may be a new one.
            let open = || {
                Subscription::open(
                    reader.clone(),
                    start,
                    filter.clone(),
                    times.clone(),
                    stream_writer,
                )
                .map(Ok)
            };
            reader.confirm_absence(open, |it| matches!(it, Err(Error::Filter(_)))).await?
        };
        let opening = opening.map_ok(|subscription| {
            stream::try_unfold(subscription, |mut subscription| async move {
                if subscription.end.is_some_and(|end| end <= subscription.next_position) {
                    return Ok(None);
                }
                Ok(Some((subscription.receive_update().await?, subscription)))
            })
        });
        opening.try_flatten_stream().boxed()
    }
}

impl Subscription {
    async fn open(
        reader: Arc<Reader>,
        mut start: Position,
        filter: SubscriptionFilter,
        times: Range<Timestamp>,
        stream_writer: Option<MemberId>,
    ) -> Result<Self, Error> {
        if times.start > Timestamp(0) {
            // An old head only leaves more entries to skip.
            let head = reader.read_range(Position(0), 0).await?.head;
            let end = Position(head.map_or(0, |head| head.header.entry_count));
            start = reader.find_position(times.start, start..end).await?;
        }
        let committee = reader.pool.identity.consortium.get_committee().clone();
        let mut subscription = Self {
            reader: reader.clone(),
            members: filter.members,
            ledger_id: *committee.get_ledger_id(),
            registry: Registry::clone(committee.get_genesis_registry()),
            filter: PayloadFilter { kinds: filter.kinds, clients: None, stream_writer },
            start,
            times: times.clone(),
            end: None,
            head_requests: JoinSet::new(),
            next_position: start,
            ranges: None,
        };
        if times.end < Timestamp(u64::MAX) {
            subscription.head_requests.spawn(reader.clone().request_heads_after(times.end));
        }
        if subscription.members.is_empty() {
            return Ok(subscription);
        }
        // The registry at `start` gives the keys, and the current one shows a misspelled name.
        let mut pages = reader.search_ledger(SearchQuery::Governance, Position(0), None);
        let (mut current, mut end) = (subscription.registry.clone(), Position(0));
        while let Some(page) = pages.try_next().await? {
            for entry in page.entries.iter().map(|certificate| &certificate.entry) {
                current.replay_entry(entry, subscription.ledger_id);
                if entry.position < start {
                    subscription.registry.replay_entry(entry, subscription.ledger_id);
                }
            }
            end = page.end;
        }
        let is_known =
            |name: &&String| current.get_members().iter().any(|it| it.validator.name == **name);
        if let Some(name) = subscription.members.iter().find(|name| !is_known(name)) {
            return Err(Error::Filter(format!("no member has the name {name:?}")));
        }
        subscription.next_position = start.min(end);
        subscription.update_clients();
        Ok(subscription)
    }

    async fn receive_update(&mut self) -> Result<SubscriptionUpdate, Error> {
        let (reader, start) = (&self.reader, self.next_position);
        let ranges = self.ranges.get_or_insert_with(|| {
            reader.clone().follow(Some(start), Arc::new(build_request_filter(&self.filter)))
        });
        let range = ranges.next().await.expect("a follower ends only after an error")?;
        if let Some(head) = range.head.filter(|head| head.header.timestamp >= self.times.end)
            && self.end.is_none()
        {
            self.head_requests.abort_all();
            let positions = start..Position(head.header.entry_count);
            self.end = Some(reader.find_position(self.times.end, positions).await?);
        }
        let range_end = range.proof.map_or(start, |proof| proof.end);
        let end = self.end.map_or(range_end, |end| end.min(range_end));
        self.next_position = end;
        let mut entries = Vec::new();
        for entry in range.entries.into_iter().take_while(|entry| entry.position < end) {
            let position = entry.position;
            let changes_registry =
                !self.members.is_empty() && self.registry.replay_entry(&entry, self.ledger_id);
            if position >= self.start
                && self.times.contains(&entry.timestamp)
                && self.filter.matches(&entry.request)
            {
                entries.push(entry);
            }
            // The rest of the range lacks the payloads of a new key.
            if changes_registry && self.update_clients() {
                (self.next_position, self.ranges) = (position.next(), None);
                break;
            }
        }
        Ok(SubscriptionUpdate { entries, next_position: self.next_position.max(self.start) })
    }

    /// Sets the filter to the members' client keys, and returns whether that changed it.
    fn update_clients(&mut self) -> bool {
        let members = self.registry.get_members().iter();
        let members = members.filter(|member| self.members.contains(&member.validator.name));
        let indexes: Vec<_> = members.filter_map(|member| member.index).collect();
        let is_selected =
            |role| matches!(role, Role::Client { member } if indexes.contains(&member));
        let keys: BTreeSet<PublicKey> = self
            .registry
            .iter_roles()
            .filter_map(|(key, role)| is_selected(role).then_some(key))
            .collect();
        self.filter.clients.replace(keys) != self.filter.clients
    }
}

/// Validators refuse a longer list of keys. Without one they send more payloads, which
/// [`Subscription::receive_update`] omits.
fn build_request_filter(filter: &PayloadFilter) -> PayloadFilter {
    let clients = filter.clients.clone().filter(|keys| keys.len() <= MAX_FILTER_CLIENT_COUNT);
    PayloadFilter { kinds: filter.kinds.clone(), clients, ..*filter }
}

#[cfg(test)]
mod tests {
    use kiravale_proto::v1;

    use super::*;

    #[test]
    fn validators_accept_the_filter_of_any_number_of_keys() {
        for key_count in [MAX_FILTER_CLIENT_COUNT, MAX_FILTER_CLIENT_COUNT + 1] {
            let build_key =
                |index: usize| PublicKey(index.to_le_bytes().repeat(4).try_into().unwrap());
            let clients = Some((0..key_count).map(build_key).collect());
            let filter = PayloadFilter {
                kinds: vec![EntryKind::PaymentRelease],
                clients,
                stream_writer: None,
            };
            let message = v1::PayloadFilter::from(&build_request_filter(&filter));
            let clients = filter.clients.filter(|_| key_count == MAX_FILTER_CLIENT_COUNT);
            assert_eq!(
                PayloadFilter::try_from(&message).unwrap(),
                PayloadFilter { clients, ..filter }
            );
        }
    }
}
