//! One call of `SubmitStream`.

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use kiravale_flow::Demand;
use kiravale_proto::v1;
use kiravale_types::Signature;
use tonic::{Result, Status, Streaming};

use super::encoder::{ResponseEncoder, encode_credit};
use super::{decode_array, decode_request_key};
use crate::api::session::{Notice, Session};

/// Requests are read only while responses are, so a caller that does not read stops being served.
struct SubmitStream {
    /// `None` after the caller's last request.
    requests: Option<Streaming<v1::SubmitRequest>>,
    /// Why `requests` ended early. It is reported after the outcomes of the requests before it.
    error: Option<Status>,
    session: Session,
    encoder: ResponseEncoder,
}

pub(super) fn serve_submit_stream(
    session: Session,
    encoder: ResponseEncoder,
    requests: Streaming<v1::SubmitRequest>,
) -> BoxStream<'static, Result<v1::SubmitResponse>> {
    let state = SubmitStream { session, requests: Some(requests), error: None, encoder };
    // The state is boxed because each step moves it.
    let responses = stream::unfold(Box::new(state), |mut state| async move {
        Some((state.produce_response().await?, state))
    });
    responses.boxed()
}

impl SubmitStream {
    async fn produce_response(&mut self) -> Option<Result<v1::SubmitResponse>> {
        loop {
            let Some(notice) = self.receive_notice().await else {
                return self.error.take().map(Err);
            };
            let is_decision = matches!(notice, Notice::Decided(_));
            let mut response = match self.session.build_outcome(notice).await {
                Some((tag, outcome)) => self.encoder.encode_outcome(tag, outcome),
                // The request is queued again. Clients take a credit for each of many for a flood.
                None if is_decision => continue,
                None => v1::SubmitResponse::default(),
            };
            response.credit = self.session.take_credit().map(encode_credit);
            if response.credit.is_some() || response.outcome.is_some() {
                return Some(Ok(response));
            }
        }
    }

    /// Returns `None` once the requests have ended and all are answered.
    async fn receive_notice(&mut self) -> Option<Notice> {
        loop {
            self.session.report_idleness();
            let has_capacity = self.session.has_capacity();
            let message = match &mut self.requests {
                None if self.session.is_idle() => return None,
                Some(requests) if has_capacity => tokio::select! {
                    biased;
                    notice = self.session.receive_notice() => return Some(notice),
                    message = requests.next() => message,
                },
                _ => return Some(self.session.receive_notice().await),
            };
            match message.map(|message| self.handle_message(message?)) {
                Some(Ok(())) => {}
                end => (self.requests, self.error) = (None, end.and_then(Result::err)),
            }
        }
    }

    fn handle_message(&mut self, message: v1::SubmitRequest) -> Result<()> {
        if let Some(v1::Demand { backlog_bytes, next_request_bytes, is_ping }) = message.demand {
            self.session.handle_demand(Demand { backlog_bytes, next_request_bytes, is_ping });
        } else if let Some(lookup) = message.lookup {
            let key = decode_request_key(&lookup.client, &lookup.request_id)?;
            let signature = Signature(decode_array("signature", &lookup.signature)?);
            self.session.look_up_request(message.tag, &key, signature);
        } else {
            self.session.submit_request(message.tag, message.request);
        }
        Ok(())
    }
}
