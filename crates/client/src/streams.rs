//! Reads of a stream. Certificates prove its versions, and f + 1 receipts prove which is the last.

mod reassignment;

use std::sync::Arc;

use futures::future::join_all;
use kiravale_proto::{MAX_TIMELINE_ENTRY_COUNT, v1};
use kiravale_types::receipt::SignedReceipt;
use kiravale_types::stream::{
    PendingReassignment, ReassignmentReceipt, StreamError, StreamId, StreamKey, StreamProof,
    Writers,
};
use kiravale_types::{CertifiedHead, CommitCertificate, Committee, Entry, Position};
use parking_lot::Mutex;

use crate::false_reads::report_omission;
use crate::reads::Reader;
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
    /// `allow_stale`, at one validator's head. Up to f validators cannot omit a version.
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
            true => self.get_head().await?,
            false => self.get_latest_head().await?,
        };
        let (last_record, last_reassignment, receipts) = loop {
            let end = Position(head.as_ref().map_or(0, |head| head.header.entry_count));
            let LastRecord { record, searches, reassignments } =
                run_in_task(reader.clone().read_last_record(id, end)).await?;
            let (last, reassignments) =
                run_in_task(self.clone().read_reassignment(id, end, reassignments)).await?;
            if last.is_none_or(|it| it.position < end) {
                break (record, last, StreamReceipts { searches, reassignments });
            }
            // Validators keep only the last reassignment, which is after `head`.
            head = self.get_consortium().get_newest_head();
        };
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
    ) -> Result<PageAnswer, Error> {
        Ok(self.fetch_stream_page(id, end, max_count).await?.0)
    }

    /// Like [`Self::query_stream`], with the validator's claim about the last reassignment.
    async fn fetch_stream_page(
        &self,
        id: StreamId,
        end: Position,
        max_count: u32,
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
        let answer = verifier.verify_stream_page(response, id, end, max_count).await?;
        let receipt = self.verify_reassignment(&receipt_bytes, id, &answer)?;
        Ok((answer, receipt))
    }
}

impl Reader {
    /// Returns the last record before `end`, and the receipts of f + 1 validators that name it. The
    /// first round includes an honest validator, so the second counts only true answers.
    async fn read_last_record(
        self: Arc<Self>,
        id: StreamId,
        end: Position,
    ) -> Result<LastRecord, Error> {
        let mut last_record: Option<CommitCertificate> = None;
        loop {
            let (answers, known) = (&Mutex::new(Vec::new()), last_record.as_ref());
            let read = |client: ValidatorClient| async move {
                let (answer, reassignment) = client.fetch_stream_page(id, end, 1).await?;
                check_last_record(&client, &answer, known).await?;
                answers.lock().push((client, answer, reassignment));
                Ok(())
            };
            self.read_until_proven(read, |()| false).await?;
            let answers = std::mem::take(&mut *answers.lock());
            let records = answers.iter().flat_map(|(_, answer, _)| &answer.timeline.entries);
            last_record = records.max_by_key(|record| record.entry.position).cloned();
            let checks = (answers.iter())
                .map(|(client, answer, _)| check_last_record(client, answer, last_record.as_ref()));
            if join_all(Vec::from_iter(checks)).await.iter().all(Result::is_ok) {
                let committee = self.pool.identity.consortium.get_committee();
                let receipts = answers
                    .into_iter()
                    .map(|(_, answer, reassignment)| (answer.receipt.receipt, reassignment));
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
        let read = move |client: ValidatorClient| async move {
            let answer = client.query_stream(id, end, MAX_TIMELINE_ENTRY_COUNT as u32).await?;
            if answer.positions.last() != Some(&expected) {
                return Err(build_omission_error(&client, expected));
            }
            Ok(answer.timeline.entries)
        };
        self.read_any(read).await
    }
}

/// Fails, and submits evidence, if `answer` omits `record`.
async fn check_last_record(
    client: &ValidatorClient,
    answer: &PageAnswer,
    record: Option<&CommitCertificate>,
) -> Result<(), Error> {
    let omitted = record.filter(|it| answer.positions.last() < Some(&it.entry.position));
    let Some(omitted) = omitted else { return Ok(()) };
    let error = report_omission(&client.0, answer.receipt.clone(), omitted).await;
    Err(error.unwrap_or_else(|| build_omission_error(client, omitted.entry.position)))
}

fn build_omission_error(client: &ValidatorClient, position: Position) -> Error {
    let cause = format!("the stream lacks the record at position {position}");
    Error::new_invalid_response(client.get_validator(), cause)
}
