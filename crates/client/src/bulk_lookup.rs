//! Looks up many request ids. All honest validators give the same response for a prefix of the
//! ledger, so f + 1 equal responses replace a proof and a receipt for each id.

use std::collections::HashMap;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kiravale_proto::{MAX_LOOKUP_ID_COUNT, v1};
use kiravale_types::{Position, Request, RequestId, Timestamp};
use tokio::time::timeout;

use crate::reads::Reader;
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
        self.get_reader().find_requests(request_ids, end).await
    }

    /// Like [`Client::find_requests`], for the prefix of `request_ids` that one response covers.
    pub async fn find_first_requests(
        &self,
        request_ids: &[RequestId],
        end: Position,
    ) -> Result<Vec<Option<RequestOrigin>>, Error> {
        self.get_reader().find_first_requests(request_ids, end).await
    }
}

impl Reader {
    pub async fn find_requests(
        &self,
        request_ids: &[RequestId],
        end: Position,
    ) -> Result<Page, Error> {
        let mut origins = Vec::new();
        while origins.len() < request_ids.len() {
            origins.extend(self.find_first_requests(&request_ids[origins.len()..], end).await?);
        }
        Ok(origins)
    }

    async fn find_first_requests(&self, ids: &[RequestId], end: Position) -> Result<Page, Error> {
        let message = v1::FindRequestsRequest {
            request_ids: ids.iter().take(MAX_LOOKUP_ID_COUNT).flat_map(|id| id.0).collect(),
            end_position: end.0,
        };
        self.read_within_one_set(|| self.find_agreed_page(&message)).await
    }

    /// A failed, slow or differing call starts another, to a further validator.
    async fn find_agreed_page(&self, message: &v1::FindRequestsRequest) -> Result<Page, Error> {
        let identity = &self.pool.identity;
        let weak_quorum = identity.consortium.get_committee().get_weak_quorum();
        let mut validators = self.order_validators().into_iter();
        let (mut calls, mut start_count) = (FuturesUnordered::new(), weak_quorum);
        let (mut reporters, mut first_error) = (HashMap::<_, Vec<_>>::new(), None);
        loop {
            for validator in validators.by_ref().take(start_count) {
                let client = self.pool.select_validator(validator);
                calls.push(async move { (client.query_page(message).await, client) });
            }
            match timeout(identity.config.response_timeout, calls.next()).await {
                Ok(Some((Ok(page), client))) => {
                    let clients = reporters.entry(page.clone()).or_default();
                    clients.push(client);
                    if clients.len() == weak_quorum {
                        self.prefer_validators(std::mem::take(clients));
                        return Ok(page);
                    }
                }
                Ok(Some((Err(error), _))) => first_error = first_error.or(Some(error)),
                Ok(None) => {
                    let validator = self.preferred.lock().get_validator();
                    let cause = "fewer than f + 1 validators gave the same response";
                    return Err(first_error.unwrap_or(Error::new_unavailable(validator, cause)));
                }
                Err(_) => {
                    start_count = calls.len();
                    continue;
                }
            }
            let agreeing_count = reporters.values().map(Vec::len).max().unwrap_or(0);
            start_count = (weak_quorum - agreeing_count).saturating_sub(calls.len());
        }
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
