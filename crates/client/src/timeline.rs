//! A trade's timeline. A proof shows that an entry is in the ledger, but not that none is missing,
//! so each page is the union of what f + 1 validators list. An omission becomes evidence.

mod pipeline;

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use kiravale_proto::MAX_TIMELINE_ENTRY_COUNT;
use kiravale_types::limits::MAX_TRADE_ID_BYTES;
use kiravale_types::receipt::SearchQuery;
use kiravale_types::{CommitCertificate, Position, RequestError};
use parking_lot::Mutex;

use self::pipeline::PagePipeline;
use crate::progress::record_completed_step;
use crate::read_verifier::DatedReceipt;
use crate::reads::Reader;
use crate::search_receipts::SearchReceipts;
use crate::tasks::run_in_task;
use crate::{Client, Error, ValidatorClient};

/// The entries of one trade, or a page of them.
#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct Timeline {
    /// The entries in ledger order, each with its proof.
    pub entries: Vec<CommitCertificate>,
    /// The position before which no entry is missing. A later read can start here.
    pub end: Position,
}

/// What one validator is asked for.
pub(crate) struct PageQuery {
    pub query: SearchQuery,
    pub start: Position,
    /// The default is the validator's entry count.
    pub end: Option<Position>,
    /// The validator lists these positions without their entries.
    pub known_positions: Vec<Position>,
}

/// One validator's verified answer.
pub(crate) struct PageAnswer {
    /// The entries that were not known.
    pub timeline: Timeline,
    pub receipt: DatedReceipt,
}

/// The answers for one page so far.
#[derive(Default)]
struct Page {
    entries: BTreeMap<Position, CommitCertificate>,
    end: Option<Position>,
}

impl Client {
    /// Returns every entry of `trade_id` that was certified before the call or, with `allow_stale`,
    /// that one honest validator has. Up to f validators cannot omit an entry.
    pub async fn get_timeline(&self, trade_id: &str) -> Result<Timeline, Error> {
        let append_page = async |mut timeline: Timeline, page: Timeline| {
            record_completed_step();
            timeline.entries.extend(page.entries);
            Ok(Timeline { end: page.end, ..timeline })
        };
        self.read_timeline(trade_id, Position(0)).try_fold(Timeline::default(), append_page).await
    }

    /// Streams [`Client::get_timeline`] from `start` in pages, for a trade with many entries.
    pub fn read_timeline(
        &self,
        trade_id: &str,
        start: Position,
    ) -> BoxStream<'static, Result<Timeline, Error>> {
        if trade_id.len() > MAX_TRADE_ID_BYTES {
            return stream::iter([Err(RequestError::TradeIdTooLong(trade_id.len()).into())])
                .boxed();
        }
        self.get_reader().clone().search_latest(SearchQuery::Trade(trade_id.to_owned()), start)
    }

    /// Like [`Client::read_timeline`], for the governance entries and validator-set changes.
    pub fn read_governance_entries(
        &self,
        start: Position,
    ) -> BoxStream<'static, Result<Timeline, Error>> {
        self.get_reader().clone().search_latest(SearchQuery::Governance, start)
    }
}

impl ValidatorClient {
    /// Returns the first page of `trade_id` from `start`. That it is complete is only this
    /// validator's claim.
    pub async fn get_timeline_page(
        &self,
        trade_id: &str,
        start: Position,
    ) -> Result<Timeline, Error> {
        let query = Page::default().build_query(&SearchQuery::Trade(trade_id.to_owned()), start);
        Ok(self
            .fetch_timeline(query, self.allows_stale_reads(), &SearchReceipts::default())
            .await?
            .timeline)
    }
}

impl Reader {
    /// Like [`Self::search_ledger`], after [`Self::confirm_head`].
    fn search_latest(
        self: Arc<Self>,
        query: SearchQuery,
        start: Position,
    ) -> BoxStream<'static, Result<Timeline, Error>> {
        let opening = async move {
            self.confirm_head().await?;
            Ok(self.search_ledger(query, start, None))
        };
        opening.try_flatten_stream().boxed()
    }

    /// Streams the pages of `query` from `start` to `end`. The default `end` is that of the newest
    /// head known after the first page, which f + 1 validators have answered.
    pub(crate) fn search_ledger(
        self: Arc<Self>,
        query: SearchQuery,
        start: Position,
        end: Option<Position>,
    ) -> BoxStream<'static, Result<Timeline, Error>> {
        let opening = async move {
            let first_page =
                run_in_task(self.clone().read_page(query.clone(), start, end, true)).await?;
            let newest_head = self.pool.identity.consortium.get_newest_head();
            let end = end.unwrap_or(Position(newest_head.map_or(0, |it| it.header.entry_count)));
            let pipeline = PagePipeline::new(start..end, &first_page, move |range| {
                run_in_task(self.clone().read_page(
                    query.clone(),
                    range.start,
                    Some(range.end),
                    false,
                ))
                .boxed()
            });
            let pages = stream::try_unfold(pipeline, |mut pipeline| async move {
                Ok(pipeline.receive_page().await?.map(|page| (page, pipeline)))
            });
            Ok(stream::iter([Ok(first_page)]).chain(pages))
        };
        opening.try_flatten_stream().boxed()
    }

    /// The first validator sends the entries, and the others only what it has left out.
    async fn read_page(
        self: Arc<Self>,
        query: SearchQuery,
        start: Position,
        end: Option<Position>,
        is_first_page: bool,
    ) -> Result<Timeline, Error> {
        let (query, page) = (&query, &Mutex::new(Page { end, ..Page::default() }));
        let receipts = &SearchReceipts::default();
        let read = |client: ValidatorClient| async move {
            let page_query = page.lock().build_query(query, start);
            let answer = client.query_timeline(page_query, receipts).await?;
            page.lock().add_answer(answer.timeline);
            Ok(())
        };
        match is_first_page {
            true => self.read_until_proven(read, |()| false).await?,
            false => self.spread_until_proven(read, |()| false).await?,
        }
        let Page { entries, end } = std::mem::take(&mut *page.lock());
        let (mut entries, end) =
            (Vec::from_iter(entries.into_values()), end.expect("an answer has set it"));
        receipts.report_omissions(&entries).await;
        entries.retain(|it| it.entry.position < end);
        Ok(Timeline { entries, end })
    }
}

impl Page {
    fn build_query(&self, query: &SearchQuery, start: Position) -> PageQuery {
        let known_positions = self.entries.keys().copied().take(MAX_TIMELINE_ENTRY_COUNT).collect();
        PageQuery { query: query.clone(), start, end: self.end, known_positions }
    }

    fn add_answer(&mut self, answer: Timeline) {
        let entries = answer.entries.into_iter();
        self.entries.extend(entries.map(|certificate| (certificate.entry.position, certificate)));
        self.end = Some(self.end.map_or(answer.end, |end| end.min(answer.end)));
    }
}
