//! Looks up many request ids. All honest validators give the same response for a prefix of
//! the ledger, so f + 1 equal responses replace a proof and a receipt for each id.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;

use kiravale_proto::{MAX_LOOKUP_ID_COUNT, v1};
use kiravale_types::{Position, Request, RequestId, Timestamp};

use crate::hedged_calls::HedgedCalls;
use crate::reads::Reader;
use crate::tasks::run_in_task;
use crate::{Client, Error, ValidatorClient};

/// The fields of a recorded request that a retry may change, and that therefore show its origin.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
#[allow(missing_docs)]
pub struct RequestOrigin {
    pub expires_at: Timestamp,
    pub after: Option<RequestId>,
}

type Page = Vec<Option<RequestOrigin>>;

impl From<&Request> for RequestOrigin {
    fn from(request: &Request) -> Self {
        Self { expires_at: request.get_expires_at(), after: request.get_after() }
    }
}

impl Client {
    /// Returns for each of `request_ids` the origin of the request that a submission of that id
    /// by this client would find before position `end`, or `None`.
    pub async fn find_requests(
        &self,
        request_ids: &[RequestId],
        end: Position,
    ) -> Result<Vec<Option<RequestOrigin>>, Error> {
        self.get_reader().find_requests(request_ids, end, false).await
    }

    /// Like [`Client::find_requests`], for the prefix of `request_ids` that one response covers.
    pub async fn find_first_requests(
        &self,
        request_ids: &[RequestId],
        end: Position,
    ) -> Result<Vec<Option<RequestOrigin>>, Error> {
        self.get_reader().find_first_requests(request_ids, end, false).await
    }

    /// Like [`Client::find_first_requests`], and also finds rejections.
    pub async fn find_first_entries(
        &self,
        request_ids: &[RequestId],
        end: Position,
    ) -> Result<Vec<Option<RequestOrigin>>, Error> {
        self.get_reader().find_first_requests(request_ids, end, true).await
    }
}

impl Reader {
    pub async fn find_requests(
        self: &Arc<Self>,
        request_ids: &[RequestId],
        end: Position,
        include_rejections: bool,
    ) -> Result<Page, Error> {
        let mut origins = Vec::new();
        while origins.len() < request_ids.len() {
            origins.extend(
                self.find_first_requests(&request_ids[origins.len()..], end, include_rejections)
                    .await?,
            );
        }
        Ok(origins)
    }

    async fn find_first_requests(
        self: &Arc<Self>,
        ids: &[RequestId],
        end: Position,
        include_rejections: bool,
    ) -> Result<Page, Error> {
        let message = v1::FindRequestsRequest {
            request_ids: ids.iter().take(MAX_LOOKUP_ID_COUNT).flat_map(|id| id.0).collect(),
            end_position: end.0,
            include_rejections,
        };
        let reader = self.clone();
        run_in_task(async move {
            let message = &message;
            let read = |client: ValidatorClient| async move { client.query_page(message).await };
            reader.retry_read(|| reader.find_agreed_page(read)).await
        })
        .await
    }

    /// A failed, slow or differing call starts another, to a further validator.
    async fn find_agreed_page<
        T: Clone + Eq + Hash + Send,
        F: Future<Output = Result<T, Error>> + Send,
    >(
        &self,
        read: impl Fn(ValidatorClient) -> F + Send + Sync,
    ) -> Result<T, Error> {
        let weak_quorum = self.pool.identity.consortium.get_committee().get_weak_quorum();
        let mut calls = HedgedCalls::new(&self.pool, self.order_validators(), read);
        let (mut reporters, mut errors) = (HashMap::<_, Vec<_>>::new(), Vec::new());
        let mut needed_count = weak_quorum;
        while let Some((result, client)) = calls.receive_result(needed_count).await {
            match result {
                Ok(page) => {
                    let clients = reporters.entry(page.clone()).or_default();
                    clients.push(client);
                    needed_count = needed_count.min(weak_quorum - clients.len());
                    if needed_count == 0 {
                        self.prefer_validators(std::mem::take(clients));
                        return Ok(page);
                    }
                }
                Err(error) => errors.push(error),
            }
        }
        let cause = "fewer than f + 1 validators gave the same response";
        errors.push(Error::new_unavailable(self.preferred.lock().get_validator(), cause));
        Err(self.choose_error(errors))
    }
}

impl ValidatorClient {
    async fn query_page(&self, message: &v1::FindRequestsRequest) -> Result<Page, Error> {
        let call = self.call(|mut stub| async move { stub.find_requests(message.clone()).await });
        let v1::FindRequestsResponse { expires_at_ms, after } = call.await?;
        let page = Vec::from_iter(expires_at_ms.into_iter().zip(after).map(|(time, after)| {
            let after = after[..].try_into().ok().map(RequestId);
            (time != 0).then_some(RequestOrigin { expires_at: Timestamp(time), after })
        }));
        let id_count = message.request_ids.len() / 16;
        if !(1..=id_count).contains(&page.len()) {
            let cause = format!("the response has {} items, expected 1 to {id_count}", page.len());
            return Err(Error::new_invalid_response(self.get_validator(), cause));
        }
        Ok(page)
    }
}
