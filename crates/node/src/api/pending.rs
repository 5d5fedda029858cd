//! The requests that are in the lane and await an outcome.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Instant;

use ahash::AHashMap;
use kiravale_ledger::{LedgerBlock, SkipReason};
use kiravale_types::{CertifiedHead, Position, Request, RequestError, RequestKey};
use parking_lot::Mutex;

use super::session::{Decision, RefusalCause, Rejection, Ticket};
use crate::common::metrics::EventMetrics;

/// Every operation on a key scans its waiters, also on the thread that appends blocks.
const MAX_WAITER_COUNT: usize = 64;

/// The lane's window bounds its size. A key has several waiters if it was submitted several times;
/// each of them has its own copy in the lane.
#[derive(Default)]
pub(super) struct PendingTable(Mutex<AHashMap<RequestKey, Vec<Waiter>>>);

struct Waiter {
    request: Request,
    ticket: Ticket,
    admitted_at: Instant,
}

impl PendingTable {
    /// `request` must be verified, or a forgery could take the outcome of the genuine request.
    /// It refuses the request, and returns `false`, if its key has too many waiters.
    pub fn insert_request(&self, request: Request, ticket: Ticket) -> bool {
        let key = request.get_key();
        let waiter = Waiter { request, ticket, admitted_at: Instant::now() };
        let mut table = self.0.lock();
        let waiters = table.entry(key).or_insert_with(|| Vec::with_capacity(1));
        if waiters.len() >= MAX_WAITER_COUNT {
            drop(table);
            waiter.ticket.send_decision(Decision::Refused(RefusalCause::Overloaded));
            return false;
        }
        waiters.push(waiter);
        true
    }

    /// Returns, for each of `requests`, whether one with exactly its bytes is pending, and therefore
    /// verified.
    pub fn find_copies<'a>(&self, requests: impl Iterator<Item = &'a Request>) -> Vec<bool> {
        let table = self.0.lock();
        let is_copy = |request: &Request| {
            table.get(&request.get_key()).into_iter().flatten().any(|it| it.request == *request)
        };
        requests.map(is_copy).collect()
    }

    pub fn get_key_count(&self) -> usize {
        self.0.lock().len()
    }

    pub fn list_keys(&self) -> Vec<RequestKey> {
        self.0.lock().keys().copied().collect()
    }

    /// Answers the waiters whose requests `blocks` record or skip. `head` covers the blocks.
    pub fn resolve_blocks(
        &self,
        blocks: &[Arc<LedgerBlock>],
        head: &Arc<CertifiedHead>,
        metrics: &EventMetrics,
    ) {
        for block in blocks {
            let mut waiters = self.0.lock();
            let entries = (block.get_first_position().0..).map(Position).zip(&block.entries);
            let recorded = entries.filter_map(|(position, request)| {
                let is_waited_for = !waiters.is_empty();
                Some((position, is_waited_for.then(|| waiters.remove(&request.get_key()))??))
            });
            let recorded: Vec<_> = recorded.collect();
            drop(waiters);
            metrics.sample_commit_latency(&recorded, |(_, waiters)| waiters[0].admitted_at);
            for (position, waiters) in recorded {
                send_recorded(waiters, position, head);
            }
            for skipped in &block.skipped {
                let decision = match skipped.reason {
                    SkipReason::Duplicate(position) => {
                        self.resolve_key(&skipped.request.get_key(), position, head);
                        continue;
                    }
                    SkipReason::Unauthorized => Decision::Rejected(Rejection::UnauthorizedAuthor),
                    SkipReason::Governance(error) => {
                        Decision::Rejected(Rejection::Governance(error))
                    }
                    SkipReason::GovernanceLimit => Decision::Refused(RefusalCause::Overloaded),
                    SkipReason::QuotaExhausted => Decision::Refused(RefusalCause::QuotaExhausted),
                    SkipReason::Expired => Decision::Rejected(Rejection::Expired),
                    SkipReason::TradeId(error) => {
                        Decision::Rejected(Rejection::Invalid(error.into()))
                    }
                    SkipReason::EarlyMayCreate => {
                        Decision::Rejected(Rejection::Invalid(RequestError::EarlyMayCreate))
                    }
                    SkipReason::AfterMissing => Decision::Refused(RefusalCause::PredecessorMissing),
                    SkipReason::RetiredRecipient => {
                        Decision::Refused(RefusalCause::RetiredEncryptionKey)
                    }
                };
                self.resolve_copy(&skipped.request, decision);
            }
        }
    }

    /// Answers every waiter of `key`, which is recorded at `position` below `head`.
    pub fn resolve_key(&self, key: &RequestKey, position: Position, head: &Arc<CertifiedHead>) {
        let waiters = self.0.lock().remove(key);
        send_recorded(waiters.unwrap_or_default(), position, head);
    }

    /// Answers the oldest waiter that submitted exactly `request`.
    pub fn resolve_copy(&self, request: &Request, decision: Decision) {
        let mut table = self.0.lock();
        let Entry::Occupied(mut entry) = table.entry(request.get_key()) else { return };
        let is_copy = |waiter: &mut Waiter| waiter.request == *request;
        let Some(waiter) = entry.get_mut().extract_if(.., is_copy).next() else { return };
        if entry.get().is_empty() {
            entry.remove();
        }
        drop(table);
        waiter.ticket.send_decision(decision);
    }

    /// Answers the waiters that were admitted before `cutoff`.
    pub fn resolve_timeouts(&self, cutoff: Instant) {
        let mut timed_out = Vec::new();
        self.0.lock().retain(|_, waiters| {
            timed_out.extend(waiters.extract_if(.., |waiter| waiter.admitted_at < cutoff));
            !waiters.is_empty()
        });
        for waiter in timed_out {
            waiter.ticket.send_decision(Decision::Refused(RefusalCause::Timeout));
        }
    }
}

fn send_recorded(waiters: Vec<Waiter>, position: Position, head: &Arc<CertifiedHead>) {
    for Waiter { request, ticket, .. } in waiters {
        let (submitted, head) = (request.strip_hint(), head.clone());
        ticket.send_decision(Decision::Recorded { submitted, position, head });
    }
}
