//! Reads the pages of a long timeline concurrently. A page's end is known only from its response, so the
//! remaining positions are cut into ranges that each nearly fill one, by the density of the last page.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::ops::Range;
use std::pin::Pin;
use std::task::Poll;
use std::time::Duration;

use futures::future::{BoxFuture, MaybeDone};
use futures::{FutureExt, TryFutureExt};
use kiravale_proto::{MAX_TIMELINE_BYTES, MAX_TIMELINE_ENTRY_COUNT};
use kiravale_types::Position;
use tokio::time::Instant;

use crate::{Error, Timeline};

const MAX_WINDOW_SIZE: usize = 32;
/// With randomly spread entries, one range in 50 then needs a second page.
const TARGET_FILL_RATIO: f64 = 0.83;
/// A slower page indicates a queue at the link or the read budget.
const TARGET_DURATION: Duration = Duration::from_secs(1);

type PageFuture = BoxFuture<'static, Result<Timeline, Error>>;
type TimedPage = MaybeDone<BoxFuture<'static, Result<(Timeline, Duration), Error>>>;

pub(super) struct PagePipeline {
    /// Returns the entries of a non-empty prefix of its argument.
    read_page: Box<dyn Fn(Range<Position>) -> PageFuture + Send>,
    /// They cover the remaining positions in order. Each has its read once that has started.
    ranges: VecDeque<(Range<Position>, Option<TimedPage>)>,
    /// The length of the next range to start.
    range_length: u64,
    /// This many ranges at the front are read at once.
    window_size: usize,
}

impl PagePipeline {
    /// Continues up to `positions.end` after `first_page`, which begins at `positions.start`.
    pub fn new(
        positions: Range<Position>,
        first_page: &Timeline,
        read_page: impl Fn(Range<Position>) -> PageFuture + Send + 'static,
    ) -> Self {
        let (read_page, ranges) = (Box::new(read_page), VecDeque::new());
        let mut pipeline = Self { read_page, ranges, range_length: u64::MAX, window_size: 0 };
        pipeline.record_page(positions, first_page, Duration::ZERO);
        pipeline
    }

    pub async fn receive_page(&mut self) -> Result<Option<Timeline>, Error> {
        self.start_reads();
        let Some(positions) = self.ranges.front().map(|it| it.0.clone()) else { return Ok(None) };
        let result = poll_fn(|context| {
            let reads = self.ranges.iter_mut().filter_map(|(_, read)| read.as_mut());
            reads.for_each(|read| _ = read.poll_unpin(context));
            let result = self.ranges[0].1.as_mut().and_then(|read| Pin::new(read).take_output());
            result.map_or(Poll::Pending, Poll::Ready)
        });
        let (page, duration) = result.await?;
        self.ranges.pop_front();
        self.record_page(positions, &page, duration);
        Ok(Some(page))
    }

    fn start_reads(&mut self) {
        // Most timelines end in their second page, which therefore gets all remaining positions.
        let length = if self.window_size == 1 { u64::MAX } else { self.range_length };
        for index in 0..self.window_size {
            let Some((positions, read @ None)) = self.ranges.get_mut(index) else { continue };
            let end = positions.end.min(Position(positions.start.0.saturating_add(length)));
            let remainder = end..std::mem::replace(&mut positions.end, end);
            let (page, started_at) = ((self.read_page)(positions.clone()), Instant::now());
            *read =
                Some(MaybeDone::Future(page.map_ok(move |it| (it, started_at.elapsed())).boxed()));
            if !remainder.is_empty() {
                self.ranges.insert(index + 1, (remainder, None));
            }
        }
        // A range that is denser than expected displaces later reads. This bounds their memory.
        self.ranges.iter_mut().skip(2 * MAX_WINDOW_SIZE).for_each(|(_, read)| *read = None);
    }

    fn record_page(&mut self, positions: Range<Position>, page: &Timeline, duration: Duration) {
        let byte_count: usize =
            page.entries.iter().map(|it| it.entry.request.as_bytes().len()).sum();
        let fill_ratio = (page.entries.len() as f64 / MAX_TIMELINE_ENTRY_COUNT as f64)
            .max(byte_count as f64 / MAX_TIMELINE_BYTES as f64);
        let length = page.end.0.saturating_sub(positions.start.0);
        if page.end < positions.end {
            self.ranges.push_front((page.end..positions.end, None));
        } else if length < self.range_length / 2 {
            // The short remainder of a range shows neither its density nor the capacity of the link.
            return;
        }
        // After an empty page the conversion saturates.
        self.range_length = (length.max(1) as f64 * TARGET_FILL_RATIO / fill_ratio).ceil() as u64;
        self.window_size = match duration < TARGET_DURATION {
            true => (self.window_size + 1).min(MAX_WINDOW_SIZE),
            false => (self.window_size / 2).max(1),
        };
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use kiravale_types::fixtures::TestConsortium;
    use kiravale_types::{CommitCertificate, Entry, Header, Height, Timestamp};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(300);

    /// The gaps between entries change by orders of magnitude after each `phase_length` entries.
    #[tokio::test(start_paused = true)]
    async fn any_spread_of_entries_arrives_in_order_with_few_extra_reads() {
        let (consortium, mut rng) = (TestConsortium::new(4, 1), StdRng::seed_from_u64(1));
        let head = Arc::new(consortium.certify_header(Header::new_genesis(&consortium.committee)));
        let request = consortium.sign_request(0, &TestConsortium::build_content(0, b""));
        for (entry_count, phase_length, max_read_count, max_round_count) in
            [(0, 1, 1, 1), (200, 200, 2, 2), (50_000, 50_000, 550, 50), (50_000, 3000, 1000, 200)]
        {
            let (mut position, mut max_gap) = (0, 1);
            let expected = Vec::from_iter((0..entry_count).map(|index| {
                if index % phase_length == 0 {
                    max_gap = 10u64.pow(rng.random_range(0..6));
                }
                position += rng.random_range(1..=max_gap);
                Position(position)
            }));
            let read_count = Arc::new(AtomicUsize::new(0));
            let state = (expected.clone(), head.clone(), request.clone(), read_count.clone());
            let read_page = move |range: Range<Position>| {
                let (positions, head, request, read_count) = &state;
                read_count.fetch_add(1, Ordering::Relaxed);
                let found = positions.iter().filter(|it| range.contains(it));
                let entries =
                    Vec::from_iter(found.take(MAX_TIMELINE_ENTRY_COUNT).map(|&position| {
                        let (height, timestamp, request) =
                            (Height(1), Timestamp(0), request.clone());
                        let entry = Entry { position, height, timestamp, request };
                        CommitCertificate::new(entry, Vec::new(), head.clone())
                    }));
                let last = entries.get(MAX_TIMELINE_ENTRY_COUNT - 1);
                let end = last.map_or(range.end, |last| last.entry.position.next());
                tokio::time::sleep(ROUND_TRIP).map(move |()| Ok(Timeline { entries, end })).boxed()
            };
            let (positions, started_at) = (Position(0)..Position(1 << 40), Instant::now());
            let mut timeline = read_page(positions.clone()).await.unwrap();
            let mut pipeline = PagePipeline::new(positions.clone(), &timeline, read_page);
            while let Some(page) = pipeline.receive_page().await.unwrap() {
                timeline.entries.extend(page.entries);
                timeline.end = page.end;
            }
            assert!(timeline.entries.iter().map(|it| it.entry.position).eq(expected));
            assert_eq!(timeline.end, positions.end);
            let (read_count, duration) = (read_count.load(Ordering::Relaxed), started_at.elapsed());
            assert!(read_count <= max_read_count, "{read_count} reads");
            assert!(duration <= max_round_count * ROUND_TRIP, "{duration:?}");
        }
    }
}
