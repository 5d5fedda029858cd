//! Turns a false receipt into evidence (T2).

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::channel::mpsc;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt};
use kiravale_proto::MAX_TIMELINE_ENTRY_COUNT;
use kiravale_types::evidence::{Evidence, Standing};
use kiravale_types::receipt::{FalseRead, SearchQuery, ServedContent, ServedSearch, Verdict};
use kiravale_types::{CertifiedHead, CommitCertificate, Epoch, Height, PublicKey, RequestKey};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::connection::{Connection, Identity};
use crate::evidence::submit_and_observe;
use crate::read_verifier::DatedReceipt;
use crate::reads::get_height;
use crate::search_receipts::SearchReceipts;
use crate::timeline::PageQuery;
use crate::{Consortium, Error, Replica, ValidatorClient};

/// A read waits this long for its evidence to be taken, so that a short-lived process submits it
/// too, and as long again if it must be repeated. The submission then continues in the background.
const SUBMISSION_WAIT: Duration = Duration::from_secs(2);
/// Each submission opens f + 1 connections, so a validator that keeps lying causes one per interval.
const SUBMISSION_INTERVAL: Duration = Duration::from_secs(10);
const SUBMISSION_RETRY_PERIOD: Duration = Duration::from_secs(600);
const SUBMISSION_RETRY_DELAY: Duration = Duration::from_secs(2);
/// Limits a head query, a look-up, and the wait for the first range of a stream.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);

/// The last submission against each accused key.
#[derive(Default)]
pub(crate) struct SubmissionLog(Mutex<HashMap<PublicKey, LastSubmission>>);

struct LastSubmission {
    started_at: Instant,
    /// The epoch that dated the evidence.
    epoch: Option<Epoch>,
    /// Set once a validator finds the evidence not current: the height that dates the repeated read.
    repeat_height: Option<Height>,
}

#[derive(Clone, Copy, PartialEq)]
enum SubmissionKind {
    Original,
    /// The evidence of a repeated read, which causes no further read.
    Repeated,
}

/// A read that was answered falsely, with all that is needed to repeat it.
struct AccusedRead {
    accused: ValidatorClient,
    read: FalseRead,
    /// The height that dates the receipt.
    recent_height: Height,
    request_key: Option<RequestKey>,
}

/// Submits `read` as evidence. It returns the read's error, or `None` if `read` proves no fault.
/// `request_key` is that of a look-up by request id, which the receipt of an entry does not name.
pub(crate) async fn report_false_read(
    connection: &Arc<Connection>,
    read: FalseRead,
    recent_head: Option<Arc<CertifiedHead>>,
    request_key: Option<RequestKey>,
) -> Option<Error> {
    let (identity, validator) = (&connection.identity, connection.validator);
    let committee = identity.consortium.get_committee();
    let signer = read.omitted.as_ref().map(|entry| entry.envelope.client);
    let member = signer.and_then(|key| identity.consortium.find_member(&key));
    let fault = match read.judge_with_member(&committee, member.as_deref()) {
        Verdict::Correct | Verdict::Unsigned => return None,
        Verdict::Faulty(fault) => Some(fault),
        // The validators know whether the head's validator set exists.
        Verdict::Undecided(_) => None,
    };
    let epoch = recent_head.as_ref().map(|head| head.header.epoch);
    let recent_height = get_height(&recent_head);
    let evidence = build_evidence(&identity.consortium, read.clone(), recent_head);
    if validator == Replica::INDEX || committee.find_validator(&evidence.accused).is_some() {
        if let Some(observer) = &identity.config.read_observer {
            observer.observe_evidence(validator, &evidence, fault.is_some());
        }
        let (log, key) = (&identity.submission_log, evidence.accused);
        if identity.config.submits_evidence
            && let Some(kind) = log.admit_submission(key, epoch, recent_height)
        {
            let accused = ValidatorClient(connection.clone());
            let read = AccusedRead { accused, read, recent_height, request_key };
            let is_repeating = Arc::new(AtomicBool::new(false));
            let mut task =
                tokio::spawn(read.submit_current_evidence(evidence, kind, is_repeating.clone()));
            if timeout(SUBMISSION_WAIT, &mut task).await.is_err()
                && is_repeating.load(Ordering::Relaxed)
            {
                let _ = timeout(SUBMISSION_WAIT, task).await;
            }
        }
    }
    fault.map(|fault| Error::FalseResponse { validator, fault })
}

/// Reports the search in `dated` if it omits the entry of `certificate`.
pub(crate) async fn report_omission(
    connection: &Arc<Connection>,
    dated: DatedReceipt,
    certificate: &CommitCertificate,
) -> Option<Error> {
    let read = FalseRead { receipt: dated.receipt, omitted: Some(Box::new(certificate.into())) };
    report_false_read(connection, read, dated.recent_head, dated.request_key).await
}

fn build_evidence(
    consortium: &Consortium,
    read: FalseRead,
    recent_head: Option<Arc<CertifiedHead>>,
) -> Evidence {
    let proof = read.omitted.as_ref().map(|it| consortium.get_member_proof(&it.envelope.client));
    Evidence::from_false_read(&consortium.get_committee(), read, recent_head)
        .with_member_proof(proof.unwrap_or_default())
}

/// Outlasts an outage of the validators or of the signer, unless later evidence against the same key
/// is being submitted.
pub(crate) async fn submit_with_retries(
    identity: &Arc<Identity>,
    evidence: &Evidence,
    observe_standing: impl Fn(ValidatorClient, Standing),
) -> Result<Standing, Error> {
    let started_at = Instant::now();
    let is_replaced = || {
        let submissions = identity.submission_log.0.lock();
        submissions.get(&evidence.accused).is_some_and(|last| last.started_at > started_at)
    };
    loop {
        match submit_and_observe(identity, evidence, &observe_standing).await {
            Err(Error::Unavailable { .. } | Error::Signer(_))
                if started_at.elapsed() < SUBMISSION_RETRY_PERIOD && !is_replaced() =>
            {
                sleep(SUBMISSION_RETRY_DELAY).await
            }
            result => return result,
        }
    }
}

impl AccusedRead {
    /// Evidence that is dated before the last clearance of the accused does nothing. A validator
    /// that says so has a later head, with which the read is repeated and reported in turn. One
    /// such answer suffices, so a colluder's answer or silence does not prevent that.
    fn submit_current_evidence(
        self,
        evidence: Evidence,
        kind: SubmissionKind,
        is_repeating: Arc<AtomicBool>,
    ) -> BoxFuture<'static, ()> {
        let task = async move {
            let identity = &self.accused.0.identity;
            let (sender, reporters) = mpsc::unbounded();
            let observe_standing = move |client, standing| {
                if (standing, kind) == (Standing::NotCurrent, SubmissionKind::Original) {
                    is_repeating.store(true, Ordering::Relaxed);
                    let _ = sender.unbounded_send(client);
                }
            };
            let submission = submit_with_retries(identity, &evidence, observe_standing);
            if let (Err(error), ()) =
                tokio::join!(submission, self.repeat_at_later_heads(reporters))
            {
                tracing::warn!(accused = %evidence.accused, %error, "cannot submit evidence");
            }
        };
        task.boxed()
    }

    /// Repeats the read whenever the head of one of `reporters` gives it a later date.
    async fn repeat_at_later_heads(&self, reporters: mpsc::UnboundedReceiver<ValidatorClient>) {
        let identity = &self.accused.0.identity;
        let read_head = |client: ValidatorClient| {
            async move { drop(timeout(RESPONSE_TIMEOUT, client.get_head()).await) }.boxed()
        };
        let mut head_reads = reporters.map(read_head).buffer_unordered(usize::MAX);
        let mut recent_height = self.recent_height;
        while head_reads.next().await.is_some() {
            let height = get_height(&identity.consortium.get_newest_head());
            if height > recent_height {
                recent_height = height;
                identity.submission_log.expect_repeat(self.read.receipt.signer, height);
                let _ = self.repeat_read().await;
            }
        }
    }

    /// Makes the calls that can have produced the receipt. Their verification reports false content.
    async fn repeat_read(&self) -> Result<(), Error> {
        let accused = &self.accused;
        match (&self.read.receipt.body.content, self.request_key) {
            (ServedContent::Search(search), _) => {
                let receipts = SearchReceipts::default();
                let result = self.repeat_search(search, &receipts).await;
                for (_, DatedReceipt { receipt, recent_head, request_key }) in
                    receipts.take_receipts()
                {
                    let read = FalseRead { receipt, omitted: self.read.omitted.clone() };
                    report_false_read(&accused.0, read, recent_head, request_key).await;
                }
                result
            }
            (_, Some(key)) => accused.query_outcome(key, None).await.map(drop),
            (ServedContent::Entry(entry), None) => {
                accused.query_entry(entry.position).await.map(drop)
            }
            (ServedContent::Range(range), None) => {
                let count =
                    range.end.0.saturating_sub(range.start.0).try_into().unwrap_or(u32::MAX);
                accused.read_range(range.start, count).await?;
                let mut ranges = accused.follow(Some(range.start));
                timeout(RESPONSE_TIMEOUT, ranges.try_next()).await.unwrap_or(Ok(None)).map(drop)
            }
            (ServedContent::Head, None) => {
                accused.get_head().await?;
                accused.get_latest_head().await.map(drop)
            }
        }
    }

    async fn repeat_search(
        &self,
        search: &ServedSearch,
        receipts: &SearchReceipts,
    ) -> Result<(), Error> {
        let accused = &self.accused;
        match (&search.query, self.request_key) {
            (&SearchQuery::Request(key), _) | (SearchQuery::MemberRequest { .. }, Some(key)) => {
                receipts.add_receipt(&accused.0, accused.query_outcome(key, None).await?.1);
                Ok(())
            }
            (&SearchQuery::Stream(id), _) => {
                let max_count =
                    if search.positions.len() > 1 { MAX_TIMELINE_ENTRY_COUNT } else { 1 };
                accused.query_stream(id, search.end, max_count as u32, receipts).await.map(drop)
            }
            (query, _) => {
                let mut known_positions = search.positions.clone();
                known_positions
                    .retain(|&position| search.entries.iter().all(|it| it.position != position));
                known_positions.truncate(MAX_TIMELINE_ENTRY_COUNT);
                let (query, start, end) = (query.clone(), search.start, Some(search.end));
                let page = PageQuery { query, start, end, known_positions };
                accused.query_timeline(page, receipts).await.map(drop)
            }
        }
    }
}

impl SubmissionLog {
    /// Returns how to submit evidence against `accused` that a head of `epoch` and `height` dates,
    /// or `None` if it is not due.
    fn admit_submission(
        &self,
        accused: PublicKey,
        epoch: Option<Epoch>,
        height: Height,
    ) -> Option<SubmissionKind> {
        let mut submissions = self.0.lock();
        let kind = match submissions.get(&accused) {
            Some(last) if last.repeat_height.is_some_and(|min| min <= height) => {
                SubmissionKind::Repeated
            }
            Some(last)
                if last.epoch >= epoch && last.started_at.elapsed() < SUBMISSION_INTERVAL =>
            {
                return None;
            }
            _ => SubmissionKind::Original,
        };
        let last = LastSubmission { started_at: Instant::now(), epoch, repeat_height: None };
        submissions.insert(accused, last);
        Some(kind)
    }

    /// Admits the next evidence against `accused` that is dated at `height` or later.
    fn expect_repeat(&self, accused: PublicKey, height: Height) {
        self.0.lock().entry(accused).and_modify(|last| last.repeat_height = Some(height));
    }
}
