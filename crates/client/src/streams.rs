//! Reads of a stream. Certificates prove its versions, and f + 1 receipts prove which is the last.

mod creation;
mod reassignment;

use std::sync::Arc;

use kiravale_proto::{MAX_TIMELINE_ENTRY_COUNT, v1};
use kiravale_types::receipt::SignedReceipt;
use kiravale_types::stream::{
    PendingReassignment, ReassignmentReceipt, StreamError, StreamId, StreamKey, StreamProof,
    Writers,
};
use kiravale_types::{CertifiedHead, CommitCertificate, Committee, Entry, Position};
use parking_lot::Mutex;

pub(crate) use self::creation::CreationGuard;
use crate::progress::record_completed_step;
use crate::reads::{Reader, get_height};
use crate::search_receipts::SearchReceipts;
use crate::tasks::run_in_task;
use crate::timeline::PageAnswer;
use crate::{Client, Error, ValidatorClient};

/// A stream as of a certified head.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct StreamStatus {
    /// The id that its name gives.
    pub id: StreamId,
    /// The number of its records: 0 if it does not exist.
    pub version: u64,
    /// The members that may update it, or `None` if it does not exist.
    pub writers: Option<Writers>,
    /// Present if a quorum has given the stream to `writers` after its last record.
    pub pending_reassignment: Option<PendingReassignment>,
    /// The record that made `version`.
    pub last_record: Option<CommitCertificate>,
    /// The head, or `None` at height 0.
    pub head: Option<Arc<CertifiedHead>>,
}

/// The statements of validators that prove a [`StreamStatus`].
struct StreamReceipts {
    searches: Vec<SignedReceipt>,
    reassignments: Vec<ReassignmentReceipt>,
}

/// The last record of a stream, and the answers of f + 1 validators that name it.
struct LastRecord {
    record: Option<CommitCertificate>,
    searches: Vec<SignedReceipt>,
    /// `None` stands for a validator of release 0.4.0.
    reassignments: Vec<Option<ReassignmentReceipt>>,
}

impl Client {
    /// Returns the stream `name` after every record that was certified before the call or, with
    /// `allow_stale`, at the highest head of f + 1 validators. Up to f validators cannot omit a version.
    /// It fails if no stream has that name, and one has it as its id.
    pub async fn get_stream(&self, name: &str) -> Result<StreamStatus, Error> {
        Ok(self.read_stream_status(name).await?.0)
    }

    /// Like [`Client::get_stream`], with the proof that holds all records of the stream.
    pub async fn prove_stream(&self, name: &str) -> Result<(StreamStatus, StreamProof), Error> {
        let (status, receipts) = self.read_stream_status(name).await?;
        let (id, mut entries) = (status.id, Vec::from_iter(status.last_record.clone()));
        while let Some(oldest) = entries.last().map(|certificate| &certificate.entry)
            && oldest.find_previous_position(&id).is_some()
        {
            record_completed_step();
            let page = self.read_earlier_records(id, oldest).await?;
            entries.extend(page.into_iter().rev());
        }
        entries.reverse();
        let proof = StreamProof {
            version: if receipts.reassignments.is_empty() { 1 } else { StreamProof::VERSION },
            name: name.to_owned(),
            head: status.head.clone(),
            entries,
            receipts: receipts.searches,
            reassignment_receipts: receipts.reassignments,
            set_changes: self.get_consortium().get_committee().get_changes_after(0),
        };
        Ok((status, proof))
    }

    /// Returns, in ledger order, up to 128 records of the stream `id` that directly precede `record`. It
    /// returns none only if `record` is the first, or is not in the stream.
    pub async fn read_earlier_records(
        &self,
        id: StreamId,
        record: &Entry,
    ) -> Result<Vec<CommitCertificate>, Error> {
        let Some(expected) = record.find_previous_position(&id) else { return Ok(Vec::new()) };
        run_in_task(self.get_reader().clone().read_earlier_records(id, record.position, expected))
            .await
    }

    /// Calls `resolve`, and once more with the latest validator set if it finds a member unknown.
    pub(crate) async fn resolve_member_names<T>(
        &self,
        resolve: impl Fn(&Committee) -> Result<T, StreamError>,
    ) -> Result<T, Error> {
        match resolve(&self.get_consortium().get_committee()) {
            Err(StreamError::Owner(_) | StreamError::UnknownWriter(_)) => {}
            result => return Ok(result?),
        }
        self.get_latest_head().await?;
        Ok(resolve(&self.get_consortium().get_committee())?)
    }

    async fn read_stream_status(
        &self,
        name: &str,
    ) -> Result<(StreamStatus, StreamReceipts), Error> {
        let reader = self.get_reader().clone();
        let id = self.resolve_member_names(|it| StreamKey::resolve_name(name, it)).await?.get_id();
        let mut head = match reader.pool.identity.config.allow_stale {
            true => run_in_task(reader.clone().read_highest_head()).await?,
            false => self.get_latest_head().await?,
        };
        let (last_record, last_reassignment, receipts) = loop {
            let end = Position(head.as_ref().map_or(0, |head| head.header.entry_count));
            let LastRecord { record, searches, reassignments } =
                run_in_task(reader.clone().read_last_record(id, end)).await?;
            let (last, reassignments) =
                run_in_task(self.clone().read_reassignment(id, end, record.clone(), reassignments))
                    .await?;
            if last.is_none_or(|it| it.position < end) {
                break (record, last, StreamReceipts { searches, reassignments });
            }
            // Validators keep only the last reassignment, which is after `head`.
            head = self.get_consortium().get_newest_head();
        };
        if last_record.is_none()
            && let Ok(named_id) = name.parse::<StreamId>()
        {
            let end = Position(head.as_ref().map_or(0, |head| head.header.entry_count));
            if run_in_task(reader.read_last_record(named_id, end)).await?.record.is_some() {
                return Err(StreamError::IdAsName(named_id).into());
            }
        }
        let state = last_record.as_ref().and_then(|it| it.entry.find_stream_state(&id));
        let committee = self.get_consortium().get_committee();
        let version = state.map_or(0, |state| state.version.0);
        let (writers, pending_reassignment) =
            state.map(|state| state.describe_writers(last_reassignment, &committee)).unzip();
        let pending_reassignment = pending_reassignment.flatten();
        Ok((
            StreamStatus { id, version, writers, pending_reassignment, last_record, head },
            receipts,
        ))
    }
}

impl ValidatorClient {
    /// Returns at most `max_count` consecutive records. That none follows them before `end` is only this
    /// validator's claim.
    pub(crate) async fn query_stream(
        &self,
        id: StreamId,
        end: Position,
        max_count: u32,
        receipts: &SearchReceipts,
    ) -> Result<PageAnswer, Error> {
        Ok(self.fetch_stream_page(id, end, max_count, receipts).await?.0)
    }

    /// Like [`Self::query_stream`], with the validator's claim about the last reassignment.
    async fn fetch_stream_page(
        &self,
        id: StreamId,
        end: Position,
        max_count: u32,
        receipts: &SearchReceipts,
    ) -> Result<(PageAnswer, Option<ReassignmentReceipt>), Error> {
        let verifier = self.build_read_verifier();
        let message = v1::GetStreamRequest {
            stream_id: id.0.to_vec().into(),
            end_position: Some(end.0),
            max_count,
            recent_head: verifier.encode_recent_head(),
            allow_stale: true,
        };
        let response = self.call(|mut stub| async move { stub.get_stream(message).await }).await?;
        let receipt_bytes = response.reassignment_receipt.clone();
        let answer = verifier.verify_stream_page(response, id, end, max_count, receipts).await?;
        let receipt = self.verify_reassignment(&receipt_bytes, id, &answer)?;
        Ok((answer, receipt))
    }
}

impl Reader {
    /// Returns the highest head of f + 1 validators, which is at least an honest one's.
    async fn read_highest_head(self: Arc<Self>) -> Result<Option<Arc<CertifiedHead>>, Error> {
        let (reader, heads) = (&self, &Mutex::new(Vec::new()));
        let query = |client: ValidatorClient| async move { client.get_head().await };
        let read = |client| async move {
            let head = reader.read_at_min_height(client, query, get_height).await?;
            heads.lock().extend(head);
            Ok(())
        };
        self.read_until_proven(read, |()| false).await?;
        Ok(heads.lock().drain(..).max_by_key(|head| head.header.height))
    }

    /// Returns the last record before `end`, and the receipts of f + 1 validators that name it. The
    /// first round includes an honest validator, so the second counts only true answers.
    async fn read_last_record(
        self: Arc<Self>,
        id: StreamId,
        end: Position,
    ) -> Result<LastRecord, Error> {
        let mut last_record: Option<CommitCertificate> = None;
        loop {
            let known = last_record.as_ref().map(|it| it.entry.position);
            let (answers, receipts) = (&Mutex::new(Vec::new()), &SearchReceipts::default());
            let read = |client: ValidatorClient| async move {
                let (answer, reassignment) = client.fetch_stream_page(id, end, 1, receipts).await?;
                if let Some(known) = known.filter(|&it| get_last_position(&answer) < Some(it)) {
                    return Err(build_omission_error(&client, known));
                }
                answers.lock().push((answer, reassignment));
                Ok(())
            };
            self.read_until_proven(read, |()| false).await?;
            let answers = std::mem::take(&mut *answers.lock());
            let records = answers.iter().flat_map(|(answer, _)| &answer.timeline.entries);
            last_record = records.max_by_key(|record| record.entry.position).cloned();
            receipts.report_omissions(last_record.as_slice()).await;
            let position = last_record.as_ref().map(|it| it.entry.position);
            if answers.iter().all(|(answer, _)| get_last_position(answer) == position) {
                let committee = self.pool.identity.consortium.get_committee();
                let receipts = answers
                    .into_iter()
                    .map(|(answer, reassignment)| (answer.receipt.receipt, reassignment));
                // A replica's receipt does not count.
                let (searches, reassignments) =
                    receipts.filter(|(it, _)| committee.find_member(&it.signer).is_some()).unzip();
                return Ok(LastRecord { record: last_record, searches, reassignments });
            }
        }
    }

    /// Returns the records that precede the one at `end`, which names `expected` as the previous one.
    async fn read_earlier_records(
        self: Arc<Self>,
        id: StreamId,
        end: Position,
        expected: Position,
    ) -> Result<Vec<CommitCertificate>, Error> {
        let receipts = &SearchReceipts::default();
        let read = |client: ValidatorClient| async move {
            let max_count = MAX_TIMELINE_ENTRY_COUNT as u32;
            let answer = client.query_stream(id, end, max_count, receipts).await?;
            if get_last_position(&answer) != Some(expected) {
                return Err(build_omission_error(&client, expected));
            }
            Ok(answer.timeline.entries)
        };
        let records = self.read_until_proven(read, |_| true).await?;
        receipts.report_omissions(&records).await;
        Ok(records)
    }
}

fn get_last_position(answer: &PageAnswer) -> Option<Position> {
    answer.timeline.entries.last().map(|record| record.entry.position)
}

fn build_omission_error(client: &ValidatorClient, position: Position) -> Error {
    let cause = format!("the stream lacks the record at position {position}");
    Error::new_invalid_response(client.get_validator(), cause)
}
