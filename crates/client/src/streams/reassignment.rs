//! The last reassignment of a stream. No record shows a pending one, so f + 1 validators must claim the same.

use futures::TryStreamExt;
use kiravale_types::encoding::decode;
use kiravale_types::receipt::SearchQuery;
use kiravale_types::stream::{Reassignment, ReassignmentReceipt, StreamId};
use kiravale_types::{CommitCertificate, Position, Registry};

use crate::search_receipts::SearchReceipts;
use crate::timeline::PageAnswer;
use crate::{Client, Error, ValidatorClient};

/// One validator's receipt, or `None` if it runs release 0.4.0.
type Answer = Option<ReassignmentReceipt>;

impl Client {
    /// Returns the last reassignment of the stream `id` among at least `end` entries, and the receipts
    /// that prove it. `answers` are those of f + 1 validators of one set.
    pub(super) async fn read_reassignment(
        self,
        id: StreamId,
        end: Position,
        last_record: Option<CommitCertificate>,
        mut answers: Vec<Answer>,
    ) -> Result<(Option<Reassignment>, Vec<ReassignmentReceipt>), Error> {
        if !answers.windows(2).all(|pair| is_same_claim(&pair[0], &pair[1])) {
            let searches = &SearchReceipts::default();
            let read = |client: ValidatorClient| async move {
                Ok(vec![client.fetch_stream_page(id, end, 1, searches).await?.1])
            };
            let merge = |answers: &[Vec<Answer>], fault_limit| {
                select_equal_answers(&answers.concat(), fault_limit + 1)
            };
            answers = self.read_until_agreed(read, merge).await?;
            searches.report_omissions(last_record.as_slice()).await;
        }
        let receipts = Vec::from_iter(answers.into_iter().flatten());
        let last = match receipts.first() {
            Some(receipt) => receipt.body.last,
            None => Reassignment::find_last(&self.replay_registry(end).await?, &id),
        };
        Ok((last, receipts))
    }

    /// Computes the registry after `end` entries, which a verified head must cover.
    async fn replay_registry(&self, end: Position) -> Result<Registry, Error> {
        let committee = self.get_consortium().get_committee();
        let mut registry = Registry::clone(committee.get_genesis_registry());
        let reader = self.get_reader().clone();
        let mut pages = reader.search_ledger(SearchQuery::Governance, Position(0), Some(end));
        while let Some(page) = pages.try_next().await? {
            for certificate in &page.entries {
                registry.replay_entry(&certificate.entry, *committee.get_ledger_id());
            }
        }
        Ok(registry)
    }
}

impl ValidatorClient {
    /// Decodes `bytes`, which the signer of `page` must have signed for the stream `id` and that page.
    pub(super) fn verify_reassignment(
        &self,
        bytes: &[u8],
        id: StreamId,
        page: &PageAnswer,
    ) -> Result<Answer, Error> {
        if bytes.is_empty() {
            return Ok(None);
        }
        let expected = (id, page.timeline.end, page.receipt.receipt.signer);
        let is_valid = |it: &ReassignmentReceipt| {
            (it.body.stream_id, it.body.end, it.signer) == expected
                && it.verify_signature(self.0.identity.consortium.get_ledger_id())
        };
        let cause = "reassignment_receipt is not the server's signed claim for this page";
        let receipt = decode(bytes).ok().filter(is_valid);
        receipt.map(Some).ok_or_else(|| Error::new_invalid_response(self.get_validator(), cause))
    }
}

fn is_same_claim(first: &Answer, second: &Answer) -> bool {
    first.as_ref().map(|it| it.body) == second.as_ref().map(|it| it.body)
}

/// Returns at least `min_count` of `answers` that have the same claim.
fn select_equal_answers(answers: &[Answer], min_count: usize) -> Option<Vec<Answer>> {
    let mut groups = answers.iter().map(|first| {
        Vec::from_iter(answers.iter().filter(|second| is_same_claim(first, second)).cloned())
    });
    groups.find(|group| group.len() >= min_count)
}
